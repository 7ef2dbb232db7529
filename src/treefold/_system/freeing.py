"""Acts when an object is freed, with no step of Python. Ctrl-C would be lost in one, as it is in any finalizer."""

import functools
import weakref
from collections.abc import Callable
from typing import Any

_watched: dict[object, weakref.ref[Any]] = {}


def when_freed(obj: object, built_in: Callable[[Any], object], argument: object) -> None:
    key = object()
    steps = zip(map(_watched.pop, [key]), map(built_in, [argument]), strict=True)
    _watched[key] = weakref.ref(obj, functools.partial(next, steps))
