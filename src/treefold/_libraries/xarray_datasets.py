"""Python's own way to read a Dataset's slots changes it.

An empty slot leads to `__getattr__`, which puts a dict in the place of attrs that were None. Later slices share that.
"""

import contextlib
import copyreg
from typing import Any


def is_a_dataset(kind: type) -> bool:
    return kind.__name__ == "Dataset" and kind.__module__ == "xarray.core.dataset"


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
