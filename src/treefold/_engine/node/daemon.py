"""`treefold node`: accepts connections and hands each to the part that it is for."""

import asyncio
import contextlib
import ipaddress
import os
import secrets
import signal
import socket
import threading
from collections.abc import Callable
from typing import Any

import msgspec

from treefold._engine.core.adapting import has_work
from treefold._engine.core.messages import Admit, JobId, Message, Peer
from treefold._engine.core.timings import DRIVER_UNUSED_S, HANDSHAKE_S, PEER_UNUSED_S
from treefold._engine.node.client import Client
from treefold._engine.node.gateway import forward
from treefold._engine.node.head import Head
from treefold._engine.node.listener import Listener
from treefold._engine.node.membership import Membership
from treefold._engine.node.on_demand import OnDemand
from treefold._engine.node.runtime import Runtime
from treefold._engine.wire.addresses import (
    DEFAULT_PORT,
    is_loopback,
    is_own,
    join_address,
    listen_at,
    own_address_towards,
    split_address,
)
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
from treefold._guards.evidence.states import state_of
from treefold._libraries.arithmetic import dispatch, processor, this_machine
from treefold._system.file_stamps import stamp_at
from treefold._system.gpus import GPU, gpu_models, visible_gpus
from treefold._system.interpreter import installation
from treefold._system.machine import raise_descriptor_limit
from treefold._system.signals import BATCH_WARNINGS
from treefold._system.threads import Threads, unawaited

SWEEP_S, JOINING_POLL_S = 1.0, 0.005
MOST_STAMPERS = 256  # each question about a file system that hangs keeps a thread
MOST_CANCELLED = 10_000
STACK_BYTES = 1 << 20  # the usual 8 MiB a thread count against `ulimit -v`, and a node runs no user code
_DECODER: msgspec.msgpack.Decoder[DriverSays] = msgspec.msgpack.Decoder(DriverSays)


def run_node(
    *,
    key: str,
    listen: str,
    join: list[str],
    workers: int,
    memory: int,
    advertise: str | None,
    rack: str,
    on_ready: Callable[[str], None],
    stop_fd: int | None,
    most_nodes: int = 0,
    on_demand: OnDemand | None = None,
) -> None:
    """Serve until SIGINT, or until `stop_fd` reaches its end. After SIGTERM it first hands over its finished work."""
    raise_descriptor_limit()
    threading.stack_size(STACK_BYTES)
    seeds = [join_address(*split_address(seed)) for seed in join]

    async def serve(listener: socket.socket) -> None:
        stopped, bugs = _watch_for_the_end(stop_fd)
        with contextlib.closing(
            _Node(listener, key, workers, memory, rack, stopped.set, most_nodes, on_demand)
        ) as node:
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, node.leave)
            for number in BATCH_WARNINGS:
                asyncio.get_running_loop().add_signal_handler(number, node.warn_drivers)
            address = node.announce(seeds, advertise)
            await node.wait_until_joined(stopped)  # Whoever hears that it is ready may stop its seed at once.
            on_ready(address)
            await stopped.wait()
        if bugs:
            raise bugs[0]

    with listen_at(listen) as listener:
        if not advertise and is_loopback(listener.getsockname()[0]) and (far := [*filter(_is_elsewhere, seeds)]):
            raise ValueError(f"it listens only on this machine, but joins {far[0]}: add --listen :{DEFAULT_PORT}")
        asyncio.run(serve(listener))


def _is_elsewhere(address: str) -> bool:
    with contextlib.suppress(OSError, UnicodeError):
        found = socket.getaddrinfo(split_address(address)[0], None)
        return not any(is_own(str(each[4][0])) for each in found)
    return False


def _watch_for_the_end(stop_fd: int | None) -> tuple[asyncio.Event, list[BaseException]]:
    loop = asyncio.get_running_loop()
    stopped = asyncio.Event()
    bugs: list[BaseException] = []

    def stop_on_bug(_: object, context: dict[str, Any]) -> None:
        # Jobs survive a node that stops, but not one that carries on in a wrong state.
        bugs.append(context.get("exception") or RuntimeError(context["message"]))
        stopped.set()

    def stop_at_end(fd: int) -> None:
        if not os.read(fd, 4096):
            stopped.set()

    loop.set_exception_handler(stop_on_bug)
    threading.excepthook = lambda hook: loop.call_soon_threadsafe(stop_on_bug, None, {"exception": hook.exc_value})
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stopped.set)
    if stop_fd is not None:
        loop.add_reader(stop_fd, stop_at_end, stop_fd)
    return stopped, bugs


