"""A library's mapping is watched as a dict is, whatever its class is called."""

import operator

import pytest

import treefold

cachetools = pytest.importorskip("cachetools")


def test_a_write_to_it_is_refused(cluster):
    seen = cachetools.LRUCache(100)

    def is_new(shot):
        new, seen[shot % 7] = shot % 7 not in seen, True
        return int(new)

    with pytest.raises(treefold.ImpureFunction, match="seen"):
        cluster.map_reduce(is_new, operator.add, range(40))


def test_so_is_one_to_a_value_that_it_has_memoized(one_worker):
    seen = cachetools.cached(cachetools.LRUCache(100))(lambda: set())
    with pytest.raises(treefold.ImpureFunction, match="has cached"):
        one_worker.map_reduce(lambda shot: seen().add(shot) or len(seen()), operator.add, range(40))
    ramp = cachetools.cached(cachetools.LRUCache(2))(lambda shot: [shot] * 2)
    assert one_worker.map_reduce(lambda shot: sum(ramp(shot)), operator.add, range(40)) == 1560


def test_so_is_one_that_only_the_item_which_fills_it_makes(one_worker):
    gains = cachetools.cached({})(lambda: [])
    with pytest.raises(treefold.ImpureFunction, match="has cached"):
        one_worker.map_reduce(lambda shot: sum(gains() or gains().append(shot) or []), operator.add, range(1, 9))


def test_a_memoized_function_recurses_as_deeply_as_in_a_loop_and_can_be_returned(one_worker):
    depth = cachetools.cached({})(lambda n: n and 1 + depth(n - 1))
    assert one_worker.map_reduce(lambda n: [(depth(n), depth)], operator.add, [250]) == [(250, depth)]


def test_reading_it_and_a_function_that_it_memoizes_are_no_writes(cluster):
    gains = cachetools.LRUCache(100)
    gains.update({0: 1, 1: 2})
    square = cachetools.cached(cachetools.LRUCache(100))(lambda shot: shot * shot)
    assert cluster.map_reduce(lambda shot: gains[shot % 2] * square(shot), operator.add, range(4)) == 24
