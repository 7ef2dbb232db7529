"""The pool of freed ranges."""

import os

from treefold._engine.node.arena import Arena
from treefold._system.threads import Threads

KB = 1 << 10


def test_the_smallest_freed_range_that_fits_is_reused_and_its_unused_end_counts_as_pooled():
    arena = Arena(0, 1, Threads(1, "chores"), on_disk=False, pooled=True)
    segments = {size: arena.allocate(size * KB) for size in (64, 256, 128)}
    extents = {size: segment.extent for size, segment in segments.items()}
    segments.clear()
    assert arena.trim(1 << 30) == 448 * KB
    reused = arena.allocate(96 * KB)
    assert (reused.extent[1], reused.is_fresh) == (extents[128][1], False)
    assert arena.trim(1 << 30) == (448 - 96) * KB
    assert arena.trim(0) == 0
    del reused
    assert arena.trim(1 << 30) == 96 * KB


def test_an_exact_pool_gives_a_range_only_to_one_who_overwrites_all_of_it():
    arena, size = Arena(0, 1, Threads(1, "chores"), on_disk=False, pooled=True, exact=True), 4096 * KB
    old = arena.allocate(size)
    old.view[:], still_mapped = b"x" * size, old.view[:1]
    del old
    assert (other := arena.allocate(size)).is_fresh
    del still_mapped
    assert arena.trim(1 << 30) == size
    assert not any(shorter := arena.allocate(size - 1).view) and len(shorter) < len(other.view)
    assert not arena.allocate(size).is_fresh


def test_settling_gives_back_what_was_freed_since_the_last_trim():
    arena, size = Arena(0, 1, Threads(1, "chores"), on_disk=False, pooled=True, exact=True), 4096 * KB
    segments = [arena.allocate(size) for _ in range(3)]
    for index in range(3):
        segments[index].view[:] = b"x" * size
    arena.trim(size)
    segments.clear()
    arena.settle()
    assert 512 * os.fstat(arena.files[0].fileno()).st_blocks == size
