import subprocess
import sys
import threading
import weakref
from collections import Counter, OrderedDict, defaultdict, namedtuple
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from tests.values.samples import assert_same, load, rule, store
from treefold._engine.partials.encoding import encode
from treefold._errors import NotSerializable
from treefold._shipping.pack.identity import Originals
from treefold._values.window import Window

CUBE = np.arange(24.0).reshape(2, 3, 4)
ARRAYS = [
    CUBE,
    CUBE.T,
    CUBE.transpose(1, 2, 0),
    CUBE.T[::2, ::-1],
    CUBE[:0],
    CUBE.astype(">f4"),
    CUBE.astype("q"),
    CUBE.astype("M8[s]"),
    np.broadcast_to(1.0, (3, 4)),
    np.frombuffer(b"abc", "u1"),
    np.array(1.5),
    np.array(["a", "bc"]),
    np.zeros(3, np.dtype("u1,f8", align=True)),
]


@pytest.mark.parametrize("op_name", [None, "operator.add", "treefold.add"])
@pytest.mark.parametrize("array", ARRAYS)
def test_arrays_come_back_alike_and_writable_with_no_copy(array, op_name):
    for value in (array, [b"odd", array], (1.0, array)):
        _, data = store(value, op_name)
        decoded = load(data)
        assert_same(decoded, value)
        back = decoded if value is array else decoded[1]
        assert back.flags.behaved
        assert back.dtype.char == array.dtype.char
        assert not array.size or np.shares_memory(back, np.asarray(data))


def test_permuted_axes_keep_their_strides():
    array = CUBE.transpose(1, 2, 0)
    assert [load(store(array, name)[1]).strides for name in (None, "np.add")] == [array.strides] * 2


@pytest.mark.parametrize("op_name", [None, "np.add"])
def test_unaligned_read_only_bytes_still_give_a_usable_array(op_name):
    decoded = load(memoryview(b"x" + bytes(store(CUBE, op_name)[1]))[1:])
    assert decoded.flags.behaved
    assert_same(decoded, CUBE)


@pytest.mark.parametrize("op_name", [None, "treefold.add"])
@pytest.mark.parametrize(
    "value",
    [None, 3, 2**200, "text", bytes(200_000), bytearray(200_000), Counter("hello"), {1, 2}, np.float32(2), [[], {}]],
    ids=lambda value: type(value).__name__,
)
def test_ordinary_values_round_trip(value, op_name):
    assert_same(load(store(value, op_name)[1]), value)


def test_other_libraries_values_round_trip():
    frame = pd.DataFrame({"a": [1.0, 2.0], "b": ["x", "y"]})
    masked, objects = np.ma.masked_array([1, 2], [True, False]), np.array([CUBE, None], object)
    decoded = load(store((frame, masked, objects), "treefold.add")[1])
    pd.testing.assert_frame_equal(decoded[0], frame)
    assert decoded[1].tolist() == [None, 2]
    assert_same(decoded[2][0], CUBE)


@pytest.mark.parametrize("op_name", [None, "treefold.add"])
def test_a_local_class_comes_back_as_itself_and_unchanged(op_name):
    scale = 1

    @dataclass
    class Result:
        image: np.ndarray

        def scale(self):
            return scale

    decoded = load(store(Result(CUBE), op_name)[1])
    scale = 2
    assert type(decoded) is Result
    assert decoded.scale() == 2


SCRIPT = """
import dataclasses, sys, numpy as np
from tests.values.samples import store

@dataclasses.dataclass
class Result:
    parts: dict
    note = sys.argv[1]
    def total(self):
        return self.parts["misfit"]

form, data = store(Result({"misfit": float(len(sys.argv[1])), "gradient": np.ones(3)}), "treefold.add")
sys.stdout.buffer.write(form.signature + data)
"""


def test_signatures_and_sizes_agree_between_processes_whose_pickles_differ():
    root = Path(__file__).parents[2]
    first, second = (
        subprocess.check_output([sys.executable, "-c", SCRIPT, note], cwd=root) for note in ("a", "b" * 99)
    )
    assert (first[:16], len(first)) == (second[:16], len(second))
    assert load(memoryview(second)[16:]).total() == 99


