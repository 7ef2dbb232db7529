"""What a `functools` cache has no method for: to take an entry, and to tell whether it has been cleared."""

import ctypes
import gc
import sys
import threading
import time
import weakref
from typing import Any

_marked_at: weakref.WeakKeyDictionary[Any, float] = weakref.WeakKeyDictionary()


def uncleared_since(cache: Any) -> float:
    """When this was first asked after its last `cache_clear()`. That frees its table, even one with no entry left."""
    if cache not in _marked_at or sys.getsizeof(_table_of(cache)) == sys.getsizeof({}):
        _mark(cache)
        _marked_at[cache] = time.monotonic()
    return _marked_at[cache]


def clear_unnoticed(cache: Any) -> None:
    cache.cache_clear()
    _mark(cache)


def put_entry(cache: Any, arguments: tuple[Any, ...], keywords: dict[str, Any], value: Any) -> None:
    """It takes one only from its function. So for a moment its pointer to that leads to another."""
    function, thread = cache.__wrapped__, threading.get_ident()

    def give(*others: Any, **named: Any) -> Any:
        return value if threading.get_ident() == thread else function(*others, **named)

    words = (ctypes.c_size_t * (type(cache).__basicsize__ // ctypes.sizeof(ctypes.c_size_t))).from_address(id(cache))
    place = [*words].index(id(function))
    try:
        words[place] = id(give)
        cache(*arguments, **keywords)
    finally:
        words[place] = id(function)


def _mark(cache: Any) -> None:
    if not (table := _table_of(cache)):
        any(map(table.pop, map(table.setdefault, [None])))  # No other thread can run between the two.


def _table_of(cache: Any) -> dict[Any, Any]:
    """The collector shows it after the values."""
    parts = gc.get_referents(cache)
    return next(each for each in reversed(parts) if type(each) is dict and each is not vars(cache))
