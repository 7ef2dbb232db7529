"""Storage decides who drives a run: each start takes the next number, and the lower ones save no more."""

import os
from dataclasses import dataclass
from typing import Self

from treefold._stores.places.bucket import Bucket
from treefold._stores.places.store import Store


class Superseded(RuntimeError):
    """A later attempt at this run has begun."""


@dataclass(frozen=True)
class Attempt:
    store: Store
    """It has a file for each attempt, and nothing else. None is deleted, since a free name would be no fence."""
    number: int
    """The first is 1."""

    @classmethod
    def latest(cls, store: Store) -> Self:
        """Its number is 0 if there has been none."""
        return cls(store, max((int(name) for name in store.list().files if name.isdecimal()), default=0))

    def succeed(self, record: bytes = b"") -> Self | None:
        """The next one, unless somebody else has taken it. So of all who find an attempt dead, one goes on."""
        successor = type(self)(self.store, self.number + 1)
        return successor if self.store.create(successor._name, record) else None

    def record(self) -> bytes:
        return self.store.get(self._name)

    @property
    def _name(self) -> str:
        return f"{self.number:06}"

    def is_superseded(self) -> bool:
        """It raises `OSError` if that is not known."""
        return Attempt.latest(self.store).number > self.number  # NFS may remember that one name was missing.

    def hold(self) -> None:
        """From now on this process uses a checkpoint only while no later attempt has begun."""
        _held[:] = [self]
        if isinstance(self.store, Bucket):
            self.store.pin()  # The script may set another key, for its own data.
            os.register_at_fork(after_in_child=_held.clear)  # A fork cannot ask. The nodes still refuse it.


_held: list[Attempt] = []


def check_attempt() -> None:
    """It raises `Superseded`, or `OSError` if the store cannot tell."""
    for attempt in _held:
        if attempt.is_superseded():
            raise Superseded(f"a later attempt has taken over from attempt {attempt.number} of this run")
