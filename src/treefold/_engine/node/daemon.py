"""A node that runs jobs under its own account. It accepts connections and hands each to the part that it is for."""

import asyncio
import contextlib
import os
import secrets
import socket
from collections.abc import Callable
from typing import Any

import msgspec

from treefold._engine.core.adapting import has_work
from treefold._engine.core.messages import Admit, DriverId, Goodbye, JobId, Message, Peer
from treefold._engine.core.timings import DRIVER_UNUSED_S, PEER_UNUSED_S
from treefold._engine.node.client import Client
from treefold._engine.node.gateway import forward
from treefold._engine.node.head import Head
from treefold._engine.node.inspector import Inspector
from treefold._engine.node.listener import Listener
from treefold._engine.node.on_demand import OnDemand
from treefold._engine.node.presence import Presence
from treefold._engine.node.runs import Runs
from treefold._engine.node.runtime import Runtime
from treefold._engine.wire.addresses import join_address
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.control import Control
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.handshake import Connection, credentials
from treefold._engine.wire.lag import Lag
from treefold._engine.wire.pool import Pool, dial_node, in_background
from treefold._engine.wire.protocol import (
    AskMembers,
    AskOverview,
    AskStamp,
    AskStates,
    AskToImitate,
    AskVersions,
    Busy,
    Cancel,
    Demand,
    Drain,
    DriverSays,
    Hello,
    NodeSize,
    Offer,
    Overview,
    PeersRequest,
    PullParcel,
    Received,
    Register,
    Request,
    Stamp,
    States,
    Stopping,
    Testimony,
    Warned,
    WasCancelled,
    Welcome,
)
from treefold._engine.wire.run_messages import AskRun, Driving, Outrun, RunNews
from treefold._libraries.arithmetic import dispatch, processor, this_machine
from treefold._system.file_stamps import stamp_at
from treefold._system.gpus import GPU, gpu_models, visible_gpus
from treefold._system.interpreter import installation
from treefold._system.threads import Threads, unawaited

SWEEP_S = 1.0
MOST_STAMPERS = 256  # each question about a file system that hangs keeps a thread
MOST_CANCELLED = 10_000
_DECODER: msgspec.msgpack.Decoder[DriverSays] = msgspec.msgpack.Decoder(DriverSays)


