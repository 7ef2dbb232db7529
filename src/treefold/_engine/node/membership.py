"""Who is in the cluster. A node lists those that register with it, and remembers the lists of those that it joined.

It registers with its *seeds*: those that it was given, theirs, and in the place of one that fails, the first address of
all that it knows. All know much the same list, so they meet there.
"""

import contextlib
import logging
import threading
import time
import zlib
from collections import OrderedDict
from collections.abc import Callable

from treefold._engine.core.messages import Peer
from treefold._engine.core.timings import ANSWER_S, EXPIRY_S, HANDSHAKE_S, REGISTER_S
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Pool, Scope, in_background
from treefold._engine.wire.protocol import Members, NodeSize, Register

MOST_REGISTRATIONS_PER_S = 200  # at a seed; the nodes of a larger cluster register less often
SETTLED_REGISTRATIONS_PER_S = 20  # while its list stays the same, since each takes a millisecond from its workers
MOST_SEEDS = 8
_NONE = Members(0, [])
_log = logging.getLogger("treefold.node")


class Membership:
    def __init__(self, pool: Pool, locate: Callable[[str], None], size: NodeSize | None = None) -> None:
        """`locate` keeps the address up to date, as far as the way to the given seed shows it."""
        self.address = ""
        """Empty while a node that listens on every interface does not yet know how others reach it."""
        self.heard_at = float("-inf")
        """When another node last registered, or answered."""
        self._pool, self._locate, self._size, self._scope = pool, locate, size, Scope()
        self._lock = threading.Lock()
        self._registered: OrderedDict[str, float] = OrderedDict()
        """The longest unheard comes first."""
        self._lists: dict[str, Members] = {}
        self._siblings: list[str] = []
        self._given: set[str] = set()
        self._tried: set[str] = set()
        """The given seeds that have answered or failed."""
        self._failing: set[str] = set()
        """Seeds, and former ones that are still listed."""
        self._lost_seeds: set[str] = set()
        self._listings: dict[tuple[str, bool], tuple[int, list[str]]] = {}
        """Checksums and sorted lists, kept until there is a change."""

    def join(self, seed: str) -> None:
        self._given.add(seed)
        self._add_seed(seed)

    def list_siblings(self, addresses: list[str]) -> None:
        """Those that its launcher has started too. They need not register, or even reach each other."""
        with self._lock:
            self._siblings = addresses
            self._listings.clear()

    def mirror(self, address: str, members: Members) -> None:
        """For an account's node, which goes by the address and the list of its root node."""
        with self._lock:
            self.address, self._lists = address or self.address, {"": members}
            self._listings.clear()

    @property
    def is_joining(self) -> bool:
        """Whether its first try with a given seed is still under way."""
        with self._lock:
            return bool(self._given.intersection(self._lists) - self._tried)

    @property
    def reaches_a_given_seed(self) -> bool:
        return bool(self._given - self._failing)

    def _add_seed(self, seed: str) -> None:
        """The latest that fails makes room, since the first seeds are the likeliest to come back."""
        with self._lock:
            if seed in self._lists or sum(each not in self._failing for each in self._lists) >= MOST_SEEDS:
                return
            in_background(self._keep_registered, seed)
            self._lists[seed] = _NONE
            self._failing.discard(seed)
            needless = [each for each in self._lists if each in self._failing and each not in self._given]
            for each in needless[MOST_SEEDS:]:
                heir = self._lists[seed].addresses or []
                self._lists[seed] = Members(0, sorted({*heir, *(self._lists.pop(each).addresses or [])}))
                self._lost_seeds.discard(each)

    def register(self, request: Register) -> Members:
        """After its first list a member gets only first-hand entries, or lists in a circle would keep the dead."""
        with self._lock:
            if self._registered.pop(request.address, None) is None or request.has_stopped:
                self._listings.clear()
            if request.address != self.address:
                self.heard_at = time.monotonic()
            if not request.has_stopped:
                self._registered[request.address] = time.monotonic()
            return self._listing(request.known, with_hearsay=not request.known)

    def everyone(self, known: int) -> Members:
        with self._lock:
            return self._listing(known, with_hearsay=True)

    def addresses(self) -> list[str]:
        return self.everyone(0).addresses or []

    def close(self, *, signs_off: bool = False) -> None:
        """A node that will not be started again `signs_off`, so that nobody looks for it until its entry expires."""
        self._scope.cancel()
        if signs_off:
            in_background(self._sign_off).join(ANSWER_S)

    def _sign_off(self) -> None:
        for seed in self._given - self._failing:
            with contextlib.suppress(OSError), self._pool.channel(Peer("", seed), ANSWER_S, Scope()) as channel:
                channel.send(Register(self.address, self._lists[seed].checksum, has_stopped=True))
                channel.receive()

    def _listing(self, known: int, *, with_hearsay: bool) -> Members:
        while self._registered and next(iter(self._registered.values())) < time.monotonic() - EXPIRY_S:
            self._registered.popitem(last=False)
            self._listings.clear()
        if (key := (self.address, with_hearsay)) not in self._listings:
            lists = self._lists.values() if with_hearsay else ()
            heard_of = {address for members in lists for address in members.addresses or []} - self._lost_seeds
            ordered = sorted({self.address, *self._siblings, *self._registered, *heard_of} - {""})
            self._listings[key] = zlib.crc32(" ".join(ordered).encode()), ordered
        checksum, ordered = self._listings[key]
        seeds = [each for each in self._lists if each not in self._failing]
        seeds.sort(key=self._given.__contains__)  # so that the first seeds keep their place in later generations
        return Members(checksum, None if checksum == known else ordered, seeds)

    def _keep_registered(self, seed: str) -> None:
        with self._lock:  # until `join` has listed the seed
            pause_s, reached_at, has_complained = 0.05, time.monotonic(), False
        while not self._scope.cancelled.is_set() and seed in self._lists:
            try:
                nodes, has_changed = self._register_with(seed)
            except OSError as error:
                self._replace(seed)
                lost_s = time.monotonic() - reached_at
                if lost_s > EXPIRY_S or isinstance(error, ConnectionRefusedError):
                    self._drop(seed)
                if (
                    lost_s > REGISTER_S
                    and seed in self._given
                    and not (has_complained or self._scope.cancelled.is_set())
                ):
                    _log.warning("cannot reach %s to join its cluster, and keeps trying: %s", seed, error)
                    has_complained = True
                if lost_s > EXPIRY_S and (seed not in self._lost_seeds or self._lists.get(seed, _NONE).addresses):
                    self._forget(seed)
                pause_s = min(1.3 * pause_s, REGISTER_S)
            else:
                if has_complained:
                    _log.warning("has reached %s, and joined its cluster", seed)
                rate = MOST_REGISTRATIONS_PER_S if has_changed else SETTLED_REGISTRATIONS_PER_S
                pause_s = min(max(REGISTER_S, nodes / rate), EXPIRY_S / 4)
                reached_at, has_complained = time.monotonic() + pause_s, False
            self._tried |= self._given & {seed}
            self._scope.cancelled.wait(pause_s)

    def _register_with(self, seed: str) -> tuple[int, bool]:
        """The length of its list, and whether that has changed."""
        last = self._lists.get(seed, _NONE)
        with self._pool.channel(Peer("", seed), HANDSHAKE_S, self._scope) as channel:
            self._locate(seed)
            if not self.address:
                raise ConnectionError("this node's own address is not known yet: give it --advertise")
            channel.send(Register(self.address, last.checksum, self._size))
            if not isinstance(members := channel.receive(), Members):
                raise BadFrame(f"{type(members).__name__} came in place of the members")
        latest = last if members.addresses is None else members
        if seed != self.address:
            self.heard_at = time.monotonic()
        with self._lock:
            if seed in self._lists and (seed in self._failing or latest is members):
                self._lists[seed] = latest
                self._failing.discard(seed)
                self._lost_seeds.discard(seed)
                self._listings.clear()
        with contextlib.suppress(RuntimeError):  # no thread is left for a further seed
            for further in members.seeds:
                self._add_seed(further)
        return len(latest.addresses or []), latest is members

    def _replace(self, seed: str) -> None:
        with self._lock:
            if seed in self._failing:
                return
            known = self._listing(0, with_hearsay=True).addresses or []
            self._failing = {seed} | (self._failing & {*self._lists, *known})
            first = next((each for each in known if each != self.address and each not in self._failing), None)
        if first:
            with contextlib.suppress(RuntimeError):
                self._add_seed(first)

    def _drop(self, seed: str) -> None:
        """One that was not given ends with its node, since the next at that address may be another cluster's."""
        with self._lock:
            if seed not in self._given and seed in self._lists and self._has_a_fresh_list():
                del self._lists[seed]
                self._lost_seeds.discard(seed)
                self._listings.clear()

    def _has_a_fresh_list(self) -> bool:
        return any(self._lists[other].addresses for other in self._lists.keys() - {*self._failing, self.address})

    def _forget(self, seed: str) -> None:
        """Its last list is kept, since callers need that to find the others, unless another seed gives a fresh one."""
        with self._lock:
            if seed in self._lists:
                self._lost_seeds.add(seed)
            if self._has_a_fresh_list():
                self._lists |= dict.fromkeys(self._lost_seeds, _NONE)
            self._listings.clear()
