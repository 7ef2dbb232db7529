import pytest
from generated import for_all
from hypothesis import strategies as st

from treefold._engine.core.tree import children, cover, length, parent, tile

counts = st.integers(1, 300)


def shape(span):
    return str(span[0]) if length(span) == 1 else f"({' '.join(shape(child) for child in children(span))})"


def subtrees(span):
    yield span
    if length(span) > 1:
        for child in children(span):
            yield from subtrees(child)


@pytest.mark.parametrize(
    ("count", "expected"),
    [
        (1, "0"),
        (2, "(0 1)"),
        (3, "((0 1) 2)"),
        (5, "(((0 1) (2 3)) 4)"),
        (6, "(((0 1) (2 3)) (4 5))"),
        (7, "(((0 1) (2 3)) ((4 5) 6))"),
        (11, "((((0 1) (2 3)) ((4 5) (6 7))) ((8 9) 10))"),
    ],
)
def test_the_shape_never_changes(count, expected):
    assert shape((0, count)) == expected


def test_huge_ranges_split_exactly():
    assert children((0, 1_200_000)) == ((0, 1_048_576), (1_048_576, 1_200_000))
    assert children((0, 2**60)) == ((0, 2**59), (2**59, 2**60))
    assert children((0, 2**60 + 1)) == ((0, 2**60), (2**60, 2**60 + 1))


@for_all(counts)
def test_parent_undoes_children(count):
    assert parent((0, count), count) is None
    for span in subtrees((0, count)):
        if length(span) > 1:
            assert [parent(child, count) for child in children(span)] == [span, span]


@for_all(counts, st.data())
def test_a_cover_is_the_largest_subtrees_that_fit(count, data):
    start = data.draw(st.integers(0, count - 1))
    stop = data.draw(st.integers(start + 1, count))
    most = data.draw(st.integers(1, count))
    fitting = {s for s in subtrees((0, count)) if start <= s[0] and s[1] <= stop and length(s) <= most}
    assert list(cover(start, stop, count, most)) == sorted(s for s in fitting if parent(s, count) not in fitting)


@for_all(st.integers(1, 12), st.data())
def test_a_tiling_holds_each_item_once_or_there_is_none(count, data):
    spans = data.draw(st.lists(st.sampled_from(list(subtrees((0, count)))), max_size=30))
    tiling = tile(spans, count)
    if {item for span in spans for item in range(*span)} == set(range(count)):
        assert [item for span in tiling for item in range(*span)] == list(range(count))
        assert all(other == span or other not in spans for span in tiling for other in ancestry(span, count))
        assert set(tiling) <= set(spans)
    else:
        assert tiling is None


def ancestry(span, count):
    while span:
        yield span
        span = parent(span, count)
