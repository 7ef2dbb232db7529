"""The proof that lets a value be thrown away."""

import collections
import copy
import datetime
import decimal
import fractions
import itertools
import pathlib
import pickle
import types

import numpy as np
import scipy.sparse

from treefold._values.sameness import are_same

UNLIKE = [
    *(None, False, 0, 1, 0.0, -0.0, float("nan"), 1j, 2j, "a", "b", b"a", bytearray(b"a"), bytearray(b"b")),
    *(
        range(2),
        range(3),
        decimal.Decimal("1"),
        decimal.Decimal("1.0"),
        fractions.Fraction(1, 2),
        fractions.Fraction(1),
    ),
    *(datetime.date(2020, 1, day) for day in (1, 2)),
    *(datetime.datetime(2020, 1, 1, tzinfo=zone) for zone in (None, datetime.UTC)),
    *(datetime.timedelta(1), datetime.timedelta(2), pathlib.Path("a"), pathlib.Path("b"), slice(1), slice(2)),
    *(np.float32(1), np.float64(1), np.longdouble(1), np.longdouble(2), np.datetime64(1, "s"), np.datetime64(1, "D")),
    *([], (), {}, set(), frozenset(), [0], [False], [1.0], {1}, {1.0}, {"a": 1, "b": 2}, {"b": 2, "a": 1}),
    *(collections.Counter("a"), collections.Counter("aa"), collections.deque([1]), collections.deque([1], 2)),
    *(np.zeros(2), -np.zeros(2), np.zeros((2, 1)), np.zeros(2, int), np.array(["a"]), np.array(["b"])),
    *(np.ones((2, 2)), np.ones((2, 2), order="F"), scipy.sparse.csr_array([[1]]), scipy.sparse.csr_array([[2]])),
    *(np.array([1], object), np.array([2], object), np.zeros(1, "f8,i1"), np.ones(1, "f8,i1")),
    *(np.zeros(1, "f8,i1")[0], np.ones(1, "f8,i1")[0], np.ma.masked_array([1], [0]), np.ma.masked_array([1], [1])),
    *(types.SimpleNamespace(a=1), types.SimpleNamespace(a=2), iter([1]), iter([2]), ValueError(1), ValueError(2)),
]


def test_a_value_is_the_same_as_its_copy():
    for value in UNLIKE:
        assert are_same([value], [pickle.loads(pickle.dumps(value))]), value


def test_reading_a_sparse_matrix_does_not_change_it():
    read, unread = (scipy.sparse.csr_array(([1], [0], [0, 1])) for _ in range(2))
    read.max()
    assert are_same(read, unread)


def test_no_value_is_the_same_as_another():
    for first, second in itertools.permutations(UNLIKE, 2):
        assert not are_same({"part": first}, {"part": copy.copy(second)}), (first, second)
