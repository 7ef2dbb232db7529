"""JAX's arrays and compiled functions."""

import contextlib
import functools
import importlib
import itertools
import re
import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._libraries.row import Recipe

_numbers: dict[int, int] = {}
"""Of the arrays that have been marked, by id."""
_next_numbers = itertools.count()
_TRACING = "jax._src.interpreters.partial_eval"
_refused: weakref.WeakKeyDictionary[Any, tuple[list[str], Callable[[], object]]] = weakref.WeakKeyDictionary()
"""In a worker, by function: the signatures for which the caller's trace is stale, and what raises."""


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


class Traced(NamedTuple):
    """The arguments for which JAX keeps a function's trace."""

    arguments: tuple[Any, ...]
    keywords: dict[str, Any]

    def trace(self, function: Any) -> Any:
        return sys.modules[_TRACING].trace_to_jaxpr(function, *self.arguments, **self.keywords)[0]

    def signature(self) -> str:
        """What another process can compare: shapes, types, and the static arguments that are literals."""
        given = self.arguments[0]
        arrays = [(getattr(each, "shape", None), str(getattr(each, "dtype", ""))) for each in given.vals]
        return repr((arrays, re.findall(r"Static\(val=([-\w.']+)\)\]", str(given.tree))))


def kept_traces() -> dict[int, list[Traced]]:
    """Those that a call here would use again, by their function's id. None for a release with another cache."""
    found: dict[int, list[Traced]] = {}
    with contextlib.suppress(AttributeError, LookupError, TypeError, ValueError):
        context = _context()
        for key in sys.modules[_TRACING].trace_to_jaxpr.cache_keys():
            if key[1] == context:
                found.setdefault(id(key[0]()), []).append(Traced(*key[2:4]))
    return found


def refuse_to_trace(function: Any, signatures: list[str], refuse: Callable[[], object]) -> None:
    _guard_tracing()
    _refused[function] = signatures, refuse


@functools.cache
def _guard_tracing() -> None:
    module: Any = importlib.import_module(_TRACING)
    plain = module.trace_to_jaxpr

    def trace(function: Any, *arguments: Any, **keywords: Any) -> Any:
        if (refused := _refused.get(function)) and Traced(arguments, keywords).signature() in refused[0]:
            refused[1]()
        return plain(function, *arguments, **keywords)

    vars(trace).update({name: getattr(plain, name) for name in dir(plain) if not name.startswith("_")})
    module.trace_to_jaxpr = trace


def was_compiled_with_other_arrays(trace: Any) -> bool:
    """A trace refers to numpy's arrays, but what JAX has lowered it to has copies."""
    lowering, mlir = (sys.modules[f"jax._src.interpreters.{name}"] for name in ("pxla", "mlir"))
    for pruned, *_ in _kept_by(lowering._dce_jaxpr, trace):
        arrays = [each for each in pruned.consts if isinstance(each, np.ndarray) and each.size and all(each.strides)]
        for module, *_ in _kept_by(lowering._cached_lowering_to_hlo, pruned) if arrays else ():
            text = module.operation.get_asm(enable_debug_info=False)
            with module.context, mlir.ir.Location.unknown():
                for now in map(mlir._numpy_array_attribute, arrays):
                    if str(now) not in text and f"> : {now.type}" in text:
                        return True
    return False


def _kept_by(cache: Any, first: Any) -> list[Any]:
    """The results of its calls with that first argument."""
    own = first, _context()
    return [cache(first, *key[2], **key[3]) for key in cache.cache_keys() if (key[0](), key[1]) == own]


def _context() -> Any:
    return sys.modules["jax._src.config"].trace_context()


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
