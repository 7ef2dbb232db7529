"""The decisions of `up --adapt`, against a batch system on virtual time."""

import itertools
import random
from math import inf

import pytest

from treefold._engine.core.adapting import Adapting, BatchJob, NodeUse
from treefold._engine.core.demand import Need, cores_wanted
from treefold._engine.core.timings import IDLE_NODE_S, UNHEARD_S


class Site:
    """A job starts after `wait_s` if a machine is free. Its node joins 5 s later, and takes 20 s to drain."""

    def __init__(self, least, most, machines=1000, wait_s=2, limit_s=inf, fate="joins"):
        self.adapting, self.numbers = Adapting(least, most, IDLE_NODE_S, None), itertools.count()
        self.machines, self.wait_s, self.limit_s, self.fate = machines, wait_s, limit_s, fate
        self.queued, self.started, self.drained, self.staying = {}, {}, {}, []
        self.now = self.submitted = self.timed_out = 0
        self.called_at = -inf
        self.suspended, self.fails = set(), lambda command: False
        """`fails` says whether one of Slurm's commands fails this time, or an order to drain is lost."""

    def run(self, seconds, items=0):
        """With a call that always has so many items left. Gives the number of working nodes in each second."""
        return [self._look(items) for _ in range(seconds)]

    def _look(self, items):
        self.now += 1
        self._schedule()
        joined = [job for job, at in self.started.items() if self.now >= at + 5 and self.fate == "joins"]
        joined = [job for job in joined if job not in self.suspended]
        self.staying = [job for job in joined if job not in self.drained]
        self.called_at = self.now if items else self.called_at
        busy, idle_s = {*self.staying[: -(-items // 32)]}, self.now - self.called_at
        nodes = {job: NodeUse(32, 0, job in busy, idle_s, job in self.drained) for job in joined}
        if self.fails("squeue"):
            return len(self.staying)
        batch = {
            job: BatchJob(True, self.limit_s, at + self.limit_s, job in self.suspended)
            for job, at in self.started.items()
        }
        calls = [Need(max(items - 32 * len(busy), 0), 1, 0)] * bool(items)
        changes = self.adapting.decide(batch | dict.fromkeys(self.queued, BatchJob()), nodes, calls, self.now)
        if changes.submit and self.fails("sbatch"):
            changes.submit = 0
            self.adapting.could_not_start(self.now)
        self.queued |= {f"{next(self.numbers):06}": self.now for _ in range(changes.submit)}
        self.submitted += changes.submit
        self.drained |= {job: self.now for job in changes.drain if not self.fails("drain")}
        if self.fails("scancel"):
            return len(self.staying)
        for job in changes.withdraw:
            del self.queued[job]
        for job in changes.unheard:
            del self.started[job]
        return len(self.staying)

    def _schedule(self):
        for job, at in [*self.started.items()]:
            is_late = self.now >= at + self.limit_s
            if is_late or self.now >= self.drained.get(job, inf) + 20 or self.fate == "fails":
                self.timed_out += is_late
                del self.started[job]
        for job, at in [*self.queued.items()]:
            if self.now >= at + self.wait_s and len(self.started) < self.machines:
                self.started[job] = self.now
                del self.queued[job]


def test_it_grows_to_the_most_within_seconds_and_shrinks_to_the_fewest():
    site = Site(2, 300)
    assert site.run(20, items=10**6)[-1] == site.submitted == 300
    counts = site.run(60)
    assert (counts[25], counts[-1], len(site.started), site.submitted) == (300, 2, 2, 300)


def test_a_short_call_of_many_items_starts_few_nodes():
    site = Site(1, 300)
    site.run(20), site.run(2, items=10**6), site.run(60)
    assert (site.submitted, len(site.started)) == (4, 1)


def test_once_it_knows_a_nodes_size_it_asks_only_for_what_the_items_need():
    site = Site(0, 300)
    site.run(60, items=100), site.run(60)
    first = site.submitted
    assert not site.started and site.run(60, items=100)[-1] == site.submitted - first == 4


def test_a_loop_of_calls_keeps_its_nodes_and_its_places_in_the_queue():
    site = Site(0, 8, machines=4)
    for _ in range(5):
        site.run(30, items=1000), site.run(10)
    assert (site.submitted, len(site.started), len(site.queued)) == (8, 4, 4)
    site.run(60)
    assert not site.started and not site.queued


@pytest.mark.parametrize(("machines", "fewest"), [(40, 20), (20, 10)])
def test_nodes_are_replaced_before_their_time_limit(machines, fewest):
    site = Site(0, 20, machines, limit_s=1800)
    assert min(site.run(6000, items=10**6)[30:]) == fewest and not site.timed_out


def test_jobs_that_fail_are_tried_less_and_less_often():
    site = Site(0, 300, fate="fails")
    site.run(3600, items=10**6)
    assert 10 < site.submitted < 200


def test_a_job_whose_node_never_answers_is_replaced():
    site = Site(1, 1, fate="hangs")
    site.run(int(UNHEARD_S) + 20)
    assert (site.submitted, len(site.started)) == (2, 1)


@pytest.mark.parametrize("seed", range(10))
def test_a_random_day_keeps_the_bounds_and_leaves_nothing_behind(seed):
    draw = random.Random(seed)
    least, most = draw.randrange(3), draw.randrange(3, 30)
    site = Site(least, most, draw.randrange(4, 60), draw.choice([1, 40, 200]), draw.choice([3600, inf]))
    for _ in range(30):
        site.run(draw.choice([3, 50, 1000]), items=draw.choice([0, 5, 200, 10**6]))
        assert len(site.staying) + len(site.queued) <= most * (1 if site.limit_s == inf else 2)
    assert site.run(300)[-1] == least and not site.timed_out


@pytest.mark.parametrize("machines", [2, 4, 7])
def test_nodes_hand_over_in_time_where_few_of_those_wanted_are_granted(machines):
    site = Site(0, 16, machines, limit_s=1800)
    assert min(site.run(6000, items=10**6)[30:]) >= machines // 2 and not site.timed_out


@pytest.mark.parametrize(("state", "after_s"), [(BatchJob(True, is_held=True), 1), (BatchJob(True), IDLE_NODE_S)])
def test_a_node_that_is_suspended_or_silent_gets_a_successor(state, after_s):
    adapting, calls = Adapting(0, 4, IDLE_NODE_S, 32), [Need(8, 1, 0)]
    assert not adapting.decide({"1": BatchJob(True)}, {"1": NodeUse(32, 0, True, 0, False)}, [], 0).submit
    assert adapting.decide({"1": state}, {}, calls, after_s).submit == 1


def test_a_site_that_holds_every_job_is_not_flooded():
    adapting, batch = Adapting(0, 4, IDLE_NODE_S, 32), {}
    for now in range(100):
        for _ in range(adapting.decide(batch, {}, [Need(10**6, 1, 0)], now).submit):
            batch[str(len(batch))] = BatchJob(is_held=True)
    assert len(batch) == 8


@pytest.mark.parametrize("command", ["squeue", "scancel", "drain"])
def test_a_command_that_fails_while_it_shrinks_is_made_good(command):
    site = Site(0, 4, machines=2)
    site.run(60, items=10**6)
    site.fails = lambda each: each == command
    site.run(100)
    site.fails = lambda each: False
    site.run(60)
    assert not site.started and not site.queued


def test_a_job_that_starts_as_slurm_comes_back_is_not_taken_for_silent():
    site = Site(1, 1, wait_s=UNHEARD_S + 10)
    site.run(5)
    site.fails = lambda command: True
    site.run(int(UNHEARD_S) + 5)
    site.fails = lambda command: False
    assert site.run(20)[-1] == site.submitted == 1


@pytest.mark.parametrize("seed", range(20))
def test_after_a_day_of_faults_it_gets_what_is_wanted_and_gives_all_back(seed):
    draw = random.Random(seed)
    most, quota = draw.randrange(2, 30), draw.randrange(2, 40)
    site = Site(0, most, quota, draw.choice([1, 40]), draw.choice([3600, inf]))
    for _ in range(20):
        site.fails = lambda command, share=draw.choice([0, 0.2, 0.9]): draw.random() < share  # noqa: B008
        site.suspended = {job for job in site.started if draw.random() < 0.2}
        site.machines = draw.randrange(quota + 1)
        site.run(draw.choice([3, 50, 400]), items=draw.choice([0, 5, 200, 10**6]))
        assert len(site.staying) + len(site.queued) <= 3 * most
    site.fails, site.suspended, site.machines = lambda command: False, set(), quota
    assert min(most, quota) in site.run(1500, items=10**6)[600:]
    site.timed_out = 0
    assert min(site.run(4000, items=10**6)) >= 1 and not site.timed_out
    site.run(300)
    assert not site.started and not site.queued


def test_a_node_that_cannot_serve_the_waiting_call_gets_a_successor_and_then_makes_room():
    adapting, calls = Adapting(0, 1, IDLE_NODE_S, 32), [Need(8, 1, 0, unfit=["cn1"])]
    batch, nodes = {"1": BatchJob(True)}, {"1": NodeUse(32, 0, False, 0, False, "cn1")}
    first = adapting.decide(batch, nodes, calls, 0)
    later = adapting.decide(batch | {"2": BatchJob()}, nodes, calls, IDLE_NODE_S)
    assert [(each.submit, each.drain, each.withdraw) for each in (first, later)] == [(1, [], []), (0, ["1"], [])]


@pytest.mark.parametrize(
    ("calls", "cores"),
    [
        ([Need(6, 2, 0)], 4),
        ([Need(6, 1, 0, unfit=["a"])], 2),
        ([Need(4, 1, 0), Need(4, 1, 0, unfit=["b"])], 0),
        ([Need(0, 1, 0, unfit=["a", "b"])], 1),
        ([Need(100, 1, 0, waits_for_its_loop=True)], 0),
    ],
)
def test_cores_are_wanted_only_for_items_that_could_begin_and_have_no_fit_node(calls, cores):
    assert cores_wanted(calls, {"a": 4, "b": 4}) == cores


@pytest.mark.parametrize(("least", "left"), [(0, 0), (1, 5)])
def test_held_jobs_are_withdrawn_after_the_last_call_unless_others_would_replace_them(least, left):
    adapting, batch, numbers = Adapting(least, 4, IDLE_NODE_S, 32), {}, itertools.count()
    for now in range(300):
        changes = adapting.decide(batch, {}, [Need(10**6, 1, 0)] * (now < 100), now)
        batch = {job: state for job, state in batch.items() if job not in changes.withdraw}
        batch |= {str(next(numbers)): BatchJob(is_held=True) for _ in range(changes.submit)}
        assert not changes.failed
    assert (len(batch), next(numbers)) == (left, 8)


def test_a_job_that_is_requeued_after_its_successor_has_started_is_withdrawn():
    adapting, calls, busy = Adapting(0, 1, IDLE_NODE_S, 32), [Need(1000, 1, 0)], NodeUse(32, 0, True, 0, False)
    adapting.decide({"1": BatchJob(True)}, {"1": busy}, calls, 0)
    assert adapting.decide({}, {}, calls, 1).submit == 1
    assert adapting.decide({"1": BatchJob(), "2": BatchJob(True)}, {"2": busy}, calls, 9).withdraw == ["1"]


@pytest.mark.parametrize("is_in_use", [True, False])
def test_a_last_node_that_leaves_with_values_gets_an_heir(is_in_use):
    leaving = {"1": NodeUse(32, 0, is_in_use, 99, is_leaving=True)}
    assert Adapting(0, 2, IDLE_NODE_S, None).decide({"1": BatchJob(True)}, leaving, [], 0).submit == is_in_use
