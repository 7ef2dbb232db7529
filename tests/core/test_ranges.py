from itertools import pairwise

from generated import for_all
from hypothesis import strategies as st

from treefold._engine.core import ranges

span = st.builds(lambda start, length: (start, start + length), st.integers(0, 40), st.integers(1, 12))
spans = st.lists(span, max_size=8)
sets = spans.map(ranges.union)


def items(some):
    return {item for start, stop in some for item in range(start, stop)}


def is_canonical(some):
    return all(a < b for a, b in pairwise(mark for span in some for mark in span))


@for_all(spans, spans)
def test_union(a, b):
    joined = ranges.union(a, b)
    assert items(joined) == items(a) | items(b)
    assert is_canonical(joined)
    assert ranges.size(joined) == len(items(joined))


@for_all(sets, sets)
def test_subtract_and_intersect(a, b):
    before = (list(a), list(b))
    difference, common = ranges.subtract(a, b), ranges.intersect(a, b)
    assert (items(difference), items(common)) == (items(a) - items(b), items(a) & items(b))
    assert is_canonical(difference) and is_canonical(common)
    assert (a, b) == before


@for_all(sets, span)
def test_contains(a, one):
    assert ranges.contains(a, one) == (items([one]) <= items(a))