class Node(Presence):
    def __init__(
        self,
        listener: socket.socket,
        key: str,
        workers: int,
        memory: int,
        rack: str,
        on_left: Callable[[], None],
        most_nodes: int,
        on_demand: OnDemand | None,
        inspector: Inspector,
    ) -> None:
        self._on_demand, self._inspector = on_demand, inspector
        self._workers, self._memory, self._rack = workers, memory, rack
        self._keys = credentials(key)
        self._id, self._processor = secrets.token_hex(8), processor()
        self._machine = this_machine()
        self._dispatch = dispatch(self._machine) | ({GPU: gpu_models()} if visible_gpus() else {})
        self._runtime = Runtime(self._id, workers, memory, on_left, self._drop_idle_connections, inspector)
        self._runtime.scheduler.store.may_get_an_heir = bool(on_demand)
        self._lag = Lag()
        self._peers = Pool(self._dial, self._lag)
        self._stampers = Threads(MOST_STAMPERS, "treefold-stamp")
        size = NodeSize(workers, memory, len(self._runtime.gpus)) if workers else None
        super().__init__(listener, self._dial, size)
        self._head = None if workers else Head(self._runtime.clients, most_nodes)
        self._cancelled: dict[JobId, str] = {}
        """By whom. A job's caller may be out of reach just then, and bring it again later."""
        self._runs = Runs(key, self._own_address, self._send_away)
        self._connections = Listener(
            listener,
            self._keys,
            welcome=self._welcome,
            on_driver=self._driver_dialled,
            on_request=self._answer,
            on_shortage=self._runtime.end_idle_workers,
        )
        self._runtime.pythons.own.versions()  # so that the first driver need not wait for the scan

    def start(self) -> None:
        self._connections.start()
        self._runs.start()
        self._sweep()
        in_background(self._lag.watch, self._say_busy)

    def warn_drivers(self) -> None:
        for client in self._runtime.clients.values():
            client.send(Warned())

    def leave(self) -> None:
        self._runtime.leave(is_terminated=True)

    def close(self) -> None:
        """Drivers are refused first, so that they give this node's work to others at once."""
        self._listener.close()
        departure = self._runtime.scheduler.departure
        for client in self._runtime.clients.values():
            client.send(self._membership.everyone(0))  # It may know no other node.
            client.send(Stopping(self.bug, is_drained=bool(departure and departure.is_a_drain)))
            client.close()
        self._membership.close(signs_off=bool(self._on_demand))
        self._peers.close()
        self._lag.close()
        self._runtime.close()

    def _own_address(self) -> str:
        """For a program on this machine."""
        host = self._listener.getsockname()[0]
        return join_address("127.0.0.1" if host in ("0.0.0.0", "::") else host, self._port)

    def _send_away(self, driver: DriverId) -> None:
        if client := self._runtime.clients.get(driver):
            client.send(Outrun())
            self._runtime.heard(driver, Goodbye())

    def _dial(self, peer: Peer, timeout_s: float) -> Channel:
        return dial_node(peer, self._keys, timeout_s)

    def _welcome(self, host: str, hello: Hello, secret: bytes) -> Welcome:
        versions = self._runtime.pythons.own.versions(hello.folders) if hello.role == "control" else {}
        facts = (self._reached_at(host), self._workers, self._memory, self._processor, versions)
        return Welcome(
            secret,
            self._id,
            *facts,
            rack=self._rack,
            gpus=len(self._runtime.gpus),
            dispatch=self._dispatch,
            installation=installation(),
            machine=self._machine if hello.role == "control" else None,
        )

    def _driver_dialled(self, connection: Connection, hello: Hello) -> None:
        if hello.role == "control":
            unawaited(asyncio.run_coroutine_threadsafe(self._take_control(connection, hello), self._loop))
        elif hello.role == "forward" and self._head:
            forward(connection, hello.target, {*self._membership.addresses()} - {self._membership.address}, self._loop)
        elif client := self._runtime.clients.get(hello.driver):
            client.offer(Channel(connection))
        else:
            connection.socket.close()

    def _say_busy(self) -> None:
        for client in list(self._runtime.clients.values()):
            if control := client.control:
                control.interject(Busy(self._lag.seconds))

    def _sweep(self) -> None:
        self._loop.call_later(SWEEP_S, self._sweep)
        self._peers.sweep(PEER_UNUSED_S if self._runtime.clients else 0.0)
        self._runtime.free_locks(self._membership.heard_at)
        for client in self._runtime.clients.values():
            client.pool.sweep(DRIVER_UNUSED_S)
        if self._on_demand:
            scheduler, clients = self._runtime.scheduler, self._runtime.clients
            users = [*(job.driver for job in scheduler.jobs.values()), *filter(scheduler.store.parcels, clients)]
            is_awaited = not all(clients[driver].is_silent() for driver in users)
            if scheduler.workers.busy or is_awaited or self._runs.are_minded:
                self._on_demand.note_use()
            if self._on_demand.should_leave(has_head=self._membership.reaches_a_given_seed):
                self.leave()

    def _drop_idle_connections(self) -> None:
        self._connections.drop_idle()
        for pool in (self._peers, *(client.pool for client in self._runtime.clients.values())):
            pool.sweep(0.0)

    def _answer(self, channel: Channel, request: Request) -> None:
        if isinstance(request, Register):
            members = self._membership.register(request)
            if self._head and request.size:
                self._head.note_node(request.size, len(self._membership.addresses()) - 1)
            channel.send(members)
        elif isinstance(request, Offer):
            channel.send(self._runtime.answer_offer(request))
        elif isinstance(request, PullParcel):
            self._runtime.parcels.serve(channel, request)
        elif isinstance(request, PeersRequest):
            self._runtime.serve(channel, request)
        else:
            raise BadFrame(f"{type(request).__name__} is a request for a driver")

    async def _take_control(self, connection: Connection, hello: Hello) -> None:
        runtime, driver = self._runtime, hello.driver

        def opened() -> None:
            if driver not in runtime.clients:
                runtime.clients[driver] = Client(driver, hello.owner, self._peers, self._memory, runtime.chores)
            runtime.clients[driver].reconnected(control)
            runtime.connected(driver)

        def look_at_files(ask: AskStamp | AskStates) -> None:
            """Not on the loop, since a file system may hang."""
            if isinstance(ask, AskStamp):
                answer: Stamp | States = Stamp(ask.path, stamp_at(ask.path))
            else:
                python, _ = runtime.pythons.choose(ask.python)
                states = (self._inspector.state_of(how, os.fsdecode(name), python) for how, name in ask.uses)
                answer = States(ask.serial, [*map(os.fsencode, states)])
            with contextlib.suppress(RuntimeError):  # the node has stopped
                self._loop.call_soon_threadsafe(control.send, answer)

        def send_versions(question: AskVersions | AskToImitate) -> None:
            if isinstance(question, AskVersions):
                answer: Message = runtime.pythons.answer(question)
            else:
                answer = runtime.pythons.imitate(question, self._machine, self._dispatch)
            with contextlib.suppress(RuntimeError):  # the node has stopped
                self._loop.call_soon_threadsafe(control.send, answer)

        def heard(message: DriverSays) -> None:
            if isinstance(message, Driving):
                self._runs.note_driver(driver, message)
            if self._runs.refuses(driver):
                control.send(Outrun())
                self._send_away(driver)
            elif isinstance(message, RunNews):
                self._runs.hear(message)
            elif isinstance(message, AskRun):
                self._runs.answer(message, control.send)
            elif isinstance(message, AskMembers):
                members = self._membership.everyone(message.known)
                if self._head:
                    control.send(self._head.supply(self._membership.address))
                control.send(members)
            elif isinstance(message, AskOverview):
                control.send(Overview(self._overview(message)))
            elif isinstance(message, AskStamp | AskStates):
                unawaited(self._stampers.submit(look_at_files, message))
            elif isinstance(message, AskVersions | AskToImitate):
                unawaited(self._stampers.submit(send_versions, message))
            elif isinstance(message, Drain):
                if not (message.only_if_idle and any(map(has_work, runtime.overview(AskOverview())["jobs"]))):
                    runtime.leave(is_terminated=False)
            elif isinstance(message, Cancel):
                self._cancel(message.call, hello.owner)
            elif not isinstance(message, Driving) and (client := runtime.clients.get(driver)):
                client.heard_at = self._loop.time()
                if self._on_demand and isinstance(message, Admit):
                    self._on_demand.note_use()
                if isinstance(message, Received):
                    client.outbox.received(message.number)
                elif isinstance(message, Testimony):
                    runtime.hear_testimony(driver, message)
                elif not isinstance(message, Demand):
                    runtime.heard(driver, message)
                    if isinstance(message, Admit) and message.job in self._cancelled:
                        runtime.cancel(message.job, self._cancelled[message.job])
                elif self._head:
                    runtime.scheduler.driver_connected(driver, client.heard_at)
                    self._head.note_calls(driver, message.calls)
                    for job in self._cancelled.keys() & {call.id for call in message.calls}:
                        control.send(WasCancelled(job, self._cancelled[job]))

        def closed(by_driver: bool) -> None:
            if (client := runtime.clients.get(driver)) and client.control is control:
                client.control = None
                if by_driver:
                    is_forwarded = bool(hello.unseen_round_trip_s)
                    runtime.scheduler.driver_closed(driver, self._loop.time(), is_forwarded=is_forwarded)

        control = Control(connection, _DECODER, on_open=opened, on_message=heard, on_close=closed)
        await control.start()

    def _cancel(self, job: JobId, by: str) -> None:
        self._cancelled[job] = by
        if len(self._cancelled) > MOST_CANCELLED:
            del self._cancelled[next(iter(self._cancelled))]
        (self._head or self._runtime).cancel(job, by)

    def _overview(self, question: AskOverview) -> dict[str, Any]:
        facts = {"workers": self._workers, "memory_bytes": self._memory, "processor": self._processor}
        facts |= {"runs": self._runs.overview()}
        facts |= self._on_demand.facts() if self._on_demand else {}
        return facts | self._runtime.overview(question) | ({"calls": self._head.calls()} if self._head else {})
