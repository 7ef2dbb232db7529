"""`initial`: used once, at the very end, so it must not be what gives the reduction its type."""

import contextlib
import dataclasses
import enum
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from treefold._usercode.arrays import is_plain_tensor
from treefold._usercode.failure import note_place
from treefold._usercode.floats import default_float_state
from treefold._usercode.ownership import memo_type, private_copy
from treefold._usercode.threads import one_thread
from treefold._values.elementwise import combine_owned, elementwise_name
from treefold._values.window import Window, densify


class _Missing(enum.Enum):
    NO_INITIAL = enum.auto()

    def __repr__(self) -> str:
        return "<no initial>"


NO_INITIAL: Any = _Missing.NO_INITIAL

_PYTHON_NUMBERS = (bool, int, float, complex)
_LEAVES_COMPARED = 1000


def empty_result(initial: Any) -> Any:
    if initial is NO_INITIAL:
        raise TypeError("map_reduce() of empty iterable with no initial value")
    return densify(initial)


def final_result(op: Callable[[Any, Any], Any], initial: Any, root: Any) -> Any:
    """`op(initial, root)` as a dense value. `root` is consumed and `initial` is left as it is."""
    if initial is not NO_INITIAL:
        name = elementwise_name(op)
        left = private_copy(initial, memo_type(op)())
        try:
            with default_float_state(), contextlib.nullcontext() if name else one_thread():
                root = combine_owned(name, left, root) if name else op(left, root)
        except BaseException as error:
            note_place(error, "op on `initial` and the value of all the items")
            raise
    return densify(root)


def initial_types(op: Callable[[Any, Any], Any], initial: Any) -> dict[str, Any] | None:
    """What `check_widening` needs to know of `initial`, which itself may be too large to send."""
    if initial is NO_INITIAL or op in (np.maximum, np.minimum, max, min):
        return None
    return dict(_leaf_types(initial, "")) or None


def check_widening(types: dict[str, Any], value: Any, op: Callable[[Any, Any], Any], index: int) -> None:
    """Refuse items that a serial loop would accumulate in the wider type of `initial`, and the tree in their own."""
    if not _first_widened(types, value):
        return
    merged = op(private_copy(value, memo_type(op)()), private_copy(value, memo_type(op)()))
    # `op` may widen its operands itself, or join them end to end. Either way the tree loses nothing.
    if _size(merged) == _size(value) and (found := _first_widened(types, merged)):
        path, narrow, wide = found
        raise TypeError(
            f"`initial{path}` would make a serial loop accumulate in {wide}, but fn's result{path} for item {index} is "
            f"{narrow}. Items are combined with each other first and with `initial` last, so they would be combined as "
            f"{narrow}. Convert in fn, as in `result{path}.astype('{wide}')`, or give `initial` the type {narrow}."
        )


def _size(value: Any) -> Any:
    return len(value) if isinstance(value, list | tuple) else getattr(value, "shape", None)


def _first_widened(types: dict[str, Any], value: Any) -> tuple[str, np.dtype[Any], np.dtype[Any]] | None:
    for path, narrow in _leaf_types(value, ""):
        initial = types.get(path, types.get(""))
        if isinstance(narrow, np.dtype) and initial is not None:
            # A ufunc promotes Python numbers and arrays just as the user's arithmetic does.
            left = np.zeros(1, initial) if isinstance(initial, np.dtype) else initial
            wide = np.add(left, np.zeros(1, narrow)).dtype
            if wide != narrow.newbyteorder("="):
                return path, narrow, wide
    return None


def _leaf_types(value: Any, path: str) -> Iterator[tuple[str, Any]]:
    """The dtype of each numeric leaf, or a zero of its type if it is a Python number."""
    if type(value) in _PYTHON_NUMBERS:
        yield path, type(value)()
    elif isinstance(value, Window):
        yield path, value.dtype
    elif is_plain_tensor(value):
        if (name := str(value.dtype).removeprefix("torch.")) in np.sctypeDict:
            yield path, np.dtype(name)
    elif isinstance(dtype := getattr(value, "dtype", None), np.dtype):
        if dtype.kind in "biufc":
            yield path, dtype
    else:
        for _, (step, part) in zip(range(_LEAVES_COMPARED), _parts(value), strict=False):
            yield from _leaf_types(part, path + step)


def _parts(value: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(value, tuple | list):
        yield from ((f"[{index}]", part) for index, part in enumerate(value))
    elif isinstance(value, Mapping) or hasattr(value, "dtypes"):  # the latter: a data frame's columns
        yield from ((f"[{key!r}]", part) for key, part in value.items())
    elif dataclasses.is_dataclass(value) and not isinstance(value, type):
        yield from ((f".{field.name}", getattr(value, field.name, None)) for field in dataclasses.fields(value))
    elif hasattr(value, "__dict__") and not callable(value):
        yield from ((f".{name}", part) for name, part in vars(value).items() if hasattr(part, "dtype"))
