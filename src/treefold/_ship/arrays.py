"""Lays out the arrays of a pickle as regions of memory. Arrays that overlap in the caller lie in one region.

Strides are kept, because `view.sum()` and `view.copy().sum()` can differ in their last bits.
"""

import bisect
import itertools
import mmap
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from treefold._values.arrays import Array, Index
from treefold._values.layout import aligned

LARGE_BYTES = 256 << 10
"""Memory of this size or more is sent without a copy. Smaller regions are packed together."""
_ITEM_ALIGNMENT = 16
_NEIGHBOURS = 64
_MOST_WORK: Any = 10_000

Place = tuple[int, int, Index | int]
"""A region's number, an array's offset in it, and its strides. For a plain buffer, its length instead of strides."""


def extent_of(array: Array) -> tuple[int, int, int]:
    """The lowest address that it uses, the end of the highest, and the address of its first element."""
    first = array.ctypes.data
    if array.flags.forc:
        return first, first + array.nbytes, first
    before, nbytes = _extent(array.shape, array.strides, array.itemsize)
    return first - before, first - before + nbytes, first


def bases_of(array: Any) -> list[Any]:
    """The array, what it is a view of, and so on. The last owns the memory."""
    base = array.obj if type(array) is memoryview else getattr(array, "base", None)
    return [array] if base is None else [array, *bases_of(base)]


def owner_of(array: Any) -> Any:
    return bases_of(array)[-1]


def is_a_files_memory(array: Array) -> bool:
    """Whether writing to it changes a file, as far as one can tell from the array."""
    *_, whole = (each for each in bases_of(array) if isinstance(each, np.ndarray))
    return isinstance(owner_of(whole), mmap.mmap) and whole.flags.writeable and getattr(whole, "mode", "") != "c"


class Region(NamedTuple):
    start: int
    """Its address in the caller, or 0 if it is gathered from a sparse view."""
    nbytes: int
    array: Array
    """It begins there. This keeps the memory alive."""
    place: tuple[int, int] = (0, 0)
    """The number of the region that it travels in, and its offset there."""

    def read(self) -> memoryview:
        array = self.array
        if not self.start:
            strides, memory = _tight_strides(array), np.zeros(self.nbytes, np.uint8)
            np.ndarray(array.shape, array.dtype, memory, _extent(array.shape, strides, 0)[0], strides)[...] = array
            return memory.data
        if array.flags.forc and array.nbytes == self.nbytes:
            return array.ravel("K").view(np.uint8).data
        first = array[(*[slice(1)] * array.ndim, None)].reshape(1).view(np.uint8)
        lowest = as_strided(first, (2,), (self.start - extent_of(first)[0],))[1:]
        return as_strided(lowest, (self.nbytes,), (1,)).data


class Layout:
    """Where the arrays of one pickle go. It reads no memory until `read` is called."""

    def __init__(self, arrays: Sequence[tuple[Array, Any]], *sent: Sequence[Region]) -> None:
        """`sent` are lists of the job's regions, by address. An array inside one refers to it by a negative number."""
        self.places: list[Place] = [(0, 0, 0)] * len(arrays)
        self.regions: list[Region] = []
        self.sizes = [0]
        """Of each region that travels. The first packs the small ones."""
        self.files: list[Place] = []
        """The regions that are a file's writable memory map."""
        self.overlapping: list[Place] = []
        """The regions that several arrays use, or several elements of one."""
        self._arrays = arrays
        extents = []
        for index, (array, _) in enumerate(arrays):
            low, high, first = extent_of(array)
            for regions in filter(None, sent):
                home = regions[bisect.bisect(regions, low, key=lambda region: region.start) - 1]
                if home.start <= low and high <= home.start + home.nbytes:
                    self._put(index, -1 - home.place[0], home.place[1] + first - home.start, array.strides)
                    break
            else:
                extents.append((low, high, first, index))
        # In the pickle's order and not that of the addresses, so that unchanged inputs give the same bytes.
        for group in sorted(_overlapping(extents), key=lambda group: min(extent[3] for extent in group)):
            self._add(group)

    def read(self) -> list[memoryview]:
        packed = np.zeros(self.sizes[0], np.uint8).data
        for region in self.regions:
            if not region.place[0]:
                packed[region.place[1] : region.place[1] + region.nbytes] = region.read()
        return [packed, *(region.read() for region in self.regions if region.place[0])]

    def _add(self, group: list[tuple[int, int, int, int]]) -> None:
        members = [self._arrays[extent[3]][0] for extent in group]
        start, stop = group[0][0], max(extent[1] for extent in group)
        is_sparse = stop - start > 2 * sum(array.nbytes for array in members)
        if len(group) > 1 and (not is_sparse or _any_share_memory(members)):
            start, is_sparse = start - start % _ITEM_ALIGNMENT, False  # so that each type is as well aligned as here
        if not is_sparse:
            number, offset = self._new_region(start, stop - start, members[0])
            if len(group) > 1 or (members[0].nbytes > stop - start and members[0].flags.writeable):
                self.overlapping.append((number, offset, stop - start))
            for (_, _, first, index), array in zip(group, members, strict=True):
                self._put(index, number, offset + first - start, array.strides)
            return
        for extent, array in zip(group, members, strict=True):
            before, nbytes = _extent(array.shape, strides := _tight_strides(array), array.itemsize)
            number, offset = self._new_region(0, nbytes, array)
            self._put(extent[3], number, offset + before, strides)

    def _new_region(self, start: int, nbytes: int, array: Array) -> tuple[int, int]:
        if nbytes >= LARGE_BYTES:
            place = len(self.sizes), 0
            self.sizes.append(nbytes)
        else:
            place = 0, aligned(self.sizes[0])
            self.sizes[0] = place[1] + nbytes
        self.regions.append(Region(start, nbytes, array, place))
        if array.base is not None and is_a_files_memory(array):
            self.files.append((*place, nbytes))
        return place

    def _put(self, index: int, number: int, offset: int, strides: Index) -> None:
        array, order = self._arrays[index]
        self.places[index] = number, offset, array.nbytes if order is None else strides


