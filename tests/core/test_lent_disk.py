"""An item finds the disk full, while a partial that has room in memory waits there."""

from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, Orders, RetryPlan
from treefold._engine.core.node.commands import Spill, StartTask
from treefold._engine.core.node.peak import Peak
from treefold._engine.core.node.scheduler import Scheduler

MB = 10**6


def decide(node, now):
    return [command for command in node.decide(now) if isinstance(command, Spill | StartTask)]


def at_the_second_item(monkeypatch):
    monkeypatch.setattr(Peak, "surplus_bytes", lambda *_: 1)
    node = Scheduler(1, 1000 * MB)
    node.heard("driver", Admit("job", 2, [], 0, 0, 0, b""), 0)
    node.heard("driver", Orders("job", 1, [(0, 2)], [], None, RetryPlan(), None), 0)
    node.decide(0)
    node.inputs_ready("job", 0)
    (run,) = decide(node, 0)
    node.place_result(run.worker, 100 * MB)
    node.task_done(run.task, run.worker, Form(100 * MB, b"sum", 100 * MB), 0.1, 0.1)
    assert decide(node, 0.1)[0].is_optional
    node.spilled()
    return node, *decide(node, 0.2)


def find_the_disk_full(node, run, now):
    node.found_a_full_disk(run.worker)
    node.task_raised(run.worker, 1, b"", "OSError", now)
    node.worker_exited(run.worker, None, "ended", now)


def test_it_runs_again_once_the_partial_is_back_and_only_a_second_failure_counts(monkeypatch):
    node, run = at_the_second_item(monkeypatch)
    backlog = node.jobs["job"].folding.backlog
    find_the_disk_full(node, run, 0.3)
    (spill,) = decide(node, 0.3)
    assert spill.is_reversed and node.ledger.value_bytes == 100 * MB
    assert not decide(node, 0.4)
    node.spilled()
    (run,) = decide(node, 0.5)
    assert run.task.span == (1, 2) and not backlog.failed
    find_the_disk_full(node, run, 0.6)
    assert backlog.failed


def test_a_partial_that_no_longer_fits_stays_on_disk(monkeypatch):
    node, run = at_the_second_item(monkeypatch)
    node.ledger.reserve("job", 700 * MB)
    find_the_disk_full(node, run, 0.3)
    (run,) = decide(node, 0.3)
    find_the_disk_full(node, run, 0.4)
    assert node.jobs["job"].folding.backlog.failed
