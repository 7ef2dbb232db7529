"""A repeated call of trivial items does not wake every worker."""

import pytest

from treefold._engine.core.form import NOT_CHECKED, Checking, Form
from treefold._engine.core.messages import Admit, End, Orders, RetryPlan
from treefold._engine.core.node.commands import StartTask, Stop
from treefold._engine.core.node.light_jobs import HOLD_S
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.node.sizing import TURN_S
from treefold._engine.core.tree import length

WORKERS = 32


def started(node, now):
    return [command for command in node.decide(now) if isinstance(command, StartTask)]


def begin(node, job, count=64, kind=0, now=0):
    node.heard("driver", Admit(job, count, [], 0, 0, 0, b"", kind=kind), now)
    node.heard("driver", Orders(job, 1, [(0, count)], [], None, RetryPlan(), None), now)
    node.decide(now)
    node.inputs_ready(job, now)
    return started(node, now)


def workers_used(node, job, item_s, checking=NOT_CHECKED):
    runs, used = begin(node, job), set()
    while runs:
        for run in runs:
            used.add(run.worker)
            node.task_done(
                run.task, run.worker, Form(100, is_a_number=True), item_s * length(run.task.span), 0, checking
            )
        runs = started(node, 0)
    assert [*node.jobs[job].folding.shelf.pieces] == [(0, 64)]
    node.heard("driver", End(job), 0)
    return len(used)


@pytest.fixture
def node():
    return Scheduler(WORKERS, 64 << 30)


@pytest.mark.parametrize(("item_s", "in_a_repeat"), [(1e-6, 1), (0.01, WORKERS)])
def test_a_repeat_uses_only_the_workers_that_pay(node, item_s, in_a_repeat):
    assert [workers_used(node, job, item_s) for job in "abc"] == [WORKERS, in_a_repeat, in_a_repeat]


@pytest.mark.parametrize("other", [{"kind": 1}, {"count": 10**7}])
def test_other_code_and_many_items_get_all_workers_at_once(node, other):
    workers_used(node, "first", 1e-6)
    assert len(begin(node, "second", **other)) == WORKERS


def test_after_a_wrong_guess_the_others_join_and_no_wait_is_put_down_to_memory(node):
    workers_used(node, "first", 1e-6)
    assert len(begin(node, "slow", now=1)) == 1
    assert node.held_s(1) == pytest.approx(HOLD_S)
    assert len(started(node, 1 + HOLD_S)) == WORKERS - 1
    assert node.jobs["slow"].folding.work.for_memory_s == 0


def test_and_if_one_worker_was_given_all_items_it_hands_back_the_rest_after_a_turn(node):
    workers_used(node, "first", 1e-6, Checking(may_have_written=False))
    (run,) = begin(node, "slow", now=1)
    assert run.task.span == (0, 64)
    assert Stop(run.task, run.worker) in node.decide(1 + TURN_S)
    node.task_stopped(run.worker, 1)
    assert len(started(node, 1 + TURN_S)) == WORKERS - 1
