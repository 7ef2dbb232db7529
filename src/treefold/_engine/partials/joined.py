"""How two partials whose merge is left undone are stored: a head, and then each of them, padded.

A node keeps those parts apart, and they come together only in the process that pulls them.
"""

from collections.abc import Iterator

from treefold._engine.core.joining import HEAD_BYTES, padded
from treefold._engine.core.tree import Span, children
from treefold._engine.partials.layout import Joined, prefix_of, read_index


def head(left_bytes: int) -> bytes:
    return prefix_of(Joined(padded(left_bytes)))


def operands_of(parts: Iterator[memoryview], span: Span) -> Iterator[tuple[Span, memoryview]]:
    """The ordinary partials that a stored one consists of, in order."""
    index, _ = read_index(part := next(parts))
    if not isinstance(index, Joined):
        yield span, part
        return
    if len(part) > HEAD_BYTES:
        middle = HEAD_BYTES + index.left_bytes
        parts = iter([part[HEAD_BYTES:middle], part[middle:]])
    for child in children(span):
        yield from operands_of(parts, child)


def lay_out(out: memoryview, span: Span, sizes: dict[Span, int], places: dict[Span, memoryview]) -> int:
    """Write the heads that join pieces of these sizes, and note the place of each. Gives the bytes used."""
    if span in sizes:
        places[span] = out[: sizes[span]]
        return padded(sizes[span])
    left, right = children(span)
    left_bytes = lay_out(out[HEAD_BYTES:], left, sizes, places)
    out[:HEAD_BYTES] = head(left_bytes)
    return HEAD_BYTES + left_bytes + lay_out(out[HEAD_BYTES + left_bytes :], right, sizes, places)
