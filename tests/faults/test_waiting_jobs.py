"""A node is lost while one job's model travels, and another job waits behind it in the caller."""

from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from traced_job import MB, Trace, TracedJob, wait_until

from treefold._driver.run import Run

FIRST, SECOND = TracedJob(model_bytes=8 * MB, items=16), TracedJob(model_bytes=8 * MB + 1, items=16)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_both_jobs_give_the_right_bits(new_stage, fault):
    def run_both(cluster, trace, first=FIRST, second=SECOND):
        """The first model stops after 1 MB, and counts as travelling, until the gate opens."""

        def count_and_wait(run, nbytes, count=Run._count_model):
            count(run, nbytes)
            if run.tally.model_sent > MB:
                trace.note("stopped")
                wait_until(lambda: trace.has("gate"))

        def submit(cluster, *arguments, **options):
            return cluster.submit(*arguments, **options).result()

        with (
            mock.patch.object(Run, "_count_model", count_and_wait),
            mock.patch.multiple("treefold._engine.core.job.uplink", LEAST_TRANSFER_S=0, MOST_IDLE_S=1e6),
            ThreadPoolExecutor() as pool,
        ):
            calls = [pool.submit(first.run, cluster, trace, call=submit)]
            wait_until(lambda: trace.has("stopped") or calls[0].done())
            calls.append(pool.submit(second.run, cluster, behind, call=submit))
            wait_until(lambda: cluster._session._submitted.waiting or any(call.done() for call in calls))
            trace.note("waiting")
            return [call.result()[0] for call in calls]

    stage = new_stage(nodes=3)
    (behind := Trace(stage.trace.folder / "behind")).folder.mkdir()
    stage.call = stage.cluster.submit(run_both, stage.trace)
    stage.wait_for(lambda: stage.trace.has("waiting"))
    getattr(stage, fault)(stage.hosts[1])
    stage.wait_for(lambda: stage.trace.has("missed"))
    assert not behind.has("started")
    stage.trace.note("gate")
    assert stage.call.result() == [FIRST.expected(), SECOND.expected()]
