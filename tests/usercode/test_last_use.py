"""A Window's data is left uncopied only where nothing can tell."""

import itertools
import operator

import numpy as np
import pytest

import treefold
from treefold import Window
from treefold._values import window

SIZE = 50_000
BUFFER = np.zeros(SIZE)


@pytest.fixture
def copies(monkeypatch):
    made, normalize = [], window.normalize
    monkeypatch.setattr(window, "normalize", lambda *arrays: made.append(1) or normalize(*arrays))
    return made


def total(fn):
    return treefold.serial_map_reduce(fn, treefold.add, range(1, 5))


def named(i):
    patch = np.full(SIZE, float(i))
    return Window(patch, offset=0, shape=SIZE)


def in_a_pair(i):
    patch = np.full(SIZE, float(i))
    return i, Window(patch, 0, SIZE)


def reshaped(i):
    patch = np.full((SIZE, 1), float(i)).reshape(SIZE)
    return Window(patch, 0, SIZE)


@pytest.mark.parametrize("fn", [lambda i: Window(np.full(SIZE, float(i)), 0, SIZE), named, in_a_pair, reshaped])
def test_a_patch_that_fn_is_done_with_is_not_copied(fn, copies):
    assert total(fn)[-1].min() == 10
    assert not copies


def passed_on(*arguments, **keywords):
    return named(*arguments, **keywords)


@pytest.mark.parametrize("fn", [lambda i: named(i), lambda i: (i, passed_on(i)), lambda i: named(i) if i else abs(i)])
def test_nor_is_it_behind_wrappers_that_only_return_it(fn, copies):
    assert total(fn)[-1].min() == 10
    assert not copies


def test_nor_is_it_in_a_worker_whose_checks_wrap_fn():
    with treefold.Cluster.local(1, 1) as cluster:
        image = cluster.map_reduce(named, treefold.add, range(1, 5), setup=lambda: setattr(window, "normalize", None))
    assert image.min() == 10


class Lease:
    def __init__(self, i):
        self.array = np.full(SIZE, float(i))

    def __del__(self):
        self.array[:] = 0


def reused(i):
    BUFFER[:] = i
    patch = BUFFER
    return Window(patch, 0, SIZE)


def cleared_at_the_end(i):
    patch = np.full(SIZE, float(i))
    try:
        return Window(patch, 0, SIZE)
    finally:
        patch[:] = 0


def leased(i):
    lease = Lease(i)
    return Window(lease.array, 0, SIZE)


def leased_view(i):
    lease = Lease(i)
    return Window(lease.array[:], 0, SIZE)


def through_a_helper(i):
    patch = np.full(SIZE, float(i))
    result = (lambda data: Window(data, 0, SIZE))(patch)
    patch[:] = 0
    return result


def from_a_generator(i):
    def arguments():
        patch = np.full(SIZE, float(i))
        yield patch, 0, SIZE
        patch[:] = 0

    return list(itertools.starmap(Window, arguments()))


def twice(i):
    patch = np.full(SIZE, float(i))
    return Window(patch, 0, SIZE), patch


def in_a_branch(i):
    patch = np.full(SIZE, float(i))
    return (Window(patch, 0, SIZE) if i else None, patch.fill(0))[0]


@pytest.mark.parametrize(
    "fn", [reused, cleared_at_the_end, leased, leased_view, through_a_helper, from_a_generator, twice, in_a_branch]
)
def test_a_patch_that_is_still_in_use_is(fn):
    assert (np.asarray(total(fn)) == 10).all()
    assert (np.asarray(total(lambda i: fn(i))) == 10).all()


def test_negative_zero_is_changed_in_the_window_alone():
    def fn(i):
        patch = np.full(SIZE, -0.0)
        return Window(patch, 0, SIZE), patch

    first, second = treefold.serial_map_reduce(fn, operator.add, [0])
    assert not np.signbit(first).any() and np.signbit(second).all()
