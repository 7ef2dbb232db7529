"""Functions that are proved to combine matching parts, and some that only seem to."""

import copy
import dataclasses
import functools
import operator
import pickle
from typing import NamedTuple

import cloudpickle
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import treefold
from tests.values.samples import assert_same, awkward, load, quick, seeds, store
from treefold._engine.partials.operations import UFUNCS, is_allowed
from treefold._engine.partials.stripes import Stripes


class Pair(NamedTuple):
    misfit: float
    image: np.ndarray


@dataclasses.dataclass
class Sums:
    misfit: float
    image: np.ndarray

    def __add__(self, other):
        return Sums(self.misfit + other.misfit, self.image + other.image)

    def merge(self, other):
        self.misfit += other.misfit
        self.image += other.image
        return self


@dataclasses.dataclass(frozen=True, slots=True)
class Frozen:
    misfit: float = 0.0
    image: np.ndarray = dataclasses.field(default_factory=lambda: np.zeros(3))


@dataclasses.dataclass
class Clipped:
    misfit: float
    image: np.ndarray

    def __post_init__(self):
        self.misfit = min(self.misfit, 1.0)


class Doubling(Pair):
    __slots__ = ()

    @property
    def image(self):
        return 2 * self[1]


class Peak(Sums):
    pass


def function(body, **space):
    exec("def op(a, b):\n    " + body.replace("\n", "\n    "), space := globals() | space)
    return space["op"]


def tree_add(a, b):
    if isinstance(a, dict):
        return {key: tree_add(a[key], b[key]) for key in a}
    return type(a)(map(tree_add, a, b)) if isinstance(a, (tuple, list)) else a + b


SHAPES = {
    "array": lambda misfit, image: image,
    "tuple": lambda *parts: parts,
    "list": lambda *parts: list(parts),
    "dict": lambda misfit, image: {"misfit": misfit, "image": image},
    "nested": lambda misfit, image: {"n": 1, "parts": [(misfit, image)]},
    **{cls.__name__: cls for cls in (Pair, Sums, Frozen, Clipped, Doubling, Peak)},
}
KEYS, CALLS, NAMES = ("misfit", "image"), [], ["image"]
PROVED = [
    ("array", "np.add(a, b, out=a)\nreturn a"),
    ("array", "return np.maximum(b, a, a.copy()) if a.shape == (4,) else np.maximum(b, a)"),
    ("array", "a[:] += b\nreturn a"),
    ("array", "a[...] = b + a\nreturn a"),
    ("array", "b += a\nreturn b"),
    ("array", "total = a.copy()\ntotal += b\nreturn total"),
    ("array", "assert a.shape == b.shape\nreturn a * b"),
    ("array", "if a is None:\n    return b\nreturn np.hypot(a, b)"),
    ("tuple", "return a[0] + b[0], a[1] + b[1]"),
    ("tuple", "(x, y), (u, v) = a, b\ny += v\nreturn u + x, y"),
    ("tuple", "return tuple(x + y for x, y in zip(a, b, strict=True))"),
    ("tuple", "return tuple(map(operator.add, a, b))"),
    ("tuple", "return max(a[0], b[0]), np.minimum(a[1], b[1])"),
    ("tuple", "return treefold.add(a, b)"),
    ("list", "return [x + y for x, y in zip(a, b)]"),
    ("list", "a[0] += b[0]\na[1] += b[1]\nreturn a"),
    ("list", "for i in range(len(a)):\n    a[i] += b[i]\nreturn a"),
    ("dict", "return {k: a[k] + b[k] for k in a}"),
    ("dict", "return {k: a[k] + b[k] for k in KEYS}"),
    ("dict", "return {'misfit': min(b['misfit'], a['misfit']), 'image': a['image'] + b['image']}"),
    ("dict", "return dict(misfit=a['misfit'] + b['misfit'], image=a['image'] + b['image'])"),
    ("dict", "for k, v in b.items():\n    a[k] = a[k] + v if k in a else v\nreturn a"),
    ("nested", "return tree_add(a, b)"),
    ("Pair", "return Pair(a.misfit + b.misfit, image=a.image + b.image)"),
    ("Pair", "return a._make(x + y for x, y in zip(a, b))"),
    ("Sums", "return a + b"),
    ("Sums", "return a.merge(b)"),
    ("Sums", "return a + b if isinstance(b, Sums) and not isinstance(b, dict) else b"),
    ("Frozen", "return Frozen(a.misfit + b.misfit, a.image + b.image)"),
    ("Frozen", "return dataclasses.replace(a, misfit=a.misfit + b.misfit, image=a.image + b.image)"),
    ("Frozen", "return type(a)(*(getattr(a, f.name) + getattr(b, f.name) for f in dataclasses.fields(a)))"),
]
UNPROVED = [
    ("array", "return a + b if a.size < 100 else a"),
    ("array", "return a + b if a.any() else b"),
    ("array", "return a + b if a is not b else a"),
    ("array", "return a + a"),
    ("array", "return a + b + b"),
    ("array", "return a - b"),
    ("array", "return a + b[::-1]"),
    ("array", "return sum([a, b])"),
    ("array", "return max(a, b)"),
    ("array", "a[1:] += b[1:]\nreturn a"),
    ("array", "a += b\nreturn a + b"),
    ("array", "c = a[:]\nc += b\nreturn a + b"),
    ("array", "return np.add(a, b, dtype='d')"),
    ("array", "return np.logical_or(a, b)"),
    ("array", "CALLS.append(1)\nreturn a + b"),
    ("array", "print(end='')\nreturn a + b"),
    ("array", "global CALLS\nCALLS = []\nreturn a + b"),
    ("array", "return a + b if np.random.rand() < 2 else a"),
    ("array", "try:\n    return a - b\nexcept TypeError:\n    return a + b"),
    ("array", "return a - b if isinstance(a, np.ndarray) else a + b"),
    ("array", "return a - b if hasattr(a, 'ndim') else a + b"),
    ("array", "return a - b if 'nan' in f'{a}' else a + b"),
    ("tuple", "return a[0] + b[0], a[1]"),
    ("tuple", "return a[1] + b[1], a[0] + b[0]"),
    ("tuple", "return a[0] + b[0], a[1] + b[0]"),
    ("tuple", "return [a[0] + b[0], a[1] + b[1]]"),
    ("tuple", "return np.maximum(a[0], b[0]), a[1] + b[1]"),
    ("tuple", "a[1] += b[1]\nreturn a[0] + b[0], a[1]"),
    ("tuple", "return (a[0] + b[0], a[1] + b[1]) if a[0] else b"),
    ("dict", "return {k: a[k] + b[k] for k in sorted(a)}"),
    ("array", "return a + b if isinstance(NAMES, tuple) else b"),
    ("array", "return a + b if NAMES == ('image',) else b"),
    ("array", "return b if np.random == np.random else a + b"),
    ("Peak", "return b if isinstance(a, Sums) else a.merge(b)"),
    ("Sums", "return a if a == b else a + b"),
    ("Sums", "a.seen = True\nreturn a.merge(b)"),
    ("Frozen", "a.misfit += b.misfit\na.image += b.image\nreturn a"),
    ("Clipped", "return Clipped(a.misfit + b.misfit, a.image + b.image)"),
    ("Doubling", "return Doubling(a.misfit + b.misfit, a.image + b.image)"),
]


