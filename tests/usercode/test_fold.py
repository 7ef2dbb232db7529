import ctypes
import dataclasses
import decimal
import functools
import operator
import platform
import subprocess
import sys
import tracemalloc
from collections import Counter, OrderedDict, namedtuple
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
from hypothesis import given, settings
from hypothesis import strategies as st
from threadpoolctl import threadpool_info, threadpool_limits

import treefold
from treefold import serial_map_reduce
from treefold._values.add import add


def reference(fn, op, items):
    if len(items) == 1:
        return fn(items[0])
    middle = 1 << (len(items) - 1).bit_length() - 1
    return op(reference(fn, op, items[:middle]), reference(fn, op, items[middle:]))


@settings(deadline=None, derandomize=True, max_examples=60)
@given(count=st.integers(1, 700), odd_one=st.integers(0, 700))
def test_grouping_is_the_trees_also_when_numbers_give_way_to_other_values(one_worker, cluster, count, odd_one):
    def fn(i):
        return [i] if i == odd_one else i

    def op(left, right):
        return hash((repr(left).encode()[0], *np.ravel(left).tolist(), *np.ravel(right).tolist()))

    expected = reference(fn, op, range(count))
    assert serial_map_reduce(fn, op, iter(range(count)), check_op=False) == expected
    for each in (one_worker, cluster):
        assert each.map_reduce(fn, op, range(count), check_op=False) == expected


def test_op_that_builds_containers_from_numbers(anywhere):
    expected = reference(int, lambda a, b: [a, b], range(300))
    assert anywhere(int, lambda a, b: [a, b], range(300), check_op=False) == expected


@dataclasses.dataclass
class Boxed:
    data: np.ndarray


@dataclasses.dataclass(slots=True)
class Slotted:
    data: np.ndarray


class Subclass(np.ndarray):
    pass


Pair = namedtuple("Pair", "count data")

WRAPPERS = {
    "bare": (lambda a: a, lambda v: v),
    "view": (lambda a: a[:], lambda v: v),
    "subclass": (lambda a: a.view(Subclass), lambda v: v),
    "tuple": (lambda a: (1, a), lambda v: v[1]),
    "twice": (lambda a: (a, a), lambda v: v[1]),
    "namedtuple": (lambda a: Pair(1, a), lambda v: v.data),
    "nested": (lambda a: {"x": [(a,)]}, lambda v: v["x"][0][0]),
    "ordered": (lambda a: OrderedDict(x=a), lambda v: v["x"]),
    "object": (Boxed, lambda v: v.data),
    "slots": (Slotted, lambda v: v.data),
    "namespace": (lambda a: SimpleNamespace(data=a), lambda v: v.data),
    "series": (lambda a: pd.Series(a, copy=False), lambda v: v.to_numpy()),
    "sparse": (lambda a: scipy.sparse.csr_array((a, np.arange(a.size), [0, a.size]), copy=False), lambda v: v.data),
}


@pytest.mark.parametrize("size", [3, 100_000])
@pytest.mark.parametrize("kind", WRAPPERS)
def test_fn_refills_and_returns_one_buffer(anywhere, kind, size):
    wrap, unwrap = WRAPPERS[kind]
    buffer = np.zeros(size)

    def fn(i):
        buffer[:] = i
        return wrap(buffer)

    total = anywhere(fn, lambda a, b: wrap(unwrap(a) + unwrap(b)), range(8), scratch=[buffer])
    assert (unwrap(total) == 28).all()


def test_fn_reuses_a_container(anywhere):
    counts = Counter()

    def fn(i):
        counts.clear()
        counts[i % 2] = i
        return counts

    assert anywhere(fn, operator.iadd, range(8), scratch=[counts]) == {0: 12, 1: 16}


def test_parts_that_a_value_mentions_twice_are_added_once_each(anywhere):
    def twice(i):
        part = {"image": np.ones(1000)}
        return Pair(part, part), [part["image"]] * 2

    (first, second), arrays = anywhere(twice, add, range(9), initial=twice(0))
    assert [image[0] for image in (first["image"], second["image"], *arrays)] == [10] * 4


def test_a_result_with_cycles_keeps_its_shape(anywhere):
    def ring(i):
        nodes = [{"value": i} for _ in range(3)]
        for index, node in enumerate(nodes):
            node["next"], node["previous"] = nodes[(index + 1) % 3], nodes[index - 1]
        return nodes

    nodes = anywhere(ring, lambda a, b: b, range(9))
    assert nodes[0]["next"] is nodes[1] is nodes[2]["previous"]
    assert nodes[0]["value"] == 8


