"""`functools` caches and compiled kernels. A worker keeps each from job to job, while its stamp is the same."""

import contextlib
import functools
import importlib
import secrets
import sys
import weakref
from collections.abc import Callable, Iterable
from typing import Any

ONE_JOB_ONLY = "one job:"
"""How the stamp begins of a function that reads large inputs, which a worker must not keep."""

clear_listeners: weakref.WeakSet[Any] = weakref.WeakSet()
"""Each has `cache_cleared(token)` called when the caller clears a cache that workers may have."""

_CACHE: Any = type(functools.cache(len))
_OTHER_NUMBA_MODULES = ("numba.stencils.stencil", "numba.core.ccallback", "numba.experimental.jitclass.base")
_NUMBA_COPIES_BYTES = 10**6
_tokens: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


def recipe_of(obj: Any) -> tuple[Callable[..., Any], tuple[Any, ...]] | None:
    """How to build an empty one like it, or None if it is no cache or kernel."""
    kind = type(obj)
    if kind is _CACHE:
        return _new_cache, (obj.__wrapped__, obj.cache_parameters())
    if kind.__name__ == "PjitFunction":
        return _new_jax_function, (kind, obj.__getstate__())
    if kind.__module__ in _OTHER_NUMBA_MODULES and (parts := _other_numba_parts(kind.__name__, obj)):
        return _new_other_numba_kernel, (kind.__name__, *parts)
    if issubclass(kind, getattr(sys.modules.get("numba.core.serialize"), "ReduceMixin", ())):
        states = obj._reduce_states()
        on_disk = type(getattr(obj, "_cache", None)).__name__ == "FunctionCache"
        return _new_numba_kernel, (
            obj._reduce_class(),
            states | {"uuid": None} if "uuid" in states else states,
            on_disk,
        )
    return None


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
    if type(cache) is not _CACHE:
        return 0
    return int(getattr(vars(cache).setdefault("cache_clear", _ClearEverywhere(cache)), "count", 0))


class _ClearEverywhere:
    """The caller's own cache is usually empty, so only its `cache_clear` can show that it was told to forget."""

    def __init__(self, cache: Any) -> None:
        self._cache = weakref.ref(cache)
        self.count = 0

    def __call__(self) -> None:
        self.count += 1
        _CACHE.cache_clear(cache := self._cache())
        for listener in list(clear_listeners):
            listener.cache_cleared(token_of(cache))


def _new_cache(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _new_jax_function(kind: Any, state: dict[str, Any]) -> Any:
    (function := kind.__new__(kind)).__setstate__(state)
    return functools.update_wrapper(function, state["fun"], updated=())


def _new_numba_kernel(kind: Any, states: dict[str, Any], on_disk: bool) -> Any:
    """numba would find an earlier job's kernel by its uuid, and forgets `cache=True` when it pickles."""
    states = states | {"uuid": secrets.token_hex(16)} if "uuid" in states else states
    if "sigs" not in states:
        return kind._rebuild(**states)
    kernel = kind._rebuild(**states | {"sigs": [], "can_compile": True})
    with contextlib.suppress(RuntimeError):  # the node does not have the file
        if on_disk:
            kernel.enable_caching()
    for signature in states["sigs"]:
        with sys.modules["numba.core.typeinfer"].register_dispatcher(kernel):  # so that it can call itself
            kernel.compile(signature)
    kernel._can_compile = states["can_compile"]
    return kernel
