"""Jobs whose workers are groups of ranks: each takes all its cores at once, and one item at a time."""

from dataclasses import replace

import pytest

from simulator.scenario import FIRST_WITH_DEPARTURES, FIRST_WITH_IMAP, draw
from simulator.world import World
from treefold._engine.core.node.workers import WorkerTable


def with_groups(job, ranks):
    is_refused = job.on_error is not None or job.gpus_per_worker or (job.sections and job.sections.cadence)
    return job if is_refused or job.count > 120 else replace(job, ranks=ranks, threads=ranks)


@pytest.mark.parametrize("first", [0, FIRST_WITH_DEPARTURES, FIRST_WITH_IMAP])
def test_seeds_keep_every_promise_when_workers_are_groups(first, monkeypatch):
    def assign(table, worker, job, task, now):
        others = [each for each in table.working_for(job) if each.task.id in job.folding.running]
        assert not job.admit.ranks or len(others) < job.folding.slots, "a merge has started a further group"
        plain_assign(table, worker, job, task, now)

    groups, plain_assign = 0, WorkerTable.assign
    monkeypatch.setattr(WorkerTable, "assign", assign)
    for seed in range(first, first + (4 if first == FIRST_WITH_IMAP else 12)):
        jobs = [with_groups(job, 2 + (seed + number) % 3) for number, job in enumerate(draw(seed).jobs)]
        if any(job.ranks for job in jobs):
            World(replace(draw(seed), jobs=jobs)).play()
            groups += 1
    assert groups
