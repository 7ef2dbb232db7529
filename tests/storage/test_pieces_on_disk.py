"""A storing round checks a spilled piece part by part, and uses no byte that it has not checked."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from treefold._engine.core.grid import Box
from treefold._engine.core.messages import Traffic
from treefold._engine.node.arena import Storage
from treefold._engine.node.disk import PART_BYTES, BadReadBack
from treefold._engine.node.storing_round import StoringRound
from treefold._engine.partials.fused import Flat, FusedValue
from treefold._engine.partials.layout import ArrayLeaf, Layout, places_of
from treefold._engine.partials.operations import Operation
from treefold._engine.partials.runs import Runs, rows_of_box
from treefold._engine.partials.sides import Side

SPAN, SHAPE, WINDOW = (0, 1), (100_000, 100), (100_000, 10)


@pytest.fixture
def spilled():
    """A piece whose two tables, two arrays and side each fill several parts."""
    layout = Layout(0, (), (ArrayLeaf(Operation("add"), "f", SHAPE),) * 2)
    runs = Runs(rows_of_box(WINDOW, SHAPE), np.arange(np.prod(WINDOW), dtype="f"))
    side = Side(SPAN, b"", memoryview(bytes(3 * PART_BYTES)))
    value = FusedValue(
        [Flat(layout, memoryview(places_of(layout).prefix), [runs] * 2, [True] * 2, [side])], [SPAN], b""
    )
    with ThreadPoolExecutor(1) as chores:
        storage = Storage(1 << 30, chores, for_values=True)
        value.write_into((original := storage.allocate_value(value.form.nbytes, on_disk=False)).view)
        piece = storage.copy_to_disk(original)
        assert bytes(piece.view) == bytes(original.view)
        yield piece


def read(piece, rows, arrays):
    storing = StoringRound("job", None, {SPAN: 1}, {1: piece}, None, None, Traffic(), None, None)
    for array in arrays:
        for row in range(0, rows, 10_000):
            storing._runs(SPAN, array, Box((row, 0), (10_000, SHAPE[1])), lambda: None)


def test_damage_to_any_part_is_found(spilled):
    read(spilled, SHAPE[0], [0, 1])
    for at in spilled.on_disk.parts:
        spilled.view[at] ^= 1
        with pytest.raises(BadReadBack):
            read(spilled, SHAPE[0], [0, 1])
        spilled.view[at] ^= 1


def test_each_part_is_read_once_and_only_when_a_box_needs_it(spilled, monkeypatch):
    offsets, pread = [], os.pread
    monkeypatch.setattr(os, "pread", lambda fd, nbytes, at: offsets.append(at) or pread(fd, nbytes, at))
    read(spilled, 10_000, [0])
    assert len(offsets) < len(spilled.on_disk.parts)
    offsets.clear()
    read(spilled, SHAPE[0], [0, 1])
    assert len(offsets) == len(set(offsets)) == len(spilled.on_disk.parts)
