"""Which parts of a value `out=` names, and whether they fit their targets. Workers ask that too."""

from typing import Any, NamedTuple

import numpy as np

from treefold._engine.core.form import Form
from treefold._engine.core.grid import Index
from treefold._errors import OutOfMemory
from treefold._libraries.torch import is_tensor, numbers_of, numpy_type
from treefold._python.containers import children_of, container_kind
from treefold._values.window import Window

KeyPath = tuple[Any, ...]


class Wanted(NamedTuple):
    """What one target takes."""

    name: str
    path: KeyPath
    lengths: tuple[int | None, ...]
    """Of each container on the way that is a sequence."""
    shape: Index
    dtype: np.dtype[Any]

    def part_of(self, value: Any, whose: str, *, may_lack: bool = False) -> Any:
        for key, length in zip(self.path, self.lengths, strict=True):
            children = dict(children_of(value))
            if may_lack and (value is None or (isinstance(value, dict) and key not in children)):
                return None
            if key not in children or length not in (None, len(children)):
                size = f" with {len(children)} parts" * bool(container_kind(value.__class__))
                raise ValueError(
                    f"out must have the structure of {whose}, which has a {type(value).__name__}{size} on the way to "
                    f"{self.name}. Put None for a part that is to be returned."
                )
            value = children[key]
        return value

    def array_in(self, value: Any) -> Any:
        part = self.part_of(value, "the result")
        if type(part) in (np.ndarray, np.memmap, bool, int, float, complex) or isinstance(part, np.generic):
            array: Any = np.asarray(part)
        elif type(part) is Window:
            array = part
        elif is_tensor(part) and (dtype := numpy_type(part)):
            array = numbers_of(part.resolve_conj().resolve_neg())[0].astype(dtype, copy=False)
        else:
            raise self.no_array(part)
        self.check(array.shape, array.dtype, "the result")
        return array

    def no_array(self, part: Any) -> TypeError:
        hint = ". Name the part to store, as in out=(None, target)" * bool(container_kind(part.__class__))
        return TypeError(f"{self.name} takes a plain array, not a {type(part).__name__}{hint}")

    def check(self, shape: Index, dtype: np.dtype[Any], whose: str) -> None:
        if shape != self.shape:
            raise ValueError(f"{self.name} has the shape {self.shape}, and {whose} has {shape}")
        if dtype.newbyteorder("=") != self.dtype:
            raise TypeError(f"{self.name} has the dtype {self.dtype}, and {whose} has {dtype}. Nothing is cast.")


class Expected(NamedTuple):
    """What a worker is told, so that a job that cannot end well ends at its first items."""

    wanted: list[Wanted]
    why_no_room: str
    """Empty if the caller could hold the result."""
    has_initial: bool

    def check(self, value: Any, form: Form) -> None:
        for wanted in self.wanted:
            if form.signature:
                _check_striped(wanted, wanted.part_of(value, "a partial result", may_lack=True), self.has_initial)
            elif self.why_no_room and _has_an_array(wanted, value):
                raise OutOfMemory(f"{form.why_whole}, so {self.why_no_room}")


def _check_striped(wanted: Wanted, part: Any, has_initial: bool) -> None:
    if container_kind(part.__class__):
        raise wanted.no_array(part)
    if type(part) in (np.ndarray, Window):
        pairs = zip(reversed(part.shape), reversed(wanted.shape), strict=False)
        may_broadcast = len(part.shape) <= len(wanted.shape) and all(edge in (1, size) for edge, size in pairs)
        may_widen = has_initial and np.can_cast(part.dtype, wanted.dtype)
        is_whole = part.shape == wanted.shape or (type(part) is Window and not has_initial)
        if not may_broadcast or (is_whole and not may_widen):
            wanted.check(part.shape, part.dtype, "a partial result")


def _has_an_array(wanted: Wanted, value: Any) -> bool:
    """A dead item's zero is pickled too, and its sum with an array is flat again."""
    try:
        return bool(getattr(wanted.part_of(value, ""), "shape", ()))
    except ValueError:
        return False
