"""Workers merge large partials under `elementwise`, a chunk at a time."""

import numpy as np
import pytest

import treefold
from tests.values.samples import assert_same, fold
from treefold import elementwise


def weighted(a, b):
    return 3 * a + b if np.size(a) else a


def image(i):
    return np.arange(i, i + 1031 * 1033, dtype=np.uint32).reshape(1031, 1033)


PARTIALS = {
    "an array": image,
    "in another order": lambda i: image(i).T,
    "in mixed orders": lambda i: image(i).copy("CF"[i % 3 == 0]),
    "in containers": lambda i: (i, {"small": image(i)[0], "large": [image(i), image(2 * i).T]}),
    "beside an array of one item": lambda i: {"all": image(i), i: np.ones(3)},
    "that are not plain numbers": lambda i: image(i).astype("m8[s]"),
}


@pytest.mark.parametrize("fn", PARTIALS.values(), ids=PARTIALS)
def test_the_value_is_the_trees(cluster, fn):
    op = elementwise(weighted)
    assert_same(cluster.map_reduce(fn, op, range(11), check_op=False), fold(op, [*map(fn, range(11))]))


def test_an_exception_in_a_late_chunk_names_the_merge(cluster):
    def op(a, b):
        if a[-1] < 0:
            raise ValueError("negative")
        return a + b

    def fn(i):
        return np.append(np.ones(20 << 20, "f4"), np.float32(-1))

    with pytest.raises(ValueError, match="negative") as caught:
        cluster.map_reduce(fn, elementwise(op), range(2), check_op=False)
    assert "op on the values of items [0, 1) and [1, 2)" in "".join(caught.value.__notes__)
    assert treefold.map_reduce(abs, max, range(3), cluster=cluster) == 2
