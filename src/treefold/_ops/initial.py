"""`initial` is used once, at the very end. So the type that it gives a serial sum is given to each leaf instead."""

import enum
import itertools
import operator
from collections.abc import Iterator
from typing import Any

import numpy as np

from treefold._libraries.torch import filled_with_first, is_tensor, numpy_type, type_of_sum
from treefold._libraries.xarray_datasets import is_a_dataset
from treefold._python.containers import build, children_of, container_kind, replace_leaves, summed_kind, take_apart
from treefold._python.objects import is_larger, reachable
from treefold._values.collect import Collect, with_lists
from treefold._values.ownership import Ownership
from treefold._values.window import Window, cast, densify


class _Missing(enum.Enum):
    NO_INITIAL = enum.auto()

    def __repr__(self) -> str:
        return "<no initial>"


NO_INITIAL: Any = _Missing.NO_INITIAL

PYTHON_NUMBERS = frozenset({bool, int, float, complex})
PRODUCTS = (operator.mul, operator.imul, np.multiply)
_PARTS_COMPARED, _SKETCHED_ENTRIES = 1000, 64


def empty_result(initial: Any) -> Any:
    if initial is NO_INITIAL:
        raise TypeError("map_reduce() of empty iterable with no initial value")
    return densify(with_lists(initial))


def promote(initial: Any, value: Any, *, op: Any, leafwise: bool, is_first: bool = False) -> Any:
    """`value` in the type of `op(initial, value)`, for a sum or a product. `leafwise` is for `treefold.add`."""
    if leafwise and (kind := summed_kind(value.__class__)):
        if kind != summed_kind(initial.__class__):
            return value
        starts = initial if kind == "mapping" else dict(children_of(initial))
        keys, parts = take_apart(value, kind)
        wider = [
            promote(starts[key], part, op=op, leafwise=True) if key in starts else part
            for key, part in zip(keys, parts, strict=True)
        ]
        return value if all(a is b for a, b in zip(parts, wider, strict=True)) else build(type(value), keys, wider)
    if type(value) in PYTHON_NUMBERS:  # A ufunc gives it one of numpy's types, which may be narrow.
        if isinstance(op, np.ufunc) and _holds_objects(initial):
            return np.full(initial.shape, value, object)
        if not isinstance(op, np.ufunc) or (start := number_type(initial)) is None or np.asarray(value).dtype == object:
            return value
        wide = np.result_type(start, value).type(value)
        # In a loop only the first value meets a Python `initial`. A later zero takes the type of the total.
        return wide.item() if type(initial) in PYTHON_NUMBERS and not (is_first or value) else wide
    if isinstance(initial, np.ndarray) and type(value) in (list, tuple):
        value = np.asarray(value)
    if op in (operator.iadd, operator.imul) and type(initial) is np.ndarray and isinstance(value, np.ma.MaskedArray):
        value = np.asarray(value)  # A plain array takes no notice of the mask.
    if hasattr(value, "tocsr") and np.isscalar(initial) and op not in PRODUCTS:  # `0 + matrix` is the matrix.
        return value
    is_an_array = isinstance(value, np.ndarray | np.generic) or _is_a_column(value)
    if is_an_array and _holds_objects(initial) and number_type(value) is not None:
        return value.astype(object)
    if _repeats_a_column(value):
        return _promote_by_position(initial, value, op)
    if columns := _columns_of(value):
        starts = _columns_of(initial) or dict.fromkeys(columns, initial)
        promoted = {
            name: promote(starts[name], each, op=op, leafwise=False) for name, each in columns.items() if name in starts
        }
        return _with_columns(value, {name: each for name, each in promoted.items() if each is not columns[name]})
    if (wide := _wider_type(initial, value) or _type_by_its_library(initial, value, op)) is None:
        return value
    if is_tensor(value):
        return value.to(wide)
    if type(value) is Window:
        return cast(value, wide)
    return value.astype(wide) if hasattr(value, "astype") else value.cast(wide)


def _holds_objects(value: Any) -> bool:
    is_an_array = type(value) is np.ndarray or _is_a_column(value)
    return is_an_array and isinstance(value.dtype, np.dtype) and value.dtype == object


def _columns_of(value: Any) -> dict[Any, Any]:
    """A data frame has a type for each column, and an xarray Dataset for each variable."""
    if hasattr(type(value), "dtypes") and hasattr(type(value), "data_vars"):
        return dict(value.data_vars)
    is_a_frame = hasattr(type(value), "dtypes") and hasattr(type(value), "columns")
    return {name: value[name] for name in value.columns} if is_a_frame else {}


def _repeats_a_column(value: Any) -> bool:
    return hasattr(type(value), "isetitem") and not value.columns.is_unique


def _promote_by_position(initial: Any, frame: Any, op: Any) -> Any:
    is_a_frame = hasattr(type(initial), "isetitem")
    if is_a_frame and not initial.columns.equals(frame.columns):
        return frame
    wider = frame.copy()
    for place in range(frame.shape[1]):
        start = initial.iloc[:, place] if is_a_frame else initial
        wider.isetitem(place, promote(start, frame.iloc[:, place], op=op, leafwise=False))
    return wider


def _with_columns(frame: Any, wider: dict[Any, Any]) -> Any:
    types = {name: column.dtype for name, column in wider.items()}
    if not wider or hasattr(type(frame), "data_vars"):
        return frame.assign(wider) if wider else frame
    return frame.astype(types) if hasattr(type(frame), "astype") else frame.cast(types)


