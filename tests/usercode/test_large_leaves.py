"""Leaves that are large enough to wait in their worker and on their node, and `treefold.accumulate`."""

import dataclasses
import operator
import os
import subprocess
import sys
import time

import numpy as np
import pytest

import treefold
from tests.samples import chain, label
from tests.values.samples import assert_same, store
from treefold._engine.partials.axis_orders import AxisOrders
from treefold._ops.accumulate import block_length
from treefold._ops.fold import Folder

SHAPE = (300, 100, 300)  # 36 MB of float32, whose zeros are lazy


def tree(op, values):
    if len(values) == 1:
        return values[0]
    split = 1 << (len(values) - 1).bit_length() - 1
    return op(tree(op, values[:split]), tree(op, values[split:]))


def patch(i):
    rng = np.random.default_rng(i)
    (x, y), (width, depth) = rng.integers(0, 70, 2), rng.integers(10, 30, 2)
    data = rng.standard_normal((width, depth, 300), "f") * 10 ** int(i % 5)
    return (slice(3 * x, 3 * x + width), slice(y, y + depth)), data


def zeros(i):
    image, (box, data) = np.zeros(SHAPE, "f"), patch(i)
    image[box] = data
    return image


def window(i):
    box, data = patch(i)
    return treefold.Window(data, (box[0].start, box[1].start, 0), SHAPE)


def kernel(i, image):
    box, data = patch(i)
    image[box] += data


def plane(image):
    return np.array(np.asarray(image)[..., 7])


@pytest.mark.parametrize("op", [operator.add, np.maximum])
@pytest.mark.parametrize(
    "fn",
    [
        window,
        zeros,
        lambda i: zeros(i) + np.float32(i) if i % 9 == 0 else window(i),
        lambda i: zeros(i).astype("d") if i == 37 else zeros(i),
        lambda i: np.float32(2) if i == 42 else window(i),
    ],
    ids=["windows", "zeros", "some dense", "one of another type", "one number"],
)
def test_the_trees_bits(cluster, fn, op):
    values = (fn(i) for i in range(75))
    expected = tree(op, [plane(value) if np.shape(value) else value for value in values])
    assert plane(cluster.map_reduce(fn, op, range(75), retries=0)).tobytes() == expected.tobytes()


def test_zeros_are_zeros_in_memory_that_was_used_before(one_worker):
    def fn(i):
        np.full(SHAPE, 7, "f")
        return np.count_nonzero(np.zeros(9_000_001 - i, "f"))

    assert one_worker.map_reduce(fn, operator.add, range(5)) == 0


def test_untouched_zeros_take_no_memory(one_worker):
    def fn(i):
        grid = np.zeros(1 << 30, "b")
        grid[i] = 1
        with open("/proc/self/statm") as statm:
            return int(statm.read().split()[1]) * os.sysconf("SC_PAGESIZE")

    assert one_worker.map_reduce(fn, max, range(5)) < 600e6


def test_untouched_zeros_fit_under_ulimit_v():
    program = """
import resource, numpy as np, treefold

def fn(i):
    grid = np.zeros(400_000_000, "b")
    grid[i] = 1
    return grid

resource.setrlimit(resource.RLIMIT_AS, (6 << 30, 6 << 30))
with treefold.Cluster.local(workers=1) as cluster:
    assert np.count_nonzero(cluster.map_reduce(fn, np.add, range(128), retries=0)) == 128
"""
    subprocess.run([sys.executable, "-c", program], check=True, env=os.environ | {"OPENBLAS_NUM_THREADS": "1"})


def test_a_worker_stops_when_it_has_no_room_for_another_leaf():
    def fn(i):
        return treefold.Window(np.ones(20_000 if i < 64 else 4_000_000), 0, 4_000_000)

    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(fn, np.add, range(128), retries=0)[[0, -1]].tolist() == [128, 64]


@pytest.mark.parametrize("unlike", range(16, 27))
def test_a_span_goes_on_after_a_leaf_that_cannot_wait(unlike):
    folder = Folder(label, chain)
    values = folder.fold_until_stopped(range(16, 27), 16, None, lambda _, span: span[0] < unlike or None)
    assert values == {(16, 27): tree(chain, [*map(label, range(16, 27))])}


class Label:
    pass


def test_fn_may_reuse_an_object_beside_its_arrays(one_worker):
    shared = Label()

    def fn(i):
        shared.number = i
        return np.ones(600_000, "f" if i % 8 == 7 else "d"), treefold.Collect(shared)

    _, labels = one_worker.map_reduce(fn, treefold.add, range(64), scratch=[shared])
    assert [each.number for each in labels] == list(range(64))


OVERFLOWS = {
    "in a node": lambda i: np.full(600_000, 1e308),
    "in held leaves": lambda i: treefold.Window(np.full(20_000, 1e308 * (i in (40, 41))), 0, 600_000),
    "in a scalar": lambda i: (np.float64(1e308), np.ones(600_000)),
}


