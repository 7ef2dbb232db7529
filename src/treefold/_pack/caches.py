"""`functools` caches and compiled kernels. A worker keeps each from job to job, while its stamp is the same."""

import collections
import enum
import functools
import importlib
import re
import secrets
import sys
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from treefold._pack.packages import is_library_module, top_of
from treefold._python.containers import attributes
from treefold._python.objects import CONSTANTS, referents, walk

ONE_COPY_ONLY = ""
"""The stamp of one that could point into a job's state, and so serves only the copy of that state that built it."""

clear_listeners: weakref.WeakSet[Any] = weakref.WeakSet()
"""Each has `cache_cleared(token)` called when the caller clears a cache that workers may have."""

CACHE: Any = type(functools.cache(len))
_OTHER_NUMBA_MODULES = ("numba.stencils.stencil", "numba.core.ccallback", "numba.experimental.jitclass.base")
_NUMBA_COPIES_BYTES = 10**6
_MOST_SEARCHED = 200_000
_CONTAINERS = (list, dict, set, bytearray, collections.deque, types.SimpleNamespace)
_HOLDERS = (tuple, types.CellType, types.MethodType, functools.partial)
_ENDS = (type, enum.Enum, types.ModuleType, types.CodeType, types.FrameType)
_FIXED = {("devito", "Grid"), ("devito", "Dimension"), ("logging", "Logger")}
_COMPILERS = ("numba", "jax", "jaxlib")  # a kernel has the values that it was compiled with, in the caller too
_tokens: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def recipe_of(obj: Any) -> tuple[Callable[..., Any], tuple[Any, ...]] | None:
    """How to build an empty one like it, or None if it is no cache or kernel."""
    kind = type(obj)
    if kind is CACHE:
        return _new_cache, (obj.__wrapped__, obj.cache_parameters())
    if kind.__name__ == "PjitFunction":
        return _new_jax_function, (kind, obj.__getstate__())
    if kind.__module__ in _OTHER_NUMBA_MODULES and (parts := _other_numba_parts(kind.__name__, obj)):
        return _new_other_numba_kernel, (kind.__name__, *parts)
    if issubclass(kind, getattr(sys.modules.get("numba.core.serialize"), "ReduceMixin", ())):
        states = obj._reduce_states()
        states = states | {"uuid": None} if "uuid" in states else states
        return _new_numba_kernel, (obj._reduce_class(), states, _source_stamp(obj))
    return None


def _source_stamp(kernel: Any) -> object:
    """Which text of its file a kernel's cache on disk is for, or None if it has no such cache."""
    return getattr(getattr(getattr(kernel, "_cache", None), "_cache_file", None), "_source_stamp", None)


def _other_numba_parts(kind: str, obj: Any) -> tuple[Any, ...]:
    """Of the kernels that numba cannot pickle."""
    if kind == "StencilFunc":
        return obj.kernel_ir.func_id.func, obj.options
    if kind == "CFunc":
        return obj._pyfunc, {"sig": obj._sig, "locals": obj._compiler.locals, **obj._compiler.targetoptions}
    return (obj.__base__, {"spec": obj.class_type.struct}) if kind == "JitClassType" else ()


def _new_other_numba_kernel(kind: str, source: Any, options: dict[str, Any]) -> Any:
    numba = importlib.import_module("numba")
    decorators = {"StencilFunc": numba.stencil, "CFunc": numba.cfunc, "JitClassType": numba.experimental.jitclass}
    return decorators[kind](**options)(source)


def can_reach_what_changes(cache: Any, variables: Iterable[tuple[str, Any]]) -> bool:
    """Whether a `functools` cache's function can reach an array or a mutable object, given its globals."""
    reached = within([cache, *(value for _, value in variables)], users_parts) if type(cache) is CACHE else ()
    return not all(is_fixed(type(each)) for each in reached)


