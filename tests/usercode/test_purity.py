import ctypes
import functools
import operator
import os
import random
import time
import warnings

import numpy as np
import pytest
import scipy.stats

import treefold
from treefold import ImpureFunction, serial_map_reduce

SIZES = [1 << 20, (128 << 20) + 8]


@pytest.mark.parametrize("writer", [0, 5, 7])
@pytest.mark.parametrize("nbytes", SIZES)
def test_one_write_to_a_shared_input_is_named(remotely, writer, nbytes):
    other, velocity = np.ones(50_000), np.zeros(nbytes // 8)

    def fn(i):
        if i == writer:
            velocity[-1] = 1
        return velocity[-1] + other[0]

    with pytest.raises(ImpureFunction, match="changes `velocity`"):
        remotely(fn, operator.add, range(8))


def wait_for_both_workers(folder):
    folder.mkdir(exist_ok=True)
    (folder / str(os.getpid())).touch()
    while len(os.listdir(folder)) < 2:
        time.sleep(0.01)


def test_a_write_is_named_when_another_worker_maps_all_the_other_items(cluster, tmp_path):
    velocity, second_is_done = np.zeros(1 << 17), tmp_path / "done"

    def fn(i):
        if i == 0:
            velocity[-1] = 1
            for _ in range(500):  # bounded, in case this worker has both items
                time.sleep(0 if second_is_done.exists() else 0.01)
        second_is_done.touch()
        return velocity[-1]

    with pytest.raises(ImpureFunction, match="changes `velocity`"):
        cluster.map_reduce(fn, operator.add, range(2), setup=lambda: wait_for_both_workers(tmp_path / "workers"))


@pytest.mark.parametrize("nbytes", SIZES)
def test_native_code_may_ask_for_writable_memory_and_its_writes_are_seen(remotely, nbytes):
    model = np.zeros(nbytes // 8)
    with warnings.catch_warnings(action="error"):
        assert remotely(lambda i: ctypes.c_double.from_buffer(model).value + i, operator.add, range(8)) == 28
    with pytest.raises(ImpureFunction, match="changes `model`"):
        remotely(lambda i: ctypes.memset(model.ctypes.data, 1, 1) and i, operator.add, range(8))
    with pytest.raises(ImpureFunction, match="changes `model`"):
        remotely(lambda i: ctypes.memset(model.ctypes.data + i, 1, 1) and model[:1].tobytes(), max, range(8))
    assert not model.any()


def test_changing_all_of_a_shared_input_is_not_taken_for_scratch_space(remotely):
    model = np.ones(100_000)
    with pytest.raises(ImpureFunction, match="changes `model`"):
        remotely(lambda i: np.maximum(model, i, out=model).sum(), operator.add, range(8, 0, -1))


def test_op_and_items_are_watched_too(remotely):
    model = np.ones(100_000)

    def op(left, right):
        model[0] += left
        return left + right

    items = [(i, model) for i in range(8)]
    with pytest.raises(ImpureFunction, match="changes `model`"):
        remotely(int, op, range(8))
    with pytest.raises(ImpureFunction, match="that the items share"):
        remotely(lambda item: item[1].put(0, 5) or item[0], operator.add, items)
    with pytest.raises(ImpureFunction, match="that the items share"):
        remotely(lambda item: item[1].put(item[0], 5) or item[1].sum(), operator.add, items)
    assert (model == 1).all()


def test_an_op_whose_writes_change_its_values_is_named(remotely):
    model = np.ones(100_000)

    def op(left, right):
        model[0] += 1
        return left + right + model[0]

    with pytest.raises(ImpureFunction, match="`model`"):
        remotely(int, op, range(8), check_op=False)


class Tally:
    def __init__(self):
        self.calls = 0

    def __call__(self, i):
        self.calls += 1
        return self.calls


CALLS = 0


def count_in_a_global(i):
    global CALLS
    CALLS += 1
    return CALLS


def stateful_functions():
    total, seen, weights = np.zeros(3), set(), np.ones(8)

    def knock_out(i):
        weights[i] = 0
        return weights.sum()

    return {
        "total": lambda i: np.add(total, 1, out=total),
        "seen": lambda i: 0 if i % 3 in seen else seen.add(i % 3) or 1,
        "weights": knock_out,
        "fn.calls": Tally(),
        "test_purity.CALLS": count_in_a_global,
    }


@pytest.mark.parametrize("name", stateful_functions())
def test_small_state_that_changes_answers_is_named(remotely, name):
    with pytest.raises(ImpureFunction, match=f"changes `{name}`"):
        remotely(stateful_functions()[name], operator.add, range(8))


@pytest.mark.parametrize("name", stateful_functions())
def test_also_when_a_worker_gets_a_single_item(cluster, tmp_path, name):
    stateful = stateful_functions()[name]

    with pytest.raises(ImpureFunction, match=name):
        cluster.map_reduce(stateful, operator.add, [2, 5], setup=lambda: wait_for_both_workers(tmp_path))


@pytest.mark.parametrize("make", [np.random.default_rng, np.random.RandomState, random.Random])
def test_a_captured_generator_is_named(remotely, make):
    rng = make(0)
    with pytest.raises(ImpureFunction, match=r"draws from `rng`.*Seed from the item"):
        remotely(lambda i: int(rng.random() < 0.5), operator.add, range(8))
    with pytest.raises(ImpureFunction, match=r"draws from .* that the items share.*Seed from the item"):
        remotely(lambda item: item[1].random(), operator.add, [(i, rng) for i in range(8)])


@pytest.mark.parametrize("draw", [random.random, np.random.rand])
def test_a_global_generator_is_named(remotely, draw):
    with pytest.raises(ImpureFunction, match="draws from the global generator"):
        remotely(lambda i: draw(), operator.add, range(8))


def test_seeding_from_the_item_gives_the_serial_answer(remotely):
    seed = np.random.seed

    def fn(i):
        seed(i), random.seed(i)
        return np.random.rand() + random.random() + np.random.default_rng([7, i]).random()

    assert remotely(fn, operator.add, range(20)) == serial_map_reduce(fn, operator.add, range(20))
    expected = serial_map_reduce(lambda rng: rng.random(), operator.add, np.random.default_rng(1).spawn(20))
    assert remotely(lambda rng: rng.random(), operator.add, np.random.default_rng(1).spawn(20)) == expected


def test_scipys_distributions_may_be_items(remotely):
    assert remotely(lambda law: law.mean(), operator.add, [scipy.stats.norm(i) for i in range(8)]) == 28


def test_the_first_of_a_few_long_items_is_tested_too(cluster):
    def fn(i):
        time.sleep(0.3)
        return random.random()

    with pytest.raises(ImpureFunction):
        cluster.map_reduce(fn, max, range(1))


def test_caches_logs_and_scratch_buffers_keep_working(remotely):
    squares, log, padded = {}, [], np.zeros(5)
    inside = padded[1:-1]

    @functools.cache
    def fibonacci(n):
        return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)

    def fn(i):
        log.append(i)
        inside[:] = squares.setdefault(i % 4, (i % 4) ** 2)
        return padded.sum() + fibonacci(i)

    assert remotely(fn, operator.add, range(12), scratch=[log, squares, padded]) == 3 * 3 * 14 + 232


@pytest.mark.parametrize("make", [np.ones, bytes])
def test_a_worker_is_replaced_only_if_an_input_is_still_in_use(make):
    model = make(1 << 20)

    def reads(i):
        return reads(i - 1) if i else (os.getpid(), model[0])

    def kept(i):
        return os.getpid(), getattr(random, "kept", model)[-1]

    with treefold.Cluster.local(workers=1) as cluster:
        (first,) = {cluster.map_reduce(reads, max, range(2)) for _ in range(4)}
        cluster.map_reduce(lambda i: setattr(random, "kept", model), max, range(1))
        seen = [cluster.map_reduce(kept, max, range(1)) for _ in range(4)]
    assert {value for _, value in seen} == {model[-1]}
    assert (seen[-1] == first) == (make is bytes)  # bytes are the worker's own copy