@pytest.mark.parametrize("fn", OVERFLOWS.values(), ids=OVERFLOWS)
def test_an_overflow_warns_or_raises_as_the_caller_says(one_worker, fn):
    with pytest.warns(RuntimeWarning, match="overflow encountered"):
        one_worker.map_reduce(fn, treefold.add, range(64))
    with np.errstate(over="raise"), pytest.raises(FloatingPointError):
        one_worker.map_reduce(fn, treefold.add, range(64))


def test_strict_errors_leave_a_sum_striped():
    with treefold.Cluster.local(2, 1) as cluster, np.errstate(all="raise"):
        assert (cluster.map_reduce(lambda i: np.ones(600_000), np.add, range(8), rebalance=False) == 8).all()
    assert cluster.last_report.reduction == "striped"


THIN = {
    "a depth slice": ((300, 200, 7), lambda i: (300, 200, 1), 1),
    "one offset of a box": ((60, 60, 50, 5), lambda i: (40, 40, 30, 1), 1),
    "few in a large image": ((900, 900, 30), lambda i: (200, 200, 2), 1),
    "among thick ones": ((200, 200, 40), lambda i: (190, 190, 1 if i % 5 else 40), 1),
    "with NaNs": ((300, 200, 7), lambda i: (300, 200, 1), np.nan),
}


@pytest.mark.parametrize("op", [np.add, np.maximum])
@pytest.mark.parametrize(("shape", "edges", "last"), THIN.values(), ids=THIN)
def test_windows_that_are_thin_along_the_last_axis(cluster, op, shape, edges, last):
    def fn(i):
        rng = np.random.default_rng(i)
        data = rng.standard_normal(edges(i), "f")
        data.flat[-1] *= last if i == 3 else 1
        return treefold.Window(data, rng.integers(0, np.subtract(shape, edges(i)) + 1), shape)

    assert_same(cluster.map_reduce(fn, op, range(13)), tree(op, [np.asarray(fn(i)) for i in range(13)]))


ODD = {
    "clipped among narrow ones": (16, 4, 1096, 3),
    "clipped among wide ones": (40, 10, 1090, 3),
    "narrow among wide ones": (40, 10, 88, 3),
    "NaN among narrow ones": (16, 16, 88, np.nan),
}


@pytest.mark.parametrize(("usual", "width", "start", "value"), ODD.values(), ids=ODD)
def test_one_odd_window_leaves_the_round_striped(usual, width, start, value):
    def fn(i):
        if i == 2:
            return treefold.Window(np.full((4000, width), value, "f"), (0, start), (4000, 1100))
        return treefold.Window(np.full((4000, usual), i + 1, "f"), (0, 40 * i + 8), (4000, 1100))

    with treefold.Cluster.local(nodes=3, workers=1) as cluster:
        total = cluster.map_reduce(fn, np.add, range(3), rebalance=False)
        assert cluster.last_report.reduction == "striped"
    assert_same(total, tree(np.add, [np.asarray(fn(i)) for i in range(3)]))


def test_a_wide_window_asks_no_driver_and_is_never_transposed():
    orders, asked, shape = AxisOrders(), [], (500, 500, 400)
    orders.agree = lambda _, order: asked.append(order) or order
    wide, thin = (treefold.Window(np.ones(box, "f"), (0, 0, 7), shape) for box in [(500, 1, 300), (500, 500, 1)])
    assert [orders.of(each, is_leaf=True) for each in (wide, thin, wide)] == [(), (2, 0, 1), ()]
    assert len(asked) == 1


@pytest.mark.parametrize(("rows", "proposals"), [(3000, []), (9000, [()])])
def test_a_narrow_window_asks_the_driver_only_if_a_clipped_one_may_be_transposed(rows, proposals):
    orders, asked = AxisOrders(), []
    orders.agree = lambda _, order: asked.append(order) or order
    assert orders.of(treefold.Window(np.ones((rows, 16), "f"), (0, 1), (rows, 3000)), is_leaf=True) == ()
    assert asked == proposals


def test_a_sum_of_wide_windows_does_not_take_the_order_of_a_clipped_first_leaf():
    orders = AxisOrders()
    orders.agree = lambda _, order: order
    clipped, wide = (treefold.Window(np.ones((9000, width), "f"), (0, 0), (9000, 3000)) for width in (4, 40))
    assert [orders.of(each, is_leaf=True) for each in (clipped, wide)] == [(1, 0), ()]
    assert orders.of(clipped + wide, is_leaf=False) == ()


def test_a_thin_window_takes_little_more_than_its_data():
    window = treefold.Window(np.ones((500, 500, 1), "f"), (0, 0, 7), (500, 500, 400))
    assert store(window, np.add, (0, 1))[0].nbytes < 1.01 * window.nbytes


def test_setup_may_make_an_overflow_raise(cluster):
    with pytest.raises(FloatingPointError):
        cluster.map_reduce(lambda i: np.full(600_000, 1e308), np.add, range(8), setup=lambda: np.seterr(all="raise"))


