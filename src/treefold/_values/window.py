"""A partial result that is zero outside a box."""

import copy
import operator
from collections.abc import Sequence
from typing import Any, ClassVar, Self, SupportsIndex

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import ArrayLike, DTypeLike

from treefold._native.kernels import is_normal, normalize
from treefold._python.containers import replace_leaves
from treefold._python.last_use import count_references, is_last_use
from treefold._values.arrays import PLAIN_CODES, Array, Index, owns_its_memory
from treefold._values.boxes import Boxes, add_boxes, boxes_of, overlaps, paint, single

_KEPT_BYTES = 128 << 10
"""Less is quicker to copy than to prove that it need not be."""


class Window(NDArrayOperatorsMixin):
    """An array of `shape` that holds `data` at `offset` and zeros elsewhere.

    Adding windows costs time and memory in proportion to their data, and gives the bits of the dense sum. Any other
    arithmetic, and `np.asarray`, gives a dense array, or raises if it is in place. Later changes to `data` do not
    show in it, and -0.0 becomes +0.0.
    """

    __slots__ = ("_boxes", "_has_nan", "dtype", "shape")

    shape: Index
    dtype: np.dtype[Any]
    _boxes: Boxes
    _has_nan: bool
    """Whether any data held a NaN. Those that sums make, as in inf - inf, are all alike and do not count."""

    _any_made: ClassVar[bool] = False
    """Until this process has made or loaded a Window, no result needs to be searched for one."""

    def __new__(cls, *_: Any, **__: Any) -> Self:
        if not Window._any_made:
            Window._any_made = True
        return object.__new__(cls)

    def __init__(
        self,
        data: ArrayLike,
        offset: Sequence[SupportsIndex] | SupportsIndex,
        shape: Sequence[SupportsIndex] | SupportsIndex,
    ) -> None:
        references = count_references(data)
        values = _numbers(data)
        low, self.shape = _indices("offset", offset), _indices("shape", shape)
        if not 0 < values.ndim == len(low) == len(self.shape):
            raise ValueError(
                f"a Window's data (shape {values.shape}), offset {low} and shape {self.shape} "
                "need the same number of axes, at least one"
            )
        high = tuple(map(operator.add, low, values.shape))
        if min(low) < 0 or any(map(operator.gt, high, self.shape)):
            raise ValueError(f"data of shape {values.shape} at offset {low} does not fit in shape {self.shape}")
        self.dtype = values.dtype
        may_keep = values.nbytes >= _KEPT_BYTES and values is data and owns_its_memory(values)
        if may_keep and is_last_use(data, references) and is_normal(values):
            own, self._has_nan = values, False
        else:
            self._has_nan = normalize(own := np.empty_like(values), values)
        self._boxes = single(low, high, own)

    @property
    def nbytes(self) -> int:
        """The bytes of data held, not those of the dense array."""
        return sum([box[2].nbytes for box in self._boxes.values()])

    def __repr__(self) -> str:
        return f"<Window of shape {self.shape}, {self.dtype}, holding {self.nbytes} bytes>"

    def __copy__(self) -> Self:
        return copy.deepcopy(self)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> Array:
        if copy is False:
            raise ValueError("a Window cannot become an array without a copy")
        image = np.zeros(self.shape, self.dtype if dtype is None else dtype)
        paint(image, self._boxes)
        return image

    def __add__(self, other: Any) -> Any:
        if not isinstance(other, Window):
            return np.asarray(self) + other
        total = window_of(self._boxes, self.shape, self.dtype, self._has_nan)
        absorb(total, other, own_left=False, own_right=False)
        return total

    def __iadd__(self, other: Any) -> Self:
        if isinstance(other, Window) and other.dtype == self.dtype:
            absorb(self, other, own_left=other is not self, own_right=False)
        else:
            image = np.asarray(self)
            image += other
            self._has_nan = normalize(image, image)
            self._boxes = _whole(image)
        return self

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        out = options.get("out", ())
        if ufunc is np.add and method == "__call__" and isinstance(inputs[0], Window):
            if not options and isinstance(inputs[1], Window):
                return inputs[0] + inputs[1]
            if len(options) == len(out) == 1 and out[0] is inputs[0]:
                return inputs[0].__iadd__(inputs[1])
        if any(isinstance(target, Window) for target in (inputs[:1] if method == "at" else out)):
            raise TypeError(f"np.{ufunc.__name__} cannot write into a Window; make it dense with np.asarray(window)")
        options = {name: _dense(value) for name, value in options.items()}
        return getattr(ufunc, method)(*map(_dense, inputs), **options)


