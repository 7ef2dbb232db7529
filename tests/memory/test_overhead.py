"""What a node's own processes take beyond their allowance displaces what nothing is using."""

import ctypes
import os
import re
from pathlib import Path

import numpy as np
import pytest

from tests.memory.gauge import MB, AlteredNode, WatchedNode, wait_until
from treefold._engine.core.node.ledger import usable_bytes

MEMORY, WORKERS = 600 * MB, 8
MADV_POPULATE_WRITE = 23
GROW = """
def grow():
    global ballast
    with open({path!r}) as pipe:
        ballast = b"x" * 200_000_000
threading.Thread(target=grow, daemon=True).start()
"""


def fill_the_cache(node):
    nbytes = usable_bytes(MEMORY) - node.status()["memory_used_bytes"] - 40 * MB
    model = np.random.default_rng(0).integers(1 << 62, size=nbytes // 8)
    assert node.cluster.map_reduce(lambda item: model[item], max, [7]) == model[7]


def copy_what_was_inherited(folder):
    """As a worker does over many jobs. That changes none of its counters."""
    mappings = r"^(\w+)-(\w+) rw-p.*\nSize: +(\d+)(?:.*\n)+?Anonymous: +(\d+)"
    for start, stop, size, anonymous in re.findall(mappings, Path("/proc/self/smaps").read_text(), re.MULTILINE):
        if 2 * int(anonymous) > int(size):
            place = ctypes.c_void_p(int(start, 16)), ctypes.c_size_t(int(stop, 16) - int(start, 16))
            ctypes.CDLL(None).madvise(*place, MADV_POPULATE_WRITE)
    (folder / str(os.getpid())).touch()
    return wait_until(lambda: len(os.listdir(folder)) >= WORKERS)


@pytest.mark.timeout(120)
def test_the_nodes_own_growth_is_made_up_for(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with AlteredNode(GROW.format(path=str(pipe)), workers=1, memory=MEMORY) as node:
        fill_the_cache(node)
        cached = node.status()["cache_bytes"]
        assert cached > 300 * MB
        pipe.write_text("")
        wait_until(lambda: node.status()["cache_bytes"] < cached - 100 * MB and node.memory_bytes() <= MEMORY)
        assert node.status()["cache_bytes"] > 100 * MB


@pytest.mark.timeout(120)
def test_the_pages_that_workers_have_copied_are_made_up_for(tmp_path):
    with WatchedNode(WORKERS, MEMORY) as node:
        node.cluster.map_reduce(copy_what_was_inherited, max, [tmp_path] * WORKERS)
        fill_the_cache(node)
        wait_until(lambda: node.memory_bytes() <= MEMORY)
