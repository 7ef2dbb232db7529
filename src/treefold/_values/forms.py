"""Where an array's elements lie. The last bits of a sum or a product can follow its strides and its alignment."""

import ctypes
import itertools
from typing import Any, NamedTuple

import numpy as np

from treefold._values.arrays import ALIGNMENT, Array, Index

_word_at, _DATA_FIELD = ctypes.c_size_t.from_address, object.__basicsize__
"""The C API fixes where an array keeps its address. Reading that is five times quicker than `array.ctypes.data`."""


def extent_of(array: Array) -> tuple[int, int, int]:
    """The lowest address that it uses, the end of the highest, and the address of its first element."""
    first = _word_at(id(array) + _DATA_FIELD).value
    if array.flags.forc:
        return first, first + array.nbytes, first
    before, nbytes = _extent(array.shape, array.strides, array.itemsize)
    return first - before, first - before + nbytes, first


def view_key(array: Array) -> object:
    """Equal for two arrays that show the same memory in the same way."""
    return extent_of(array), array.shape, array.strides, array.dtype


def _extent(shape: Index, strides: Index, itemsize: int) -> tuple[int, int]:
    """The first element's distance from the lowest address, and the bytes from there to the highest."""
    reaches = [(size - 1) * stride for size, stride in zip(shape, strides, strict=True)]
    return -sum(reach for reach in reaches if reach < 0), sum(map(abs, reaches)) + itemsize


class ArrayForm(NamedTuple):
    """That of the smallest copy over which compiled code loops as it does over the array."""

    dtype: np.dtype[Any]
    shape: Index
    strides: Index
    before: int
    nbytes: int
    """The first element's distance from the lowest address, and the bytes from there to the highest."""
    shift: int
    """The lowest address, modulo `ALIGNMENT`."""

    @classmethod
    def of(cls, array: Array) -> "ArrayForm":
        strides = array.strides if array.flags.forc else _tight_strides(array)
        before, nbytes = _extent(array.shape, strides, array.itemsize)
        return cls(array.dtype, array.shape, strides, before, nbytes, (extent_of(array)[2] - before) % ALIGNMENT)

    def zeros(self) -> Array:
        """As bytes."""
        room = np.zeros(self.nbytes + ALIGNMENT, np.uint8)
        return room[(self.shift - extent_of(room)[0]) % ALIGNMENT :][: self.nbytes]

    def over(self, memory: Array) -> Array:
        return np.ndarray(self.shape, self.dtype, memory, self.before, self.strides)

    def bytes_of(self, array: Array) -> Array:
        """With zeros in the gaps. They are the array's own if it has none."""
        if array.flags.forc:
            return array.ravel("K").view(np.uint8)
        self.over(memory := self.zeros())[...] = array
        return memory


def exact_copy(array: Array) -> Array:
    form = ArrayForm.of(array)
    (duplicate := form.over(form.zeros()))[...] = array
    return duplicate


def runs_along(array: Array) -> tuple[list[tuple[int, int]], dict[int, tuple[int, int]]]:
    """Axes that adjoin or overlap make one run of equal steps, and the first run is of elements side by side.

    It gives each run's step and count, and by axis its run and how many steps its stride is.
    """
    runs, places = [(array.itemsize, 1)], {}
    for axis in sorted(range(array.ndim), key=lambda axis: abs(array.strides[axis])):
        if (size := array.shape[axis]) > 1 and (stride := abs(array.strides[axis])):
            steps, rest = divmod(stride, runs[-1][0])
            if rest or steps > runs[-1][1]:
                runs.append((stride, steps := 1))
            runs[-1] = runs[-1][0], runs[-1][1] + (size - 1) * steps
            places[axis] = len(runs) - 1, steps
    return runs, places


def _tight_strides(array: Array) -> Index:
    """They keep the order, the directions, the gaps and the ties of the array's, and the alignment of its rows."""
    (runs, places), strides, tight = runs_along(array), [*array.strides], [array.itemsize]
    # Nothing reads several elements at once unless they lie side by side.
    modulus = ALIGNMENT if runs[0][1] > 1 else array.itemsize
    for (_, count), (step, _) in itertools.pairwise(runs):
        least = count * tight[-1] + 1
        tight.append(least + (step - least) % modulus)
    for axis, (run, steps) in places.items():
        strides[axis] = steps * tight[run] * (1 if strides[axis] > 0 else -1)
    return tuple(strides)
