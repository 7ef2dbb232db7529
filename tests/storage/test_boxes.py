"""A result that is summed box by box has the bits of one that is summed whole."""

from math import prod

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from treefold._engine.core.grid import Grid, grown
from treefold._engine.core.tree import children
from treefold._engine.partials import boxes
from treefold._engine.partials.boxes import BoxSum, compacted, runs_within, shaped, touched_boxes
from treefold._engine.partials.layout import ArrayLeaf
from treefold._engine.partials.operations import Operation
from treefold._engine.partials.runs import Runs, packed

SPECIAL = np.array([0x80000000, 0x7FC00001, 0xFFC00002, 0x7F800000], np.uint32).view(np.float32)


@st.composite
def grids(draw):
    shape = tuple(draw(st.lists(st.integers(1, 30), min_size=1, max_size=3)))
    return Grid(shape, tuple(draw(st.integers(-(-size // 4), size + 2)) for size in shape))


def random_piece(rng, size):
    """Its runs, and its elements with the zeros filled in."""
    starts, stops = np.sort(rng.choice(size + 1, min(2 * rng.integers(6), (size + 1) // 2 * 2), False)).reshape(-1, 2).T
    numbers, dense = rng.standard_normal(size, np.float32), np.zeros(size, np.float32)
    numbers = np.where(rng.random(size) < 0.3, rng.choice(SPECIAL, size), numbers)
    for start, stop in zip(starts, stops, strict=True):
        dense[start:stop] = numbers[start:stop]
    return Runs(
        packed(starts, stops), np.concatenate([dense[:0], *map(dense.__getitem__, map(slice, starts, stops))])
    ), dense


def tree(values, span, ufunc):
    if span in values:
        return values[span]
    left, right = (tree(values, child, ufunc) for child in children(span))
    return right if left is None else left if right is None else ufunc(left, right)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(grids(), st.integers(1, 7), st.sampled_from(["add", "maximum"]), st.integers(0, 2**32))
def test_each_box_has_the_bits_of_the_whole_sum(grid, count, name, seed):
    rng = np.random.default_rng(seed)
    leaf = ArrayLeaf(Operation(name), "f", grid.shape, tuple(rng.permutation(len(grid.shape)).tolist()))
    pieces = {(at, at + 1): random_piece(rng, prod(grid.shape)) for at in range(count) if not at or rng.random() < 0.8}
    absent = [(at, at + 1) for at in range(count) if (at, at + 1) not in pieces]
    touched = {span: touched_boxes(runs, leaf, grid) for span, (runs, _) in pieces.items()}
    with np.errstate(all="ignore"):
        values = {span: dense for span, (_, dense) in pieces.items()} | dict.fromkeys(absent)
        expected = shaped(tree(values, (0, count), getattr(np, name)), grid.shape, leaf)

    def read(span, slab):
        runs = runs_within(pieces[span][0], leaf, slab)
        return compacted(runs, leaf) if span[0] % 2 else runs

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(boxes, "SLAB_BYTES", 2000)
        for number, box in enumerate(grid):
            assert grid[number] == box
            total = BoxSum(leaf, (0, count), [span for span in pieces if number in touched[span]], absent, read)
            assert shaped(total.compute(box), box.shape, leaf).tobytes() == expected[box.slices].tobytes()


def test_a_strip_touches_only_its_own_boxes_although_it_spans_the_first_axis():
    leaf, rows = ArrayLeaf(Operation("add"), "f", (5, 8, 10)), np.arange(5) * 80 + 20
    runs = Runs(packed(rows, rows + 20), np.ones(100, np.float32))
    assert touched_boxes(runs, leaf, Grid(leaf.shape, (5, 2, 10))) == {1: 401}


@settings(deadline=None, derandomize=True)
@given(grids(), st.integers(1, 3000))
def test_a_grown_cell_is_whole_units_within_the_limit(grid, elements):
    cell = grown(grid.cell, grid.shape, elements)
    assert all(edge and edge % unit == 0 for edge, unit in zip(cell, grid.cell, strict=True))
    assert cell == grid.cell or prod(map(min, cell, grid.shape)) <= elements
