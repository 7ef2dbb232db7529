"""Torch tensors whose sum has the bits of numpy's, so that a node can add them as arrays."""

import importlib
import sys
from typing import Any

import numpy as np

from treefold._values.arrays import Array

_DTYPES = {f"torch.{name}" for name in ("float32", "float64", "uint8", "int8", "int16", "int32", "int64")}


def array_of(value: Any) -> Array | None:
    """The memory of a tensor that is nothing but its numbers. None for any other value."""
    torch = sys.modules.get("torch")
    if not torch or type(value) is not getattr(torch, "Tensor", None) or str(value.dtype) not in _DTYPES:
        return None
    is_dense = value.layout is torch.strided and value.device.type == "cpu" and not value.is_nested
    if not is_dense or value.requires_grad or vars(value) or not value.is_contiguous() or value.is_neg():
        return None
    if any(getattr(value, "names", ())):
        return None
    array: Array = value.numpy()
    # Of two different NaNs, torch and numpy may keep different ones.
    return None if array.dtype.kind == "f" and np.isnan(array.max(initial=0)) else array


def tensor_over(array: Any) -> Any:
    return importlib.import_module("torch").from_numpy(array)
