"""Checks a flat piece that is on disk part by part, as a round comes to each. So the disk reads it only once."""

from collections.abc import Callable

import numpy as np
from numpy.typing import ArrayLike

from treefold._engine.node.disk import PART_BYTES, OnDisk
from treefold._engine.partials.layout import Layout, places_of, prefix_bytes, read_index
from treefold._engine.partials.runs import Runs


class CheckedParts:
    def __init__(self, on_disk: OnDisk, piece: memoryview, on_headway: Callable[[], object]) -> None:
        """It checks at once all but the arrays' elements."""
        self._on_disk, self._are_checked = on_disk, np.zeros(len(on_disk.parts), bool)
        self._check([0], [1], on_headway)
        self._check([0], [prefix_bytes(piece)], on_headway)
        layout, _ = read_index(piece)
        arrays = [*zip(places_of(layout).arrays, layout.arrays, strict=True)] if isinstance(layout, Layout) else []
        self._elements_at = [start + leaf.table_bytes for start, leaf in arrays]
        ends = [start + leaf.nbytes for start, leaf in arrays]
        self._check([0, *ends], [*self._elements_at, len(piece)], on_headway)

    def check_runs(self, array: int, runs: Runs, on_headway: Callable[[], object]) -> None:
        (starts, stops, offsets), itemsize = runs.table, runs.elements.itemsize
        firsts = self._elements_at[array] + offsets * itemsize
        self._check(firsts, firsts + (stops - starts) * itemsize, on_headway)

    def _check(self, starts: ArrayLike, stops: ArrayLike, on_headway: Callable[[], object]) -> None:
        """These ranges of bytes."""
        bounds = np.array([np.asarray(starts) // PART_BYTES, -(-np.asarray(stops) // PART_BYTES)])
        are_new = np.diff(bounds, prepend=-1).any(axis=0)
        for first, stop in bounds[:, are_new].T.tolist():
            for number in range(first, stop):
                if not self._are_checked[number]:
                    self._on_disk.check_part(number)
                    self._are_checked[number] = True
                    on_headway()