def may_hold_an_address(reached: Iterable[Any], arrays: list[Any]) -> bool:
    """numba compiles in a copy of a small contiguous array, and only the address of any other."""
    has_a_kernel = any(str(type(each).__module__).startswith("numba.") for each in reached)
    return has_a_kernel and any(each.nbytes > _NUMBA_COPIES_BYTES or not each.flags.forc for each in arrays)


def numba_overloads(function: Any) -> list[Any]:
    """The functions that tell numba how to compile this one, as `@overload` and `@register_jitable` make them."""
    templates = sys.modules.get("numba.core.typing.templates")
    kinds = [kind for known, kind in templates.builtin_registry.globals if known is function] if templates else []
    return [each._overload_func for kind in kinds for each in kind.templates if hasattr(each, "_overload_func")]


def token_of(cache: Any) -> str:
    return _tokens.setdefault(cache, secrets.token_hex(8))


def times_cleared(cache: Any) -> int:
    if type(cache) is not CACHE:
        return 0
    return int(getattr(vars(cache).setdefault("cache_clear", _ClearEverywhere(cache)), "count", 0))


class _ClearEverywhere:
    """The caller's own cache is usually empty, so only its `cache_clear` can show that it was told to forget."""

    def __init__(self, cache: Any) -> None:
        self._cache = weakref.ref(cache)
        self.count = 0

    def __call__(self) -> None:
        self.count += 1
        CACHE.cache_clear(cache := self._cache())
        for listener in list(clear_listeners):
            listener.cache_cleared(token_of(cache))


def within(level: list[Any], parts_of: Callable[[Any], Iterable[Any]]) -> Iterator[Any]:
    """Nearest first. A function's globals are left out, since they are always those of the copy that runs."""

    def parts(obj: Any) -> Iterable[Any]:
        if (kind := type(obj)) is types.FunctionType:
            return obj.__closure__, obj.__defaults__, *(obj.__kwdefaults__ or {}).values()
        if kind is CACHE:
            return [obj.__wrapped__]
        return () if top_of(str(kind.__module__)) in _COMPILERS else parts_of(obj)

    return walk(level, parts, ends=_ENDS, most=_MOST_SEARCHED)


def is_fixed(kind: Any) -> bool:
    if issubclass(kind, (*CONSTANTS, *_HOLDERS, frozenset, types.BuiltinFunctionType, re.Pattern, CACHE)):
        return True
    names = ((top_of(str(each.__module__)), each.__name__) for each in kind.__mro__)
    is_frozen = getattr(getattr(kind, "__dataclass_params__", None), "frozen", False)
    return is_frozen or any(name[0] in _COMPILERS or name in _FIXED for name in names)


def users_parts(obj: Any) -> Iterable[Any]:
    """A library's object counts as a whole."""
    if issubclass(type(obj), (*_CONTAINERS, *_HOLDERS)):
        return referents(obj)
    return () if is_library_module(type(obj).__module__) else attributes(obj).values()


def _new_cache(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _new_jax_function(kind: Any, state: dict[str, Any]) -> Any:
    (function := kind.__new__(kind)).__setstate__(state)
    return functools.update_wrapper(function, state["fun"], updated=())


def _new_numba_kernel(kind: Any, states: dict[str, Any], source_stamp: object) -> Any:
    """numba would find an earlier job's kernel by its uuid, and forgets `cache=True` when it pickles."""
    states = states | {"uuid": secrets.token_hex(16)} if "uuid" in states else states
    if "sigs" not in states:
        return kind._rebuild(**states)
    kernel = kind._rebuild(**states | {"sigs": [], "can_compile": True})
    if source_stamp is not None:
        kernel.enable_caching()
        if _source_stamp(kernel) != source_stamp:  # the file here is not the text that the caller runs
            kernel._cache.disable()
    for signature in states["sigs"]:
        with sys.modules["numba.core.typeinfer"].register_dispatcher(kernel):  # so that it can call itself
            kernel.compile(signature)
    kernel._can_compile = states["can_compile"]
    return kernel
