"""`treefold.accumulate` as a map and a sum: a leaf is zeros, to which a kernel has added a block of items."""

import math
import operator
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._ops.bad_items import OnError
from treefold._ops.initial import all_leaves
from treefold._python.containers import children_of, container_kind, replace_leaves, with_children
from treefold._python.notes import add_note

_LONGEST_BLOCK = 16
_KERNELS_ITEM = "_treefold_kernels_item"

ItemBlock = tuple[int, Iterable[Any]]
"""The index of its first item, and the items."""


def add_block(kernel: Callable[[Any, Any], object], shape: Any, dtype: Any, block: ItemBlock) -> Any:
    image = zeros(shape, dtype)
    for index, item in enumerate(block[1], block[0]):
        try:
            if _is_new_image(returned := kernel(item, image), image) or _holds_a_lost_part(returned, image):
                raise TypeError("the kernel returned a new image, which would be lost. Add in place: `image += ...`.")
            del returned
        except BaseException as error:
            add_note(error, f"The kernel was on item {index}. Elsewhere, each block of items is counted as one item.")
            vars(error)[_KERNELS_ITEM] = index
            raise
    return with_scalars(image)


def replace_block(on_error: OnError, block: ItemBlock, error: Exception) -> Any:
    """For blocks of one item, whose half-added image is dropped."""
    (item,) = block[1]
    return on_error(item, error)


def count_in_items(error: BaseException, *, are_single: bool) -> None:
    """Make its `item_index` an item's and not a block's. After a crash in a longer block, the item is not known."""
    if (block := vars(error).get("item_index")) is not None:
        vars(error)["item_index"] = vars(error).pop(_KERNELS_ITEM, block if are_single else None)


def zeros(shape: Any, dtype: Any) -> Any:
    """`shape` may be a container of shapes, and `dtype` a like one of types."""
    kind, shapes = container_kind(shape.__class__), dict(children_of(shape))
    if not kind or (kind == "sequence" and all(hasattr(part, "__index__") for part in shape)):
        return np.zeros(shape, dtype)
    types = dict(children_of(dtype)) if container_kind(dtype.__class__) == kind else dict.fromkeys(shapes, dtype)
    if types.keys() != shapes.keys():
        raise ValueError(f"dtype {dtype!r} must be one type, or have the same parts as shape {shape!r}")
    return with_children(shape, [*shapes], [zeros(part, types[key]) for key, part in shapes.items()])


def with_scalars(image: Any) -> Any:
    """In the place of arrays with no axes, as their sum would give."""
    return replace_leaves(image, lambda leaf: leaf[()] if type(leaf) is np.ndarray and not leaf.ndim else leaf)


def block_length(count: int, length: int | None) -> int:
    """By default the length follows the number of items, so that a short job still has a block for each worker."""
    if length is None:
        length = min(max(math.isqrt(count) // _LONGEST_BLOCK, 1), _LONGEST_BLOCK)
    if operator.index(length) < 1:
        raise ValueError(f"block must be at least 1, not {length}")
    return length


def _holds_a_lost_part(returned: Any, image: Any) -> bool:
    """Whether it holds, in any place, what looks like a sum onto a part of the image to which nothing was added."""
    if returned is None or returned is image:
        return False
    arrays, parts = (
        [each for each in all_leaves(value) if isinstance(each, np.ndarray)] for value in (returned, image)
    )
    for array in arrays:
        alike = [part for part in parts if part.shape == array.shape]
        is_new = alike and array.ndim and not any(np.may_share_memory(array, part) for part in parts)
        if is_new and not any(part.any() for part in alike) and array.any():
            return True
    return False


def _is_new_image(returned: Any, image: Any) -> bool:
    """Whether what a kernel has returned holds another array, or number, in the place of one of the image's."""
    if returned is None or returned is image:
        return False
    if container_kind(image.__class__):
        parts = dict(children_of(returned))
        return any(_is_new_image(parts.get(key), part) for key, part in children_of(image))
    shape = () if type(returned) in (int, float, complex) else getattr(returned, "shape", None)
    is_a_view = isinstance(returned, np.ndarray) and np.may_share_memory(returned, image)
    return shape == np.shape(image) and bool(np.size(image)) and not is_a_view
