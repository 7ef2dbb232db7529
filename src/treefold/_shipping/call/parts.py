"""The values of a job's delivered spans, in the caller. Siblings are merged as they come, so few are held."""

from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, Generic, TypeVar

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span, children, length, parent
from treefold._python.containers import replace_leaves
from treefold._python.objects import reachable
from treefold._values.collect import Collect, holding
from treefold._values.ownership import Ownership


class Held:
    def __init__(self, value: Any) -> None:
        self._value = [value]

    def look(self) -> Any:
        """It must not be changed."""
        return self._value[0]

    def copy(self) -> Any:
        """For `op` to use up. What a Collect holds may be the caller's own objects, and no merge here changes it."""
        collects = {id(each): each for each in reachable(self.look()) if type(each) is Collect}
        value = Ownership().copy(self.look(), collects)
        return replace_leaves(value, lambda leaf: holding(leaf._values[:]) if type(leaf) is Collect else leaf)

    def let_go(self) -> None:
        """Nobody is looking any more."""

    def set_aside(self) -> None:
        """It may have to wait long, so it should leave memory if it can."""


Holder = TypeVar("Holder", bound=Held)
Merge = Callable[[dict[Span, Held], Span], list[Any]]
"""Gives a span's value from those that make it up, in a list, which is empty if it declines. Then none has changed."""


def fewest_spans(parts: Collection[Span], total: Iterable[Span]) -> list[Span]:
    """In order. The total stands for the first parts, unless some of those have been merged with later ones since."""
    first = [span for span in total if any(part[1] == span[1] for part in parts)]
    return first + sorted(part for part in parts if not ranges.contains(first, part))


class Parts(Generic[Holder]):
    def __init__(self, count: int, hold: Callable[[Any], Holder], *, keeps_the_edge: bool = True) -> None:
        """A checkpoint keeps the tree's right edge in parts, since a longer job has other spans there."""
        self._count, self._hold, self._keeps_the_edge = count, hold, keeps_the_edge
        self._parts: dict[Span, Holder] = {}
        self._total: dict[Span, Holder] = {}
        """The latest value of the items from the first on."""
        self.processor = ""
        """That of the nodes which made the values."""

    @property
    def done(self) -> ranges.Ranges:
        return ranges.union(self._parts)

    @property
    def is_complete(self) -> bool:
        return (0, self._count) in self._total

    def result(self) -> Any:
        return self._total[0, self._count].look()

    def add(self, span: Span, value: Any, processor: str) -> None:
        assert processor == self.processor or not self._parts
        self._parts[span], self.processor = self._hold(value), processor

    def merge_siblings(self, merge: Merge) -> bool:
        """False if `merge` declines."""
        while whole := next(filter(None, map(self._full_parent, self._parts)), None):
            if not (merged := merge({half: self._parts[half] for half in children(whole)}, whole)):
                return False
            self._parts = {span: held for span, held in self._parts.items() if span not in children(whole)}
            self._parts[whole] = self._hold(merged.pop())
        return True

    def add_up(self, merge: Merge) -> None:
        """Makes the value of the items from the first on, unless `merge` declines."""
        first = next(iter(self.done), (self._count, self._count))
        if first[0] == 0 and first not in self._total:
            operands: dict[Span, Held] = {
                span: self._parts[span] for span in sorted(self._parts) if span[1] <= first[1]
            }
            if first in self._parts:
                self._total = {first: self._parts[first]}
            elif merged := merge(operands, first):
                self._total = {first: self._hold(merged.pop())}

    def copies(self, run: Span) -> Iterator[Any]:
        """Of the fewest values that make up one of the ranges that are done."""
        held = self._parts | self._total
        return (held[span].copy() for span in fewest_spans(self._parts, self._total) if run[0] <= span[0] < run[1])

    def set_aside(self) -> None:
        for held in self._parts.values() if self.done != [(0, self._count)] else ():
            held.set_aside()

    def close(self) -> None:
        self._parts, self._total = {}, {}

    def _full_parent(self, span: Span) -> Span | None:
        whole = parent(span, self._count)
        if not whole or (self._keeps_the_edge and length(whole).bit_count() > 1):
            return None
        return whole if {*children(whole)} <= self._parts.keys() else None
