"""Takes arrays of any layout or subclass, and CPU tensors, apart into a block of memory and a description.

Strides are kept, because `view.sum()` and `view.copy().sum()` can differ in their last bits.
"""

import copyreg
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

LARGE_BYTES = 256 << 10
"""Memory of this size or more travels beside the pickle and not in it."""

Array = np.ndarray[Any, Any]
Reduction = tuple[Any, ...]


class Block(NamedTuple):
    """Bytes that travel beside a pickle. It keeps their owner alive, so that its key stays unique."""

    key: tuple[Any, ...]
    """The address of the source, and whatever else decides the bytes."""
    nbytes: int
    read: Callable[[], memoryview]

    @property
    def address(self) -> int:
        return int(self.key[0])

    @classmethod
    def of(cls, memory: memoryview) -> "Block":
        return cls((address_of(np.frombuffer(memory, np.uint8)), memory.nbytes), memory.nbytes, lambda: memory)


def address_of(array: Array) -> int:
    return int(array.__array_interface__["data"][0])


def is_plain_tensor(value: Any) -> bool:
    torch = sys.modules.get("torch")
    return bool(
        torch
        and type(value) is getattr(torch, "Tensor", None)
        and value.device.type == "cpu"
        and value.layout is torch.strided
        and not (value.is_quantized or value.is_nested or value.requires_grad or vars(value))
    )


def is_raw(array: Array) -> bool:
    """Whether the array's bytes are all that it holds."""
    return array.nbytes > 0 and array.dtype.kind in "biufcmMSUV" and not array.dtype.hasobject


def take_apart(array: Array, keep_aliases: bool) -> tuple[Array | Block, int, tuple[int, ...]]:
    """Memory that holds the array's elements, with their offset and strides in it.

    The memory is a contiguous array, or a block that is gathered when it is read. With `keep_aliases`, views of one
    small array stay views of it, so that a write through one is seen through the other.
    """
    base = array.base
    if keep_aliases and type(base) is np.ndarray and base.flags.forc and is_raw(base):
        offset = address_of(array) - address_of(base)
        if base.nbytes < max(LARGE_BYTES, 2 * array.nbytes) and 0 <= offset < base.nbytes:
            return base, offset, array.strides
    if array.flags.forc:
        return array, 0, array.strides
    offset, extent = _extent(array.shape, array.strides, array.itemsize)
    if extent <= 2 * array.nbytes:
        lowest = array[tuple(slice(-1, None) if stride < 0 else slice(1) for stride in array.strides)]
        return as_strided(lowest.reshape(1).view(np.uint8), (extent,), (1,)), offset, array.strides
    strides = _tight_strides(array)
    offset, extent = _extent(array.shape, strides, array.itemsize)

    def gather() -> memoryview:
        memory = np.zeros(extent, np.uint8)
        np.ndarray(array.shape, array.dtype, memory, offset, strides)[...] = array
        return memory.data

    return Block((address_of(array), array.shape, array.strides, array.itemsize), extent, gather), offset, strides


def bytes_of(contiguous: Array) -> memoryview:
    return contiguous.ravel("K").view(np.uint8).data


def put_together(
    memory: Any, offset: int, shape: tuple[int, ...], strides: tuple[int, ...], dtype: Any, writable: bool
) -> Array:
    array: Array = np.ndarray(shape, dtype, memory, offset, strides)
    if not writable:
        array.flags.writeable = False
    return array


def _extent(shape: tuple[int, ...], strides: tuple[int, ...], itemsize: int) -> tuple[int, int]:
    """The first element's distance from the lowest address, and the bytes from there to the highest."""
    reaches = [(size - 1) * stride for size, stride in zip(shape, strides, strict=True)]
    return -sum(reach for reach in reaches if reach < 0), sum(map(abs, reaches)) + itemsize


def _tight_strides(array: Array) -> tuple[int, ...]:
    """The smallest strides that numpy loops over in the same way: same order and direction, and gaps kept."""
    strides = [0] * array.ndim
    gapless = tight = array.itemsize
    for axis in sorted(range(array.ndim), key=lambda axis: abs(array.strides[axis])):
        size, stride = array.shape[axis], array.strides[axis]
        if size > 1 and stride:
            tight += array.itemsize * (abs(stride) != gapless)
            strides[axis] = tight if stride > 0 else -tight
            gapless, tight = abs(stride) * size, tight * size
    return tuple(strides)


def reduce_subclass(array: Array) -> Reduction | None:
    """A subclass as a plain array and its attributes, unless it has its own way to be pickled."""
    kind = type(array)
    if kind is np.ma.MaskedArray:
        masked: Any = array
        return _masked, (masked.data, np.ma.getmask(masked), masked._fill_value, masked.hardmask)
    hooks = ("__reduce__", "__reduce_ex__", "__setstate__")
    if kind in copyreg.dispatch_table or any(getattr(kind, hook) is not getattr(np.ndarray, hook) for hook in hooks):
        return None
    attributes = {} if kind is np.memmap else getattr(array, "__dict__", {})
    return np.ndarray.view, (np.asarray(array), kind), attributes or None, None, None, _set_attributes


def _set_attributes(array: Array, attributes: dict[str, Any]) -> None:
    vars(array).update(attributes)


def _masked(data: Array, mask: Any, fill_value: Any, hard_mask: bool) -> Any:
    return np.ma.MaskedArray(data, mask, fill_value=fill_value, hard_mask=hard_mask, shrink=False)


def reduce_tensor(tensor: Any) -> Reduction | None:
    """A tensor as an array of integers of the same width, since numpy lacks some of torch's types."""
    torch = sys.modules["torch"]
    if tensor.is_conj() or tensor.is_neg() or not tensor.numel():
        return None
    same_width = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64, 16: torch.complex128}
    return _tensor, (tensor.view(same_width[tensor.element_size()]).numpy(), tensor.dtype)


def _tensor(array: Array, dtype: Any) -> Any:
    return sys.modules["torch"].from_numpy(array).view(dtype)
