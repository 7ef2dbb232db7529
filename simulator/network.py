"""Machines, partitions, and the two kinds of connection: for messages and for bulk data."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise

import msgspec

from treefold._engine.core.messages import Arrived, Message, Traffic

from .clock import Clock, Process, Signal, Steps

POLL_S = 0.25
LARGE_BYTES = 1400
FIRST_RETRY_S, LAST_RETRY_S = 0.2, 30.0  # TCP's, on a connection that loses everything


@dataclass(eq=False)
class Machine:
    address: str
    rate: float
    powered: bool = True
    is_unplugged: bool = False
    link_slowdown: float = 1.0
    cpu_slowdown: float = 1.0
    sickness: str = ""
    """If every task there fails: "crashes" or "errs"."""
    times_fallen_sick: int = 0
    garbles_all: bool = False
    """Every item of a job with `on_error` raises an exception there that ends no task."""
    loses_large_in: bool = False
    loses_large_out: bool = False
    """Full-size packets vanish, and small ones pass."""
    resets: int = 0
    """How often its bulk connections have been broken."""
    sending_until: float = 0.0
    receiving_until: float = 0.0
    host: "Host | None" = None
    uplink: "Machine | None" = None
    """Shared by its rack, and named after it."""


Cut = tuple[frozenset[Machine], frozenset[Machine]]


def put_in_racks(machines: list[Machine], rack_size: int, uplink_rate: float) -> None:
    for first in range(0, len(machines), rack_size):
        uplink = Machine(f"rack{first // rack_size}", uplink_rate)
        for machine in machines[first : first + rack_size]:
            machine.uplink = uplink


class Network:
    def __init__(self, clock: Clock, latency_s: float) -> None:
        self.clock, self.latency_s = clock, latency_s
        self.cuts: list[Cut] = []
        self.healed: frozenset[Machine] = frozenset()
        """These reach each other whatever the cuts."""

    def blocks(self, a: Machine, b: Machine) -> bool:
        """TCP needs both directions, so a one-way loss is a cut as well."""
        if not (a.powered and b.powered) or a.is_unplugged or b.is_unplugged:
            return True
        if not self.cuts or (a in self.healed and b in self.healed):
            return False
        return any((a in one and b in other) or (b in one and a in other) for one, other in self.cuts)

    def transmit(self, source: Machine, target: Machine, nbytes: float) -> float:
        """Queue the bytes on both links. Returns how long until they are through."""
        now = self.clock.now
        hops = [(source, target)]
        if source.uplink and target.uplink and source.uplink is not target.uplink:
            hops.append((source.uplink, target.uplink))
        for out, into in hops:
            out.sending_until = max(out.sending_until, now) + nbytes * out.link_slowdown / out.rate
            into.receiving_until = max(into.receiving_until, now) + nbytes * into.link_slowdown / into.rate
        return max(max(out.sending_until, into.receiving_until) for out, into in hops) - now + self.latency_s


class Host(Process):
    """The one process on a machine: a node or a driver."""

    def __init__(self, network: Network, machine: Machine) -> None:
        super().__init__(network.clock)
        self.network, self.machine, machine.host = network, machine, self
        self.controls: dict[Control, None] = {}
        self.started_at, self.killed_at = self.clock.now, float("inf")

    def kill(self) -> None:
        """The kernel closes its connections, if it has power."""
        self.alive = self.paused = False
        self.machine.host, self.killed_at = None, self.clock.now
        for control in list(self.controls):
            control.vanish() if not self.machine.powered else control.abort()


class Control:
    """One end of a connection for messages. They are encoded and decoded, so the ends share nothing."""

    other: "Control"

    def __init__(
        self,
        host: Host,
        decoder: msgspec.msgpack.Decoder,
        on_message: Callable[[Message], None],
        on_close: Callable[["Control", bool], None],
    ) -> None:
        self._host, self._decoder, self._on_message, self._on_close = host, decoder, on_message, on_close
        self._unsent: list[bytes | None] = []
        self._open = True
        self.unread = 0
        host.controls[self] = None

    def send(self, message: Message) -> None:
        if self._open:
            self._queue(msgspec.msgpack.encode(message))

    def abort(self) -> None:
        if self._open:
            self._queue(None)
            self._close(by_peer=False)

    def vanish(self) -> None:
        self._unsent.clear()
        self._close(by_peer=False)

    def _queue(self, data: bytes | None) -> None:
        self._unsent.append(data)
        if len(self._unsent) == 1:
            self._host.clock.after(self._host.network.latency_s, self._flush, FIRST_RETRY_S)

    def _flush(self, retry_s: float) -> None:
        host, other = self._host, self.other
        if self._unsent and host.network.blocks(host.machine, other._host.machine):
            if self._open:
                host.clock.after(retry_s, self._flush, min(2 * retry_s, LAST_RETRY_S))
            return
        passing = len(self._unsent)
        if host.machine.loses_large_out or other._host.machine.loses_large_in:
            passing = next((at for at, data in enumerate(self._unsent) if len(data or b"") > LARGE_BYTES), passing)
        unsent, self._unsent = self._unsent[:passing], self._unsent[passing:]
        if self._unsent and self._open:
            host.clock.after(retry_s, self._flush, min(2 * retry_s, LAST_RETRY_S))
        if not other._open:
            host.run(self._receive, None)
        other.unread += len(unsent)
        for data in unsent:
            other._host.run(other._read, data)

    def _read(self, data: bytes | None) -> None:
        self.unread -= 1
        self._receive(data)

    def _receive(self, data: bytes | None) -> None:
        if self._open and data is None:
            self._close(by_peer=True)
        elif self._open:
            self._on_message(self._decoder.decode(data))

    def _close(self, by_peer: bool) -> None:
        self._open = False
        del self._host.controls[self]
        self._host.after(0, self._on_close, self, by_peer)


class Route:
    """A bulk connection from the first host to the last. It fails with the errors that a socket would give."""

    def __init__(self, hosts: list[Host], patience_s: float) -> None:
        self.source, self._network = hosts[-1], hosts[0].network
        self._hops, self._patience_s = list(pairwise(hosts)), patience_s
        self._resets: int | None = None
        self.arrived = Arrived()

    def answer(self) -> Steps:
        """Wait for a sign of life from the far end."""
        silent_s = 0.0
        while not self._answers():
            if silent_s >= self._patience_s:
                raise TimeoutError
            silent_s += POLL_S
            yield POLL_S

    def wait(self, signal: Signal, seconds: float = POLL_S) -> Steps:
        """The source says "later" for as long as it lives, so this needs no patience."""
        yield signal, seconds
        yield from self.answer()

    def carry(self, nbytes: float, sender: Traffic | None = None) -> Steps:
        """`sender` is given for a partial."""
        while nbytes > 0:
            slowdown = max(host.machine.link_slowdown for host in self._hops[-1])
            part, began = min(nbytes, self.source.machine.rate * POLL_S / slowdown), self._network.clock.now
            yield max(self._network.transmit(far.machine, near.machine, part) for near, far in self._hops)
            yield from self.answer()
            nbytes -= part
            self.arrived.count(math.ceil(part), began, self._network.clock.now)
            if sender:
                sender.partials_sent += math.ceil(part)

    def _answers(self) -> bool:
        resets = self._hops[0][0].machine.resets
        for near, far in self._hops:
            is_gray = far.machine.loses_large_out or near.machine.loses_large_in
            if far.paused or is_gray or self._network.blocks(near.machine, far.machine):
                return False
            if not far.alive:
                raise ConnectionRefusedError if self._resets is None else ConnectionResetError
            resets += far.machine.resets
        if self._resets not in (None, resets):
            raise ConnectionResetError
        self._resets = resets
        return True
