"""Matches the arrays of a flat result with their targets. What has none is gathered in memory, as a stored partial."""

from collections.abc import Callable, Iterator
from math import prod
from typing import Any

import msgspec
import numpy as np

from treefold._engine.core.grid import Box, Grid, grown
from treefold._engine.core.job.storing import PART_BYTES
from treefold._engine.partials.boxes import shaped
from treefold._engine.partials.flat import array_paths
from treefold._engine.partials.layout import Layout, add_flags, flags_of, places_of, read_index
from treefold._engine.partials.pickled import Codec
from treefold._stores.out.out import Out
from treefold._stores.out.target import Target
from treefold._values.arrays import Array, aligned


class Remainder:
    def __init__(self, out: Out, header: memoryview, codec: Codec, *, has_sides: bool) -> None:
        """`header` is that of any piece's dense form."""
        layout, _ = read_index(header)
        assert isinstance(layout, Layout)
        paths = [path[0] if has_sides else path for path in array_paths(layout, header, codec)]
        self.layout, wanted = layout, {each.path: each for each in out.wanted}
        self.paths = {path for path in paths if path in wanted}
        self.targets: dict[int, Target] = {}
        self.grids: list[Grid] = []
        arrays = []
        for number, (path, leaf) in enumerate(zip(paths, layout.arrays, strict=True)):
            if path in wanted:
                wanted[path].check(leaf.shape, np.dtype(leaf.code), "the result")
                self.targets[number] = target = out.targets[path]
                target.start_over(leaf.order)
                self.grids.append(target.grid)
                arrays.append(type(leaf)(leaf.operation, leaf.code, (0,)))
            else:
                cell = grown((1,) * len(leaf.shape), leaf.shape, out.box_bytes // leaf.itemsize, leaf.order)
                self.grids.append(Grid(leaf.shape, cell))
                arrays.append(leaf)
        self._places = places_of(msgspec.structs.replace(layout, arrays=tuple(arrays)))
        self.nbytes = self._places.nbytes

    def boxes_to_write(self) -> Iterator[tuple[int, int]]:
        """Even if no piece touches them."""
        for array, target in self.targets.items():
            yield from ((array, box) for box in range(0 if target.skips_zeros else len(target.grid)))

    def gather(self, array: int, box: Box, fetch: Callable[[Box], memoryview]) -> Array:
        """`fetch` gives the elements of a part of the box."""

        def numbers_of(part: Box) -> Array:
            return shaped(np.frombuffer(fetch(part), leaf.code), part.shape, leaf)

        leaf = self.layout.arrays[array]
        if prod(box.shape) <= (most := PART_BYTES // leaf.itemsize):
            numbers = numbers_of(box)
        else:
            numbers = np.empty(box.shape, leaf.code)
            for within, part in box.parts(grown((1,) * len(box.shape), box.shape, most, leaf.order)):
                numbers[within.slices] = numbers_of(part)
        return numbers

    def write_into(self, root: memoryview, header: memoryview, staged: dict[tuple[int, int], Any]) -> memoryview:
        """`root` is zero, and `header` is the sum's. Gives the room that is left for the sides."""
        places = self._places
        root[: len(places.prefix)] = places.prefix
        root[len(places.prefix) : places.scalars.stop] = header[len(places_of(self.layout).prefix) :]
        add_flags(root, flags_of(header))
        for target in self.targets.values():
            target.staged = {}
        for (array, number), receipt in staged.items():
            box, leaf = self.grids[array][number], self.layout.arrays[array]
            if array in self.targets:
                self.targets[array].staged[box] = receipt
            else:
                elements = np.frombuffer(root, leaf.code, leaf.nbytes // leaf.itemsize, places.arrays[array])
                shaped(elements, leaf.shape, leaf)[box.slices] = receipt
        return root[aligned(places.nbytes) :]