def test_the_step_with_initial_runs_under_the_callers_settings(anywhere):
    with decimal.localcontext(prec=50):
        assert anywhere(decimal.Decimal, operator.add, range(3), initial=decimal.Decimal(10**40)) == 10**40 + 3


def test_op_reuses_its_output(anywhere):
    out = np.zeros(3)
    assert anywhere(lambda i: np.full(3, i), lambda a, b: np.add(a, b, out=out), range(23), scratch=[out])[0] == 253


@pytest.mark.parametrize("op", [operator.iadd, operator.add, add, lambda a, b: np.add(a, b, out=b)])
@pytest.mark.parametrize("width", [4, 50_000])
def test_views_of_the_model_and_items_are_not_overwritten(anywhere, op, width):
    model = np.ones((6, width))
    assert (anywhere(lambda i: model[i], op, range(6)) == 6).all()
    assert (anywhere(lambda row: row, op, [model[0]] * 6) == 6).all()
    assert (model == 1).all()


def test_a_single_result_is_the_callers_own(anywhere):
    model = np.ones(100_000)
    anywhere(lambda i: model, operator.add, range(1))[:] = 5
    assert (model == 1).all()


@pytest.mark.parametrize("kind", ["bare", "view", "tuple", "nested", "object", "slots", "namedtuple"])
def test_a_fresh_result_is_neither_copied_nor_kept(kind):
    wrap, unwrap = WRAPPERS[kind]
    made, alive, size = [], [], 100_000

    def fn(i):
        array = np.ones(size)
        made.append(array.ctypes.data)
        array[1] = i
        # A weak reference could not count them, since it is a way to share the array.
        alive.append(tracemalloc.get_traced_memory()[0] // array.nbytes)
        return wrap(array)

    def op(left, right):
        assert all(each.ctypes.data == made[int(each[1])] for each in map(unwrap, (left, right)))
        unwrap(left)[0] += unwrap(right)[0]
        return left

    tracemalloc.start()
    try:
        assert unwrap(serial_map_reduce(fn, op, range(64), check_op=False))[0] == 64
        assert max(alive) == 7
        # The trial of op holds copies of each run of eight values that it tries, and then lets them go.
        made.clear(), alive.clear()
        assert unwrap(serial_map_reduce(fn, op, range(64)))[0] == 64
        assert max(alive[24:33] + alive[40:]) == 7
        assert max(alive[8:]) <= 7 + 7
    finally:
        tracemalloc.stop()


ASKING_AGAIN = """
import operator, os, pickle
from treefold._system.libc import memfd_create
from treefold._shipping.pack.identity import Originals
from treefold._shipping.call.packed_job import PackedJob
from treefold._options import with_defaults
from treefold._engine.partials.encoding import decode
from treefold._worker.runner import Runner

items = [[i] for i in range(5000)]
job = PackedJob(lambda item: item.pop(), operator.add, items, with_defaults({}), is_submitted=False, workers=2)
files = [memfd_create("input") for _ in job.inputs.buffers]
runner = Runner(
    [[(fd, 0, os.write(fd, buffer))] for fd, buffer in zip(files, job.inputs.buffers)],
    lambda question: question.read(memoryview(b"".join(job.answer(question)))),
)
runner.fold((8, 9), memoryview(b"".join(job.page(0))))  # a worker's first task is one item
for span in [(0, 4), (4, 8), (0, 4), (4, 6)]:
    encoded = runner.fold(span, memoryview(b"".join(job.page(0))))[span]
    encoded.write_into(value := memoryview(bytearray(encoded.form.nbytes)))
    print(decode(value, Originals()))
"""


def test_a_span_can_be_asked_for_again_after_fn_changed_its_items():
    """A cluster cannot be made to follow this schedule, and a Runner takes over its process."""
    done = subprocess.run([sys.executable, "-c", ASKING_AGAIN], capture_output=True, text=True)
    assert done.stdout.split() == ["6", "22", "6", "9"], done.stderr


def flush_to_zero():
    libm, state = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
    libm.fegetenv(state)
    state[7] |= 0x8040
    libm.fesetenv(state)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="sets bits of MXCSR")
@pytest.mark.parametrize("where", ["fn", "op"])
def test_flush_to_zero_does_not_leak_out_of_a_call(anywhere, where):
    tiny = 5e-324

    def fn(i):
        value = tiny + tiny
        if where == "fn":
            flush_to_zero()
        return value

    def op(left, right):
        value = left + right
        if where == "op":
            flush_to_zero()
        return value

    assert anywhere(fn, op, range(500), initial=tiny).hex() == (1001 * tiny).hex() != (0.0).hex()


