"""Who has a node's GPUs, and what a node expects a job's items to need."""

from collections import Counter

import pytest

from tests.core.test_sharing_a_node import GB, Node
from treefold._engine.core.messages import End, Ping
from treefold._engine.core.node.gpus import GPU_TURN_S


class GpuNode(Node):
    def workers(self):
        return self.scheduler.workers.all

    def devices(self):
        return sorted(self.workers()[run.worker].gpus for run in self.runs if run.worker)

    def run_for(self, seconds, users):
        """Each task takes a second. Gives the jobs of the maps that ran in each."""
        return ["".join(sorted(self.settle(1, alive=users).elements())) for _ in range(int(seconds))]


@pytest.mark.parametrize(
    ("cores", "gpus", "each", "devices"),
    [
        (32, 3, 1, [(0,), (1,), (2,)]),
        (32, 5, 2, [(0, 1), (2, 3)]),
        (32, 2, 0.5, [(0,), (0,), (1,), (1,)]),
        (32, 1, 0.4, [(0,)] * 2),
        (32, 1, 0.1, [(0,)] * 10),
        (32, 1, 1 / 3, [(0,)] * 3),
        (2, 2, 0.25, [(0,), (1,)]),
        (2, 2, 0, [(), ()]),
    ],
)
def test_workers_fill_the_devices_evenly(cores, gpus, each, devices):
    node = GpuNode(cores, gpus=gpus)
    node.submit("a", "a", gpus=each)
    node.settle()
    assert node.devices() == devices
    assert len(node.workers()) == len(devices)


def test_a_job_without_gpus_gets_the_other_cores():
    node = GpuNode(8, gpus=1)
    for job, gpus in (("a", 1), ("b", 1), ("c", 0)):
        node.submit(job, "user", gpus=gpus)
    assert node.settle() == Counter(a=1, c=7)


@pytest.mark.parametrize(("first", "second", "runs"), [(1, 1, "aabb"), (1, 2, "aab"), (0.5, 1, "aaaabb")])
def test_two_jobs_come_to_share_equally_and_then_keep_their_workers(first, second, runs):
    node = GpuNode(32, gpus=4)
    node.submit("a", "a", gpus=first)
    node.settle()
    node.submit("b", "b", gpus=second)
    node.run_for(3, "ab")
    workers = set(node.workers())
    assert set(node.run_for(2 * GPU_TURN_S, "ab")) == {runs}
    assert set(node.workers()) == workers


def test_two_jobs_take_long_turns_at_one_device():
    node = GpuNode(32, gpus=1)
    for job in "ab":
        node.submit(job, job, gpus=1)
    turn = int(GPU_TURN_S)
    assert "".join(node.run_for(3 * turn - 1, "ab")) == "a" * (turn - 1) + "b" * turn + "a" * turn


@pytest.mark.parametrize(("priority", "runs"), [(1, "bb"), (-1, "aa")])
def test_the_higher_priority_gets_every_device_as_items_end(priority, runs):
    node = GpuNode(32, gpus=2)
    node.submit("a", "a", gpus=1)
    node.settle()
    node.submit("b", "b", gpus=1, priority=priority)
    assert set(node.run_for(2 * GPU_TURN_S, "ab")) == {runs}


def after_a_job():
    node = GpuNode(32, gpus=1)
    node.submit("first", "a", gpus=1, count=2)
    node.settle()
    node.scheduler.heard("a", End("first"), node.now)
    return node, *node.workers()


@pytest.mark.parametrize(("user", "is_kept"), [("a", True), ("b", False)])
def test_an_idle_worker_serves_its_callers_next_job_or_makes_way_at_once(user, is_kept):
    node, worker = after_a_job()
    node.submit("second", user, gpus=1)
    node.decide()
    assert [run.worker == worker for run in node.runs] == [is_kept]


def test_a_worker_with_no_job_gives_its_device_back_to_the_machine():
    node, worker = after_a_job()
    for seconds, workers in ((GPU_TURN_S / 2, [worker]), (GPU_TURN_S / 2, [])):
        node.now += seconds
        node.scheduler.heard("a", Ping([]), node.now)
        node.decide()
        assert [*node.workers()] == workers


def call(node, job, worker_bytes, **options):
    """How many items run at once at the start, and after some have finished."""
    node.submit(job, "user", **options)
    node.decide()
    at_first = len(node.runs)
    for _ in range(12):
        for run in [run for run in node.runs if run.worker][:1]:
            node.scheduler.measured(run.worker, worker_bytes)
            node.finish(run)
    later = node.settle(0)[job]
    node.scheduler.heard("user", End(job), node.now)
    node.scheduler.workers.end_all(lambda worker: True)
    node.decide()
    node.runs.clear()
    return at_first, later


def test_a_node_starts_as_many_items_as_the_caller_or_the_last_call_says_will_fit():
    node = Node(8, memory=10 * GB)
    assert call(node, "declared", GB // 10, item_bytes=4 * GB, kind=1) == (2, 2)
    assert call(node, "first", 3 * GB, kind=2)[0] == 8
    assert call(node, "other code", GB // 10, kind=3) == (8, 8)
    assert call(node, "second", 3 * GB, kind=2) == (3, 3)
    assert call(node, "on small data", GB // 10, kind=2) == (3, 8)
    assert call(node, "again", GB // 10, kind=2) == (8, 8)
