"""Gives a `functools` cache an entry, for which it has no method."""

import ctypes
import threading
from typing import Any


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
