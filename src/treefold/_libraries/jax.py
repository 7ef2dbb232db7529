"""JAX's arrays and compiled functions."""

import contextlib
import functools
import importlib
import itertools
import re
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._libraries.row import Recipe

_numbers: dict[int, int] = {}
"""Of the arrays that have been marked, by id."""
_next_numbers = itertools.count()
_TRACING = "jax._src.interpreters.partial_eval"
_refused: weakref.WeakKeyDictionary[Any, Callable[["Traced"], None]] = weakref.WeakKeyDictionary()
"""In a worker, by function: what raises if the caller's trace for those arguments is stale."""


def is_jax_array(obj: Any) -> bool:
    return isinstance(obj, getattr(sys.modules.get("jax"), "Array", ()))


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
    """The settings and the arguments for which JAX keeps a function's trace."""

    context: tuple[Any, ...]
    arguments: tuple[Any, ...]
    keywords: dict[str, Any]
    may_be_the_default: bool = False
    """Whether the call may be under this context's default device, which does not travel."""

    def trace(self, function: Any) -> Any:
        with _under(self.context):
            return sys.modules[_TRACING].trace_to_jaxpr(function, *self.arguments, **self.keywords)[0]

    def signature(self) -> str:
        """What another process can compare: shapes, types, precisions, and the static arguments that are literals."""
        given, settings = self.arguments[0], _by_name(self.context)
        arrays = [(getattr(each, "shape", None), str(getattr(each, "dtype", ""))) for each in given.vals]
        precisions = [settings.get(name) for name in ("jax_enable_x64", "jax_default_matmul_precision")]
        device = None if self.may_be_the_default else _default_platform(self.context)
        return repr((arrays, precisions, device, re.findall(r"Static\(val=([-\w.']+)\)\]", str(given.tree))))

    def static_arguments(self) -> list[Any]:
        found, nodes = [], [self.arguments[0].tree]
        for node in nodes:
            nodes += node.children()
            if (data := node.node_data()) and data[0].__name__ == "Static":
                found.append(data[1].val)
        return found


def _default_platform(context: tuple[Any, ...]) -> Any:
    return getattr(device := _by_name(context).get("jax_default_device"), "platform", device)


def kept_traces(*, in_callers_thread: bool) -> dict[int, list[Traced]]:
    """By their function's id. None for a release with another cache."""
    found: dict[int, list[Traced]] = {}
    with contextlib.suppress(AttributeError, LookupError, TypeError, ValueError):
        for key in sys.modules[_TRACING].trace_to_jaxpr.cache_keys():
            traces = found.setdefault(id(key[0]()), [])
            traces.append(traced := Traced(*key[1:4]))
            platform = _default_platform(traced.context)
            if platform and (not in_callers_thread or platform == _default_platform(_context())):
                traces.append(traced._replace(may_be_the_default=True))
    return found


def check_before_tracing(function: Any, check: Callable[[Traced], None]) -> None:
    _guard_tracing()
    _refused[function] = check


@functools.cache
def _guard_tracing() -> None:
    module: Any = importlib.import_module(_TRACING)
    plain = module.trace_to_jaxpr

    def trace(function: Any, *arguments: Any, **keywords: Any) -> Any:
        if check := _refused.get(function):
            check(Traced(_context(), arguments, keywords))
        return plain(function, *arguments, **keywords)

    vars(trace).update({name: getattr(plain, name) for name in dir(plain) if not name.startswith("_")})
    module.trace_to_jaxpr = trace


def was_compiled_with_other_arrays(trace: Any) -> bool:
    """A trace refers to numpy's arrays, but what JAX has lowered has copies.

    It may have transformed the trace first, as `vmap` does. The new equations then have the tracebacks of the old.
    """
    lowering, mlir = (sys.modules[f"jax._src.interpreters.{name}"] for name in ("pxla", "mlir"))
    own = {id(each) for each in trace.consts if isinstance(each, np.ndarray) and each.size and all(each.strides)}
    origins = _origins(trace)
    for reference, context, arguments, keywords in lowering._cached_lowering_to_hlo.cache_keys() if own else ():
        parts = list(_with_inner(lowered)) if (lowered := reference()) else []
        arrays = [each for part in parts for each in getattr(part, "consts", ()) if id(each) in own]
        if arrays and any(origins & _origins(part) for part in parts):
            with _under(context):
                module = lowering._cached_lowering_to_hlo(lowered, *arguments, **keywords)[0]
            text = module.operation.get_asm(enable_debug_info=False)
            with module.context, mlir.ir.Location.unknown():
                for now in map(mlir._numpy_array_attribute, arrays):
                    if str(now) not in text and f"> : {now.type}" in text:
                        return True
    return False


def _origins(trace: Any) -> set[int]:
    return {id(equation.source_info.traceback) for equation in trace.eqns}


def _with_inner(trace: Any) -> Iterator[Any]:
    yield trace
    for value in (value for equation in trace.eqns for value in equation.params.values()):
        for each in value if type(value) is tuple else [value]:
            yield from _with_inner(each) if hasattr(each, "eqns") else ()


def _context() -> Any:
    return sys.modules["jax._src.config"].trace_context()


def _by_name(context: tuple[Any, ...]) -> dict[str, Any]:
    names: tuple[str, ...] = getattr(sys.modules["jax._src.config"], "trace_context_names", tuple)()
    return dict(zip(names, context, strict=False))


@contextlib.contextmanager
def _under(context: tuple[Any, ...]) -> Iterator[None]:
    """Give this thread the settings that one of JAX's caches has noted. It raises if they cannot be had."""
    config, now = sys.modules["jax._src.config"], _by_name(_context())
    with contextlib.ExitStack() as stack:
        for name, value in _by_name(context).items():
            if value != now[name]:
                setting = (vars(sys.modules["jax._src.core"]) | vars(config) | config.config_states)[name]
                stack.callback(setting.set_local, setting.swap_local(value))
        if _context() != context:
            raise LookupError("JAX has settings that cannot be found")
        yield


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
