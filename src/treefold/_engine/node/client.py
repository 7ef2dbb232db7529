"""One driver as a node sees it. It outlasts any one connection."""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Executor

from treefold._engine.core.messages import DRIVER, Beat, DriverId, JobId, Message, Peer, Status
from treefold._engine.core.timings import PATIENCE_S
from treefold._engine.node.arena import Storage
from treefold._engine.node.outbox import Outbox
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.control import Control
from treefold._engine.wire.pool import Cancelled, Pool, Scope
from treefold._engine.wire.protocol import Dial, Logged, OpenFiles, Output, Relay

MOST_ERRORS, FETCH_AGAIN_S = 100, 0.1


class _ClientPool(Pool):
    """Holds only the connections that a driver has dialled. Those to other nodes serve every driver's jobs."""

    def __init__(self, connect: Callable[[Peer, float], Channel], peers: Pool) -> None:
        super().__init__(connect, peers.lag)
        self._peers = peers

    def channel(self, peer: Peer, patience_s: float, scope: Scope) -> contextlib.AbstractContextManager[Channel]:
        if peer.id == DRIVER or peer.via_driver:
            return super().channel(peer, patience_s, scope)
        return self._peers.channel(peer, patience_s, scope)


_MOST_ENDING_CALLS = 16


class Client:
    def __init__(self, driver: DriverId, owner: str, peers: Pool, memory: int, chores: Executor) -> None:
        self.id, self.owner, self._memory, self._chores = driver, owner, memory, chores
        self.control: Control | None = None
        self.pool: Pool = _ClientPool(self._connect, peers)
        self._loop = asyncio.get_running_loop()
        self.heard_at, self.parcel_bytes_fetched = 0.0, 0
        self._dialled: list[Channel] = []
        self._dial_changed = threading.Condition()
        self._waiting = self._asked = 0
        self._closed = False
        self.scope = Scope()
        """For transfers that belong to no job."""
        self._open_files: OpenFiles | None = None
        self._written_anew: dict[str, list[str]] = {}
        self.lost_output: dict[str, str] = {}
        """By call, some that a worker had not finished when it ended."""
        self.outbox = Outbox(self._send_output, self.is_silent)

    def is_silent(self) -> bool:
        return not self.control or self._loop.time() > self.heard_at + PATIENCE_S

    @functools.cached_property
    def storage(self) -> Storage:
        """Its first job makes this, and fails if that does."""
        return Storage(self._memory, self._chores, for_values=True)

    def trim(self, most_bytes: int, *, is_budgeted: bool) -> int:
        if "storage" not in vars(self):
            return 0
        self.storage.memory.is_budgeted = is_budgeted
        return self.storage.memory.trim(most_bytes)

    def reconnected(self, control: Control) -> None:
        earlier, self.control = self.control, control
        if earlier:
            earlier.abort()
        self.outbox.send_again()
        if self._open_files is not None:
            control.send(self._open_files)
        with self._dial_changed:
            self._asked = 0  # what was asked on the earlier connection may be lost
            self._ask_for_channels()

    def send(self, message: Message) -> None:
        """Nothing that a node says is lost for good if it is dropped."""
        if isinstance(message, Status | Beat) and self.pool.lag:
            message.lag_s = self.pool.lag.seconds
        if self.control and not self.control.backed_up:
            self.control.send(message)

    def note_written_anew(self, calls: set[str], files: list[str]) -> None:
        if files:
            known = self._written_anew | {call: self._written_anew.get(call, []) + files for call in calls}
            self._written_anew = dict([*known.items()][-_MOST_ENDING_CALLS:])

    def tell_of_open_files(self, calls: set[str], unfinished: dict[str, str]) -> None:
        message = OpenFiles(calls, unfinished, dict(self.lost_output), self._written_anew)
        if message != self._open_files and self.control:
            self.control.send(message)
        self._open_files = message

    def may_lose_output(self, job: JobId) -> bool:
        is_unfinished = bool(self._open_files and job in self._open_files.unfinished)
        return is_unfinished or job in self.lost_output or not self.outbox.is_empty

    def _send_output(self, message: Output | Logged) -> None:
        if self.control:
            self.control.send(message)

    def keep_trying(self, fetch: Callable[[], object], scope: Scope, on_error: Callable[[], None]) -> None:
        """A link that is silent, breaks or damages bytes is the driver's to judge. Other errors end in an exception."""
        errors = 0
        while True:
            try:
                fetch()
                return
            except OSError as error:
                errors = errors + 1 if self.control and not isinstance(error, TimeoutError | ConnectionError) else 0
                if scope.cancelled.wait(FETCH_AGAIN_S):
                    raise Cancelled from None
                if errors == MOST_ERRORS:
                    raise
                on_error()

    def offer(self, channel: Channel) -> None:
        with self._dial_changed:
            if self._closed:
                channel.close()
                return
            self._asked = max(self._asked - 1, 0)
            self._dialled.append(channel)
            self._dial_changed.notify()

    def close(self) -> None:
        self.scope.cancel()
        if self.control:
            self.control.abort()
        self.pool.close()
        if "storage" in vars(self):
            self.storage.memory.close()
        with self._dial_changed:
            self._closed = True
            while self._dialled:
                self._dialled.pop().close()

    def drop_storage(self) -> None:
        """Once it has no job. It is in cycles, and its files must not wait for the garbage collector."""
        vars(self).pop("storage", None)

    def _connect(self, peer: Peer, timeout_s: float) -> Channel:
        channel = self._await_channel(timeout_s)
        if peer.via_driver:
            channel.send(Relay(Peer(peer.id, peer.address)))
        return channel

    def _await_channel(self, timeout_s: float) -> Channel:
        """A driver does not listen, so it is asked to dial."""
        began = time.monotonic()
        with self._dial_changed:
            self._waiting += 1
            self._ask_for_channels()
            self._dial_changed.wait_for(lambda: self._dialled, timeout_s)
            self._waiting -= 1
            if self._dialled:
                return self._dialled.pop()
            # A paused driver still has the request. Asking again would pile up dials for when it wakes.
            if self.heard_at > began:
                self._asked = max(self._asked - 1, 0)
        raise TimeoutError("the driver did not dial")

    def _ask_for_channels(self) -> None:
        while self._asked + len(self._dialled) < self._waiting:
            self._asked += 1
            self._loop.call_soon_threadsafe(self.send, Dial())