def window_of(boxes: Boxes, shape: Index, dtype: np.dtype[Any], has_nan: bool) -> Window:
    """A Window over boxes that came from one, with no copy and no check."""
    window = Window.__new__(Window)
    window._boxes, window.shape, window.dtype, window._has_nan = boxes, shape, dtype, has_nan
    return window


def absorb(left: Window, right: Window, *, own_left: bool = True, own_right: bool = True) -> None:
    """Make `left` the sum. The boxes of an owned operand may be reused and overwritten."""
    if left.shape != right.shape:
        raise ValueError(f"cannot add Windows of different shapes, {left.shape} and {right.shape}")
    if left.dtype != right.dtype:
        dtype = np.result_type(left.dtype, right.dtype)
        left._boxes, left.dtype, right = cast(left, dtype)._boxes, dtype, cast(right, dtype)
    left._has_nan |= right._has_nan
    if left._has_nan and any(_nans_differ(*pair) for pair in overlaps(left._boxes, right._boxes, left.shape)):
        # Which of the two survives depends on their place in numpy's vector loop, so only a dense sum can tell.
        left._boxes = _whole(np.add(np.asarray(left), np.asarray(right)))
    else:
        left._boxes = add_boxes(left._boxes, right._boxes, left.shape, own_left=own_left, own_right=own_right)


def densify(value: Any) -> Any:
    """`value` with each Window in it replaced by its dense array. What holds no Window is returned as it is."""
    return replace_leaves(value, _dense) if Window._any_made else value


def _dense(value: Any) -> Any:
    return np.asarray(value) if isinstance(value, Window) else value


def _whole(image: Array) -> Boxes:
    return single((0,) * image.ndim, image.shape, image)


def transposed(window: Window, axes: Index) -> Window:
    """With its axes in this order. It may share memory with `window`."""

    def turn(index: Index) -> Index:
        return index and tuple(index[axis] for axis in axes)

    boxes = {
        turn(key): (turn(low), turn(high), np.ascontiguousarray(data.transpose(axes)))
        for key, (low, high, data) in window._boxes.items()
    }
    return window_of(boxes_of(boxes, turn(window._boxes.cell)), turn(window.shape), window.dtype, window._has_nan)


def cast(window: Window, dtype: np.dtype[Any]) -> Window:
    boxes = {key: (low, high, data.astype(dtype)) for key, (low, high, data) in window._boxes.items()}
    return window_of(boxes_of(boxes, window._boxes.cell), window.shape, dtype, window._has_nan)


def _nans_differ(left: Array, right: Array) -> bool:
    for first, second in (left.real, right.real), (left.imag, right.imag):
        both = np.isnan(first) & np.isnan(second)
        if first[both].tobytes() != second[both].tobytes():
            return True
    return False


def _numbers(data: ArrayLike) -> Array:
    if type(data) is not np.ndarray and isinstance(data, np.ma.MaskedArray):
        raise TypeError("a Window cannot hold a mask; pass data.filled(0)")
    values = np.asarray(data, order="C")
    if values.dtype.char not in PLAIN_CODES:
        raise TypeError(f"a Window holds booleans, integers, floats or complex numbers, not {values.dtype}")
    return values.astype(values.dtype.char, copy=not values.flags.aligned)  # The copy is in native byte order.


def _indices(name: str, value: Any) -> Index:
    try:
        return tuple(map(operator.index, value)) if np.iterable(value) else (operator.index(value),)
    except TypeError:
        raise TypeError(f"a Window's {name} must be integers, not {value!r}") from None
