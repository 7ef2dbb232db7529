"""A driver sends one large model at a time, and no job waits for one that is not being sent."""

import functools
from concurrent.futures import Future

import numpy as np
import pytest

import treefold
from treefold._driver.job_queue import JobQueue
from treefold._driver.run import Run
from treefold._engine.core.job.uplink import MOST_IDLE_S, Uplink
from treefold._engine.core.messages import Admit

MB = 10**6


def admit_of(job, nbytes, priority=0):
    return Admit(job, 1, [nbytes], 0, 0, 0, b"", priority=priority)


@pytest.mark.parametrize(
    ("first", "second", "priority", "waits"),
    [(50, 50, 0, True), (50, 50, -1, True), (50, 50, 1, False), (50, 5, 0, False), (5, 5, 0, False)],
)
def test_who_waits(first, second, priority, waits):
    (uplink := Uplink()).note_start(admit_of("a", first * MB), 100 * MB, 0.0)
    assert uplink.holds_up(admit_of("b", second * MB, priority), 0.1) == waits


def test_a_job_holds_up_others_only_while_it_sends():
    (uplink := Uplink()).note_start(admit_of("a", 50 * MB), MB, 0.0)
    other = admit_of("b", 50 * MB)
    uplink.note_sent("a", MB, 9.0)
    assert uplink.holds_up(other, 9.1)
    uplink.note_sent("a", MB, 9.0 + MOST_IDLE_S)
    assert not uplink.holds_up(other, 9.0 + MOST_IDLE_S)


def test_a_job_that_is_held_up_lets_others_pass_and_keeps_its_turn():
    queue, started = JobQueue(), []
    for job in "abc":
        queue.add(job, Future(), functools.partial(started.append, job), 0)
    queue.advance(3, lambda job: job != "b")
    queue.advance(3)
    assert started == ["b", "a", "c"]


def test_submitted_models_leave_in_turn_and_a_waiting_job_can_be_cancelled(monkeypatch):
    monkeypatch.setattr("treefold._engine.core.job.uplink.LEAST_TRANSFER_S", 0)
    monkeypatch.setattr("treefold._engine.core.job.uplink.MOST_IDLE_S", 60)
    make_run, overlaps = Run.__init__, []

    def note_overlap(run, job, *arguments, **options):
        overlaps.append(not job.done() and any(each.is_broadcasting for each in cluster._session.runs.values()))
        make_run(run, job, *arguments, **options)

    monkeypatch.setattr(Run, "__init__", note_overlap)
    models = [np.random.default_rng(seed).integers(1 << 60, size=MB) for seed in range(4)]
    with treefold.Cluster.local(2, 1, "1GB") as cluster:
        jobs = [cluster.submit(lambda i, model=model: int(model[i]), max, range(8)) for model in models]
        jobs.pop(2).cancel()
        del models[2]
        assert [job.result(30) for job in jobs] == [model[:8].max() for model in models]
    assert not any(overlaps)
