"""The digest that a persisted value must have again."""

import dataclasses
import itertools
import pickle

import numpy as np
import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

import treefold
from treefold._engine.partials.parcels import encode_value, pack, row_of_number, unpack
from treefold._shipping.pack.identity import Originals
from treefold._shipping.pack.persistence import ValueCodec


def digest_of_value(value):
    return encode_value(value, ValueCodec(Originals())).digest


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


def test_any_bit_of_a_large_array_counts_and_so_does_the_order_of_its_parts():
    part, random = 1 << 16, np.random.default_rng(0)
    array = random.integers(256, size=3 * part + 5, dtype="u1")
    others = [np.concatenate([array[part : 2 * part], array[:part], array[2 * part :]]), array.view("i1")]
    for at in (0, part - 1, part, -1):
        others.append(array.copy())
        others[-1][at] ^= 1
    assert digest_of_value([array]) == digest_of_value([array.copy()])
    assert len({digest_of_value(each) for each in [array, *others]}) == 1 + len(others)


def test_a_change_that_a_linear_tag_would_miss_counts():
    """Under GMAC with a known key, a one that is added to a block is undone by adding that key's H to the next."""
    cipher = Cipher(algorithms.AES(blake3(b"treefold's digests of values").digest(16)), modes.ECB())
    array, other = np.arange(20_000), np.arange(20_000)
    other[:4] ^= np.frombuffer(b"\x80" + bytes(15) + cipher.encryptor().update(bytes(16)), np.int64)
    assert digest_of_value(array) != digest_of_value(other)


class Gather(np.ndarray):
    pass


def with_a_gain(obj, gain):
    obj.gain = gain
    return obj


HIDDEN = {
    "fill value": lambda it: np.ma.array([1, 2], mask=[0, 1], fill_value=it),
    "masked element": lambda it: np.ma.array([1, it], mask=[0, 1]),
    "closure": lambda it: lambda: it,
    "default": lambda it: lambda gain=it: gain,
    "subclass's attribute": lambda it: with_a_gain(np.ones(2).view(Gather), it),
    "new class's attribute": lambda it: type("Scale", (), {"gain": it})(),
    "in an array of objects": lambda it: np.array([lambda: it]),
    "in a set": lambda it: {lambda: it, 0},
    "type in a set": lambda it: {(np.int8, np.int64)[it - 1](1)},
    "last bit of a long double": lambda it: np.ones(1, "g") + it * np.finfo("g").eps,
    "order of axes": lambda it: np.zeros((2, 2, 2)).swapaxes(0, it - 1),
    "tensor's attribute": lambda it: with_a_gain(pytest.importorskip("torch").ones(2), it),
}


@pytest.mark.parametrize("kind", HIDDEN)
def test_all_that_is_stored_counts(kind):
    first, again, other = map(HIDDEN[kind], (1, 1, 2))
    assert digest_of_value(first) == digest_of_value(again) != digest_of_value(other)


def test_only_a_librarys_objects_are_taken_for_irreplaceable():
    found = [it for it in VALUES if encode_value(it, ValueCodec(Originals())).is_irreplaceable]
    assert [*map(type, found)] == [np.ma.MaskedArray]


class Cell:
    pass


class Cells(set):
    pass


class FrozenCells(frozenset):
    pass


class ListedCells(set):
    def __reduce__(self):
        return ListedCells, ([*self],)


@pytest.mark.parametrize("kind", [Cells, FrozenCells])
def test_a_subclass_of_set_counts_by_its_members_and_attributes(kind):
    rows = ([0, 8], 1), ([8, 0], 1), ([0, 8], 2), ([0, 16], 1)
    first, again, *others = (digest_of_value(with_a_gain(kind(members), gain)) for members, gain in rows)
    assert first == again and first not in others


def test_a_set_that_pickles_in_its_own_way_is_irreplaceable():
    assert encode_value(ListedCells([0, 8]), ValueCodec(Originals())).is_irreplaceable


@pytest.mark.parametrize("count", [3, 14])
def test_a_graph_of_sets_with_too_many_paths_is_irreplaceable(count):
    cells = [Cell() for _ in range(count)]
    for cell in cells:
        cell.neighbours = {*cells} - {cell}
    assert encode_value(cells, ValueCodec(Originals())).is_irreplaceable == (count > 3)


FLOATS, INTS = [0.0, -0.0, 5e-324, 1.0, -np.inf], [0, 1, -1, -(2**63), 2**63 - 1, -(2**62)]
NUMBERS = [*FLOATS, *INTS, *map(np.float64, FLOATS)]


def test_numbers_that_differ_in_type_or_bits_have_different_rows():
    assert len({*map(row_of_number, NUMBERS)} - {None}) == len(NUMBERS)


@pytest.mark.parametrize(
    "values", [FLOATS, INTS, [*map(np.float64, FLOATS)], NUMBERS, [*NUMBERS, 2**63, True, np.nan, "a", [1.0], 2]]
)
def test_any_run_of_a_parcels_numbers_comes_back_with_its_types_and_bits(values):
    codec = ValueCodec(Originals())
    parcel, write = pack(1, 10, [row_of_number(it) or encode_value(it, codec) for it in values])
    write(stored := memoryview(bytearray(parcel.nbytes)))
    for start, stop in itertools.combinations(range(len(values) + 1), 2):
        found = unpack(parcel, stored, (10 + start, 10 + stop), codec)
        assert [*map(pickle.dumps, found)] == [*map(pickle.dumps, values[start:stop])]
