"""Expected: a node with room for two shards keeps to its --memory while it stages them, or the call is refused at
once.

The shards take 403 MB each and the node has 1 GB. With --control they take 34 MB.
"""

import threading
from pathlib import Path

import _storage_rig as rig
import numpy as np
import zarr

import treefold

SHAPE, SHARD, MEMORY = (184, 1024, 1024), (8 if rig.CONTROL else 96, 1024, 1024), 1_000_000_000


def migrate(line):
    return treefold.Window(np.random.default_rng(line).random((1, 1024, 1024), "f4"), (line, 0, 0), SHAPE)


def watch(pid):
    """Only the node's own process, and none of its pages that a file could take back."""
    while not ended.wait(0.005):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        seen.append(sum(1024 * int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "RssShmem"))))


image = zarr.create_array("image.zarr", shape=SHAPE, shards=SHARD, chunks=(8, 512, 512), dtype="f4")
ended, seen = threading.Event(), [0]
with rig.nodes(1, memory="1GB") as (node,):
    (watcher := threading.Thread(target=watch, args=[node.pid])).start()
    try:
        treefold.map_reduce(migrate, treefold.add, range(SHAPE[0]), out=image, timeout=200)
    except treefold.OutOfMemory:
        assert not rig.CONTROL
    finally:
        ended.set()
        watcher.join()
rig.verdict(max(seen) > 1.1 * MEMORY and f"a node of 1,000 MB took {max(seen) / 1e6:,.0f} MB")
