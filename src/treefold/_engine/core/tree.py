"""The fixed tree. Its shape depends on the item count alone and never changes between releases.

A range of n > 1 items splits after the largest power of two below n. So every subtree, or span, is an
aligned block of 2**k items, cut short by the end of the items.
"""

from collections.abc import Iterable, Iterator, Sequence

Span = tuple[int, int]
"""Items `start` up to but not including `stop`."""


def floor_power_of_two(n: float) -> int:
    """The largest power of two that is at most `n`, and at least 1."""
    return 1 << max(int(n).bit_length() - 1, 0)


def ceil_power_of_two(n: int) -> int:
    return 1 << max(n - 1, 0).bit_length()


def length(span: Span) -> int:
    return span[1] - span[0]


def children(span: Span) -> tuple[Span, Span]:
    start, stop = span
    middle = start + floor_power_of_two(stop - start - 1)
    return (start, middle), (middle, stop)


def parent(span: Span, count: int) -> Span | None:
    """The span that `span` is an operand of, in the tree of `count` items. The root has none."""
    if span == (0, count):
        return None
    width = ceil_power_of_two(length(span))
    while True:
        width *= 2
        start = span[0] - span[0] % width
        enclosing = (start, min(start + width, count))
        if enclosing != span:
            return enclosing


def first_span(start: int, stop: int, count: int, most: int) -> Span:
    """The longest span of at most `most` items that begins at `start` and ends by `stop`."""
    width = start & -start or ceil_power_of_two(count)
    while min(start + width, count) > min(stop, start + most):
        width //= 2
    return start, min(start + width, count)


def cover(start: int, stop: int, count: int, most: int | None = None) -> Iterator[Span]:
    """The fewest spans, of at most `most` items each, that tile a range."""
    while start < stop:
        span = first_span(start, stop, count, most or count)
        yield span
        start = span[1]


def merges_after(spans: Sequence[Span]) -> list[int]:
    """For spans that make up one, in order: how many merges are due once each is at hand."""
    count, starts, merges = spans[-1][1], list[int](), []
    for start, stop in spans:
        merges.append(0)
        while starts and parent((start, stop), count) == (starts[-1], stop):
            start = starts.pop()
            merges[-1] += 1
        starts.append(start)
    return merges


def tile(spans: Iterable[Span], count: int, start: int = 0) -> list[Span] | None:
    """The fewest of `spans` that hold each item from `start` on once, in order, or None if an item is missing."""
    tiling: list[Span] = []
    reached = start
    for span in sorted(spans, key=lambda span: (span[0], -span[1])):
        if span[0] == reached:
            tiling.append(span)
            reached = span[1]
    return tiling if reached == count else None
