"""A caller whose loop lags counts a paused node lost before it has heard the other nodes finish 24 waves of items."""

import ctypes
import time

import _record_nodes as rig

import treefold

NODES, WORKERS, WAVES, MOST_WAVES, HOLD_US = 24, 48, 100, 24, 200_000
seen = {}


def fn(i):
    time.sleep(0.5)
    return i


def hold_the_gil():
    """It stands for the work of hearing a thousand nodes."""
    sleep = ctypes.PyDLL(None).usleep
    while "noticed" not in seen:
        sleep(HOLD_US)


def progress(now):
    if now.items_done and "busy" not in seen:
        seen["busy"] = rig.CONTROL or rig.background(hold_the_gil)
    if "paused" not in seen and now.items_done > 20 * WORKERS:
        others[-1].pause()
        seen["paused"] = time.monotonic(), now.items_done
    if now.nodes_lost:
        seen.setdefault("noticed", (time.monotonic(), now.items_done))
        seen["lost"] = max(seen.get("lost", 0), now.nodes_lost)


first = rig.Node(0, workers=WORKERS // NODES)
others = [rig.Node(number, join=first, workers=WORKERS // NODES) for number in range(1, NODES)]
cluster = treefold.Cluster([node.address for node in [first, *others]], min_nodes=NODES, connect_timeout=90)
cluster.map_reduce(fn, treefold.add, range(WORKERS), timeout=60)  # It starts the workers.
total = cluster.map_reduce(fn, treefold.add, range(count := WAVES * WORKERS), progress=progress, timeout=140)
seconds, items = (then - before for before, then in zip(seen["paused"], seen["noticed"], strict=True))
rig.verdict(
    total == sum(range(count)) and seen["lost"] == 1 and items < MOST_WAVES * WORKERS,
    f"{seen['lost']} lost, the first after {seconds:.1f} s and {items / WORKERS:.0f} waves; the sum is {total}",
)
