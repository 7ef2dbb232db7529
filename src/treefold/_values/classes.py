"""Sending instances of the caller's own classes back without changing those classes.

cloudpickle finds the caller's class again by its tracking id, but then overwrites its methods with copies that see a
snapshot of the script's globals. Later changes to those globals would be silently ignored.
"""

from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

known_to_the_driver: WeakKeyDictionary[type, tuple[Any, ...]] = WeakKeyDictionary()
"""A short reduction for each class that came with the job. By value, it would carry all that its methods capture."""

_unfilled: WeakSet[type] = WeakSet()


class ResultPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, type) and obj in known_to_the_driver:
            return known_to_the_driver[obj]
        match reduced := super().reducer_override(obj):
            case (make, arguments, state, None, None, fill) if isinstance(obj, type):
                return _make_class, (make, arguments), (fill, state), None, None, _fill_new_class
        return reduced


def _make_class(make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    *_, tracking_id, _ = arguments
    is_new = tracking_id not in _DYNAMIC_CLASS_TRACKER_BY_ID
    cls = make(*arguments)
    if is_new:
        _unfilled.add(cls)
    return cls


def _fill_new_class(cls: type, contents: tuple[Callable[[type, Any], None], Any]) -> None:
    if cls in _unfilled:
        _unfilled.remove(cls)
        fill, state = contents
        fill(cls, state)
