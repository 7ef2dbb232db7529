"""Lays out the arrays of a pickle as regions of memory. Arrays that overlap in the caller lie in one region.

Each array keeps its strides and its alignment, on which the last bits of a sum can depend. A worker has every region at
an aligned address, so zeros come before an array that is not aligned here.
"""

import functools
import itertools
import mmap
import re
import weakref
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from treefold._native.kernels import describe
from treefold._python.references import have_other_references
from treefold._shipping.pack.buffers import Buffer, Gapped, concatenated, memory_of
from treefold._shipping.pack.footprints import Footprint, byte_at, have_gaps
from treefold._system.memory_maps import MemoryMap, memory_maps
from treefold._values.arrays import ALIGNMENT, Array, Index, bases_of, owner_of
from treefold._values.forms import ArrayForm
from treefold._values.forms import extent_of as extent_of
from treefold._values.stream import ids_of_streamed_arrays
from treefold._values.views import any_share_memory, extents_of, overlap_groups

LARGE_BYTES = 256 << 10
"""Memory of this size or more is sent without a copy. Smaller regions are packed together."""
_LARGE_MAP_BYTES = 16 << 20
MOST_KEPT_BYTES = 8 << 20
"""Of the arrays that one cache or kernel reads."""
_C_CONTIGUOUS, _OWNS_DATA, _WRITABLE = 0x1, 0x4, 0x400
_have_files = weakref.WeakKeyDictionary[mmap.mmap, bool]()
_ROW = np.dtype(
    [(name, np.int64) for name in ("low", "high", "number", "offset", "home", "home_offset", "home_bytes", "cost")]
    + [("is_writable", bool)]
)
"""An array's extent in the caller; its place; the address (0 if gathered), offset and size of the memory that it
travels in; and that size again for the first array there. One that an earlier pickle has sent has only a place."""

Location = tuple[int, int, Index | int]
"""A region's number, an array's offset in it, and its strides. For a plain buffer, its length instead of strides."""


class WritableMaps:
    """This process's writable maps of files, as they are when it is first asked."""

    @functools.cached_property
    def _maps(self) -> list[MemoryMap]:
        of_files = (each for each in memory_maps(only_shared=True) if re.match("/(?!dev/zero )", each.path))
        return [each for each in of_files if each.is_writable]

    @functools.cached_property
    def _named(self) -> list[range]:
        """A library's map of a deleted file is only memory that it shares with other processes."""
        return [each.addresses for each in self._maps if not each.path.endswith(" (deleted)")]

    def hold(self, array: Array) -> bool:
        """Whether writing to it changes a file. A large result, for one, lies in a map that has none."""
        *_, owner = bases = bases_of(array)
        *_, whole = (each for each in bases if isinstance(each, np.ndarray))
        if whole.flags.owndata or not whole.flags.writeable:
            return False
        if not isinstance(owner, mmap.mmap):  # A tensor, for one, hides what it lies in.
            return any(extent_of(whole)[0] in addresses for addresses in self._named)
        if owner not in _have_files:
            _have_files[owner] = any(extent_of(whole)[0] in each.addresses for each in self._maps)
        return _have_files[owner]


def large_read_only_map(array: Array) -> mmap.mmap | None:
    """The one that holds the array. It may be far larger than memory, so nothing should read all of it."""
    if array.flags.writeable or not isinstance(owner := owner_of(array), mmap.mmap):
        return None
    return owner if len(owner) >= _LARGE_MAP_BYTES and memoryview(owner).readonly else None


class Region(NamedTuple):
    start: int
    """Its address in the caller, or 0 if it is gathered from a sparse view."""
    nbytes: int
    array: Array
    """It begins there. This keeps the memory alive."""
    offset: int = 0
    """Its place in the buffer that it travels in."""
    footprints: list[Footprint] | None = None
    """Those of its arrays, if they leave gaps."""

    def buffer(self) -> Buffer:
        """With the zeros before it."""
        if self.footprints:
            return Gapped(self.footprints, range(self.start - self.offset, self.start + self.nbytes))
        return concatenated([np.asarray(self.read())], [self.offset])

    def read(self) -> memoryview:
        array = self.array
        if not self.start:
            return ArrayForm.of(array).bytes_of(array).data
        if self.footprints:
            return memory_of(self._replace(offset=0).buffer())
        if array.flags.forc and array.nbytes == self.nbytes:
            return array.ravel("K").view(np.uint8).data
        return as_strided(byte_at(self.start, array), (self.nbytes,), (1,)).data