def test_verify_takes_a_value_that_holds_one_window_twice(cluster):
    def fn(i):
        return (treefold.Window([1, 2], i, 9),) * 2

    first, second = cluster.map_reduce(fn, treefold.add, range(3), verify=2)
    assert first.tolist() == second.tolist() == [1, 3, 3, 2, 0, 0, 0, 0, 0]


@pytest.mark.parametrize("block", [1, 10, 16, 100])
@pytest.mark.parametrize("make_items", [lambda items: items, list, iter, np.array])
def test_a_leaf_is_a_block_added_in_order(cluster, block, make_items):
    leaves = [sum(plane(zeros(i)) for i in range(start, min(start + block, 35))) for start in range(0, 35, block)]
    image = treefold.accumulate(kernel, make_items(range(35)), shape=SHAPE, dtype="f", block=block, cluster=cluster)
    assert image.shape == SHAPE and plane(image).tobytes() == tree(np.add, leaves).tobytes()


@dataclasses.dataclass
class Sums:
    misfit: object
    hits: object


def test_a_container_of_shapes(cluster):
    def add(i, sums):
        sums["both"].misfit += i / 2
        sums["both"].hits[i % 3] += 1
        sums["image"][1, i % 2] += i

    shape, dtype = {"both": Sums((), 3), "image": (2, 2)}, {"both": Sums(float, int), "image": "f"}
    sums = treefold.accumulate(add, range(60), shape=shape, dtype=dtype, cluster=cluster)
    assert sums["both"].misfit == 885 and sums["both"].hits.tolist() == [20, 20, 20] and sums["both"].hits.dtype == int
    assert sums["image"].tolist() == [[0, 0], [870, 900]] and sums["image"].dtype == "f"


class Record:
    number = 0


def test_an_iterator_may_reuse_its_items(cluster):
    def records():
        trace, record = np.zeros(3), Record()
        for record.number in range(40):
            trace[:] = record.number
            yield trace, record

    def add(item, image):
        image += item[0] + item[1].number

    assert treefold.accumulate(add, records(), shape=3, cluster=cluster).tolist() == [1560] * 3


@pytest.mark.parametrize("draw", [enumerate, lambda shots: (pair for pair in list(enumerate(shots)) if pair)])
def test_the_kernel_gets_the_items_themselves(cluster, draw):
    shots = [Record() for _ in range(40)]
    dead = set(shots[::2])

    def add(item, image):
        image += item[1] not in dead

    assert treefold.accumulate(add, draw(shots), shape=(), block=4, cluster=cluster) == 20


@pytest.mark.parametrize(("count", "block"), [(16, 1), (1023, 1), (1024, 2), (20_000, 8), (1_200_000, 16)])
def test_the_default_block_follows_the_number_of_items(count, block):
    assert block_length(count, None) == block


@pytest.mark.parametrize(
    ("shape", "returns"),
    [
        ((3, 3), lambda i, image: image + i),
        ((), lambda i, image: image + i),
        ((), lambda i, image: float(image) + i),
        (((3,), (2,)), lambda i, image: [image[0], image[1] + i]),
        ({"a": 3, "b": {"c": 2}}, lambda i, image: {"b": {"c": image["b"]["c"] + i}}),
    ],
)
def test_a_new_image_is_refused(cluster, shape, returns):
    with pytest.raises(TypeError, match="Add in place"):
        treefold.accumulate(returns, range(5), shape=shape, cluster=cluster)


def test_no_items_give_zeros_or_the_initial_image(cluster):
    assert treefold.accumulate(kernel, [], shape=2, cluster=cluster).tolist() == [0, 0]
    assert treefold.accumulate(kernel, iter([]), shape=2, initial=np.ones(2), cluster=cluster).tolist() == [1, 1]


def test_mistakes_are_named(cluster):
    with pytest.raises(ZeroDivisionError) as raised:
        treefold.accumulate(lambda i, image: 1 / (i - 21), range(50), shape=3, cluster=cluster)
    assert "The kernel was on item 21." in raised.value.__notes__[0]
    with pytest.raises(ValueError, match="block must be at least 1"):
        treefold.accumulate(kernel, range(5), shape=3, block=0, cluster=cluster)
    with pytest.raises(ValueError, match="negative dimensions"):
        treefold.accumulate(kernel, range(5), shape=-3, cluster=cluster)


def test_an_elementwise_op_that_raises_while_its_result_is_stored(one_worker):
    def fn(i):
        time.sleep(0.3)
        return np.append(np.ones(2_300_000, "f"), np.float32(-1))

    def op(a, b):
        if a[-1] < -3.5:
            raise ValueError("in the last chunk of the last merge")
        return a + b

    with pytest.raises(ValueError, match="last chunk"):
        one_worker.map_reduce(fn, treefold.elementwise(op), range(8), timeout=60, check_op=False)


def test_accumulate_takes_an_array_of_items(cluster):
    def count(shot, image):
        image[shot] += 1

    for shots in (np.arange(4), np.zeros(1, int), np.zeros(0, int)):
        image = treefold.accumulate(count, shots, shape=4, cluster=cluster)
        assert np.array_equal(image, np.bincount(shots, minlength=4))
