import copy
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass

import numpy as np
import pytest

from tests.values.samples import assert_same
from treefold._values.add import add

Pair = namedtuple("Pair", "misfit gradient")


@dataclass(frozen=True)
class Doubling:
    value: float

    def __post_init__(self):
        object.__setattr__(self, "value", 2 * self.value)


@dataclass
class Best:
    value: float

    def __add__(self, other):
        return Best(max(self.value, other.value))


@pytest.mark.parametrize(
    ("left", "right", "expected"),
    [
        (1, 2.5, 3.5),
        ((1, [2.0, np.ones(2)]), (3, [4.0, np.ones(2)]), (4, [6.0, np.full(2, 2.0)])),
        (Pair(1.0, np.ones(2)), Pair(2.0, np.ones(2)), Pair(3.0, np.full(2, 2.0))),
        ({"a": 1, "b": (1, 2)}, {"c": 5, "b": (3, 4)}, {"a": 1, "b": (4, 6), "c": 5}),
        (Counter(a=1, b=2), Counter(a=-1, c=-3), Counter(a=0, b=2, c=-3)),
        (defaultdict(int, a=1), defaultdict(int, b=2), defaultdict(int, a=1, b=2)),
        ({}, Counter(a=1), {"a": 1}),
        (None, (1, 2), (1, 2)),
        ((None, 1, None), (2, None, None), (2, 1, None)),
        (Doubling(1.0), Doubling(2.0), Doubling(3.0)),
        ([Best(1.0)], [Best(2.0)], [Best(2.0)]),
    ],
)
def test_sums_leaf_by_leaf_and_changes_no_argument(left, right, expected):
    before = copy.deepcopy((left, right))
    assert_same(add(left, right), expected)
    assert_same((left, right), before)


@pytest.mark.parametrize(
    ("left", "right", "error", "message"),
    [
        ((1, 2), (1, 2, 3), ValueError, "lengths 2 and 3"),
        ({"a": [(1,)]}, {"a": [[1]]}, TypeError, r"tuple and list at \['a'\]\[0\]"),
        (0, (1, 2), TypeError, "int and tuple"),
        ([1, 2], np.ones(2), TypeError, "list and ndarray"),
        (Doubling(1.0), Pair(1, 2), TypeError, "Doubling and Pair"),
        ({"g": np.ones(2)}, {"g": np.ones(3)}, ValueError, r"at \['g'\]"),
    ],
)
def test_says_where_structures_differ(left, right, error, message):
    with pytest.raises(error, match=message):
        add(left, right)
