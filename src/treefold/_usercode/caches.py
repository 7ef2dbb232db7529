"""`functools.cache` in workers: it lasts from job to job, until something that the function reads changes."""

import functools
import secrets
import weakref
from collections.abc import Callable
from typing import Any

CACHED_FUNCTION: Any = type(functools.cache(len))
ONE_JOB_ONLY = b"one job:"
"""How the stamp begins of a function that reads large inputs, which are too slow to hash once more."""

_tokens: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
_stamps: weakref.WeakKeyDictionary[Any, bytes] = weakref.WeakKeyDictionary()


class _ClearAndCount:
    """The caller's own cache is usually empty, so only its `cache_clear` can show that it was told to forget."""

    def __init__(self, cached: Any) -> None:
        self._cached = weakref.ref(cached)
        self.count = 0

    def __call__(self) -> None:
        self.count += 1
        CACHED_FUNCTION.cache_clear(self._cached())


def times_cleared(cached: Any) -> int:
    return int(getattr(vars(cached).setdefault("cache_clear", _ClearAndCount(cached)), "count", 0))


def clear_unless_stamped(cached: Any, stamp: bytes) -> None:
    if _stamps.get(cached) != stamp:
        CACHED_FUNCTION.cache_clear(cached)
        _stamps[cached] = stamp


class _Forwarder:
    """Lets a script's cache outlive the job's copy of the function, whose globals hold the job's inputs."""

    function: Callable[..., Any]

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self.function(*arguments, **keywords)


def reduce_script_cache(cached: Any) -> tuple[Any, ...]:
    """The worker's cache has no function until `__wrapped__.function` is set."""
    parameters = cached.cache_parameters()
    token = _tokens.setdefault(cached, secrets.token_hex(8))
    return _script_cache, (token, getattr(cached, "__name__", ""), parameters["maxsize"], parameters["typed"])


@functools.lru_cache(maxsize=64)
def _script_cache(token: str, name: str, maxsize: int | None, typed: bool) -> Any:
    cached: Any = functools.lru_cache(maxsize, typed)(_Forwarder())
    cached.__name__ = name
    return cached