def any_overlap(arrays: list[Array], sent: Sequence[Region]) -> bool:
    """Whether a `Layout` would have to keep any of these with another, or to watch it."""
    bases = {id(array.base): array for array in arrays}
    if bases.keys() <= {id(None)} and {id(region.array) for region in sent}.isdisjoint(map(id, arrays)):
        return any(region.array.base is not None for region in sent) and _extents_overlap(arrays, sent)
    return any(map(is_a_files_memory, bases.values())) or _extents_overlap(arrays, sent)


def memory_across(arrays: list[Any], pages: list[int], *, are_aliases: bool) -> Iterator[Array]:
    """The memory that arrays of several pages share, if `fn` could edit it, or if it is large and recurs whole."""
    for group in _overlapping([(*extent_of(array), index) for index, array in enumerate(arrays) if array is not None]):
        if len(group) > 1 and len({pages[extent[3]] for extent in group}) > 1:
            members, start, stop = [arrays[each[3]] for each in group], group[0][0], max(each[1] for each in group)
            recurs = stop - start >= LARGE_BYTES and sum(extent[:2] == (start, stop) for extent in group) > 1
            may_be_edited = any(each.flags.writeable for each in members) and not is_a_files_memory(members[0])
            if (recurs or (are_aliases and may_be_edited)) and _any_share_memory(members):
                start -= start % _ITEM_ALIGNMENT
                yield np.asarray(Region(start, stop - start, members[0]).read())


def _extents_overlap(arrays: list[Array], sent: Sequence[Region]) -> bool:
    extents = [extent_of(array)[:2] for array in arrays] + [(each.start, each.start + each.nbytes) for each in sent]
    starts, stops = np.sort(np.array(extents).reshape(-1, 2), axis=0).T
    return bool((starts[1:] < stops[:-1]).any())


def _overlapping(extents: list[tuple[int, int, int, int]]) -> list[list[tuple[int, int, int, int]]]:
    groups: list[list[tuple[int, int, int, int]]] = []
    stop = 0
    for extent in sorted(extents):
        if extent[0] >= stop:
            groups.append([])
        groups[-1].append(extent)
        stop = max(stop, extent[1])
    return groups


def _any_share_memory(arrays: list[Array]) -> bool:
    """The columns of one table interleave, but share nothing. `arrays` are in the order of their addresses."""
    if len({(array.shape, array.strides) for array in arrays}) == 1:
        pairs: Any = itertools.chain(itertools.pairwise(arrays), itertools.product(arrays[:1], arrays[2:]))
    else:
        pairs = ((a, b) for index, a in enumerate(arrays) for b in arrays[index + 1 : index + _NEIGHBOURS])
    return any(np.may_share_memory(a, b, max_work=_MOST_WORK) for a, b in pairs)


def buffers_at(places: list[Place], memory: Callable[[int], memoryview]) -> list[Any]:
    """What the pickle loads in place of its arrays and buffers."""
    return [
        memory(number)[offset : offset + how] if isinstance(how, int) else (memory(number), offset, how)
        for number, offset, how in places
    ]


def array_at(buffer: tuple[memoryview, int, Index], dtype: Any, shape: Index, writable: bool) -> Array:
    array: Array = np.ndarray(shape, dtype, *buffer)
    if not writable:
        array.flags.writeable = False
    return array


def _extent(shape: Index, strides: Index, itemsize: int) -> tuple[int, int]:
    """The first element's distance from the lowest address, and the bytes from there to the highest."""
    reaches = [(size - 1) * stride for size, stride in zip(shape, strides, strict=True)]
    return -sum(reach for reach in reaches if reach < 0), sum(map(abs, reaches)) + itemsize


def _tight_strides(array: Array) -> Index:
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
