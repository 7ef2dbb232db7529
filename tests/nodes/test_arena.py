"""The pool of freed ranges."""

from treefold._node.arena import Arena
from treefold._node.threads import Threads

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