class ArrayLayout:
    """Where the arrays of one pickle go. It reads no memory until `read` is called."""

    def __init__(self, arrays: Sequence[tuple[Array, Any]], *sent: "SentMemory", kept: Sequence[int] = ()) -> None:
        """An array that lies inside what was `sent` refers to that region by a negative number.

        `kept` are the lowest addresses of arrays that may outlive the job in a worker, which so needs its own copy.
        """
        self._are_held = have_other_references(arrays, 0)
        self.arrays, self._are_buffers = [each for each, _ in arrays], [order is None for _, order in arrays]
        self.rows = np.zeros(len(arrays), _ROW)
        self.sizes = [0]
        """Of each region that travels. The first packs the small ones."""
        self.files: list[Location] = []
        """The regions that are a file's writable memory map."""
        self.overlapping: list[Location] = []
        """The regions that several arrays use, or several elements of one."""
        self.gapped: dict[int, list[Footprint]] = {}
        """By its address in the caller, what each region with gaps holds."""
        self._lone: list[Array] = []
        self._lone_offsets: Array = np.zeros(0, np.int64)
        self._small: list[Region] = []
        self._large: list[Region] = []
        self._strides: dict[int, Index] = {}
        self._kept, self._maps = set(kept), WritableMaps()
        self.copied: set[int] = set()
        """The regions that hold those arrays."""
        if arrays:
            self._lay_out(sent)

    @property
    def places(self) -> list[Location]:
        hows: list[Index | int] = []
        for array, count in runs_of(self.arrays) if self.arrays else ():
            hows += [array.strides] * count
        for index in itertools.compress(itertools.count(), self._are_buffers):
            hows[index] = self.arrays[index].nbytes
        for index, strides in self._strides.items():
            hows[index] = strides
        return [*zip(self.rows["number"].tolist(), self.rows["offset"].tolist(), hows, strict=True)]

    @property
    def streamed(self) -> list[int]:
        """The regions in which every array of this pickle is a stream's."""
        if not (ids := ids_of_streamed_arrays()) or ids.isdisjoint(map(id, self.arrays)):
            return []
        are_streams = np.array([id(each) in ids for each in self.arrays])
        return sorted({*self.rows["number"][are_streams].tolist()} - {*self.rows["number"][~are_streams].tolist()})

    def read(self) -> list[Buffer]:
        small = [*self._lone, *(np.asarray(region.read()) for region in self._small)]
        offsets = np.append(self._lone_offsets, np.array([region.offset for region in self._small], np.int64))
        large = map(Region.buffer, self._large)
        return [concatenated(small, offsets, self.sizes[0]) if small else memoryview(b""), *large]

    def _lay_out(self, sent: Sequence["SentMemory"]) -> None:
        """Small contiguous arrays that overlap nothing can be millions, so they are placed all at once."""
        arrays, rows = self.arrays, self.rows
        _, sizes, flags, _ = (described := describe(arrays)).T
        lows, highs, firsts = extents_of(arrays, described)
        rows["low"], rows["high"], rows["is_writable"] = lows, highs, flags & _WRITABLE
        # Where a copy that pickling has made lies is chance, and must not change the bytes that are sent.
        self._shifts = np.where(self._are_held | (flags & _OWNS_DATA == 0), lows % ALIGNMENT, 0)
        new = np.arange(len(arrays))
        for each in filter(lambda each: len(each.starts), sent):
            at = np.searchsorted(each.starts, lows[new], "right") - 1
            inside = (at >= 0) & (highs[new] <= each.stops[at])
            for place in np.flatnonzero(inside).tolist() if each.gapped else ():
                inside[place] = each.holds(int(each.starts[at[place]]), arrays[new[place]])
            found, at, new = new[inside], at[inside], new[~inside]
            rows["number"][found], rows["offset"][found] = -1 - each.numbers[at], firsts[found] + each.shifts[at]
        groups = overlap_groups(lows[new], highs[new])
        is_lone = (np.bincount(groups)[groups] == 1) & (sizes[new] < LARGE_BYTES) & (flags[new] & _C_CONTIGUOUS > 0)
        bases = [*map(attrgetter("base"), arrays)]
        owners = {type(owner_of(each)) for each in dict(zip(map(id, bases), bases, strict=True)).values()}
        if any(issubclass(kind, mmap.mmap) for kind in owners):
            is_lone[:] = False
        elif owners - {np.ndarray, type(None)}:
            is_lone[is_lone] = [not self._maps.hold(arrays[index]) for index in new[is_lone].tolist()]
        if self._kept:
            is_lone &= ~np.isin(lows[new], list(self._kept))
        if len(lone := new[is_lone]):
            room = _room_for(sizes[lone])
            self._lone_offsets = _shifted(np.cumsum(room) - room, self._shifts[lone])
            rows["offset"][lone] = rows["home_offset"][lone] = self._lone_offsets
            rows["home"][lone], rows["home_bytes"][lone], rows["cost"][lone] = lows[lone], sizes[lone], sizes[lone]
            self._lone, self.sizes[0] = [arrays[index] for index in lone.tolist()], int(room.sum())
        # Regions follow the pickle's order and not the addresses, so that unchanged inputs give the same bytes.
        members: dict[int, list[tuple[int, int, int, int]]] = {}
        rest = new[~is_lone]
        extents = zip(lows[rest].tolist(), highs[rest].tolist(), firsts[rest].tolist(), rest.tolist(), strict=True)
        for group, extent in zip(groups[~is_lone].tolist(), extents, strict=True):
            members.setdefault(group, []).append(extent)
        for each_group in members.values():
            self._add(sorted(each_group))

    def _add(self, group: list[tuple[int, int, int, int]]) -> None:
        members = [self.arrays[extent[3]] for extent in group]
        start, stop = group[0][0], max(extent[1] for extent in group)
        is_sparse = stop - start > 2 * sum(array.nbytes for array in members)
        is_kept = not self._kept.isdisjoint(extent[0] for extent in group)
        if not is_sparse or (len(group) > 1 and any_share_memory(members)):
            nbytes, shift = stop - start, int(self._shifts[group[0][3]])
            footprints = [] if all(each.flags.forc for each in members) else [*map(Footprint.of, members)]
            if footprints and have_gaps(footprints):
                self.gapped[start] = footprints
            region = Region(start, nbytes, members[0], footprints=self.gapped.get(start))
            number, offset = self._new_region(region, shift, is_kept)
            if len(group) > 1 or (members[0].nbytes > nbytes and members[0].flags.writeable):
                self.overlapping.append((number, offset, nbytes))
            for (low, high, first, index), array in zip(group, members, strict=True):
                home = start, offset, nbytes, nbytes * (index == group[0][3])
                self.rows[index] = low, high, number, offset + first - start, *home, array.flags.writeable
            return
        for (low, high, _, index), array in zip(group, members, strict=True):
            _, _, self._strides[index], before, nbytes, shift = ArrayForm.of(array)
            number, offset = self._new_region(Region(0, nbytes, array), shift, is_kept)
            self.rows[index] = low, high, number, offset + before, 0, offset, nbytes, nbytes, array.flags.writeable

    def _new_region(self, region: Region, shift: int, is_kept: bool) -> tuple[int, int]:
        nbytes, array = region.nbytes, region.array
        if is_kept and nbytes <= MOST_KEPT_BYTES:
            self.copied.add(len(self.sizes))
        if nbytes >= LARGE_BYTES or is_kept:
            place = len(self.sizes), shift
            self.sizes.append(shift + nbytes)
        else:
            place = 0, _shifted(self.sizes[0], shift)
            self.sizes[0] += _room_for(nbytes)
        (self._large if place[0] else self._small).append(region._replace(offset=place[1]))
        if array.base is not None and self._maps.hold(array):
            self.files.append((*place, nbytes))
        return place


