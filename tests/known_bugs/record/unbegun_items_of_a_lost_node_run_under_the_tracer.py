"""Items that a killed node never began run on the survivor about as fast as the survivor's own.

Each reads 300 traces from a file and writes a small one. --control: the node is not killed.
"""

import operator
import os
import resource
import statistics
import tempfile
import time

import _record_nodes as rig

import treefold

ITEMS, TRACES = 1024, 300
survey, folder = os.path.abspath("survey.bin"), os.path.abspath(tempfile.mkdtemp(prefix="gathers", dir="."))
with open(survey, "wb") as file:
    file.write(bytes(1000 * TRACES))


def migrate(shot):
    was_begun = os.path.exists(output := f"{folder}/{shot}")
    open(output, "w").close()
    time.sleep(0.02)
    began, switches = time.perf_counter(), resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    with open(survey, "rb", buffering=0) as traces:
        total = sum(len(traces.read(1000)) for _ in range(TRACES))
    with open(output, "w") as gather:
        gather.write(str(total))
    switches = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - switches
    return [(shot, was_begun, time.perf_counter() - began, switches)]


nodes = [rig.Node(name, workers=2) for name in "ab"]
with treefold.Cluster([node.address for node in nodes], min_nodes=2) as cluster:
    job = cluster.submit(migrate, operator.add, range(ITEMS), timeout=180)
    assert rig.wait_for(lambda: len(os.listdir(folder)) > 100, 60)
    if not rig.CONTROL:
        nodes[1].kill()
    rows = job.result()
    halves = [[row for row in half if not row[1]] for half in (rows[: ITEMS // 2], rows[ITEMS // 2 :])]
    quick_ms, slow_ms = sorted(1000 * statistics.median(row[2] for row in half) for half in halves)
    stops = max(statistics.median(row[3] for row in half) for half in halves)
    rig.verdict(
        stops < TRACES and slow_ms < 5 * quick_ms,
        f"first attempts' I/O took {quick_ms:.1f} ms in one half of the items, and {slow_ms:.1f} ms in the other",
    )
