"""Awkward numbers, and helpers that the tests of partial values share."""

import operator

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st

from treefold._engine.partials.encoding import decode, encode
from treefold._ops.plan import OpPlan
from treefold._python.containers import attributes
from treefold._shipping.pack.identity import Originals
from treefold._values.add import add
from treefold._values.window import Window

LISTED = {"operator.add": operator.add, "operator.iadd": operator.iadd, "treefold.add": add}
LISTED |= {"np.add": np.add, "np.maximum": np.maximum, "np.minimum": np.minimum}

quick = settings(max_examples=150, deadline=None, derandomize=True, database=None)
seeds = st.integers(0, 2**32).map(np.random.default_rng)
codes = st.sampled_from("fdfdFDe?ilB")


def awkward(rng, shape, code, nans=True):
    """Random values among signed zeros, subnormals, infinities and NaNs of any sign and payload."""
    dtype = np.dtype(code)
    if dtype.kind in "biu":
        return rng.integers(0, 2 if code == "?" else 250, shape).astype(dtype)
    values = np.empty(shape, dtype)
    floats = values.reshape(-1).view(code.lower())
    floats[:] = rng.standard_normal(floats.size) * 10.0 ** rng.integers(-3, 3, floats.size)
    tiny = np.finfo(floats.dtype).smallest_subnormal
    special = rng.random(floats.size) < 0.5
    floats[special] = rng.choice([0.0, -0.0, -0.0, tiny, -tiny, np.inf, -np.inf], special.sum())
    if nans:
        bits = floats.view(f"u{floats.itemsize}")
        exponent = np.array(np.inf, floats.dtype).view(bits.dtype)
        chosen = rng.random(floats.size) < 0.4
        bits[chosen] = rng.integers(0, np.iinfo(bits.dtype).max, chosen.sum(), bits.dtype) | exponent
    return values


def random_window(rng, shape, code, nans=True):
    """A Window, and the dense array that it stands for, made without it."""
    size = [int(rng.integers(0, max(1, edge // rng.choice([1, 3, 10]))) + 1) for edge in shape]
    offset = [int(rng.integers(0, edge - length + 1)) for edge, length in zip(shape, size, strict=True)]
    data = awkward(rng, size, code, nans)
    dense = np.zeros(shape, code)
    dense[tuple(slice(start, start + length) for start, length in zip(offset, size, strict=True))] += data
    return Window(data, offset, shape), dense


def fold(op, values):
    if len(values) == 1:
        return values[0]
    split = 1 << (len(values) - 1).bit_length() - 1
    left, right = fold(op, values[:split]), fold(op, values[split:])
    return op(left, right)


def rule(op):
    """For a function, the name of a listed one, or None."""
    return op and OpPlan(LISTED[op] if isinstance(op, str) else op)


def combine_owned(name, left, right):
    return rule(name).on_owned(left, right)


def store(value, op_name, span=None):
    """The value's form and bytes, written over garbage."""
    encoded = encode(value, rule(op_name), Originals(), span)
    out = np.full(encoded.form.nbytes, 0xA5, np.uint8).data
    encoded.write_into(out)
    return encoded.form, out


def load(data):
    return decode(data, Originals())


def assert_same(actual, expected):
    """Equal types, structure, memory order and bits."""
    assert type(actual) is type(expected)
    if isinstance(expected, np.ndarray):
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
        assert actual.tobytes() == expected.tobytes()
        assert np.empty_like(actual).flags.c_contiguous == np.empty_like(expected).flags.c_contiguous
        assert np.empty_like(actual).flags.f_contiguous == np.empty_like(expected).flags.f_contiguous
    elif isinstance(expected, dict):
        assert_same(list(actual.items()), list(expected.items()))
    elif isinstance(expected, tuple | list):
        for pair in zip(actual, expected, strict=True):
            assert_same(*pair)
    elif hasattr(expected, "__dataclass_fields__"):
        assert_same(attributes(actual), attributes(expected))
    elif isinstance(expected, float | complex | np.generic):
        assert np.asarray(actual).tobytes() == np.asarray(expected).tobytes()
    else:
        assert actual == expected
