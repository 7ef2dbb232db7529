"""`op` may not change what one value holds in two places. Any other `op` leaves the sharing as `fn` gave it."""

import copy
import functools
import operator
import types

import numpy as np
import pytest

import treefold
from treefold._ops import held_twice


def refused():
    return pytest.raises(treefold.NotAssociative, match=r"(?s)holds in two places.*\.copy\(\)")


def twice(part):
    return part, part


def with_a_row(image):
    return image, image[1]


PAIRS = {
    "array": lambda: twice(np.ones(3)),
    "row": lambda: with_a_row(np.ones((3, 2))),
    "large row": lambda: with_a_row(np.ones((3, 20_000))),
    "list": lambda: twice([1]),
    "list of lists": lambda: twice([[1]]),
    "series": lambda: twice(pytest.importorskip("pandas").Series([1.0])),
    "tensor": lambda: twice(pytest.importorskip("torch").ones(3)),
    "row of a DataArray": lambda: with_a_row(pytest.importorskip("xarray").DataArray(np.ones((3, 2)))),
}


def stack(totals, parts):
    if totals is None:
        return [*map(copy.deepcopy, parts)]
    return [*map(operator.iadd, totals, parts)]


@pytest.mark.parametrize("pair", PAIRS.values(), ids=PAIRS)
def test_one_late_value_that_would_be_added_twice(anywhere, pair):
    def fn(shot, shared=None):
        return [*pair()] if shot == shared else [pair()[0], pair()[1]]

    expected = functools.reduce(stack, map(fn, range(40)), None)
    with refused():
        anywhere(functools.partial(fn, shared=26), stack, range(40), initial=None)
    totals = anywhere(fn, stack, range(40), initial=None)
    np.testing.assert_equal([*map(np.asarray, totals)], [*map(np.asarray, expected)])


def gradient(shot):
    flat = np.full(6, float(shot))
    return types.SimpleNamespace(flat=flat, vs=flat[3:], parameters=[flat])


def add_gradients(total, part):
    if total and part:
        total.flat += part.flat
    return total or part


def test_sharing_that_op_changes_only_in_the_last_merge(anywhere):
    """By then the value has been stored, and perhaps loaded by a worker that has met no such leaf."""

    def fn(shot):
        return {300: gradient(shot), 700: types.SimpleNamespace(flat=np.ones(6))}.get(shot)

    with refused():
        anywhere(fn, add_gradients, range(1000))
    total = anywhere(fn, add_gradients, range(1000), check_op=False)
    assert (total.vs.tolist(), total.parameters[0].tolist()) == ([301] * 3, [301] * 6)


def test_a_node_that_has_mapped_no_such_leaf_refuses_too():
    def add_to_both(left, right):
        return add_gradients(right, add_gradients(left, right)) if left and right else left or right

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        for shared, plain in ((300, 700), (700, 300)):
            leaves = {shared: gradient(1), plain: types.SimpleNamespace(flat=np.ones(6))}
            with refused():
                cluster.map_reduce(leaves.get, add_to_both, range(1024), rebalance=False)


def test_an_op_that_changes_only_other_parts(anywhere):
    def fn(shot):
        axis = np.arange(3.0)
        return {"image": np.full(3, shot), "x": axis, "y": axis, "near": axis[:2]}

    total = anywhere(fn, lambda a, b: a | {"image": operator.iadd(a["image"], b["image"])}, range(40))
    assert total["image"][0] == 780 and total["x"] is total["y"] and np.shares_memory(total["x"], total["near"])


def test_an_op_that_makes_new_arrays(anywhere):
    image, row = anywhere(lambda _: PAIRS["row"](), lambda a, b: (a[0] + b[0], a[1] + b[1]), range(40))
    assert (image == 40).all() and (row == 40).all()


def test_views_that_are_only_gathered_stay_views(anywhere):
    def fn(shot):
        trace = np.full(2000, float(shot))
        return {shot: (trace, np.lib.stride_tricks.sliding_window_view(trace, 50))}

    assert np.may_share_memory(*anywhere(fn, operator.or_, range(24), initial={})[20])


def test_a_reference_to_a_parent_is_no_sharing(anywhere):
    def fn(_):
        root = {"count": 1}
        root["child"] = {"parent": root}
        return root

    assert anywhere(fn, lambda a, b: a.update(count=a["count"] + b["count"]) or a, range(20))["count"] == 20


def test_a_librarys_object_is_one_part(anywhere):
    networkx = pytest.importorskip("networkx")

    def add_weights(total, part):
        total[0][1]["weight"] += part[0][1]["weight"]
        return total

    assert anywhere(lambda _: networkx.Graph([(0, 1, {"weight": 1})]), add_weights, range(20))[1][0]["weight"] == 20


def test_only_partials_whose_leaves_had_sharing_are_searched(monkeypatch):
    searched, search = [], held_twice.Sharing
    monkeypatch.setattr(held_twice, "Sharing", lambda value: searched.append(len(value[0])) or search(value))

    def fn(shot):
        return twice([1]) if shot == 600 else ([1], [1])

    treefold.serial_map_reduce(fn, lambda a, b: (a[0] + b[0], a[1] + b[1]), range(1000))
    assert searched == [1, 2]
