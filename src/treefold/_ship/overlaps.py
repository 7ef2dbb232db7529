"""Memory that the items of several pages use. It either goes once to every node, or streams with each page."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from treefold._ship.arrays import any_share_memory, is_a_files_memory, memory_between, overlap_groups
from treefold._values.arrays import Array


def few_uses(of: int) -> float:
    """How many times memory may be sent for so many pages or items, before it had better go once to every node."""
    return min(max(of / 4, 1.5), 4.5)


class Overlaps(NamedTuple):
    shared: list[Array]
    """What must travel with `fn`."""
    watched: tuple[Array, Array]
    """The starts and stops of memory that streams, so that a write to it would not reach the other items."""

    def are_watched(self, rows: Array) -> Array:
        starts, stops = self.watched
        at = np.searchsorted(starts, rows["low"], "right") - 1
        return (at >= 0) & (rows["low"] < stops[at]) & rows["is_writable"]  # type: ignore[no-any-return]


def find_overlaps(rows: list[Array], arrays: Callable[[int], Array], *, room: int, are_aliases: bool) -> Overlaps:
    """`rows` has each page's rows of its `Layout`, and `arrays` gives their arrays, numbered through the pages."""
    table, pages = np.concatenate(rows), np.repeat(np.arange(len(rows)), [*map(len, rows)])
    groups = overlap_groups(table["low"], table["high"])
    order = np.lexsort((table["low"], groups))
    firsts = np.flatnonzero(np.diff(groups[order], prepend=-1))

    def by_group(ufunc: np.ufunc, column: Array) -> Array:
        return ufunc.reduceat(column[order], firsts)

    starts, stops = by_group(np.minimum, table["low"]), by_group(np.maximum, table["high"])
    crosses = by_group(np.minimum, pages) < by_group(np.maximum, pages)
    is_often_used = crosses & (by_group(np.add, table["cost"]) > few_uses(len(rows)) * (stops - starts))
    if not are_aliases:  # then only the very same memory may be shared
        is_often_used &= (by_group(np.maximum, table["low"]) == starts) & (by_group(np.minimum, table["high"]) == stops)
    may_be_edited = crosses & by_group(np.logical_or, table["is_writable"]) & are_aliases
    is_watched, shared, ends = np.zeros(len(firsts), bool), {}, [*firsts[1:].tolist(), len(order)]
    for group in np.flatnonzero(is_often_used | may_be_edited).tolist():
        members = [*map(arrays, order[firsts[group] : ends[group]].tolist())]
        if (is_often_used[group] or not is_a_files_memory(members[0])) and any_share_memory(members):
            shared[group] = memory_between(int(starts[group]), int(stops[group]), members[0])
    if sum(each.nbytes for each in shared.values()) > room:
        is_watched[list(shared)], shared = True, {}
    return Overlaps([*shared.values()], (starts[is_watched], stops[is_watched]))
