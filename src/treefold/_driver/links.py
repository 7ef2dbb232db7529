"""The driver's connections to nodes: finds them, and dials again whenever one breaks or goes quiet."""

import asyncio
import contextlib
import functools
import getpass
import itertools
import os
import secrets
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import msgspec

from .._core.messages import Goodbye, Message, NodeId
from .._errors import AuthenticationFailed, ClusterUnreachable, EnvironmentMismatch, JobError
from .._wire.control import Control
from .._wire.handshake import Connection, Credentials, OtherVersion, dial
from .._wire.pool import in_background
from .._wire.protocol import AskMembers, Members, NodeSays, Welcome

DIAL_S = 3.0
REDIAL_S = 1.0
SETTLE_S = 1.5  # for listed nodes to answer, once there are enough
UNLISTED_S = 120.0
_DECODER: msgspec.msgpack.Decoder[NodeSays] = msgspec.msgpack.Decoder(NodeSays)
Result = TypeVar("Result")


@dataclass
class Link:
    dialled: str
    facts: Welcome
    control: Control | None = None
    opened_at: float = 0.0
    heard_at: float = 0.0
    silent: bool = False
    """A job has given up waiting for it, and nothing has come since."""
    wants_redial: asyncio.Event = field(default_factory=asyncio.Event)
    members_checksum: int = 0

    def send(self, message: Message) -> None:
        if self.control:
            self.control.send(message)


class Listener(Protocol):
    def connected(self, link: Link) -> None: ...
    def disconnected(self, link: Link, *, gone: bool) -> None: ...
    def heard(self, link: Link, message: NodeSays) -> None: ...


async def _in_thread(function: Callable[[], Result]) -> Result:
    """Unlike asyncio.to_thread, as many at once as there are nodes, and none holds up the interpreter's exit."""
    future: Future[Result] = Future()

    def dial_thread() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    future.set_running_or_notify_cancel()
    in_background(dial_thread)
    return await asyncio.wrap_future(future)


