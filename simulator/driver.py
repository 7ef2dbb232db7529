"""A driver's connections and jobs, after `_driver/links.py` and `_driver/session.py`."""

import msgspec

from treefold._engine.core.messages import Beat, DriverId, Goodbye, JobId, Ping, Status
from treefold._engine.core.parcels import Holds
from treefold._engine.core.timings import DIAL_S, PING_S, REDIAL_S

from .clock import Steps, Thread
from .common import Common
from .driver_state import DriverState, Link
from .network import POLL_S, Control, Machine
from .run import Run
from .submissions import Submissions

_DECODER = msgspec.msgpack.Decoder(Status | Beat | Holds)


class Driver(DriverState):
    runs: dict[JobId, Run]

    def __init__(self, world: Common, machine: Machine, driver: DriverId) -> None:
        super().__init__(world, machine, driver)
        self.submissions = Submissions(self)
        self.after(PING_S, self._ping)

    def call(self, job: JobId) -> None:
        if self.world.specs[job].is_submitted:
            self.submissions.add(job, Run)
        else:
            Run(self, job)

    def learn_of(self, machine: Machine) -> None:
        Thread(self, self._keep_connected(machine))

    def serve(self, job: JobId) -> None:
        if job not in self.runs:
            raise ConnectionResetError

    def close(self) -> None:
        for link in self.links.values():
            link.send(Goodbye())
        self.kill()

    def _ping(self) -> None:
        self.after(PING_S, self._ping)
        for link in self.links.values():
            link.send(Ping(list(self.runs)))

    def _keep_connected(self, machine: Machine) -> Steps:
        pause_s, link = 0.02, None
        while True:
            yield self.network.latency_s
            answered = yield from self._dial(machine)
            (self.silent_addresses.discard if answered else self.silent_addresses.add)(machine.address)
            if answered and link and link.node is not machine.host:
                self._forget(link)
                link = None
            if not (answered and machine.host):
                yield pause_s
                pause_s = min(2 * pause_s, REDIAL_S)
                continue
            link = self.links[machine.host.id] = link or Link(machine.host)
            self._adopt(link)
            while not link.wants_redial:
                yield link.changed, 1e6
            pause_s = 0.02

    def _dial(self, machine: Machine) -> Steps:
        """True if the machine accepts or refuses in time."""
        for _ in range(round(DIAL_S / POLL_S)):
            if (
                not self.network.blocks(self.machine, machine)
                and not machine.loses_large_out
                and not (machine.host and machine.host.paused)
            ):
                return True
            yield POLL_S
        return False

    def _adopt(self, link: Link) -> None:
        def heard(status: Status | Beat) -> None:
            link.heard_at, link.silent = self.clock.now, False
            self._heard(link, status)

        def closed(control: Control, _: bool) -> None:
            if link.control is control:
                link.control = None
                link.redial()

        earlier, ours, theirs = link.control, Control(self, _DECODER, heard, closed), link.node.accept(self.id)
        ours.other, theirs.other = theirs, ours
        link.control, link.wants_redial = ours, False
        link.opened_at = link.heard_at = self.clock.now
        if earlier:
            earlier.abort()
        link.send(Ping(list(self.runs)))
        for run in self.runs.values():
            run.connected(link)

    def _heard(self, link: Link, status: Status | Beat) -> None:
        status.lag_s = status.lag_s or link.node.spec.lag_s
        link.is_leaving |= isinstance(status, Status) and status.is_leaving
        self.world.contacts.heard(link.node.id, status)
        if (run := self.runs.get(status.job)) and isinstance(status, Beat):
            run.coordinator.heard_beat(link.node.id, status, self.clock.now)
        elif run:
            run.heard(link.node.id, status)

    def _forget(self, link: Link) -> None:
        del self.links[link.node.id]
        self.gone_at[link.node] = self.clock.now
        control, link.control = link.control, None
        if control:
            control.abort()
        for run in self.runs.values():
            run.gone(link)
