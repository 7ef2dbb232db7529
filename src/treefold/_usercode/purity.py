"""Notices when user code changes what it captured, and tests whether that changes its answers.

Each worker has its own copy of that state, so such answers would follow the schedule. But a cache or a scratch
buffer changes too, and is harmless. What tells them apart is to compute the same items again.
"""

import ctypes
import functools
import pickle
import random
import sys
import time
import types
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._errors import ImpureFunction
from treefold._usercode.arrays import LARGE_BYTES
from treefold._usercode.caches import CACHED_FUNCTION
from treefold._usercode.picklers import RANDOM_GENERATORS
from treefold._usercode.pickling import DataPickler
from treefold._usercode.variables import variables

Roots = Callable[[], Iterable[tuple[str, Any]]]
"""Gives, by name, what user code can reach now."""
Repeater = Callable[[bool], Callable[[], Any]]
"""Gives a function that computes the latest span again, at any later time. With True, it first computes a
neighbour of a lone item, whose change to the state may matter only to other items."""

_SHARE_OF_TIME = 0.03
"""After the first, looks and tests may take this share of the time that the job's spans take."""
_FREE_SECONDS = 0.005
_SPANS_ALWAYS_AUDITED = 3
_SHORT_SPAN_SECONDS = 0.05
_LONG_SPAN_SECONDS = 0.25
_TRIES_WITH_A_GENERATOR = 20
"""One coin toss comes out the same half of the time."""

_COLLECTIONS = (list, tuple, dict, set, frozenset)
_LONG_COLLECTION = 4096
_MOST_BYTES_AN_ENTRY = 256
_MERSENNE_TWISTER_BYTES = 625 * 4


def _numpy_generator_state() -> bytes:
    bits = np.random.get_bit_generator()  # type: ignore[attr-defined]
    if type(bits) is np.random.MT19937:  # its `state` is built word by word, which a tiny job would feel
        return ctypes.string_at(bits.ctypes.state_address, _MERSENNE_TWISTER_BYTES)
    return pickle.dumps(bits.state)


_GLOBAL_GENERATORS: dict[str, tuple[str, Callable[[], Any]]] = {
    "the global generator of `random`": ("random", lambda: hash(random.getstate())),
    "the global generator of `numpy.random`": ("numpy", _numpy_generator_state),
    "the global generator of `torch`": ("torch", lambda: sys.modules["torch"].get_rng_state().numpy().tobytes()),
}


class _Fingerprinter(DataPickler):
    """Its pickles are never loaded, so a name stands for a class or a function."""

    def reduce_other(self, obj: Any) -> Any:
        if obj is not str and isinstance(obj, (type, types.FunctionType, types.ModuleType, CACHED_FUNCTION)):
            return str, (obj.__name__,)
        return NotImplemented


def fingerprint(value: Any, with_large_memory: bool) -> bytes | None:
    """Equal for values with the same bits, or None if the value cannot be pickled."""
    # Without a memo, it makes no difference which equal parts are one object. But a cycle needs the memo.
    is_long = type(value) in _COLLECTIONS and len(value) > _LONG_COLLECTION and not with_large_memory
    for without_memo in (with_large_memory or is_long, False):
        hasher = blake3()
        write: Callable[[Any], Any]
        write = hasher.update if with_large_memory else functools.partial(_update_unless_large, hasher)
        if is_long and without_memo:  # much quicker, unless its entries share their parts
            write = _Limited(write, _MOST_BYTES_AN_ENTRY * len(value))
        pickler = _Fingerprinter(types.SimpleNamespace(write=write))
        pickler.fast = without_memo
        try:
            pickler.dump(value)
        except Exception:
            continue
        for block in pickler.buffers.blocks if with_large_memory else ():
            hasher.update(block.read())
        return hasher.digest()
    return None