class Links:
    def __init__(self, seeds: list[str], keys: Credentials, listener: Listener) -> None:
        self.driver = secrets.token_hex(8)
        self.by_node: dict[NodeId, Link] = {}
        self._seeds, self._keys, self._listener = seeds, keys, listener
        self._owner = f"{_user()}@{socket.gethostname()}, pid {os.getpid()}".encode(errors="replace").decode()
        self._loop = asyncio.get_running_loop()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._listed: dict[NodeId, list[str]] = {}
        self._turns = itertools.count()
        self._tried: set[str] = set()
        self.errors: dict[str, Exception] = {}
        for seed in seeds:
            self._start_dialling(seed)

    def connected(self) -> list[Link]:
        return [link for link in self.by_node.values() if link.control]

    async def wait_for_nodes(self, least: int, timeout_s: float, refused_s: float) -> None:
        began, enough_at = self._loop.time(), None
        for pause_s in itertools.chain([0.002] * 50, itertools.repeat(0.05)):
            now, count = self._loop.time(), len(self.connected())
            if count >= least:
                enough_at = enough_at or now
                if (self._listed and self._tried >= self._tasks.keys()) or now - enough_at > SETTLE_S:
                    return
            elif error := self._why_not(least, count, now - began, timeout_s, refused_s):
                raise error
            self.ask_for_members()
            await asyncio.sleep(pause_s)

    def ask_for_members(self) -> None:
        """A seed has the freshest list. Others are asked in turn, in case the seeds are lost."""
        if links := [link for link in self.connected() if not link.silent]:
            seeds = [link for link in links if link.dialled in self._seeds]
            turn = next(self._turns)
            for group in (seeds, links):
                if group:
                    link = group[turn % len(group)]
                    link.send(AskMembers(link.members_checksum))

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        for link in self.by_node.values():
            if control := link.control:
                control.send(Goodbye())
                link.control = None
                control.abort()

    def _why_not(self, least: int, count: int, waited_s: float, timeout_s: float, refused_s: float) -> JobError | None:
        errors = [(seed, self.errors[seed]) for seed in self._seeds if seed in self.errors]
        all_failed = not count and len(errors) == len(self._seeds)
        for seed, error in errors if all_failed else []:
            if isinstance(error, ssl.SSLCertVerificationError):
                return AuthenticationFailed(f"the node at {seed} holds another cluster key; check $TREEFOLD_KEY")
            if isinstance(error, OtherVersion):
                return EnvironmentMismatch(f"the node at {seed} runs another release: {error}")
        if waited_s < (min(refused_s, timeout_s) if all_failed else timeout_s):
            return None
        causes = "; ".join(f"{address}: {error}" for address, error in itertools.islice(self.errors.items(), 5))
        if count:
            return ClusterUnreachable(f"only {count} of {least} nodes answered within {timeout_s:g} s. {causes}")
        return ClusterUnreachable(f"no treefold node answered at {', '.join(self._seeds)}. {causes}")

    def _start_dialling(self, address: str) -> None:
        if address not in self._tasks:
            self._tasks[address] = task = self._loop.create_task(self._keep_connected(address))
            task.add_done_callback(lambda done: done.cancelled() or done.result())  # to the loop's exception handler

    async def _keep_connected(self, address: str) -> None:
        pause_s, needed_at = 0.02, self._loop.time()
        while self._loop.time() - needed_at < UNLISTED_S:
            dialled_at = self._loop.time()
            try:
                connection, facts = await _in_thread(
                    lambda: dial(address, self._keys, "control", DIAL_S, self.driver, self._owner)
                )
            except Exception as error:  # such as a lack of threads, which must not end the dialling for good
                self.errors[address] = error.with_traceback(None)
                self._tried.add(address)
                if isinstance(error, ConnectionRefusedError | ssl.SSLCertVerificationError):
                    self._forget_nodes_at(address, but=None)
                known = any(link.dialled == address for link in self.by_node.values())
                if known or address in self._seeds or any(address in listed for listed in self._listed.values()):
                    needed_at = self._loop.time()
                await asyncio.sleep(dialled_at + pause_s - self._loop.time())
                pause_s = min(2 * pause_s, REDIAL_S)
                continue
            self.errors.pop(address, None)
            self._forget_nodes_at(address, but=facts.node)
            link = self.by_node.setdefault(facts.node, Link(address, facts))
            if link.dialled == address:
                await self._adopt(link, connection)
            else:  # two names for one node
                connection.socket.close()
            self._tried.add(address)
            await link.wants_redial.wait()
            if link.dialled != address:
                await asyncio.sleep(REDIAL_S)
            pause_s, needed_at = 0.02, self._loop.time()
        del self._tasks[address], self.errors[address]

    async def _adopt(self, link: Link, connection: Connection) -> None:
        def opened() -> None:
            earlier, link.control = link.control, control
            link.opened_at = link.heard_at = self._loop.time()
            link.wants_redial.clear()
            if earlier:
                earlier.abort()
            self._listener.connected(link)

        def heard(message: NodeSays) -> None:
            link.heard_at, link.silent = self._loop.time(), False
            if isinstance(message, Members):
                self._learn(link, message)
            else:
                self._listener.heard(link, message)

        def closed(_: bool) -> None:
            if link.control is control:
                link.control = None
                link.wants_redial.set()
                self._listener.disconnected(link, gone=False)

        tell = functools.partial(self._listener.heard, link)
        control = Control(
            connection, _DECODER, on_open=opened, on_message=heard, on_close=closed, on_undeliverable=tell
        )
        await control.start()

    def _learn(self, link: Link, members: Members) -> None:
        if members.addresses is not None:
            link.members_checksum = members.checksum
            self._listed[link.facts.node] = members.addresses
            known = {other.facts.address for other in self.by_node.values()}
            for address in members.addresses:
                if address not in known:
                    self._start_dialling(address)

    def _forget_nodes_at(self, address: str, but: NodeId | None) -> None:
        for node, link in list(self.by_node.items()):
            if link.dialled == address and node != but:
                del self.by_node[node]
                self._listed.pop(node, None)
                control, link.control = link.control, None
                if control:
                    control.abort()
                self._listener.disconnected(link, gone=True)


def _user() -> str:
    with contextlib.suppress(KeyError, OSError):  # a container's user may have no name
        return getpass.getuser()
    return str(os.getuid())
