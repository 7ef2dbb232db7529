"""Arrays of one value that share memory. They stay together, since an `op` that writes to one changes the others."""

import itertools
from typing import Any

import numpy as np

from treefold._native.kernels import describe
from treefold._python.references import other_references_to_attribute
from treefold._values.arrays import Array
from treefold._values.forms import extent_of, view_key

_NEIGHBOURS = 64
_MOST_WORK: Any = 10_000
_C_CONTIGUOUS = 0x1
_MOST_SPARSENESS = 16
"""Views that use less of the memory between them are cuttings from something larger."""


class Views:
    """Copies of the memory that some of these arrays share. It is false if none do."""

    def __init__(self, arrays: list[Array], *, keeps_cuttings: bool = True) -> None:
        """Cuttings from what others hold too, such as the model, become arrays of their own in any case."""
        self._places: dict[object, tuple[Array, int]] = {}
        self._groups = sharing_groups([each for each in arrays if each.size and not each.dtype.hasobject])
        for group in self._groups:  # They are kept, and so their addresses.
            extents = [*map(extent_of, group)]
            start, stop = extents[0][0], max(high for _, high, _ in extents)
            is_dense = stop - start <= _MOST_SPARSENESS * sum(each.nbytes for each in group)
            if is_dense or (keeps_cuttings and _have_their_base_alone(group[0], arrays)):
                memory = np.zeros(stop - start, np.uint8)
                for array, (_, _, first) in zip(group, extents, strict=True):
                    self._places[view_key(array)] = memory, first - start
                    self.copy_of(array)[...] = array

    def __bool__(self) -> bool:
        return bool(self._places)

    def place_of(self, array: Array) -> tuple[Any, ...] | None:
        """The arguments from which `np.ndarray` makes its copy."""
        place = self._places.get(view_key(array)) if self._places else None
        return place and (array.shape, array.dtype, *place, array.strides)

    def copy_of(self, array: Array) -> Any:
        return (place := self.place_of(array)) and np.ndarray(*place)


def _have_their_base_alone(first: Array, arrays: list[Array]) -> bool:
    """Then the loop keeps all of that memory for this one value too."""
    return other_references_to_attribute(first, "base") < len({id(each) for each in arrays if each.base is first.base})


def sharing_groups(arrays: list[Array]) -> list[list[Array]]:
    """Each in the order of its addresses."""
    if len(arrays) < 2 or all(each.base is None for each in arrays):
        return []
    lows, highs, _ = extents_of(arrays, describe(arrays))
    groups, members = overlap_groups(lows, highs), dict[int, list[Array]]()
    crowded = np.flatnonzero(np.bincount(groups)[groups] > 1)
    for index in crowded[np.argsort(lows[crowded], kind="stable")].tolist():
        members.setdefault(groups[index], []).append(arrays[index])
    return [*filter(any_share_memory, members.values())]


def extents_of(arrays: list[Array], described: Array) -> tuple[Array, Array, Array]:
    """`extent_of` for many."""
    firsts, sizes, flags, _ = described.T
    lows, highs = firsts.copy(), firsts + sizes
    for index in np.flatnonzero(~flags & _C_CONTIGUOUS).tolist():
        lows[index], highs[index], _ = extent_of(arrays[index])
    return lows, highs, firsts


def overlap_groups(lows: Array, highs: Array) -> Array:
    """A number for each extent, which those that overlap have in common. The numbers rise with the addresses."""
    order, groups = np.argsort(lows), np.zeros(len(lows), np.int64)
    groups[order[1:]] = np.cumsum(lows[order[1:]] >= np.maximum.accumulate(highs[order[:-1]]))
    return groups


def any_share_memory(arrays: list[Array]) -> bool:
    """The columns of one table interleave, but share nothing. `arrays` are in the order of their addresses."""
    if len({(array.shape, array.strides) for array in arrays}) == 1:
        pairs: Any = itertools.chain(itertools.pairwise(arrays), itertools.product(arrays[:1], arrays[2:]))
    else:
        pairs = ((a, b) for index, a in enumerate(arrays) for b in arrays[index + 1 : index + _NEIGHBOURS])
    return any(np.may_share_memory(a, b, max_work=_MOST_WORK) for a, b in pairs)