class _Limited:
    def __init__(self, write: Callable[[Any], Any], most_bytes: int) -> None:
        self._write, self._room = write, most_bytes

    def __call__(self, data: Any) -> None:
        self._room -= len(data)
        if self._room < 0:
            raise OverflowError("the pickle is too long")
        self._write(data)


def _update_unless_large(hasher: blake3, data: Any) -> None:
    if type(data) is not bytes or len(data) < LARGE_BYTES:  # such an object is a shared input, and never changes
        hasher.update(data)


class _Witness(NamedTuple):
    """A span whose value is known, to compute again once other spans have changed the state."""

    compute: Callable[[], Any]
    expected: bytes | None
    seconds: float


class Auditor:
    def __init__(self, roots: Roots) -> None:
        self._roots = roots
        at_start = list(variables(roots()))
        self._unset = {name for name, value in at_start if is_unset(value)}
        self._generators = {name for name, value in at_start if isinstance(value, RANDOM_GENERATORS)}
        self._state = self._look()
        self._credit_seconds = _FREE_SECONDS
        self._spans = 0
        self._witness: _Witness | None = None

    def audit(self, value: Any, seconds: float, repeater: Repeater, is_first: bool) -> None:
        """Call after each span. `is_first` says that it holds the job's first item."""
        self._credit_seconds += _SHARE_OF_TIME * seconds
        self._spans += 1
        if self._credit_seconds < 0 and self._spans > _SPANS_ALWAYS_AUDITED:
            return
        began = time.perf_counter()
        before, self._state = self._state, self._look()
        changed = [name for name, now in self._state.items() if name not in before or before[name] != now]
        if changed:
            self._test(
                changed, _Witness(repeater(seconds < _SHORT_SPAN_SECONDS), fingerprint(value, True), seconds), is_first
            )
        self._credit_seconds -= time.perf_counter() - began

    def _look(self) -> dict[str, Any]:
        state: dict[str, Any] = {}
        for name, value in variables(self._roots()):
            mark = repr(value) if type(value) in (float, bool, type(None)) else fingerprint(value, False)
            state[name] = state.get(name), mark  # two functions may each have a variable of this name
        return state | {name: get() for name, (library, get) in _GLOBAL_GENERATORS.items() if library in sys.modules}

    def _test(self, changed: list[str], latest: _Witness, is_first: bool) -> None:
        draws = [name for name in changed if name in _GLOBAL_GENERATORS] or sorted(self._generators & {*changed})
        is_first_test, self._witness = self._witness is None, self._witness or latest
        witness = self._witness
        if witness.seconds > _SHORT_SPAN_SECONDS + max(self._credit_seconds, 0):
            # One worker pays for a repeat, unless it would be slow and the change looks like a cache being filled.
            fills_a_cache = all(name.partition("[")[0] in self._unset or name in self._unset for name in changed)
            is_due = is_first and not (fills_a_cache and latest.seconds > _LONG_SPAN_SECONDS)
            if not (is_due or (is_first_test and self._generators.intersection(changed))):
                return
            witness = latest
        deadline = time.perf_counter() + _FREE_SECONDS
        for _ in range(_TRIES_WITH_A_GENERATOR if draws else 1):
            if fingerprint(witness.compute(), True) != witness.expected:
                raise ImpureFunction(_explain(changed, draws))
            if time.perf_counter() > deadline:
                break
        self._state = self._look()


def is_unset(value: Any) -> bool:
    return value is None or (isinstance(value, dict) and not value)


def _explain(changed: list[str], draws: list[str]) -> str:
    names = ", ".join(name if name in _GLOBAL_GENERATORS else f"`{name}`" for name in (draws or changed)[:5])
    if draws:
        return (
            f"fn or op draws from {names}. Each worker has its own copy, so the answer would depend on the schedule. "
            "Seed from the item instead, as in `rng = np.random.default_rng([seed, item])`."
        )
    return (
        f"fn or op changes {names}, and gives another value for the same items afterwards. Each worker has its own "
        "copy, so the answer would depend on the schedule. Work on a copy, and return whatever should be kept."
    )
