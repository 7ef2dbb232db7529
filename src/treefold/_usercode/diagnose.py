"""Says which variable or item made pickling fail."""

from collections.abc import Iterable, Sequence
from typing import Any

from treefold._errors import NotSerializable
from treefold._usercode.picklers import JobPickler
from treefold._usercode.pickling import dump
from treefold._usercode.reach import Reach
from treefold._usercode.variables import variables

_REMEDY = (
    "Open files, locks and connections cannot travel to workers. Pass a path instead, and open it inside fn "
    "(once a worker, if the function that opens it has `@functools.cache`)."
)


def unpicklable_function(fn: Any, op: Any, reach: Reach, error: Exception) -> NotSerializable:
    for role, function in (
        ("fn", fn),
        ("op", op),
        *(("fn", each.cached.__wrapped__) for each in reach.caches.values()),
    ):
        if found := _culprit([(role, function)]):
            return NotSerializable(f"{role} uses {found}. {_REMEDY}")
    return NotSerializable(f"fn or op cannot be pickled: {error}. {_REMEDY}")


def unpicklable_item(items: Sequence[Any], start: int, error: Exception) -> NotSerializable:
    while len(items) > 1:
        half = len(items) // 2
        items, start = (items[:half], start) if _pickling_error(items[:half]) else (items[half:], start + half)
    found = _culprit([(f"items[{start}]", item) for item in items]) or f"something that cannot be pickled: {error}"
    return NotSerializable(f"item {start} holds {found}. {_REMEDY}")


def _culprit(roots: Iterable[tuple[str, Any]]) -> str | None:
    roots = [(name, value) for name, value in roots if _pickling_error(value)]
    for name, value in variables(roots):
        if error := _pickling_error(value):
            return f"`{name}` (of type {type(value).__qualname__}), which cannot be pickled: {error}"
    return None


def _pickling_error(value: Any) -> Exception | None:
    try:
        dump(JobPickler, lambda pickler: pickler.dump(value), Reach())
    except Exception as error:
        return error
    return None
