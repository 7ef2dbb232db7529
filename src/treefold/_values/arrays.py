"""Which arrays count as plain numbers, and how an array is laid over raw bytes."""

import contextlib
import contextvars
from collections.abc import Iterator, Sequence
from math import inf
from typing import Any

import numpy as np
from numpy.typing import NDArray

from treefold._python.references import is_private_attribute

Array = NDArray[Any]
Index = tuple[int, ...]

PLAIN_CODES = "?bBhHiIlLqQefdFD"
"""Booleans, integers, floats and complex numbers. Long doubles are left out: their padding bytes are arbitrary."""

_TINY_BYTES = 1024
ALIGNMENT = 64
_BRIEF_COPY_BYTES = 256 << 10
_LARGEST_COPIED_BYTES = 32 << 20
_copied_below = contextvars.ContextVar[float]("copied_below", default=0)


def is_plain(dtype: np.dtype[Any]) -> bool:
    return dtype.char in PLAIN_CODES and dtype.isnative and dtype.metadata is None


def bases_of(array: Any) -> list[Any]:
    """The array, what it is a view of, and so on. The last owns the memory."""
    bases = [array]
    while (array := array.obj if type(array) is memoryview else getattr(array, "base", None)) is not None:
        if any(array is each for each in bases):  # Cython's array and its view name each other.
            break
        bases.append(array)
    return bases


def owner_of(array: Any) -> Any:
    return bases_of(array)[-1]


def owns_its_memory(array: Any, mappings: Sequence[Any] = ()) -> bool:
    """Whether the array is contiguous, writable, and the only way to reach memory of about its size."""
    flags = array.flags
    if not (flags.forc and flags.writeable):
        return False
    return bool(
        flags.owndata
        or any(owner_of(array) is each for each in mappings)
        or (
            type(array.base) is np.ndarray
            and is_private_attribute(array, "base")
            and array.base.flags.owndata
            and array.base.nbytes <= 2 * array.nbytes
            and array.ctypes.data == array.base.ctypes.data  # Otherwise a journey would change its alignment.
        )
    )


def reduce_tiny(array: Array) -> tuple[Any, ...] | None:
    """A pickle's reduction for an array that is cheaper to copy than to describe. It loads as a writable one."""
    dtype = array.dtype
    if 0 < array.nbytes <= _TINY_BYTES and dtype.isbuiltin == 1 and not dtype.hasobject and array.flags.c_contiguous:
        return usable_array_over, (bytearray(array.tobytes()), dtype, array.shape)
    return None


def memory_order(array: Array) -> Index:
    """The axes from slowest to fastest, as a copy would have them. Empty for C order."""
    if array.flags.c_contiguous:
        return ()
    packed = np.empty_like(array)  # Its pages are never touched.
    if packed.flags.c_contiguous:
        return ()
    if packed.flags.f_contiguous:
        return tuple(reversed(range(array.ndim)))
    return tuple(sorted(range(array.ndim), key=lambda axis: -packed.strides[axis]))


def array_over(buffer: memoryview, dtype: Any, shape: Index, order: Index = ()) -> Array:
    if not order:
        return np.ndarray(shape, dtype, buffer)
    return np.ndarray([shape[axis] for axis in order], dtype, buffer).transpose(np.argsort(order))


def usable_array_over(buffer: memoryview, dtype: Any, shape: Index, order: Index = ()) -> Array:
    """As `array_over`, but aligned and writable. Only a buffer that is neither costs a copy, or `copying_arrays`."""
    array = array_over(buffer, dtype, shape, order)
    if array.flags.behaved and array.nbytes >= _copied_below.get():
        return array
    if order or not _TINY_BYTES < array.nbytes <= _BRIEF_COPY_BYTES:
        return array.copy(order="K")
    copy = np.empty_like(array)  # numpy's own copy would give up the GIL, and wait longer for it than this takes
    np.ndarray(array.nbytes, np.uint8, copy).data[:] = np.ndarray(array.nbytes, np.uint8, buffer).data
    return copy


@contextlib.contextmanager
def copying_arrays(nbytes: int, below_bytes: float = inf) -> Iterator[None]:
    """Arrays that are loaded meanwhile own their memory, as `resize` requires, unless they have very many bytes.

    With `below_bytes`, only the smaller ones do.
    """
    token = _copied_below.set(below_bytes if nbytes <= _LARGEST_COPIED_BYTES else 0)
    try:
        yield
    finally:
        _copied_below.reset(token)


def write_array(out: memoryview, array: Array, order: Index = ()) -> None:
    if not array.nbytes:
        return
    if array.dtype.names:  # Copying field by field would leave old bytes between the fields.
        array = array.view(f"V{array.itemsize}")
    array_over(out, array.dtype, array.shape, order)[...] = array


def aligned(size: int) -> int:
    return size + -size % ALIGNMENT
