"""Memory that the items of several pages use. It either goes once to every node, or each page has a copy."""

import itertools
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from treefold._shipping.pack.arrays import WritableMaps, memory_between
from treefold._values.arrays import Array
from treefold._values.views import any_share_memory, overlap_groups


def few_uses(of: int) -> float:
    """How many times memory may be sent for so many pages or items, before it had better go once to every node."""
    return min(max(of / 4, 1.5), 4.5)


class PageArrays(NamedTuple):
    """The caller's arrays that one page holds."""

    arrays: list[Array]
    extents: Array
    """A row for each: its lowest address, the end of its highest, the bytes sent for it, and if it is writable."""


class Overlaps:
    """The pages' arrays, in groups whose extents overlap."""

    def __init__(self, pages: Mapping[int, PageArrays]) -> None:
        counts = [len(each.arrays) for each in pages.values()]
        self._first_rows = dict(zip(pages, itertools.accumulate(counts, initial=0), strict=False))
        self._arrays = [*itertools.chain.from_iterable(each.arrays for each in pages.values())]
        self._pages = np.repeat(np.array([*pages], int), counts)
        table = np.concatenate([np.zeros((0, 4), np.int64), *(each.extents for each in pages.values())])
        self._lows, self._highs, costs, self._are_writable = table.T
        self._groups = overlap_groups(self._lows, self._highs)
        self._order = np.lexsort((self._lows, self._groups))
        self._firsts = np.flatnonzero(np.diff(self._groups[self._order], prepend=-1))
        self._starts, self._stops = self._by_group(np.minimum, self._lows), self._by_group(np.maximum, self._highs)
        self._costs = self._by_group(np.add, costs)
        self._crosses = self._by_group(np.minimum, self._pages) < self._by_group(np.maximum, self._pages)

    @property
    def cross_pages(self) -> bool:
        return bool(self._crosses.any())

    @property
    def repeated_share(self) -> float:
        """Of the bytes that the pages send, the share that they send a second time."""
        again = np.maximum(self._costs - (self._stops - self._starts), 0)[self._crosses]
        return float(again.sum() / max(self._costs.sum(), 1))

    def to_share(self, *, room: int, are_aliases: bool, if_writable: bool) -> list[Array]:
        """The memory that had better travel with `fn`: what is used often, and `if_writable` what `fn` could change.

        There the check of `fn` sees a write at once. Unless views `are_aliases`, only the very same memory
        may be shared.
        """
        starts, stops, maps = self._starts, self._stops, WritableMaps()
        chosen = self._crosses & (self._costs > few_uses(len(self._first_rows)) * (stops - starts))
        if not are_aliases:
            chosen &= self._by_group(np.maximum, self._lows) == starts
            chosen &= self._by_group(np.minimum, self._highs) == stops
        may_change = self._crosses & self._by_group(np.logical_or, self._are_writable) & (if_writable and are_aliases)
        groups = ((group, self._members(group)) for group in np.flatnonzero(chosen | may_change).tolist())
        shared = [
            memory_between(int(starts[group]), int(stops[group]), members[0])
            for group, members in groups
            if (chosen[group] or not maps.hold(members[0])) and any_share_memory(members)
        ]
        return shared if sum(each.nbytes for each in shared) <= room else []

    def page_that_shares(self, written: Mapping[int, Collection[int]]) -> int | None:
        """One whose `written` arrays, by their places in its `PageArrays`, lie in memory that another page has too."""
        rows = np.array([self._first_rows[page] + at for page, places in written.items() for at in places], int)
        rows = rows[self._crosses[self._groups[rows]]]
        groups, firsts = np.unique(self._groups[rows], return_index=True)
        for group, row in zip(groups.tolist(), rows[firsts].tolist(), strict=True):
            if any_share_memory(self._members(group)):
                return int(self._pages[row])
        return None

    def _by_group(self, ufunc: np.ufunc, column: Array) -> Array:
        return ufunc.reduceat(column[self._order], self._firsts)

    def _members(self, group: int) -> list[Array]:
        stop = self._firsts[group + 1] if group + 1 < len(self._firsts) else None
        return [self._arrays[row] for row in self._order[self._firsts[group] : stop].tolist()]
