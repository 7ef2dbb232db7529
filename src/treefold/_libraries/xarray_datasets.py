"""Python's own way to read a Dataset's slots changes it.

An empty slot leads to `__getattr__`, which puts a dict in the place of attrs that were None. Later slices share that.
"""

import contextlib
import copyreg
from typing import Any

_OWN_STATE = frozenset({"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__dict__"})


def is_a_dataset(kind: type) -> bool:
    """Or a subclass that pickles in the same way."""
    for base in kind.__mro__:
        if base.__name__ == "Dataset" and base.__module__ == "xarray.core.dataset":
            return True
        if not vars(base).keys().isdisjoint(_OWN_STATE):
            break
    return False


def slots_of_dataset(dataset: Any) -> dict[str, Any]:
    slots = {}
    for name in copyreg._slotnames(type(dataset)):  # type: ignore[attr-defined]
        with contextlib.suppress(AttributeError):
            slots[name] = object.__getattribute__(dataset, name)
    return slots


def reduce_dataset(dataset: Any) -> Any:
    """As pickle would."""
    if not is_a_dataset(type(dataset)):
        return NotImplemented
    return copyreg.__newobj__, (type(dataset),), (None, slots_of_dataset(dataset))  # type: ignore[attr-defined]


def essence_of_dataset(dataset: Any) -> Any:
    """It is the same whether or not the program has read its empty attrs."""
    if not is_a_dataset(type(dataset)):
        return NotImplemented
    return slots_of_dataset(dataset) | {"_attrs": dataset._attrs or {}}
