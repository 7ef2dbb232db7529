"""The digest that a persisted value must have again."""

import dataclasses
import pickle

import numpy as np
import pytest

import treefold
from treefold._partials import value_digests


def digest_of_value(value, key=bytes(value_digests.KEY_BYTES)):
    return value_digests.digest_of_value(value, key)


@dataclasses.dataclass
class Shot:
    traces: object


def with_a_cycle(number):
    (shot := Shot([number])).traces.append(shot)
    (ring := [shot]).append(ring)
    return ring if number % 2 else shot


VALUES = [
    *(np.zeros(4), -np.zeros(4), np.zeros((2, 2)), np.zeros(4, int), np.zeros(0), np.zeros(4, "g"), np.zeros(())),
    *(np.arange(6).reshape(2, 3), np.arange(6).reshape(3, 2).T, np.zeros(2, "i1,f8"), np.ma.masked_all(2)),
    *([1], (1,), [1.0], [True], {1}, {None, 2}, {1: 2, 3: 4}, {3: 4, 1: 2}, ["ab", "".join("ab")]),
    *(Shot(np.ones(3)), Shot(np.ones(3, "f")), Shot([Shot(1)]), *map(with_a_cycle, range(4))),
    *(treefold.Window(np.ones((2, 2)), (0, at), (10**6, 10**6)) for at in range(2)),
]


def test_values_that_differ_in_anything_have_other_digests():
    assert len({*map(digest_of_value, VALUES)}) == len(VALUES)


@pytest.mark.parametrize("number", range(len(VALUES)))
def test_a_copy_has_the_same(number):
    assert digest_of_value(pickle.loads(pickle.dumps(VALUES[number]))) == digest_of_value(VALUES[number])


@pytest.mark.parametrize("kind", [list, tuple])
def test_a_shared_part_is_read_once(kind):
    def nested(value):
        for _ in range(60):
            value = kind([value, value])
        return digest_of_value(value)

    assert nested([0]) == nested([0]) != nested([1])


def test_the_identity_of_strings_and_the_order_of_sets_do_not_count():
    assert digest_of_value(["ab", "ab", {0, 8}]) == digest_of_value(["ab", "".join("ab"), {8, 0}])


def test_any_bit_of_a_large_array_counts_and_so_does_the_order_of_its_parts(monkeypatch):
    monkeypatch.setattr(value_digests, "_TAGGED_BYTES", part := 1 << 16)
    random = np.random.default_rng(0)
    array, key = random.integers(256, size=3 * part + 5, dtype="u1"), random.bytes(16)
    others = [np.concatenate([array[part : 2 * part], array[:part], array[2 * part :]]), array.view("i1")]
    for at in (0, part - 1, part, -1):
        others.append(array.copy())
        others[-1][at] ^= 1
    assert digest_of_value([array], key) == digest_of_value([array.copy()], key) != digest_of_value([array])
    assert len({digest_of_value(each, key) for each in [array, *others]}) == 1 + len(others)