def by_a_node(op, left, right):
    (form, first), (other, second) = store(left, op), store(right, op)
    assert form.signature and form == other, form.why_whole
    stripes = Stripes(first, 1)
    for chunk in range(len(stripes.bounds)):
        start, stop = stripes.bounds[chunk]
        stripes.combine(chunk, first[start:stop], second[start:stop], first[start:stop])
    return load(first)


@pytest.mark.parametrize(("shape", "body"), PROVED)
def test_a_node_gives_the_bits_of_a_proved_function(shape, body):
    op, rng = function(body), np.random.default_rng(0)
    with np.errstate(all="ignore"):
        for size in (1, 1, 1, 1, 9, 9000):
            values = [SHAPES[shape](awkward(rng, 1, "d", nans=False).item(), awkward(rng, size, "f")) for _ in range(2)]
            assert_same(by_a_node(op, *values), op(*copy.deepcopy(values)))


@pytest.mark.parametrize(("shape", "body"), UNPROVED)
def test_anything_more_is_left_to_the_function(shape, body):
    form, _ = store(SHAPES[shape](0.5, np.ones(9)), function(body))
    assert not form.signature and "not known to be elementwise" in form.why_whole
    assert not CALLS


@quick
@given(seeds, st.sampled_from(list(UFUNCS)), st.sampled_from("fdFDe?ilqB"), st.sampled_from([1, 2, 5, 4097, 12_399]))
def test_each_ufunc_keeps_its_bits_when_cut(rng, name, code, size):
    left, right = (awkward(rng, size, code) for _ in range(2))
    if is_allowed(name, left):
        assert_same(by_a_node(UFUNCS[name], left, right), UFUNCS[name](left, right))


def test_names_mean_what_they_are_bound_to():
    value, body = (0.5, np.ones(9)), "return max(a[0], b[0]), a[1] + b[1]"
    assert store(value, function(body))[0].signature == store(value, function(body, max=max))[0].signature
    assert store(value, function(body))[0].signature != store(value, function(body, max=min))[0].signature
    assert not store(value, function(body, max=operator.sub))[0].signature
    assert store(value[1], functools.partial(lambda how, a, b: how(a, b), np.fmax))[0].signature


def test_a_proof_holds_for_the_copy_that_a_worker_has():
    @dataclasses.dataclass
    class Local:
        image: np.ndarray

    op, value = pickle.loads(cloudpickle.dumps((lambda a, b: Local(a.image + b.image), Local(np.ones(9)))))
    assert store(value, op)[0].signature


def test_a_list_that_is_held_twice_is_left_to_the_function():
    op = function("for x, y in zip(a, b):\n    x[0] += y[0]\nreturn a")
    assert store([[np.ones(9)], [np.ones(9)]], op)[0].signature
    assert not store([[np.ones(9)]] * 2, op)[0].signature


@pytest.mark.parametrize("op", [np.logaddexp, function("np.add(a, b, out=a)\nreturn a")])
def test_windows_count_as_their_dense_arrays(op):
    left, right = (treefold.Window(np.ones(3), start, 20_000) for start in (0, 2))
    form, stored = store(left, op)
    assert form.signature and form.sparse == (op is not np.logaddexp)
    assert_same(np.asarray(op(load(stored), right)), op(np.asarray(left), np.asarray(right)))
    assert not store(left, function("a[:] += b\nreturn a"))[0].signature  # which raises
