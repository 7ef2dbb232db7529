import copy
import operator
import pickle

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import treefold
from treefold._engine.core.position import new_position
from treefold._engine.supervision.protocol import ABANDONED, CHECKED
from treefold._shipping.loading.gate import Flags
from treefold._shipping.pack.code import Shipment
from treefold._values.ownership import Ownership
from treefold._values.stream import gates

ARRAY = np.arange(1.0, 121).reshape(6, 5, 4)


@pytest.fixture(autouse=True, scope="module")
def any_gap_counts():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("treefold._values.stream._LEAST_GAP_BYTES", 1)
        yield


class Arriving:
    """A stream whose bytes are zeros until it has waited for them."""

    def __init__(self, view=lambda array: array):
        self._memory, self.waited_bytes = np.zeros_like(ARRAY), 0
        self._view = view

    def __call__(self, stretches):
        for start, stop in stretches:
            part = slice(max(start - self._memory.ctypes.data, 0), max(stop - self._memory.ctypes.data, 0))
            self._memory.ravel().view(np.uint8)[part] = ARRAY.ravel().view(np.uint8)[part]
            self.waited_bytes += stop - start

    def __enter__(self):
        gates.add(self)
        self.model = treefold.stream(self._view(self._memory))
        return self

    def __exit__(self, *_):
        gates.discard(self)


NUMBERS = st.integers(-7, 7)
LISTS = st.lists(NUMBERS, max_size=3) | st.lists(st.booleans(), min_size=4, max_size=6)
PARTS = st.one_of(
    NUMBERS,
    NUMBERS.map(np.int8),
    NUMBERS.map(np.array),
    st.slices(6),
    LISTS,
    LISTS.map(np.array),
    st.sampled_from([None, ..., True, np.False_, range(2), (1, 2), [[0], [3]], np.uint64([2]), 1.5, "a", [0.5]]),
    st.sampled_from([ARRAY > 100, ARRAY[..., 0] % 7 == 0, ARRAY[0] < 0]),
)
VIEWS = st.sampled_from([lambda a: a, np.transpose, lambda a: a[::-1, ::2], lambda a: a[2, 3, 1, ...]])


@given(PARTS | st.lists(PARTS, max_size=4).map(tuple), VIEWS)
def test_any_index_gives_what_the_array_does_and_reads_only_what_has_come(key, view):
    with Arriving(view) as arriving:
        try:
            right = view(ARRAY)[key]
        except (IndexError, ValueError, DeprecationWarning) as error:
            with pytest.raises(type(error)):
                arriving.model[key]
        else:
            value = arriving.model[key]
            assert type(value) is type(right) and np.array_equal(value, right)


@pytest.mark.parametrize(
    "key", [2, np.s_[2:3, 1:], np.s_[::-2, 3], [2], ([-4], ..., 0), np.arange(6) == 2, ARRAY == 50, (None, 2, 1)]
)
def test_an_index_waits_only_for_its_part(key):
    with Arriving() as arriving:
        arriving.model[key]
        assert 0 < arriving.waited_bytes <= ARRAY[0].nbytes


@pytest.mark.parametrize(
    "read",
    [
        np.asarray,
        lambda model: np.array(model, np.float32),
        np.sum,
        list,
        lambda model: 2 * model,
        lambda model: ARRAY - model,
        lambda model: model == 120,
        lambda model: 120 in model,
        copy.deepcopy,
        lambda model: Ownership(operator.iadd).copy([model[0], model])[1],
        lambda model: pickle.loads(pickle.dumps(model)),
    ],
)
def test_any_other_read_waits_for_all(read):
    with Arriving() as arriving:
        value = read(arriving.model)
    assert np.array_equal(value, read(ARRAY))


def test_outside_a_worker_it_is_the_array():
    model = treefold.stream(ARRAY)
    assert (model.shape, model.dtype, model.ndim, len(model)) == (ARRAY.shape, ARRAY.dtype, 3, 6)
    assert np.shares_memory(model[1:3], ARRAY) and np.shares_memory(np.asarray(model), ARRAY)
    assert not np.shares_memory(np.array(model), ARRAY) and treefold.stream(model) is model
    assert np.array_equal(treefold.serial_map_reduce(model.__getitem__, operator.add, range(6)), ARRAY.sum(0))


@pytest.mark.parametrize("value", [[1.0], 3, np.float32(1), np.array(["a"]), np.array([None]), np.ma.ones(2)], ids=repr)
def test_it_takes_only_an_array_of_numbers(value):
    with pytest.raises(TypeError, match="array of numbers"):
        treefold.stream(value)


def test_memory_that_a_plain_array_shares_is_not_streamed():
    first, second = np.ones((2, 1 << 16))
    models = treefold.stream(first), treefold.stream(second)
    assert Shipment().add({"fn": models}).layout.streamed == [1, 2]
    assert Shipment().add({"fn": (models, first[5:6])}).layout.streamed == [2]


def test_a_wait_ends_with_its_job():
    flags = Flags.of(memoryview(bytearray([CHECKED, ABANDONED, 0, 0])), 0, new_position())
    flags.wait_for(slice(1))
    with pytest.raises(SystemExit, match="the job ended"):
        flags.wait_for(slice(2))
