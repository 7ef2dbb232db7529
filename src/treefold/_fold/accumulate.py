"""`treefold.accumulate` as a map and a sum: a leaf is zeros, to which a kernel has added a block of items."""

import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from treefold._fold.notes import add_note
from treefold._fold.ownership import Ownership
from treefold._values.containers import container_kind, replace_leaves, take_apart, with_children

Block = tuple[int, Iterable[Any]]
"""The index of its first item, and the items."""


def add_block(kernel: Callable[[Any, Any], object], shape: Any, dtype: Any, block: Block) -> Any:
    image = zeros(shape, dtype)
    for index, item in enumerate(block[1], block[0]):
        try:
            _check_returned(kernel(item, image), image)
        except BaseException as error:
            add_note(error, f"The kernel was on item {index}. Elsewhere, each block of items is counted as one item.")
            raise
    return with_scalars(image)


def zeros(shape: Any, dtype: Any) -> Any:
    """`shape` may be a container of shapes, and `dtype` a like one of types."""
    kind = container_kind(shape.__class__)
    keys, parts = take_apart(shape, kind) if kind else ([], [])
    if not kind or (kind == "sequence" and all(hasattr(part, "__index__") for part in parts)):
        return np.zeros(shape, dtype)
    types = dict.fromkeys(keys, dtype)
    if container_kind(dtype.__class__) == kind:
        types = dict(zip(*take_apart(dtype, kind), strict=True))
        if types.keys() != set(keys):
            raise ValueError(f"dtype {dtype!r} must be one type, or have the same parts as shape {shape!r}")
    return with_children(shape, keys, [zeros(part, types[key]) for key, part in zip(keys, parts, strict=True)])


def with_scalars(image: Any) -> Any:
    """In the place of arrays with no axes, as their sum would give."""
    return replace_leaves(image, lambda leaf: leaf[()] if type(leaf) is np.ndarray and not leaf.ndim else leaf)


def blocks(items: Iterable[Any], length: int) -> Iterable[Block]:
    if operator.index(length) < 1:
        raise ValueError(f"block must be at least 1, not {length}")
    if isinstance(items, list | tuple | range | np.ndarray):
        return [(start, items[start : start + length]) for start in range(0, len(items), length)]
    return _drawn_blocks(iter(items), length)


def _drawn_blocks(items: Iterator[Any], length: int) -> Iterator[Block]:
    """An item is what it was when it was drawn, although the iterator may reuse it for the next."""
    for start in itertools.count(0, length):
        block, ownership = list[Any](), Ownership()
        while len(block) < length and (drawn := list(itertools.islice(items, 1))):
            ownership.settle(block, undo=False)
            ownership.make_private(drawn, 0)
            block += drawn
        ownership.settle(block, undo=False)
        if not block:
            return
        yield start, block


def _check_returned(returned: object, image: Any) -> None:
    is_like_it = type(returned) is type(image) is np.ndarray and np.shape(returned) == image.shape
    if is_like_it and image.size and not np.may_share_memory(returned, image):
        raise TypeError("the kernel returned a new image, which would be lost. Add in place, as in `image += ...`.")
