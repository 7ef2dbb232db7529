"""A node keeps a call's inputs from one stage to the next, and no longer than the call needs them."""

import pytest

from treefold._core.blocks import DIGEST_BYTES, all_block_sizes
from treefold._core.form import Form
from treefold._core.messages import Admit, End, Goodbye, Names, Orders, Ping, RetryPlan, Stage
from treefold._core.node.commands import Discard, Spill, StartTask
from treefold._core.node.holds import BETWEEN_STAGES_S
from treefold._core.node.scheduler import Scheduler
from treefold._core.timings import ABSENCE_S

GB = 10**9


class Node:
    """It has room for one model. A job's first letter names its driver, its call and its model."""

    def __init__(self):
        self.scheduler, self.now, self.dropped, self.spilled = Scheduler(2, 10 * GB), 0.0, set(), set()
        self.has_a_full_disk = False

    def submit(self, job, *, is_stage=False, place=0.0, model_bytes=6 * GB):
        blocks = range(len(all_block_sizes([model_bytes])))
        self.hear(
            job[0],
            Admit(job, 10, [model_bytes], 0, 0, 0, b"", stage=Stage(job[0], (0, 10)) if is_stage else None),
            Names(job, 0, b"".join(f"{job[0]} {block}".encode().ljust(DIGEST_BYTES) for block in blocks)),
            Orders(job, 1, [], [], None, RetryPlan(), None, place=place),
        )

    def hear(self, driver, *messages):
        for message in messages:
            self.scheduler.heard(driver, message, self.now)
        for _ in range(3):
            self.now += 0.1
            for command in self.scheduler.decide(self.now):
                if isinstance(command, Discard):
                    self.dropped |= {chr(digest[0]) for digest, _ in command.blocks}
                elif isinstance(command, Spill) and self.has_a_full_disk:
                    self.scheduler.ledger.unspill([], command.blocks)
                    self.scheduler.spilled(is_refused=True)
                elif isinstance(command, Spill):
                    self.spilled |= {chr(digest[0]) for digest, _ in command.blocks}
                    self.scheduler.spilled()
            for job in self.scheduler.jobs:
                self.scheduler.inputs_ready(job, self.now)

    def admitted(self):
        return {job.id for job in self.scheduler.jobs.values() if job.admitted}


@pytest.fixture
def node():
    node = Node()
    node.submit("a1", is_stage=True)
    node.submit("b1")
    assert node.admitted() == {"a1"}
    return node


def test_a_later_stage_passes_a_job_that_waits_for_the_calls_memory(node):
    node.submit("a2", is_stage=True)
    assert node.admitted() == {"a1", "a2"}


def test_a_later_stage_is_admitted_outside_its_users_share(node):
    node.submit("c1", model_bytes=100)
    node.submit("d1", model_bytes=100)
    node.submit("a2", is_stage=True, place=0.99)
    assert "a2" in node.admitted()


def test_inputs_stay_between_stages(node):
    node.hear("a", End("a1"), Ping(["a"]))
    assert node.admitted() == set()
    node.submit("a2", is_stage=True)
    assert (node.admitted(), node.dropped, node.spilled) == ({"a2"}, set(), set())


@pytest.mark.parametrize("message", [Ping([]), Goodbye()], ids=str)
def test_the_next_job_gets_the_memory_once_no_stage_follows(node, message):
    node.hear("a", End("a1"))
    node.hear("a", message)
    assert (node.admitted(), node.dropped, node.spilled) == ({"b1"}, {"a"}, set())
    assert node.scheduler.ledger.pinned_bytes == 6 * GB


def rest(node):
    node.hear("a", End("a1"))
    node.now += BETWEEN_STAGES_S
    node.scheduler.heard("b", Ping(["b1"]), node.now)
    node.hear("a", Ping(["a"]))


def test_inputs_go_to_disk_if_the_next_stage_is_long_in_coming_and_then_serve_it(node):
    rest(node)
    assert (node.admitted(), node.dropped, node.spilled) == ({"b1"}, set(), {"a"})
    node.submit("a2", is_stage=True)
    assert (node.admitted(), node.dropped) == ({"a2", "b1"}, set())


def test_a_full_disk_costs_a_resting_call_its_inputs_and_holds_up_no_job(node):
    node.has_a_full_disk = True
    rest(node)
    assert (node.admitted(), node.dropped) == ({"b1"}, {"a"})


def test_a_silent_callers_inputs_go_to_disk_and_serve_its_next_stage(node):
    node.now += ABSENCE_S + 1
    node.hear("b", Ping(["b1"]))
    assert node.admitted() == {"a1", "b1"}
    node.hear("a", End("a1"))
    node.submit("a2", is_stage=True)
    assert (node.admitted(), node.dropped, node.spilled) == ({"a2", "b1"}, set(), {"a"})


def test_an_ended_calls_inputs_count_until_the_idle_worker_that_kept_them_has_gone():
    node = Node()
    scheduler = node.scheduler
    node.submit("a1", is_stage=True)
    scheduler.heard("a", Orders("a1", 2, [(0, 1)], [], None, RetryPlan(), None), node.now)
    (run,) = (command for command in scheduler.decide(node.now) if isinstance(command, StartTask))
    scheduler.task_done(run.task, run.worker, Form(8), 1.0, node.now)
    node.hear("a", End("a1"), Ping([]))
    node.submit("b1")
    assert scheduler.workers.all[run.worker].ending and not (node.admitted() or node.dropped)
    scheduler.worker_exited(run.worker, None, "ended", node.now)
    node.hear("b")
    assert node.admitted() == {"b1"}
