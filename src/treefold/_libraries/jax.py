"""JAX's arrays and compiled functions."""

import functools
import importlib
import itertools
import re
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._libraries.row import Recipe

_numbers: dict[int, int] = {}
"""Of the arrays that have been marked, by id."""
_next_numbers = itertools.count()


def reduce_jax_array(array: Any) -> Any:
    return _jax_array, (sys.modules["jax"].device_put, np.asarray(array), array.weak_type)


def _jax_array(device_put: Any, values: np.ndarray, is_weak: bool) -> Any:
    jax = sys.modules["jax"]
    enable_x64 = (jax if hasattr(jax, "enable_x64") else importlib.import_module("jax.experimental")).enable_x64
    with enable_x64(True):  # Otherwise an array that was made in that mode would be cut to 32 bits.
        array = device_put(values)
    if is_weak:
        array.aval = array.aval.update(weak_type=True)
    return array


def mark_of_jax_array(array: Any) -> Any:
    """One never changes, so it is enough to tell it from any other."""
    if type(array).__name__ != "ArrayImpl" or all(each.platform == "cpu" for each in array.sharding.device_set):
        return None
    if id(array) not in _numbers:
        _numbers[id(array)] = next(_next_numbers)
        weakref.finalize(array, _numbers.pop, id(array))
    return _numbers[id(array)], array.is_deleted()


def _new_jax_function(kind: Any, state: dict[str, Any]) -> Any:
    (function := kind.__new__(kind)).__setstate__(state)
    return functools.update_wrapper(function, state["fun"], updated=())


def recipe_of_jax_function(obj: Any) -> Recipe | None:
    return (_new_jax_function, (type(obj), obj.__getstate__())) if type(obj).__name__ == "PjitFunction" else None


def traces_of(kernel: Any) -> Iterator[tuple[Any, Callable[[Any], Any]]]:
    """Those that a call here would use again, each with what traces another function for the same arguments.

    It gives none for a release whose cache is laid out otherwise.
    """
    try:
        trace = sys.modules["jax._src.interpreters.partial_eval"].trace_to_jaxpr
        own = kernel._fun, sys.modules["jax._src.config"].trace_context()
        calls: list[tuple[Any, Any]] = [key[2:4] for key in trace.cache_keys() if (key[0](), key[1]) == own]
    except (AttributeError, LookupError, TypeError, ValueError):
        return

    def trace_for(arguments: Any, keywords: Any, function: Any) -> Any:
        return trace(function, *arguments, **keywords)[0]

    for call in calls:
        yield (again := functools.partial(trace_for, *call))(kernel._fun), again


def digest_of_trace(trace: Any) -> bytes:
    hasher = blake3(re.sub(" at 0x[0-9a-f]+", "", str(trace)).encode())
    for each in trace.consts:
        is_a_key = str(getattr(each, "dtype", "")).startswith("key<")
        hasher.update(np.asarray(sys.modules["jax"].random.key_data(each) if is_a_key else each).tobytes())
    return hasher.digest()


def _jax_device(device: Any) -> Any:
    """A worker may see only one GPU, which is then its first."""
    index = sys.modules["jax"].devices(device.platform).index(device)
    return (_find_jax_device, (device.platform, index)) if device.platform == "cpu" or not index else None


def _find_jax_device(platform: str, index: int) -> Any:
    return importlib.import_module("jax").devices(platform)[index]


STATELESS = dict.fromkeys(("jaxlib._jax.Device", "jaxlib.xla_extension.Device"), _jax_device)
"""By the name of a class: how a job makes a module's object again."""