class _Node:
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
    ) -> None:
        self._on_demand = on_demand
        self._listener, self._workers, self._memory, self._rack = listener, workers, memory, rack
        self._keys = credentials(key)
        self._id, self._processor = secrets.token_hex(8), processor()
        self._machine = this_machine()
        self._dispatch = dispatch(self._machine) | ({GPU: gpu_models()} if visible_gpus() else {})
        self._runtime = Runtime(self._id, workers, memory, on_left, self._drop_idle_connections)
        self._runtime.scheduler.store.may_get_an_heir = bool(on_demand)
        self._loop = asyncio.get_running_loop()
        self._lag = Lag()
        self._peers = Pool(self._dial, self._lag)
        self._stampers = Threads(MOST_STAMPERS, "treefold-stamp")
        size = NodeSize(workers, memory, len(self._runtime.gpus)) if workers else None
        self._membership = Membership(Pool(self._dial), self._locate, size)
        self._head = None if workers else Head(self._runtime.clients, most_nodes)
        self._cancelled: dict[JobId, str] = {}
        """By whom. A job's caller may be out of reach just then, and bring it again later."""
        self._finds_its_address = False
        self._connections = Listener(
            listener,
            self._keys,
            welcome=self._welcome,
            on_driver=self._driver_dialled,
            on_request=self._answer,
            on_shortage=self._runtime.end_idle_workers,
        )
        self._port: int = listener.getsockname()[1]
        self._runtime.pythons.own.versions()  # so that the first driver need not wait for the scan

    def announce(self, seeds: list[str], advertise: str | None) -> str:
        host = self._listener.getsockname()[0]
        if advertise:
            self._membership.address = join_address(*split_address(advertise, self._port))
        elif not ipaddress.ip_address(host).is_unspecified:
            self._membership.address = join_address(host, self._port)
        self._finds_its_address = not self._membership.address
        self._locate(*seeds)
        for seed in seeds:
            self._membership.join(seed)
        self._connections.start()
        self._sweep()
        in_background(self._lag.watch, self._say_busy)
        return self._membership.address or join_address(socket.gethostname(), self._port)

    async def wait_until_joined(self, stopped: asyncio.Event) -> None:
        deadline = self._loop.time() + HANDSHAKE_S
        while self._membership.is_joining and not stopped.is_set() and self._loop.time() < deadline:
            await asyncio.sleep(JOINING_POLL_S)

    def warn_drivers(self) -> None:
        for client in self._runtime.clients.values():
            client.send(Warned())

    def leave(self) -> None:
        self._runtime.leave(is_terminated=True)

    def close(self) -> None:
        """Drivers are refused first, so that they give this node's work to others at once."""
        self._listener.close()
        for client in self._runtime.clients.values():
            client.send(self._membership.everyone(0))  # It may know no other node.
            client.send(Stopping())
            client.close()
        self._membership.close(signs_off=bool(self._on_demand))
        self._peers.close()
        self._lag.close()
        self._runtime.close()

    def _locate(self, *seeds: str) -> None:
        """Goes by its address on the way to a seed, or by its name if they are all here. None may resolve yet."""
        if self._membership.address:
            if not self._finds_its_address or is_own(split_address(self._membership.address)[0]):
                return
            self._membership.address = ""
        family = socket.AF_INET if self._listener.family == socket.AF_INET else socket.AF_UNSPEC
        for host in (hosts := [*filter(None, (own_address_towards(split_address(seed)[0], family) for seed in seeds))]):
            self._reached_at(host)
        if hosts and not self._membership.address:
            self._membership.address = join_address(socket.gethostname(), self._port)

    def _reached_at(self, host: str) -> str:
        """A node that listens on every interface goes by the first outside address that proves to work."""
        if not self._membership.address and not ipaddress.ip_address(host).is_loopback:
            self._membership.address = join_address(host, self._port)
        return self._membership.address or join_address(host, self._port)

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
        for client in self._runtime.clients.values():
            client.pool.sweep(DRIVER_UNUSED_S)
        if self._on_demand:
            scheduler, clients = self._runtime.scheduler, self._runtime.clients
            users = [*(job.driver for job in scheduler.jobs.values()), *filter(scheduler.store.parcels, clients)]
            if scheduler.workers.busy or not all(clients[driver].is_silent() for driver in users):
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
                states = (state_of(how, os.fsdecode(name), python) for how, name in ask.uses)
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
            if isinstance(message, AskMembers):
                members = self._membership.everyone(message.known)
                if self._head:
                    control.send(self._head.supply(self._membership.address))
                control.send(members)
            elif isinstance(message, AskOverview):
                control.send(Overview(self._overview(message.job)))
            elif isinstance(message, AskStamp | AskStates):
                unawaited(self._stampers.submit(look_at_files, message))
            elif isinstance(message, AskVersions | AskToImitate):
                unawaited(self._stampers.submit(send_versions, message))
            elif isinstance(message, Drain):
                if not (message.only_if_idle and any(map(has_work, runtime.overview()["jobs"]))):
                    runtime.leave(is_terminated=False)
            elif isinstance(message, Cancel):
                self._cancel(message.call, hello.owner)
            elif client := runtime.clients.get(driver):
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

    def _overview(self, inspected: str | None) -> dict[str, Any]:
        facts = {"workers": self._workers, "memory_bytes": self._memory, "processor": self._processor}
        facts |= self._on_demand.facts() if self._on_demand else {}
        return facts | self._runtime.overview(inspected) | ({"calls": self._head.calls()} if self._head else {})
