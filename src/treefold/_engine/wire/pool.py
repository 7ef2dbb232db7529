"""Keeps bulk connections for reuse, and breaks off the transfers of whatever has been cancelled."""

import contextlib
import functools
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from treefold._engine.core.messages import Arrivals, Arrived, Peer
from treefold._engine.core.timings import HANDSHAKE_S, PEER_UNUSED_S, patience_under
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.handshake import Connection, Credentials, dial
from treefold._engine.wire.lag import Lag
from treefold._engine.wire.protocol import Welcome

MOST_DIALS = 4
"""To one peer at once. Many handshakes together would all time out, and the peer would seem cut off."""


class Cancelled(ConnectionError):
    pass


def in_background(function: Callable[..., object], *args: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=args, daemon=True, name=f"treefold-{function.__name__}")
    thread.start()
    return thread


def in_background_for(
    owner: Callable[[BaseException], None], function: Callable[..., object], *args: object
) -> threading.Thread:
    """`owner` gets whatever `function` raises, since somebody may be waiting for it."""

    @functools.wraps(function)
    def run() -> None:
        try:
            function(*args)
        except BaseException as error:
            owner(error)

    return in_background(run)


class Scope:
    """Transfers that end together."""

    def __init__(self, arrivals: Arrivals | None = None) -> None:
        self.arrivals = arrivals
        self.cancelled = threading.Event()
        self._lock = threading.Lock()
        self._interrupts: dict[object, Callable[[], None]] = {}

    def check(self) -> None:
        if self.cancelled.is_set():
            raise Cancelled

    @contextlib.contextmanager
    def using(self, channel: Channel) -> Iterator[None]:
        with self.interrupted_by(channel.interrupt):
            yield
        self.check()

    @contextlib.contextmanager
    def interrupted_by(self, interrupt: Callable[[], None]) -> Iterator[None]:
        with self._lock:
            self.check()
            self._interrupts[user := object()] = interrupt
        try:
            yield
        finally:
            with self._lock:
                self._interrupts.pop(user, None)

    def cancel(self) -> None:
        with self._lock:
            self.cancelled.set()
            while self._interrupts:
                self._interrupts.popitem()[1]()


def dial_node(peer: Peer, keys: Credentials, timeout_s: float) -> Channel:
    return channel_to(peer, *dial(peer.address, keys, "pull", timeout_s))


def channel_to(peer: Peer, connection: Connection, welcome: Welcome) -> Channel:
    if peer.id and welcome.node != peer.id:
        connection.socket.close()
        raise ConnectionRefusedError(f"another node now answers at {peer.address}")
    return Channel(connection)


class Pool:
    def __init__(self, connect: Callable[[Peer, float], Channel], lag: Lag | None = None) -> None:
        self.lag = lag
        self._connect: Callable[[Peer, float], Channel] | None = connect
        self._changed = threading.Condition()
        self._idle: dict[Peer, list[tuple[Channel, float]]] = defaultdict(list)
        self._dialling: Counter[Peer] = Counter()
        self._reached_at: dict[Peer, float] = {}

    def channel(self, peer: Peer, patience_s: float, scope: Scope) -> contextlib.AbstractContextManager[Channel]:
        """The block has to read all that it asked for, or raise."""
        return self._lend(peer, max(patience_s, patience_under(self.lag.seconds) if self.lag else 0.0), scope)

    @contextlib.contextmanager
    def _lend(self, peer: Peer, patience_s: float, scope: Scope) -> Iterator[Channel]:
        # A thread that went on waiting would keep its ended job's memory, when the next job has been given the room.
        with scope.interrupted_by(self._wake):
            channel = self._take(peer, patience_s, scope)
        try:
            channel.set_patience(patience_s)
            channel.arrived = None if scope.arrivals is None else scope.arrivals.setdefault(peer.id, Arrived())
            with scope.using(channel):
                yield channel
        except BaseException as error:
            channel.close()
            if not scope.cancelled.is_set() and isinstance(error, OSError):
                self._drop(lambda other, _: other == peer)  # whatever broke it may have broken them
            raise
        channel.drop_buffers()
        with self._changed:
            self._idle[peer].append((channel, time.monotonic()))
            self._changed.notify_all()
        if self._connect is None:
            self.close()

    def sweep(self, unused_s: float = PEER_UNUSED_S) -> None:
        oldest = time.monotonic() - unused_s
        self._drop(lambda _, since: since < oldest)
        with self._changed:  # or it would remember every node that there has been
            self._dialling = +self._dialling
            self._reached_at = {peer: at for peer, at in self._reached_at.items() if at >= oldest}

    def close(self) -> None:
        self._connect = None
        self._drop(lambda _, __: True)

    def _take(self, peer: Peer, patience_s: float, scope: Scope) -> Channel:
        """A wait for a turn uses up patience only while no dial to the peer succeeds."""
        began = time.monotonic()
        with self._changed:
            while True:
                if (connect := self._connect) is None or scope.cancelled.is_set():
                    raise Cancelled
                if self._idle.get(peer):
                    return self._idle[peer].pop()[0]
                if (left_s := max(began, self._reached_at.get(peer, 0.0)) + patience_s - time.monotonic()) <= 0:
                    raise TimeoutError("the peer does not answer")
                if self._dialling[peer] < MOST_DIALS:
                    break
                self._changed.wait(left_s)
            self._dialling[peer] += 1
        dialled: list[Channel] = []
        errors: list[BaseException] = []

        def dial() -> None:
            try:
                channel = connect(peer, left_s)
                with self._changed:
                    self._reached_at[peer] = time.monotonic()
                    if scope.cancelled.is_set():
                        channel.close()
                    else:
                        dialled.append(channel)
            except BaseException as error:
                errors.append(error)
            with self._changed:
                self._dialling[peer] -= 1
                self._changed.notify_all()

        try:
            in_background(dial)  # since nothing can interrupt it
        except RuntimeError:  # the system allows no more threads
            dial()
        with self._changed:
            self._changed.wait_for(lambda: dialled or errors or scope.cancelled.is_set())
        if dialled:
            return dialled.pop()
        raise errors.pop() if errors else Cancelled  # one that stayed in the list would keep the callers in a cycle

    def _wake(self) -> None:
        with self._changed:
            self._changed.notify_all()

    def _drop(self, chosen: Callable[[Peer, float], bool]) -> None:
        with self._changed:
            for peer, idle in list(self._idle.items()):
                while idle and chosen(peer, idle[0][1]):
                    idle.pop(0)[0].close()
                if not idle:
                    del self._idle[peer]


def dial_ahead(pool: Pool, peers: list[Peer], scope: Scope) -> None:
    """Soon the pool has a connection for each time that a peer is listed. Whoever needs one will meet any failure."""

    def dial(peer: Peer, count: int) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as channels:
            for _ in range(count):
                channels.enter_context(pool.channel(peer, HANDSHAKE_S, scope))

    def start_dials() -> None:
        with contextlib.suppress(RuntimeError):  # the system allows no more threads
            for peer, count in Counter(peers).items():
                in_background(dial, peer, count)

    with contextlib.suppress(RuntimeError):
        in_background(start_dials)  # an event loop must not wait for so many to start
