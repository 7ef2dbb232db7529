"""Items whose values are zeros say nothing about `op`, so it is tried on others."""

import functools

import numpy as np
import pytest

import treefold

LIVE = {"after 4": range(4, 64), "after 41": range(41, 64), "the last": [63], "the first two": [0, 1]}


def value(size, live, shot):
    return 0.5 * (shot in live) if size is None else np.full(size, 0.5 * (shot in live))


@pytest.mark.parametrize("live", LIVE.values(), ids=LIVE)
@pytest.mark.parametrize("size", [None, 2000, 200_000])
def test_a_sum_of_squares_is_refused_and_a_maximum_is_not(anywhere, size, live):
    fn = functools.partial(value, size, live)
    with pytest.raises(treefold.NotAssociative):
        anywhere(fn, lambda total, part: total + part * part, range(64))
    assert np.all(anywhere(fn, lambda a, b: np.where(a >= b, a, b), range(64)) == 0.5)


@pytest.mark.parametrize("op", [np.add, lambda a, b: b + a])
def test_rounding_in_a_short_float_of_another_library_is_no_difference(anywhere, op):
    bfloat16 = pytest.importorskip("ml_dtypes").bfloat16
    values = np.random.default_rng(0).random((24, 1000)).astype(bfloat16)
    total = anywhere(lambda i: values[i], op, range(24))
    assert np.allclose(total.astype("f"), values.astype("f").sum(axis=0), rtol=0.05)
