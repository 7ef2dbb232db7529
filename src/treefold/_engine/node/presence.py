"""What every kind of node does: it finds its address, joins its cluster, and serves until it is stopped."""

import abc
import asyncio
import contextlib
import ipaddress
import os
import signal
import socket
import threading
import traceback
from collections.abc import Callable
from typing import Any

from treefold._engine.core.messages import Peer
from treefold._engine.core.timings import HANDSHAKE_S
from treefold._engine.node.membership import Membership
from treefold._engine.wire.addresses import is_own, join_address, own_address_towards, split_address
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.pool import Pool
from treefold._engine.wire.protocol import NodeSize
from treefold._system.machine import raise_descriptor_limit
from treefold._system.signals import BATCH_WARNINGS

JOINING_POLL_S = 0.005
STACK_BYTES = 1 << 20  # the usual 8 MiB a thread count against `ulimit -v`, and a node runs no user code


class Presence(abc.ABC):
    def __init__(self, listener: socket.socket, dial: Callable[[Peer, float], Channel], size: NodeSize | None) -> None:
        self._listener, self._loop = listener, asyncio.get_running_loop()
        self._port: int = listener.getsockname()[1]
        self._membership = Membership(Pool(dial), self._locate, size)
        self._finds_its_address = False
        self.bug = ""
        """As in `Stopping`."""

    @abc.abstractmethod
    def start(self) -> None:
        """It begins to accept connections."""

    @abc.abstractmethod
    def warn_drivers(self) -> None: ...

    @abc.abstractmethod
    def leave(self) -> None: ...

    @abc.abstractmethod
    def close(self) -> None: ...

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
        self.start()
        return self._membership.address or join_address(socket.gethostname(), self._port)

    def follow_launcher(self, fd: int, stop: Callable[[], None]) -> None:
        """It may send one line, with the addresses of all its nodes."""

        def read() -> None:
            heard.extend(more := os.read(fd, 1 << 16))
            if not more:
                stop()
            elif more.endswith(b"\n"):
                self._membership.list_siblings(heard.decode(errors="replace").strip().split(","))

        heard = bytearray()
        self._loop.add_reader(fd, read)

    async def wait_until_joined(self, stopped: asyncio.Event) -> None:
        deadline = self._loop.time() + HANDSHAKE_S
        while self._membership.is_joining and not stopped.is_set() and self._loop.time() < deadline:
            await asyncio.sleep(JOINING_POLL_S)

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


def serve(
    make: Callable[[Callable[[], None]], Presence],
    seeds: list[str],
    advertise: str | None,
    on_ready: Callable[[str], None],
    stop_fd: int | None,
) -> None:
    """Until SIGINT, or until `stop_fd` reaches its end. `make` is given the function by which the node stops itself."""
    raise_descriptor_limit()
    threading.stack_size(STACK_BYTES)

    async def run() -> None:
        stopped, bugs = _watch_for_the_end()
        with contextlib.closing(make(stopped.set)) as node:
            if stop_fd is not None:
                node.follow_launcher(stop_fd, stopped.set)
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, node.leave)
            for number in BATCH_WARNINGS:
                asyncio.get_running_loop().add_signal_handler(number, node.warn_drivers)
            address = node.announce(seeds, advertise)
            await node.wait_until_joined(stopped)  # Whoever hears that it is ready may stop its seed at once.
            on_ready(address)
            await stopped.wait()
            node.bug = _in_words(bugs[0]) if bugs else ""
        if bugs:
            raise bugs[0]

    asyncio.run(run())


def _in_words(bug: BaseException) -> str:
    places = traceback.extract_tb(bug.__traceback__)[-1:]
    return ascii(bug)[:300] + "".join(f" in {it.name} ({os.path.basename(it.filename)}:{it.lineno})" for it in places)


def _watch_for_the_end() -> tuple[asyncio.Event, list[BaseException]]:
    loop = asyncio.get_running_loop()
    stopped = asyncio.Event()
    bugs: list[BaseException] = []

    def stop_on_bug(_: object, context: dict[str, Any]) -> None:
        # Jobs survive a node that stops, but not one that carries on in a wrong state.
        bugs.append(context.get("exception") or RuntimeError(context["message"]))
        stopped.set()

    loop.set_exception_handler(stop_on_bug)
    threading.excepthook = lambda hook: loop.call_soon_threadsafe(stop_on_bug, None, {"exception": hook.exc_value})
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, stopped.set)
    return stopped, bugs
