"""Finds a kernel that the caller compiled with other globals than a worker would compile it with."""

import contextlib
import functools
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.jax import Traced, check_before_tracing, digest_of_trace, was_compiled_with_other_arrays
from treefold._libraries.numba import (
    compiled_into_its_caller,
    compiles_the_same_now,
    is_copied_in,
    is_from_the_disk,
    kernels_made_of,
)
from treefold._libraries.table import row_of
from treefold._python.mentions import mentions
from treefold._python.objects import ATOMS, CONSTANTS, compares_by_identity, referents, walk
from treefold._shipping.pack.caches import recipe_of
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.snapshot import Snapshot, keep_in_memory
from treefold._shipping.pack.variables import named_parts

Signature = tuple[str, dict[int, int]]
"""That of a trace, and the tokens of its static arguments that compare by identity, by their places."""

_first_seen: weakref.WeakKeyDictionary[Any, dict[str, tuple[Any, bytes]]] = weakref.WeakKeyDictionary()
"""By compiled version. The compiler keeps no record of a module's attributes, nor of what an array held."""
_first_digests: weakref.WeakKeyDictionary[Any, bytes] = weakref.WeakKeyDictionary()
"""By trace. It refers to numpy's arrays, of which the compiled code has copies."""


def why_stale(kernel: Any) -> str:
    """Empty if nothing shows that it is."""
    versions_of = row_of(type(kernel).__module__).compiled_versions
    for function, version, recorded in versions_of(kernel) if versions_of else ():
        now = {name: (value, _digest(value)) for name, value in _constants(function) if value is not kernel}
        if version not in _first_seen:
            unrecorded = [name for name, (value, _) in now.items() if _is_unrecorded(name, value, version)]
            if unrecorded and not (is_same := compiles_the_same_now(kernel, version, _cycle_of(kernel))):
                return (_in_doubt if is_same is None else _stale)(function, "` or `".join(unrecorded[:5]))
        first = _first_seen.get(version, now)
        for name, (value, digest) in now.items():
            is_other = name in recorded and not any(each is value or _digest(each) == digest for each in recorded[name])
            if is_other or first.get(name, (None, digest))[1] != digest:
                return _stale(function, name)
        _first_seen[version] = first
        helpers = (each for each in _named(function).values() if _is_the_users_function(each) and each is not function)
        if why := next(filter(None, (why_stale(made) for each in helpers for made in kernels_made_of(each))), ""):
            return why
    return ""


def _stale(function: types.FunctionType, name: str) -> str:
    return (
        f"`{function.__name__}` was compiled when `{name}` had another value, and keeps that one, while a "
        "worker would compile it with today's. Pass it as an argument, define the kernel again, or call its "
        "`recompile()`."
    )


def _in_doubt(function: types.FunctionType, name: str) -> str:
    return (
        f"`{function.__name__}` keeps the value that `{name}` had when it was compiled, and nothing shows that this "
        "is today's, which a worker would use. Pass it as an argument, or do not call the kernel before the job."
    )


def _cycle_of(kernel: Any) -> list[Any]:
    """The kernels that it calls and that call it back. It does not count itself, unless through a closure."""

    def named_by(each: Any) -> list[Any]:
        if not hasattr(each, "py_func"):
            return []
        cells = each.py_func.__code__.co_freevars
        return [value for name, value in _constants(each.py_func) if value is not each or name in cells]

    called = [*walk(named_by(kernel), named_by)]
    if not any(each is kernel for each in called):
        return []
    return [each for each in called if any(back is kernel for back in walk(named_by(each), named_by))]


def _is_unrecorded(name: str, value: Any, version: Any) -> bool:
    if isinstance(value, np.ndarray):
        return "." in name or is_copied_in(value)
    return "." in name or (is_from_the_disk(version) and not callable(value))


def is_a_parallel_ufunc(obj: Any) -> bool:
    """numba makes a plain ufunc of it, and drops its function."""
    return type(obj) is np.ufunc and any(type(each).__name__ == "_UFuncCleaner" for each in referents(obj))


def stale_signatures(function: Any, traces: list[Traced]) -> list[Signature]:
    """JAX keeps no record of what it read. A copy is traced, so that its side effects reach nothing of the user's."""
    stale = []
    for traced in traces:
        with contextlib.suppress(Exception):  # A worker's trace will say why.
            copy = Snapshot(function, with_globals=True).save(keep_in_memory)()
            kept, now = traced.trace(function), traced.trace(functools.partial(copy))
            if kept not in _first_digests:
                _first_digests[kept] = digest_of_trace(kept)
                with contextlib.suppress(Exception):  # Another release lowers otherwise.
                    if was_compiled_with_other_arrays(kept):
                        _first_digests[kept] = b""
            if _first_digests[kept] != digest_of_trace(now):
                tokens = {at: id(each) for at, each in enumerate(traced.static_arguments()) if _has_a_token(each)}
                stale.append((traced.signature(), tokens))
    return stale


def _has_a_token(value: Any) -> bool:
    is_the_users = not (is_library_module(type(value).__module__) or issubclass(type(value), CONSTANTS))
    return is_the_users and compares_by_identity(value)


def refuse_to_trace(
    function: Any, stale: list[Signature], refuse: Callable[[], object], token_of: Callable[[Any], int | None]
) -> None:
    """In a worker. An object without a token may stand for any of the caller's."""

    def check(traced: Traced) -> None:
        signature, own = traced.signature(), dict(enumerate(map(token_of, traced.static_arguments())))
        for other, tokens in stale:
            if other == signature and all(own.get(at) in (token, None) for at, token in tokens.items()):
                refuse()

    check_before_tracing(function, check)


def stale_trace(function: Any) -> str:
    return (
        f"`{getattr(function, '__name__', 'a JAX function')}` was traced when a global or an attribute that it reads "
        "had another value, and keeps that one, while a worker would trace it with today's. Pass the value as an "
        "argument, or call `jax.clear_caches()`."
    )


def _named(function: types.FunctionType) -> dict[str, Any]:
    held = function.__globals__
    cells = {name: value for name, value in named_parts(function) or () if name in function.__code__.co_freevars}
    return {name: held[name] for name in mentions(function.__code__).globals if name in held} | cells


def _is_the_users_function(value: Any) -> bool:
    return type(value) is types.FunctionType and not is_library_module(value.__module__)


def _constants(function: types.FunctionType, callers: tuple[Any, ...] = ()) -> Iterator[tuple[str, Any]]:
    facts = mentions(function.__code__)
    for name, value in _named(function).items():
        if isinstance(value, types.ModuleType) and not is_library_module(value.__name__):
            named = ((each, vars(value)[each]) for each in facts.names if each in vars(value))
            yield from ((f"{name}.{each}", part) for each, part in named if _is_constant(part))
        elif _is_constant(value):
            yield name, value
        if _is_the_users_function(inner := compiled_into_its_caller(value)) and inner not in callers:
            yield from ((f"{name}.{each}", part) for each, part in _constants(inner, (*callers, inner)))


def _is_constant(value: Any) -> bool:
    return type(value) in ATOMS or isinstance(value, tuple | np.ndarray) or bool(callable(value) and recipe_of(value))


def _digest(value: Any) -> bytes:
    """A large array is compiled in by its address, so a kernel sees what is written to it."""
    return Snapshot(value).digest(lambda array: array.tobytes() if is_copied_in(array) else b"%d" % array.ctypes.data)
