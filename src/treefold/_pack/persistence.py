"""What a job's manifest says of persisted values, and how those are pickled."""

import sys
from collections.abc import Sequence
from typing import Any, NamedTuple

from treefold._core.parcels import SeriesId
from treefold._pack.identity import Originals, Space
from treefold._python.objects import CONSTANTS


class Columns(NamedTuple):
    """How items are made of persisted values, and of the plain items that the caller sends."""

    series: list[SeriesId | None]
    """With None for a plain column. If there are several of those, the caller sends tuples."""
    names: dict[SeriesId, str]
    is_zipped: bool
    block: int = 0
    """For `accumulate`: an item is an index and so many rows."""

    def rows(self, plain: Sequence[Any], values: dict[SeriesId, list[Any]]) -> list[Any]:
        if not self.is_zipped:
            return next(iter(values.values()))
        others = zip(*plain, strict=True) if self.series.count(None) > 1 else iter([plain])
        return [*zip(*(next(others) if each is None else values[each] for each in self.series), strict=True)]


class Persistence(NamedTuple):
    keeps: SeriesId = 0
    """If not 0, `fn`'s values stay on the nodes as this series, and an item's value is only their digest."""
    reads: Columns | None = None
    key: bytes = b""
    """For the digests."""


class HeldInputs(NamedTuple):
    """What packing has to know."""

    persistence: Persistence = Persistence()
    named: Sequence[Any] = ()
    """The classes and the like that the values refer to."""
    most_page_items: int = sys.maxsize


class ValueCodec(Originals):
    """A value outlasts its job. So it has the state of each of the caller's objects in it, as well as their tokens."""

    def __init__(self, job: Originals) -> None:
        super().__init__()
        self._job = job
        self.named: set[int] = set()
        """The tokens of classes and the like, which have no state. Whoever loads the values has to have those."""
        self.objects, self.spaces, self.local = job.objects, job.spaces, dict(job.local)

    def is_lent(self, obj: Any) -> bool:
        is_stateless = type(obj) is object or (issubclass(type(obj), CONSTANTS) and not hasattr(obj, "__code__"))
        if is_stateless and (token := self.token_of(obj)):
            self.named.add(token)
        return not is_stateless

    def original(self, token: int) -> Any:
        return self._job.original(token)

    def namespace(self, space: Space) -> dict[str, Any]:
        return self._job.namespace(space)