def test_serial_pins_rounding_and_threads_and_gives_the_callers_back():
    libm, upward = ctypes.CDLL("libm.so.6"), 0x800 if platform.machine() == "x86_64" else 0x400000

    def threads(_=None):
        return max(pool["num_threads"] for pool in threadpool_info())

    with threadpool_limits(2):
        libm.fesetround(upward)
        try:
            seen = serial_map_reduce(lambda i: (libm.fegetround(), threads()), max, range(3))
            after = libm.fegetround(), threads()
        finally:
            libm.fesetround(0)
    assert (seen, after) == ((0, 1), (upward, 2))


@pytest.mark.parametrize(
    ("initial", "value"),
    [
        (np.zeros(3, int), np.ones(3, bool)),
        (0, np.ones(3, bool)),
        (0, np.True_),
        (np.zeros(3), np.ones(3, np.float32)),
        ({"hits": np.zeros(3, int)}, {"hits": np.ones(3, np.uint8)}),
        (np.zeros(3, int), pd.Series([True] * 3)),
    ],
)
def test_initial_that_widens_the_type_gives_the_serial_loops_value(anywhere, initial, value):
    result = anywhere(lambda i: value, add, range(300), initial=initial)
    expected = functools.reduce(add, [value] * 300, initial)
    assert type(result) is type(expected)
    if isinstance(expected, dict):
        result, expected = result["hits"], expected["hits"]
    assert (result.dtype, result.tolist()) == (expected.dtype, expected.tolist())
    assert np.all(result == 300)


def test_initial_that_changes_nothing_is_accepted(anywhere):
    assert anywhere(lambda i: np.ones(2, np.float32), operator.add, range(5), initial=0).dtype == np.float32
    assert anywhere(lambda i: True, operator.add, range(5), initial=0) == 5
    masks = anywhere(lambda i: np.ones(2, bool), lambda a, b: a.astype(int) + b, range(5), initial=np.zeros(2, int))
    assert masks.tolist() == [5, 5]
    assert anywhere(np.atleast_1d, np.append, range(3), initial=np.empty(0)).tolist() == [0, 1, 2]


def test_initial_is_used_once_on_the_left_and_not_changed(anywhere):
    initial = ["start"]
    assert anywhere(lambda i: [i], operator.iadd, range(9), initial=initial) == ["start", *range(9)]
    assert initial == ["start"]
    assert anywhere(str, lambda a, b: b if a is None else a + b, range(3), initial=None) == "012"


def test_no_items(cluster):
    for reduce in (serial_map_reduce, cluster.map_reduce):
        assert reduce(str, operator.add, [], initial=7) == 7
        with pytest.raises(TypeError, match="empty iterable with no initial value"):
            reduce(str, operator.add, iter([]))


def test_arguments_in_the_wrong_order(anywhere):
    with pytest.raises(TypeError, match=r"op must be callable.*\(fn, op, items\)"):
        anywhere(str, range(3), operator.add)


def test_windows_come_back_dense(anywhere):
    image = anywhere(lambda i: treefold.Window(np.ones(2), (i,), (6,)), operator.add, range(5), initial=np.ones(6))
    assert type(image) is np.ndarray
    assert image.tolist() == [2, 3, 3, 3, 3, 2]


@pytest.mark.parametrize(("make", "size"), [(np.ones, 10), (np.ones, 1000), (np.arange, 1000), (np.ones, 1_000_000)])
def test_the_trial_of_op_starts_from_the_values_of_an_initial_of_any_size(anywhere, make, size):
    with pytest.raises(treefold.NotAssociative):
        anywhere(lambda i: np.full(size, i + 2.0), np.divide, range(3), initial=make(size))


@pytest.mark.parametrize("wrap", [np.asarray, lambda matrix: matrix.ravel().tolist()])
def test_rounding_among_conjugates_is_no_sign_of_a_bad_op(wrap):
    def phases(i):
        return wrap(np.exp(1j * np.random.default_rng(i).random() * np.arange(-30, 31)))

    def op(a, b):  # the two halves round differently
        a, b = np.asarray(a), np.asarray(b)
        return wrap(np.where(np.arange(61) < 30, a * b, 1 / (1 / a / b)))

    assert np.allclose(serial_map_reduce(phases, op, range(40)), functools.reduce(op, map(phases, range(40))))