def _room_for(nbytes: Any) -> Any:
    """It is the same at any alignment, so that a new array in the place of one moves no other."""
    return nbytes + ALIGNMENT - 1


def _shifted(start: Any, shift: Any) -> Any:
    return start + (shift - start) % ALIGNMENT


class SentMemory:
    """The memory that a part of the job has taken to every node, by address."""

    def __init__(self, layout: ArrayLayout, first_number: int) -> None:
        self._alive = layout.arrays  # Otherwise their addresses could be used again.
        rows = layout.rows[(layout.rows["cost"] > 0) & (layout.rows["home"] > 0)]
        rows = rows[np.argsort(rows["home"])]
        self.starts, self.stops = rows["home"], rows["home"] + rows["home_bytes"]
        self.numbers, self.shifts = first_number + rows["number"], rows["home_offset"] - rows["home"]
        self.gapped = layout.gapped

    def holds(self, start: int, array: Array) -> bool:
        """Whether the region at that address has the elements of an array that lies within its bounds."""
        return start not in self.gapped or any(each.contains(Footprint.of(array)) for each in self.gapped[start])


def memory_between(start: int, stop: int, array: Array) -> Array:
    """The bytes at those addresses. `array` must keep them alive."""
    return np.asarray(Region(start, stop - start, array).read())


def runs_of(arrays: list[Array]) -> list[tuple[Array, int]]:
    """The first of each run of arrays that differ only in their addresses, and how many it has."""
    starts = np.flatnonzero(describe(arrays)[:, 3]).tolist()
    return [(arrays[start], stop - start) for start, stop in itertools.pairwise([*starts, len(arrays)])]


def buffers_at(places: list[Location], memory: Callable[[int], memoryview]) -> list[Any]:
    """What the pickle loads in place of its arrays and buffers."""
    return [
        memory(number)[offset : offset + how] if isinstance(how, int) else (memory(number), offset, how)
        for number, offset, how in places
    ]


def array_at(buffer: tuple[memoryview, int, Index], form: tuple[Any, Index, bool]) -> Array:
    dtype, shape, writable = form
    array: Array = np.ndarray(shape, dtype, *buffer)
    if not writable:
        array.flags.writeable = False
    return array