def test_signatures_differ_whenever_stripes_would_be_wrong():
    x = np.ones((2, 3))
    values = [x, x.T, x.T.copy(), x.T.copy().T, x.astype("f"), (x,), [x], (x, None), (x, 1), (x, 1.0), (1.0, x)]
    values += [(x, np.float64(1)), {"a": x}, {"b": x}, OrderedDict(a=x), namedtuple("One", "a")(x), ((x,),)]
    signatures = [encode(value, rule("treefold.add"), Originals()).form.signature for value in values]
    signatures.append(encode(x, rule("np.maximum"), Originals()).form.signature)
    assert all(signatures)
    assert len(set(signatures)) == len(signatures)


@pytest.mark.parametrize(
    ("box", "shape"),
    [((5,), (10**6,)), ((7, 9), (900, 1100)), ((1, 1), (999, 999)), ((3, 4, 6), (200, 300, 6)), ((9, 2, 3), (99,) * 3)],
)
def test_windows_that_are_far_apart_come_back_as_small_as_they_were(box, shape):
    rng = np.random.default_rng(0)
    windows = [Window(rng.random(box), rng.integers(0, np.subtract(shape, box) + 1), shape) for _ in range(8)]
    left, right = (sum(each[1:], each[0]) for each in (windows[:4], windows[4:]))
    loaded = [load(store(each, "np.add")[1]) for each in (left, right)]
    assert all(type(each) is Window and each.nbytes < 8 * np.prod(shape) / 20 for each in loaded)
    assert_same(np.asarray(loaded[0] + loaded[1]), np.asarray(left + right))


def test_a_window_shares_the_signature_of_its_dense_array():
    window = Window(np.ones((2, 2)), (5, 5), (100, 100))
    sparse, dense = (
        encode(window, rule("np.add"), Originals()).form,
        encode(np.asarray(window), rule("np.add"), Originals()).form,
    )
    assert (sparse.sparse, dense.sparse) == (True, False)
    assert (sparse.signature, sparse.dense_bytes) == (dense.signature, dense.nbytes)
    assert sparse.nbytes < 300


def _loop():
    value = [CUBE]
    value.append(value)
    return value


@pytest.mark.parametrize(
    ("value", "op_name", "why"),
    [
        (CUBE, None, "op is not"),
        ((1.0, CUBE), "operator.add", "treefold.add sums containers"),
        (np.ma.masked_array(CUBE), "np.add", "MaskedArray"),
        (CUBE.astype(object), "np.add", "dtype object"),
        (np.array(1.0), "np.add", "no axes"),
        ((1.0, 2.0), "treefold.add", "no array"),
        (("name", CUBE), "treefold.add", "str"),
        ((True, CUBE), "treefold.add", "bool"),
        ((2**70, CUBE), "treefold.add", "64 bits"),
        ({frozenset(): CUBE}, "treefold.add", "keys"),
        (defaultdict(int, a=CUBE), "treefold.add", "defaultdict"),
        ([CUBE] + [0] * 10_000, "treefold.add", "parts"),
        (_loop(), "treefold.add", "contains itself"),
    ],
)
def test_says_why_there_is_no_signature(value, op_name, why):
    form = encode(value, rule(op_name), Originals()).form
    assert not form.signature
    assert why in form.why_whole


@pytest.mark.parametrize("op_name", [None, "treefold.add"])
def test_an_unpicklable_value_is_named(op_name):
    with pytest.raises(NotSerializable, match=r"tuple cannot be pickled.*lock"):
        encode((CUBE, threading.Lock()), rule(op_name), Originals())


@pytest.mark.parametrize("op_name", [None, "np.add", "treefold.add"])
def test_an_array_is_freed_with_no_help_from_the_garbage_collector(op_name):
    array = np.ones(3)
    alive = weakref.ref(array)
    store([array], op_name)
    del array
    assert alive() is None


@pytest.mark.parametrize("op_name", [None, "treefold.add"])
def test_offsets_beyond_4_gib(op_name):
    huge = np.broadcast_to(np.float64(1), (1 << 29) + 1)
    assert encode((huge, CUBE), rule(op_name), Originals()).form.nbytes > huge.nbytes > 1 << 32
