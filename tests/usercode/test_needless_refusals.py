"""Programs that change nothing, and whose marks could differ all the same."""

import operator

import numpy as np
import pytest

from treefold._shipping.pack.snapshot import Snapshot

SCALARS = {
    "strings": (list(np.unique(["ANMO", "KIP"])), list(np.unique(["ANMO", "KIR"]))),
    "dates": ([np.datetime64(1, "D")], [np.datetime64(1, "s")]),
    "durations": ({"step": np.timedelta64(4, "ms")}, {"step": np.timedelta64(4, "us")}),
}


@pytest.mark.parametrize(("value", "other"), SCALARS.values(), ids=SCALARS)
def test_numpy_scalars_that_fn_only_reads(cluster, value, other):
    first, again, changed = (Snapshot(each, is_a_mark=True) for each in (value, value, other))
    assert first.digest() == again.digest() != changed.digest()
    assert cluster.map_reduce(lambda _: len(value), operator.add, range(8)) == 8 * len(value)


def test_an_items_variable_may_have_the_name_of_one_of_fn(cluster):
    def reader(gain):
        return lambda: gain

    def scaled(gain):
        return lambda item: gain * item()

    assert cluster.map_reduce(scaled(2), operator.add, (each for each in [reader(3)] * 9)) == 54
