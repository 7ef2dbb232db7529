"""An inversion never comes back to its old models. If their blocks go at once, the next model can have their pages.

Otherwise they would first fill the cache's whole share. New pages cost several times as much as a copy into old ones.
"""

from collections import defaultdict, deque
from collections.abc import Iterable

from treefold._engine.core.blocks import BlockKey
from treefold._engine.core.messages import DriverId

KEPT_CALLS = 2  # of each kind, so that a line search can go back a step
RECENT_CALLS = 32  # of each caller


class OldModels:
    def __init__(self) -> None:
        self._calls = defaultdict[DriverId, deque[tuple[int, set[BlockKey]]]](lambda: deque(maxlen=RECENT_CALLS))

    def after(self, driver: DriverId, kind: int, keys: Iterable[BlockKey]) -> set[BlockKey]:
        """A call has ended. Gives an earlier one's blocks, if no other recent call has used them.

        So those of a loop that goes round several models are fetched twice, and then stay.
        """
        self._calls[driver].append((kind, {*keys}))
        alike = [used for its_kind, used in self._calls[driver] if its_kind == kind]
        if len(alike) <= KEPT_CALLS:
            return set()
        old = alike[-KEPT_CALLS - 1]
        own = old.difference(*(used for _, used in self._calls[driver] if used is not old))
        others = (used for other, calls in self._calls.items() if other != driver for _, used in [*calls][-KEPT_CALLS:])
        return own.difference(*others) if own else own

    def forget(self, driver: DriverId) -> None:
        self._calls.pop(driver, None)
