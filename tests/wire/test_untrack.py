"""The caller hides statuses from the garbage collector."""

import gc
import sys

import msgspec

from treefold._engine.core.messages import Work
from treefold._native.kernels import untrack


def test_plain_data_is_hidden_and_still_freed_and_other_objects_are_left_alone():
    cycle = {}
    cycle["itself"], marker = cycle, object()
    before = sys.getrefcount(marker)
    root = [work := Work(sound=[(marker, [])]), cycle]
    untrack(root, msgspec.Struct)
    assert not any(map(gc.is_tracked, (root, work, work.sound, work.sound[0], work.sound[0][1])))
    assert gc.is_tracked(cycle)
    del cycle
    gc.collect()
    assert root[1]["itself"] is root[1]
    del root, work
    assert sys.getrefcount(marker) == before
