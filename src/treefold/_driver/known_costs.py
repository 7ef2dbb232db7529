"""The costs that a call gives, and those that the last call like it showed. A wrong guess costs only time."""

import functools
import threading
import types
from collections import OrderedDict
from collections.abc import Hashable, Iterable
from pathlib import PurePath
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._engine.core.job.costs import ItemTimes

MOST_KEPT = 8  # kinds of call
SAMPLED_ITEMS = 16
LEAST_MAP_S = 0.5  # a shorter job has little to gain, and its times are mostly noise


def checked_costs(costs: Iterable[float] | None) -> NDArray[np.float64] | None:
    if costs is None:
        return None
    try:
        array = np.array(costs if isinstance(costs, np.ndarray) else list(costs), np.float64)
    except (TypeError, ValueError) as error:
        raise TypeError(f"costs must be a sequence with a number for each item: {error}") from None
    if array.ndim != 1 or not (np.isfinite(array) & (array >= 0)).all():
        raise ValueError("costs must be one finite number of at least 0 for each item")
    return array


def kind_of_call(fn: object, items: object, count: int) -> Hashable:
    """Equal for the calls of one loop, whatever `fn` captures."""
    sample: Hashable = items if isinstance(items, range) else None
    if isinstance(items, list | tuple | np.ndarray) and type(items) in (list, tuple, np.ndarray):
        sample = tuple(map(_label, items[:: -(-count // SAMPLED_ITEMS)]))
    return _code(fn), count, sample


def _code(fn: object) -> Hashable:
    if isinstance(fn, functools.partial):
        return tuple(map(_code, (fn.func, *filter(callable, fn.args))))
    if isinstance(fn, types.MethodType):
        return _code(fn.__func__)
    return (fn.__qualname__, fn.__code__) if isinstance(fn, types.FunctionType) else type(fn).__qualname__


def _label(item: Any, *, is_inner: bool = False) -> Hashable:
    """What tells an item from others, if that is plain to see. An array inside it is likely data that changes."""
    if type(item) in (int, str, range) or isinstance(item, PurePath):
        return hash(item)
    if type(item) is float or isinstance(item, np.number):
        return repr(item)
    if is_inner:
        return None
    if type(item) is np.ndarray and not item.dtype.hasobject:
        return item.flat[:4].tobytes()
    parts = list(item.values()) if type(item) is dict and len(item) < 100 else item
    return tuple(_label(part, is_inner=True) for part in parts[:8]) if type(parts) in (list, tuple) else None


class KnownCosts:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._times: OrderedDict[Hashable, list[ItemTimes]] = OrderedDict()
        """Of the last two jobs of each kind that are known to have finished, and of the last to begin."""

    def recall(self, kind: Hashable, new: ItemTimes, workers: int) -> NDArray[np.float64] | None:
        """The items' seconds in the last two such jobs, whichever is less. The job that now begins fills in `new`."""
        with self._lock:
            last = [times for times in self._times.pop(kind, ()) if times.is_complete][-2:]
            self._times[kind] = [*last, new]
            if len(self._times) > MOST_KEPT:
                self._times.popitem(last=False)
        telling = [times.filled() for times in last if times.total_s >= LEAST_MAP_S * workers]
        if not telling or last[-1].total_s < LEAST_MAP_S * workers:
            return None
        # A cold worker or a busy machine only ever adds time, and seldom to the same item twice.
        seconds: NDArray[np.float64] = np.min([each * (telling[-1].mean() / each.mean()) for each in telling], axis=0)
        return seconds
