"""Sets of item indices, as sorted lists of ranges that do not touch. No function changes its arguments."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from itertools import chain
from operator import itemgetter

from treefold._engine.core.tree import Span

Ranges = list[Span]
_START, _STOP = itemgetter(0), itemgetter(1)


def union(*groups: Iterable[Span]) -> Ranges:
    joined: Ranges = []
    for start, stop in sorted(chain(*groups)):
        if not joined or start > joined[-1][1]:
            joined.append((start, stop))
        elif stop > joined[-1][1]:
            joined[-1] = (joined[-1][0], stop)
    return joined


def overlaps(groups: Iterable[Ranges]) -> Ranges:
    """What is in more than one group."""
    found, reached = [], 0
    for start, stop in sorted(chain(*groups)):
        if start < reached:
            found.append((start, min(stop, reached)))
        reached = max(reached, stop)
    return union(found)


def subtract(ranges: Ranges, holes: Ranges) -> Ranges:
    left: Ranges = []
    for start, stop in ranges:
        for index in range(bisect_right(holes, start, key=_STOP), len(holes)) if holes else ():
            hole_start, hole_stop = holes[index]
            if hole_start >= stop:
                break
            if hole_start > start:
                left.append((start, hole_start))
            start = hole_stop
        if start < stop:
            left.append((start, stop))
    return left


def intersect(ranges: Ranges, others: Ranges) -> Ranges:
    return subtract(ranges, subtract(ranges, others)) if ranges and others else []


def contains(ranges: Ranges, span: Span) -> bool:
    return not subtract([span], ranges)


def touching(spans: list[Span], items: Span) -> list[Span]:
    """Those that have any of the items. `spans` are in order and have none in common."""
    first = bisect_right(spans, items[0], key=_STOP)
    return spans[first : bisect_left(spans, items[1], first, key=_START)]


def size(ranges: Iterable[Span]) -> int:
    return sum(stop - start for start, stop in ranges)
