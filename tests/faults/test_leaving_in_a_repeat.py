"""A node leaves while items are mapped again to judge a write to a work array."""

import fcntl
import operator
import time

import numpy as np
import pytest
from traced_job import wait_until

import treefold


@pytest.mark.parametrize("leaver", [0, -1])
def test_no_item_runs_twice_at_once(new_stage, leaver):
    def run(cluster, trace):
        work = np.zeros(1000)

        def fn(item):
            with open(trace.folder / f"{item}.lock", "a") as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    trace.note("overlap")
                is_a_repeat = trace.has(f"began {item}")
                trace.note(f"began {item}")
                if is_a_repeat:
                    trace.note_work("repeated", item)
                    wait_until(lambda: trace.has("gate"))
                time.sleep(0.7)
            work[:] = item + 1
            return work.sum()

        job = cluster.submit(fn, operator.add, range(4))
        return job.exception(), job.report

    stage = new_stage(3, workers=1)
    stage.call = stage.cluster.submit(run, stage.trace)
    stage.wait_for(lambda: stage.trace.read("repeated"))
    stage.cluster.processes[stage.others(stage.trace.read("repeated")[0][0])[leaver]].terminate()
    stage.trace.note("gate")
    error, report = stage.call.result()
    assert isinstance(error, treefold.ImpureFunction)
    assert not stage.trace.has("overlap") or any("silent" in node.note for node in report.nodes)
