"""The op of a `treefold.elementwise`, traced to a formula that nodes follow."""

import numpy as np
import pytest

import treefold
from tests.values.samples import assert_same, awkward, fold, load, store
from tests.values.test_proofs import by_a_node
from treefold import elementwise
from treefold._engine.partials.fused import FusedValue, stored_flat

PRIME = 251


def largest_magnitude(a, b):
    return np.where(abs(a) >= abs(b), a, b)


def in_place(a, b):
    same = a
    a *= a
    b *= b
    np.add(a, b, out=a)
    return np.sqrt(same, out=b)


def forgets_a_name(a, b):
    same = a
    a **= 2
    return same + b


FORMULAS = [
    (largest_magnitude, "fdiB"),
    (in_place, "fd"),
    (lambda a, b: np.sqrt(a**2 + b * b), "f"),
    (lambda a, b: a + b - a * b, "fdh"),
    (lambda a, b: 1 - np.multiply(1 - a, 1 - b), "fdl"),
    (lambda a, b: np.minimum(a + b, 0.1), "fd"),
    (lambda a, b: (a + b) % PRIME, "BilL"),
    (lambda a, b: np.where(np.isnan(a) | (a == 0), b, a), "fd"),
    (lambda a, b: np.where(~(a < b), -b / 2, a * (b != 3)) + 0, "f"),
]


@pytest.mark.parametrize(("function", "code"), [(each, code) for each, codes in FORMULAS for code in codes])
@np.errstate(all="ignore")
def test_a_node_gives_the_bits_of_a_formula(function, code):
    op, rng = elementwise(function), np.random.default_rng(0)
    shape = (1_200_003 // np.dtype(code).itemsize // 7, 7)
    values = [[awkward(rng, shape, code).T, awkward(rng, 37, code)] for _ in range(5)]
    assert_same(by_a_node(op, *values[:2]), op(*values[:2]))
    forms, stored = zip(*(store(value, op) for value in values), strict=True)
    total = FusedValue([*map(stored_flat, stored)], [(i, i + 1) for i in range(5)], forms[0].signature)
    total.write_into(stored[0])
    assert_same(load(stored[0]), fold(op, values))


def test_zeros_are_left_out_and_threads_share_a_fold(monkeypatch):
    monkeypatch.setattr("treefold._engine.partials.fused.SLICE_BYTES", 100_000)
    op, values = elementwise(largest_magnitude), np.zeros((3, 2_000_001), np.float32)
    for value, start in zip(values, (5, 70_000, 1_900_000), strict=True):
        value[start : start + 100_001] = np.random.default_rng(start).normal(size=100_001)
    forms, stored = zip(*(store(value, op) for value in values), strict=True)
    total = FusedValue([*map(stored_flat, stored)], [(i, i + 1) for i in range(3)], forms[0].signature)
    total.write_into(out := np.full(total.form.nbytes, 0xA5, np.uint8).data, map, 7)
    assert total.form.sparse
    assert_same(load(out), fold(op, [*values]))


@pytest.mark.parametrize(
    ("function", "code"),
    [
        (lambda a, b: a + b * b, "d"),  # numpy swaps these
        (lambda a, b: np.log(np.exp(a) + np.exp(b)), "f"),
        (lambda a, b: a * b / (a + b), "f"),
        (lambda a, b: a + b + 1, "f"),
        (lambda a, b: (a + b) / 2, "i"),
        (lambda a, b: (a + b) % 300, "B"),
        (lambda a, b: (a + b) % 3, "f"),
        (lambda a, b: np.maximum(a + b, 0), "f"),
        (lambda a, b: a - b if a > b else b, "f"),
        (lambda a, b: a - b[::-1], "f"),
        (lambda a, b: [a - b, a][1], "f"),
        (lambda a, b: a > b, "f"),
        (forgets_a_name, "f"),
        (largest_magnitude, "e"),
    ],
)
def test_what_a_node_might_compute_otherwise_is_left_to_workers(function, code):
    assert not store(np.ones(1_200_000, code), elementwise(function))[0].signature


def test_nodes_stripe_a_formula_and_workers_still_try_it():
    def fn(i):
        return np.random.default_rng(i).normal(size=(600, 700)).astype(np.float32) * (i >= dead)

    op, out, dead = elementwise(lambda a, b: np.sqrt(a * a + b * b)), np.zeros((600, 700), np.float32), 0
    expected = treefold.serial_map_reduce(fn, op, range(16))
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        assert_same(cluster.map_reduce(fn, op, range(16), rebalance=False), expected)
        assert cluster.last_report.reduction == "striped"
        cluster.map_reduce(fn, op, range(16), out=out)
        assert_same(out, expected)
        for dead in (0, 4):  # noqa: B007
            with pytest.raises(treefold.NotAssociative):
                cluster.map_reduce(fn, elementwise(lambda a, b: (a + b) / 2), range(16))
