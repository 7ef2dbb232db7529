"""`functools` caches and compiled kernels. Each job starts with empty ones."""

import contextlib
import functools
import secrets
import sys
from collections.abc import Callable
from typing import Any

_CACHE: Any = type(functools.cache(len))


def recipe_of(obj: Any) -> tuple[Callable[..., Any], tuple[Any, ...]] | None:
    """How to build an empty one like it, or None if it is no cache or kernel."""
    kind = type(obj)
    if kind is _CACHE:
        return _new_cache, (obj.__wrapped__, obj.cache_parameters())
    if kind.__name__ == "PjitFunction":
        return _new_jax_function, (kind, obj.__getstate__())
    if issubclass(kind, getattr(sys.modules.get("numba.core.serialize"), "ReduceMixin", ())):
        states = obj._reduce_states()
        on_disk = type(getattr(obj, "_cache", None)).__name__ == "FunctionCache"
        return _new_numba_kernel, (
            obj._reduce_class(),
            states | {"uuid": None} if "uuid" in states else states,
            on_disk,
        )
    return None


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
