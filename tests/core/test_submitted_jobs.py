"""In the simulator, a caller's submitted models leave one at a time, and a fault in one holds up no other."""

from dataclasses import replace

import pytest

from simulator.scenario import FIRST_WITH_SUBMIT, MB, Fault, JobSpec, NodeSpec, Scenario
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from treefold._errors import JobTimeout


def play(*faults, is_submitted=True, **second):
    """Three jobs, whose models take a second each on a link. Gives the time and the outcome of each one's end."""
    job = JobSpec(8, [0.2 * n for n in range(9)], [1000, 16 * MB], 1000, is_submitted=is_submitted)
    jobs = [job, replace(job, model=1, **second), replace(job, model=2)]
    ends = {}

    class Watched(World):
        def job_ended(self, run, outcome):
            ends[run.id] = self.clock.now, outcome
            super().job_ended(run, outcome)

    Watched(Scenario(0, [NodeSpec(2, 4000 * MB)] * 4, jobs, 16 * MB, faults=[*faults], heal_at=60)).play()
    return zip(*(ends[job] for job in sorted(ends)), strict=True)


@pytest.mark.parametrize("first", range(FIRST_WITH_SUBMIT, FIRST_WITH_SUBMIT + 20, 10))
def test_seeds_keep_every_promise(first):
    assert [failure for seed in range(first, first + 10) if (failure := try_seed(seed))] == []


def test_each_job_maps_while_the_next_model_travels():
    (first, second, third), _ = play()
    at_once, _ = play(is_submitted=False)
    assert first < 1.6 and 0.9 < second - first < 1.2 and 0.9 < third - second < 1.2
    assert min(at_once) > 2.5


@pytest.mark.parametrize("kind", ["kill", "power_off", "pause", "isolate"])
@pytest.mark.parametrize("nodes", [(0,), (0, 1, 2, 3)])
def test_nodes_are_lost_while_jobs_wait_behind_a_broadcast(kind, nodes):
    ends, outcomes = play(Fault(kind, "start", 0.5, 5.0, nodes, 0))
    assert max(ends) < 15 and all(isinstance(each, set) for each in outcomes)


def test_a_waiting_job_times_out_or_is_cancelled_at_once():
    (_, timed_out, cancelled), outcomes = play(Fault("cancel", "start", 0.5, None, (0,), 2), timeout_s=0.3)
    assert isinstance(outcomes[1], JobTimeout) and timed_out < 0.5 and cancelled < 0.6


def test_a_wait_behind_a_model_that_stands_still_is_caught(monkeypatch):
    monkeypatch.setattr("treefold._engine.core.job.uplink.MOST_IDLE_S", 60)
    with pytest.raises(Violation, match="needless wait"):
        play(Fault("pause", "start", 0.5, 5.0, (0, 1, 2, 3), 0))
