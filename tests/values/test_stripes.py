import copy
import itertools
import pickle
import warnings
from collections import namedtuple

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.values.samples import LISTED, assert_same, awkward, codes, fold, load, quick, random_window, seeds, store
from treefold._engine.partials.fused import FusedValue, stored_flat
from treefold._engine.partials.stripes import Stripes
from treefold._values.add import add
from treefold._values.window import Window

Pair = namedtuple("Pair", "misfit gradient")
names = st.sampled_from(list(LISTED))
shapes = st.sampled_from([(1,), (2,), (17,), (4097,), (8192,), (8193,), (12_301,), (130, 131), (21, 30, 41)])
chunk_sizes = st.sampled_from([1, 20_000, 65_536, 1 << 20])


def striped(values, name, chunk_bytes, rng):
    """What a round does: each chunk goes through the tree by itself, into either operand or into other memory."""
    forms, stored = zip(*(store(value, name) for value in values), strict=True)
    [(signature, dense_bytes)] = {(form.signature, form.dense_bytes) for form in forms}
    assert signature
    pieces = [Stripes(data, chunk_bytes) for data in stored]
    bounds = pieces[0].bounds
    assert all(piece.bounds == bounds for piece in pieces)
    assert all(stop <= start for (_, stop), (start, _) in itertools.pairwise(bounds))
    root = memoryview(bytearray(dense_bytes))
    for i, (start, stop) in enumerate(bounds):

        def combine(left, right, i=i, size=stop - start):
            outs = [out for out in (left, right, np.full(size + 3, 0xA5, np.uint8).data) if out is not None]
            with np.errstate(all="raise"), warnings.catch_warnings(action="error"):
                return rng.choice(pieces).combine(i, left, right, outs[rng.integers(len(outs))])

        if (chunk := fold(combine, [piece.read(i) for piece in pieces])) is not None:
            root[start:stop] = chunk
    return load(root)


def combine_in_place(left, right):
    FusedValue([stored_flat(left), stored_flat(right)], [(0, 1), (1, 2)], b"alike").write_into(left)


@quick
@given(seeds, names, shapes, codes, st.sampled_from("CF"), chunk_sizes, st.integers(1, 5))
def test_dense_stripes_give_the_whole_arrays_bits(rng, name, shape, code, order, chunk_bytes, count):
    arrays = [awkward(rng, shape, code).copy(order=order) for _ in range(count)]
    expected = fold(LISTED[name], copy.deepcopy(arrays))
    assert_same(striped(arrays, name, chunk_bytes, rng), expected)


@quick
@given(seeds, names, shapes, codes, chunk_sizes, st.integers(1, 5), st.booleans())
def test_windows_and_dense_arrays_stripe_together(rng, name, shape, code, chunk_bytes, count, nans):
    def piece():
        if rng.random() < 0.2:
            return (awkward(rng, shape, code, nans),) * 2
        windows, arrays = zip(*(random_window(rng, shape, code, nans) for _ in range(rng.integers(1, 5))), strict=True)
        return fold(add, windows), fold(add, arrays)

    values, arrays = zip(*(piece() for _ in range(count)), strict=True)
    expected = fold(LISTED[name], [array.copy() for array in arrays])
    assert_same(striped(values, name, chunk_bytes, rng), expected)


def nested(rng, image):
    scalars = [awkward(rng, 1, code)[0] for code in "fdFe?B"]
    plain = awkward(rng, 1, "d").item(), awkward(rng, 1, "D").item(), int(rng.integers(-(2**63), 2**63))
    small = [awkward(rng, size, "f") for size in (0, 1, 5)]
    return {"pair": Pair(plain, image), 3: [scalars, None, small], "last": awkward(rng, (70, 70), "d").T}


@quick
@given(seeds, shapes, chunk_sizes, st.integers(1, 5))
def test_containers_stripe_under_add(rng, shape, chunk_bytes, count):
    values, dense = [], []
    for _ in range(count):
        window, array = random_window(rng, shape, "f")
        dense.append(nested(copy.deepcopy(rng), array))
        values.append(nested(rng, window))
    assert_same(striped(values, "treefold.add", chunk_bytes, rng), fold(add, dense))


@quick
@given(seeds, names, shapes, codes)
def test_combining_in_place(rng, name, shape, code):
    values = [awkward(rng, shape, code) for _ in range(2)]
    if name == "treefold.add":
        values = [nested(rng, array) for array in values]
    left, right = (store(value, name)[1] for value in values)
    before = bytes(right)
    combine_in_place(left, right)
    assert_same(load(left), LISTED[name](*values))
    assert bytes(right) == before


def test_chunks_that_no_window_touches_are_not_rendered():
    stripes = Stripes(store(Window(np.ones((2, 2)), (500, 0), (1000, 1024)), "np.add")[1], 65_536)
    assert len(stripes.bounds) == 126
    assert sum(stripes.read(i) is not None for i in range(126)) == 2


def test_a_huge_shape_is_cut_without_an_object_for_each_chunk():
    stripes = Stripes(store(Window(np.ones((2, 2)), (0, 0), (2**24, 2**24)), "np.add")[1], 1 << 20)
    assert len(stripes.bounds) == 2**31 + 1
    assert stripes.bounds[2**31][1] - stripes.bounds[1][0] == 2**51
    assert stripes.read(2**31) is None


def test_nothing_is_unpickled(monkeypatch):
    left, right = (store(Pair(1.0, np.ones(3)), "treefold.add")[1] for _ in range(2))
    with monkeypatch.context() as patch:
        patch.delattr(pickle, "loads")
        combine_in_place(left, right)
    assert_same(load(left), Pair(2.0, np.full(3, 2.0)))


def test_unlike_partials_are_refused():
    with pytest.raises(ValueError, match="one signature"):
        combine_in_place(store(np.ones(3), "np.add")[1], store(np.ones(4), "np.add")[1])
    with pytest.raises(ValueError, match="with a signature"):
        Stripes(store("text", "np.add")[1], 4096)