def _type_by_its_library(initial: Any, value: Any, op: Any) -> Any:
    """For a column of pandas or polars where numpy does not know both types. Empty ones show what the sum's is."""
    if not _is_a_column(value) or (number_type(value) is not None and not _is_a_column(initial)):
        return None
    start = initial.head(0) if _is_a_column(initial) else initial.ravel()[:0] if np.ndim(initial) else initial
    try:
        wide = (operator.mul if op in PRODUCTS else operator.add)(start, value.head(0)).dtype
    except Exception:  # The last step will meet that too.
        return None
    return None if wide == value.dtype else wide


def _is_a_column(value: Any) -> bool:
    return type(value).__name__ == "Series" and hasattr(value, "head")


def sketch_of(initial: Any, most_bytes: int, *, is_tried: bool, is_joined: bool) -> Any:
    """A value of the same structure and types that costs little to send, for promoting leaves and trying `op`.

    `is_joined`: `op` puts two lists end to end, so the length of one is no part of its structure.
    """
    if not is_larger(initial, most_bytes):
        return initial
    if type(initial) in (str, bytes) or (is_joined and type(initial) is list):
        initial = initial[:_SKETCHED_ENTRIES]
    flat: dict[int, Any] = {}  # It has each array, filled with its first element.
    # Inside a library's object an array may be structure, as an index is. Only its type matters to a known `op`.
    for part in all_leaves(initial) if is_tried else reachable(initial):
        if type(part) in (np.ndarray, np.memmap) and part.size and not part.dtype.hasobject:
            flat[id(part)] = np.broadcast_to(part.flat[:1].reshape(()), part.shape)
        elif is_tensor(part) and part.numel():
            flat[id(part)] = filled_with_first(part)
    return Ownership().copy(initial, flat) if flat and is_larger(initial, most_bytes) else initial


def all_leaves(value: Any) -> list[Any]:
    """But for those of a container that holds only numbers and text."""
    found: list[Any] = []
    replace_leaves(value, lambda leaf: found.append(leaf) or leaf)  # type: ignore[func-returns-value]
    return found


def _wider_type(initial: Any, value: Any) -> Any:
    if is_tensor(value):
        if not (is_tensor(initial) or type(initial) in PYTHON_NUMBERS):
            return None
        wide = type_of_sum(initial, value)
        return None if wide == value.dtype else wide
    start, narrow = number_type(initial), number_type(value)
    if start is None or not isinstance(narrow, np.dtype) or not (hasattr(value, "astype") or type(value) is Window):
        return None
    # A ufunc promotes Python numbers and arrays just as the user's arithmetic does.
    wide = np.add(np.zeros(1, start) if isinstance(start, np.dtype) else start, np.zeros(1, narrow)).dtype
    return None if wide == narrow.newbyteorder("=") else wide


def number_type(value: Any) -> Any:
    """The dtype of an array of numbers, or a zero of the type of a Python number."""
    if type(value) in PYTHON_NUMBERS:
        return type(value)()
    if is_tensor(value):
        return numpy_type(value)
    dtype = None if is_a_dataset(type(value)) else getattr(value, "dtype", None)  # To ask would change it.
    return dtype if isinstance(dtype, np.dtype) and dtype.kind in "biufc" else None


def leaves_of(value: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    """What its containers hold, each with the way to write its place."""
    if number_type(value) is not None or not (kind := container_kind(value.__class__)):
        yield path, value
        return
    for key, part in itertools.islice(children_of(value), _PARTS_COMPARED):
        yield from leaves_of(part, f"{path}.{key}" if kind == "dataclass" else f"{path}[{key!r}]")


def columns_and_leaves(value: Any) -> Iterator[tuple[str, Any]]:
    """The leaves, with each frame taken apart."""
    for path, leaf in leaves_of(value):
        columns = itertools.islice(_columns_of(leaf).items(), _PARTS_COMPARED)
        yield from [(f"{path}[{name!r}]", column) for name, column in columns] or [(path, leaf)]


def numeric_parts(value: Any) -> Iterator[tuple[str, Any]]:
    """The leaves that are numbers or arrays of numbers."""
    return ((path, leaf) for path, leaf in leaves_of(value) if number_type(leaf) is not None)


def numeric_leaves(value: Any) -> Iterator[tuple[str, Any]]:
    return ((path, number_type(part)) for path, part in numeric_parts(value))


def is_narrower(value: Any, initial: Any) -> bool:
    """Whether some leaf could overflow in its own type, where a loop from `initial` might add in a wider one."""
    starts = dict(numeric_leaves(initial))
    return any(
        isinstance(own, np.dtype)
        and (own.itemsize < (8 if own.kind in "biu" else 4) or (own.kind in "iu" and _is_inexact(starts.get(path))))
        and not (isinstance(starts.get(path), np.dtype) and starts[path] == own)
        for path, own in numeric_leaves(value)
    )


def _is_inexact(start: Any) -> bool:
    return start is not None and np.result_type(start).kind in "fc"


def is_plain_sum(initial: Any, value: Any, *, leafwise: bool) -> bool:
    """Whether `+` on these is known to be associative, so that a known `op` needs no trial."""
    if leafwise and (kind := summed_kind(value.__class__)):
        starts = dict(children_of(initial)) if summed_kind(initial.__class__) == kind else {}
        pairs = itertools.islice(children_of(value), _PARTS_COMPARED)
        return all(is_plain_sum(starts.get(key, NO_INITIAL), part, leafwise=True) for key, part in pairs)
    if type(value) is Collect or (initial is NO_INITIAL and type(value) is np.ndarray and not value.dtype.hasobject):
        return True
    if isinstance(value, np.ndarray) and type(value) is not np.ndarray:  # It may have a `+` of its own.
        return False
    if number_type(value) is not None:
        return initial is NO_INITIAL or initial is None or number_type(initial) is not None
    return type(value) in (list, tuple, str, bytes, type(None)) and (
        initial is NO_INITIAL or type(initial) is type(value)
    )
