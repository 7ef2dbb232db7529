"""What shows a node that a worker has not hung."""

import operator
import os
import re
import time
from pathlib import Path

import pytest

import treefold


def test_the_tracer_of_an_idle_item_is_idle_too(tmp_path):
    def wakes_of_the_tracer(_):
        if not (tracer := int(re.search(r"TracerPid:\s+(\d+)", Path("/proc/self/status").read_text())[1])):
            return None
        with open(f"/proc/{tracer}/status", "rb") as status:
            counts = []
            while len(counts) < 10 and len(counts) == len({*counts}):
                time.sleep(1.5)
                counts.append(re.search(rb"\nvoluntary_ctxt_switches:\s+(\d+)", os.pread(status.fileno(), 9999, 0))[1])
        return counts

    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        counts = cluster.map_reduce(wakes_of_the_tracer, operator.add, [0], checkpoint=tmp_path / "saved")
    if counts is None:
        pytest.skip("workers cannot be traced here")
    assert counts[-1] == counts[-2]
