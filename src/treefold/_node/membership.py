"""Who is in the cluster. A node lists those that register with it, and remembers the lists of those that it joined."""

import contextlib
import threading
import time
import zlib

from .._core.messages import Peer
from .._wire.handshake import HANDSHAKE_S, Credentials
from .._wire.pool import Pool, Scope, dial_node, in_background
from .._wire.protocol import Members, Register

REFRESH_S = 2.0
EXPIRY_S = 30.0
MOST_SEEDS = 8


class Membership:
    def __init__(self, keys: Credentials) -> None:
        self.address = ""
        """Empty while a node that listens on every interface does not yet know how others reach it."""
        self._pool = Pool(lambda peer, timeout_s: dial_node(peer, keys, timeout_s))
        self._scope = Scope()
        self._lock = threading.Lock()
        self._registered: dict[str, float] = {}
        self._lists: dict[str, Members] = {}

    def join(self, seed: str) -> None:
        with self._lock:
            if seed not in self._lists and len(self._lists) < MOST_SEEDS:
                in_background(self._keep_registered, seed)
                self._lists[seed] = Members(0, [])

    def register(self, request: Register) -> Members:
        """A member gets only first-hand entries, so that lists passed in a circle cannot keep the dead alive."""
        with self._lock:
            self._registered[request.address] = time.monotonic()
            return self._listing(self._first_hand(), request.known)

    def everyone(self, known: int) -> Members:
        with self._lock:
            heard_of = {address for members in self._lists.values() for address in members.addresses or []}
            return self._listing(self._first_hand() | heard_of, known)

    def close(self) -> None:
        self._scope.cancel()

    def _first_hand(self) -> set[str]:
        oldest = time.monotonic() - EXPIRY_S
        self._registered = {address: at for address, at in self._registered.items() if at > oldest}
        return {self.address, *self._registered} - {""}

    def _listing(self, addresses: set[str], known: int) -> Members:
        ordered = sorted(addresses)
        checksum = zlib.crc32(" ".join(ordered).encode())
        return Members(checksum, None if checksum == known else ordered, list(self._lists))

    def _keep_registered(self, seed: str) -> None:
        with self._lock:  # until `join` has listed the seed
            pause_s = 0.05
        while not self._scope.cancelled.is_set():
            with contextlib.suppress(OSError, RuntimeError):  # or no thread is left for a further seed
                with self._pool.channel(Peer("", seed), HANDSHAKE_S, self._scope) as channel:
                    channel.send(Register(self.address, self._lists[seed].checksum))
                    members = channel.receive()
                if isinstance(members, Members):
                    if members.addresses is not None:
                        self._lists[seed] = members
                    for further in members.seeds:
                        self.join(further)
                    pause_s = REFRESH_S
            self._scope.cancelled.wait(pause_s)
            pause_s = min(1.3 * pause_s, REFRESH_S)
