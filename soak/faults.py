"""Random faults, in episodes: a few begin one after another, all are undone, and a calm follows."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from soak.attempts import LOST_MOUNT
from soak.site import SAVING_HOST, Site
from testbed.sickness import SICKNESSES, mark, repeat

LONG_EPISODE_S = (25.0, 70.0)
DRAIN_S = 180.0
CHURN_S = 25.0


@dataclass
class Fault:
    nodes: list[int]
    undo: Callable[[], object] = lambda: None
    """Called after the network has been healed."""
    restarts: int = 0
    """How often each of its nodes was started anew, at most."""
    drivers: list[int] = field(default_factory=list)
    """Those that it may keep from every node."""
    details: dict[str, object] = field(default_factory=dict)


class Nemesis:
    def __init__(self, site: Site, seed: int, only: Sequence[str] = ()) -> None:
        self._site, self._bed, self._rng = site, site.bed, random.Random(seed)
        self._spare_nodes: list[int] = []
        self._spare_drivers: list[int] = []
        kinds = [*FIRST_KINDS, *[*WIDER_KINDS] * site.is_wider, *ROOTS_KINDS, *[*CHURN_KINDS] * 2 * site.has_churn]
        self._kinds = list(only or kinds + [*CROWDED_KINDS] * 2 * site.is_crowded)
        self._deck: list[str] = []

    def run(self) -> None:
        """Until the clients stop starting jobs."""
        while self._site.seconds_left() > 0:
            self._sleep(self._rng.choice([1, 2, 3, 14]))
            self._site.restart_dead_nodes()
            if self._site.seconds_left() > 0:
                self._episode()

    def _episode(self) -> None:
        rng, hosts = self._rng, self._site.nodes.hosts
        # The promise needs one node to survive. It is always the same one, so that a leak there has time to show.
        self._spare_nodes = rng.sample(hosts[:-1], len(hosts) - 1)
        self._spare_drivers = rng.sample(list(self._site.clients), len(self._site.clients))
        begun = []
        for _ in range(rng.randint(1, 3)):
            if self._spare_nodes and self._spare_drivers:
                self._deck = self._deck or rng.sample(self._kinds, len(self._kinds))
                kind = self._deck.pop()
                begun.append((kind, time.time(), KINDS[kind](self)))
                self._sleep(rng.uniform(0, 1.5))
        self._sleep(rng.uniform(*LONG_EPISODE_S) if rng.random() < 0.02 else rng.choice([0.2, 1, 2.5, 4, 8]))
        self._bed.heal()
        for *_, fault in begun:
            fault.undo()
        for kind, start, fault in begun:
            nodes = list(map(self._site.nodes.address, fault.nodes))
            facts = {"restarts": fault.restarts, "drivers": list(map(self._bed.hostname, fault.drivers))}
            self._site.record("fault", kind=kind, start=start, nodes=nodes, **facts, **fault.details)

    def _sleep(self, seconds: float) -> None:
        time.sleep(max(min(seconds, self._site.seconds_left()), 0))

    def _nodes(self, count: int) -> list[int]:
        """Nodes that no other fault of this episode has."""
        taken, self._spare_nodes = self._spare_nodes[:count], self._spare_nodes[count:]
        return taken

    def _kill(self, hosts: list[int]) -> Fault:
        for host in hosts:
            self._bed.kill(host)
        return Fault(hosts, lambda: [self._site.nodes.start_node(host) for host in hosts], restarts=1)

    def _power_off(self) -> Fault:
        return self._kill(self._isolate().nodes)

    def _restart(self) -> Fault:
        fault = self._kill(self._nodes(1))
        fault.undo()
        return Fault(fault.nodes, restarts=1)

    def _terminate(self, with_workers: bool = False) -> Fault:
        """A batch system signals all of a node's processes, in any order."""
        (host,) = self._nodes(1)
        process = self._site.nodes.processes[host]
        for pid in self._bed.pids(host)[:: self._rng.choice([1, -1])] if with_workers else [process.pid]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        return Fault([host], lambda: (process.wait(timeout=60), self._site.nodes.start_node(host)), restarts=1)

    def _drain(self) -> Fault:
        (host,) = self._nodes(1)
        node, command = self._site.nodes.processes[host], self._site.drain(host)

        def undo() -> None:
            fault.details["statuses"] = [command.wait(timeout=DRAIN_S), node.wait(timeout=DRAIN_S)]
            self._site.nodes.start_node(host)

        fault = Fault([host], undo, restarts=1)
        return fault

    def _pause(self) -> Fault:
        (host,) = self._nodes(1)
        self._bed.pause(host)
        return Fault([host], lambda: self._bed.resume(host))

    def _reset(self) -> Fault:
        """Brief resets break a node's transfers in mid-page, and it is not missed."""
        (host,) = self._nodes(1)
        for _ in range(self._rng.randint(1, 6)):
            undo = self._bed.reset(host)
            time.sleep(0.03)
            undo()
            self._sleep(self._rng.uniform(0.1, 0.5))
        return Fault([host])

    def _isolate(self) -> Fault:
        (host,) = self._nodes(1)
        self._bed.isolate(host)
        return Fault([host])

    def _partition(self) -> Fault:
        """Sometimes with a driver on the small side."""
        hosts = self._nodes(self._rng.randint(2, 4))
        drivers = self._spare_drivers[: self._rng.randrange(2)]
        self._cut(hosts + drivers, range(self._bed.hosts))
        return Fault(hosts, drivers=drivers)

    def _cut_from_nodes(self) -> Fault:
        hosts = self._nodes(self._rng.randint(1, 2))
        self._cut(hosts, self._site.nodes.hosts)
        return Fault(hosts)

    def _cut(self, side: list[int], others: range | list[int]) -> None:
        for outside in set(others) - set(side):
            for inside in side:
                self._bed.cut(inside, outside)

    def _one_way(self, harm: Callable[[int | None, int | None, float], object], rates: list[float]) -> Fault:
        (host,) = self._nodes(1)
        other, rate = self._rng.choice([None, None, self._spare_drivers[0]]), self._rng.choice(rates)
        source, target = self._rng.sample([host, other], 2)
        harm(source, target, rate)
        return Fault([host], details={"source": source, "target": target, "rate": rate})

    def _lose(self) -> Fault:
        return self._one_way(self._bed.lose, [1, 1, 0.3, 0.03])

    def _corrupt(self) -> Fault:
        return self._one_way(self._bed.corrupt, [0.002, 0.02, 0.5])

    def _slow_down(self) -> Fault:
        (host,) = self._nodes(1)
        mbit = max(self._bed.mbit // self._rng.choice([10, 100]), 1)
        self._bed.set_rate(host, mbit)
        return Fault([host], lambda: self._bed.set_rate(host, self._bed.mbit), details={"mbit": mbit})

    def _kill_worker(self) -> Fault:
        (host,) = self._nodes(1)
        for worker in self._site.workers(host):
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.kill()
        return Fault([host])

    def _sicken(self, sickness: str, most: int = 1, **details: float) -> Fault:
        hosts = self._nodes(self._rng.randint(1, most))
        cures = [SICKNESSES[sickness](self._site.nodes, host, **details) for host in hosts]
        return Fault(hosts, lambda: [cure() for cure in cures], details=details)

    def _lose_a_mount(self) -> Fault:
        (host,) = self._nodes(1)
        return Fault([host], mark(LOST_MOUNT, self._site.nodes, host))

    def _clean_temporary_files(self) -> Fault:
        """The nodes share one $TMPDIR."""
        for entry in Path(self._site.scratch).iterdir():
            shutil.rmtree(entry, ignore_errors=True)
        return Fault([*self._site.nodes.hosts])

    def _keep_restarting(self) -> Fault:
        began, life_s = time.monotonic(), self._rng.choice([1, 2, 4])
        loop = self._sicken("restarting", most=2, life_s=life_s)

        def undo() -> None:
            loop.undo()
            fault.restarts = 1 + int((time.monotonic() - began) / life_s)

        fault = Fault(loop.nodes, undo, details=loop.details)
        return fault

    def _churn(self, notice_s: float) -> Fault:
        """Nodes are replaced in turn, for long enough that each goes more than once."""
        began, gap_s, hosts = time.monotonic(), self._rng.choice([1.5, 3]), self._nodes(len(self._spare_nodes))
        turns, nodes = itertools.cycle(hosts), self._site.nodes

        def evict() -> Callable[[], None]:
            host = next(turns)
            if notice_s:
                nodes.processes[host].terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    nodes.processes[host].wait(notice_s)
            self._bed.kill(host)
            return lambda: nodes.start_node(host)

        end = repeat(evict, 0, gap_s)
        self._sleep(CHURN_S)

        def undo() -> None:
            end()
            fault.restarts = 1 + int((time.monotonic() - began) / gap_s / len(hosts))

        fault = Fault(hosts, undo, details={"gap_s": gap_s, "notice_s": notice_s})
        return fault

    def _pause_driver(self, reset: bool = False) -> Fault:
        host = self._spare_drivers.pop()
        self._bed.pause(host)
        if reset:
            self._bed.reset(host)
        return Fault([], lambda: self._bed.resume(host), drivers=[host])

    def _kill_driver(self, rather: int | None = None) -> Fault:
        host = rather if rather in self._spare_drivers else self._spare_drivers[-1]
        self._spare_drivers.remove(host)
        self._bed.kill(host)
        return Fault([], lambda: self._site.start_client(host), details={"pid": self._site.clients[host].pid})

    def _power_off_the_saving_driver(self) -> Fault:
        """Its job runs on, until its restart ends that."""
        if SAVING_HOST not in self._spare_drivers:
            return self._kill_driver()
        self._bed.isolate(SAVING_HOST)
        return self._kill_driver(SAVING_HOST)


FIRST_KINDS: dict[str, Callable[[Nemesis], Fault]] = {
    "killed": lambda self: self._kill(self._nodes(1)),
    "many killed": lambda self: self._kill(self._nodes(self._rng.choice([3, len(self._spare_nodes)]))),
    "powered off": Nemesis._power_off,
    "restarted": Nemesis._restart,
    "terminated": Nemesis._terminate,
    "terminated with its workers": lambda self: self._terminate(with_workers=True),
    "reset": Nemesis._reset,
    "drained": Nemesis._drain,
    "paused": Nemesis._pause,
    "isolated": Nemesis._isolate,
    "partition": Nemesis._partition,
    "only drivers reachable": Nemesis._cut_from_nodes,
    "one-way loss": Nemesis._lose,
    "slow link": Nemesis._slow_down,
    "worker killed": Nemesis._kill_worker,
    "crashing": lambda self: self._sicken("crashing", most=3),
    "raising": lambda self: self._sicken("raising", most=3),
    "gray-out": lambda self: self._sicken("gray-out"),
    "gray-in": lambda self: self._sicken("gray-in"),
    "flapping": lambda self: self._sicken("flapping", cut_s=self._rng.choice([0.6, 1.2, 2.5])),
    "restarting": Nemesis._keep_restarting,
    "driver paused": Nemesis._pause_driver,
    "driver paused and reset": lambda self: self._pause_driver(reset=True),
    "driver killed": Nemesis._kill_driver,
    "saving driver killed": lambda self: self._kill_driver(SAVING_HOST),
}
WIDER_KINDS = {"one mount lost": Nemesis._lose_a_mount, "temporary files removed": Nemesis._clean_temporary_files}
CHURN_KINDS = {"churn": lambda self: self._churn(0), "churn with notice": lambda self: self._churn(3)}
CROWDED_KINDS = {"cut off driver killed": Nemesis._power_off_the_saving_driver}
ROOTS_KINDS = {"corruption": Nemesis._corrupt} if os.geteuid() == 0 else {}  # Linux lets nobody else rewrite packets.
KINDS = FIRST_KINDS | WIDER_KINDS | CHURN_KINDS | CROWDED_KINDS | ROOTS_KINDS
