"""An inversion never comes back to its old models. If their blocks go at once, the next model can have their pages.

Otherwise they would first fill the cache's whole share. New pages cost several times as much as a copy into old ones.
"""

from bisect import insort
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from treefold._engine.core.blocks import BlockKey
from treefold._engine.core.messages import DriverId

KEPT_CALLS = 2  # of each kind, so that a line search can go back a step
RECENT_CALLS = 32  # of each caller


class _Call(NamedTuple):
    began_at: float
    kind: int
    used: set[BlockKey]


class OldModels:
    def __init__(self) -> None:
        self._calls = defaultdict[DriverId, list[_Call]](list)
        """In the order in which they began."""

    def after(self, driver: DriverId, kind: int, keys: Iterable[BlockKey], began_at: float) -> set[BlockKey]:
        """A call has ended. Gives an earlier one's blocks, if no other recent call has used them.

        So those of a loop that goes round several models are fetched twice, and then stay.
        """
        insort(calls := self._calls[driver], _Call(began_at, kind, {*keys}), key=lambda call: call.began_at)
        del calls[:-RECENT_CALLS]
        alike = [call.used for call in calls if call.kind == kind]
        if len(alike) <= KEPT_CALLS:
            return set()
        old = alike[-KEPT_CALLS - 1]
        own = old.difference(*(call.used for call in calls if call.used is not old))
        others = (call.used for other, its in self._calls.items() if other != driver for call in its[-KEPT_CALLS:])
        return own.difference(*others) if own else own

    def forget(self, driver: DriverId) -> None:
        self._calls.pop(driver, None)
