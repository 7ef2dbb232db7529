"""A result has the type that the loop gives it, or the job is refused."""

import operator

import numpy as np
import pytest

import treefold


@pytest.mark.parametrize("live", [np.ones(3, np.float32), np.ones(1 << 20, np.complex64), np.float32(1)])
@pytest.mark.parametrize("dead", [{4: 0, 5: 0}, {8: 0.0, 9: 0.0}, {7: 0.5}, {0: 0}], ids=str)
def test_pythons_numbers_do_not_widen_a_sum_unnoticed(anywhere, live, dead):
    def fn(shot):
        return dead.get(shot, live)

    with pytest.raises(treefold.NotAssociative, match=r"would widen.*Use operator\.add"):
        anywhere(fn, np.add, range(16), initial=0)
    assert anywhere(fn, operator.add, range(16), initial=0).dtype == live.dtype


@pytest.mark.parametrize("op", [np.add, np.maximum, np.multiply])
def test_nor_late_in_a_long_run_of_numbers(anywhere, op):
    with pytest.raises(treefold.NotAssociative, match="would widen"):
        anywhere(lambda shot: 1 if shot in (900, 901) else np.float32(1), op, range(2000))
    assert anywhere(lambda shot: 1 if shot == 900 else np.float32(1), op, range(2000)).dtype == np.float32


def test_the_slices_of_a_datasets_subclass_have_their_own_attrs(anywhere):
    class Model(pytest.importorskip("xarray").Dataset):
        __slots__ = ()

    model = anywhere(lambda i: Model({"v": ("x", [i, i])}), lambda _, b: b, range(8))
    near, far = model.isel(x=0), model.isel(x=1)
    near.attrs["gain"], far.attrs["gain"] = 1, 5
    assert (type(model), near.attrs["gain"]) == (Model, 1)


def test_a_class_keeps_its_empty_slots(cluster):
    class Marker:
        __slots__ = ()

    assert not cluster.map_reduce(lambda _: hasattr(Marker(), "__dict__"), max, range(2))
