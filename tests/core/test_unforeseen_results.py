"""A job's first tasks begin before the size of its results is known."""

from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, End, Orders, RetryPlan
from treefold._engine.core.node.commands import EndWorker, Place, StartTask
from treefold._engine.core.node.dispatch import RESULT_WAIT_S
from treefold._engine.core.node.scheduler import Scheduler

MB = 10**6


def first_wave(workers):
    """A 1 GB node, whose workers each hold a result of 100 MB."""
    node = Scheduler(workers, 1000 * MB)
    node.heard("driver", Admit("job", 64, [], 0, 0, 0, b""), 0)
    node.heard("driver", Orders("job", 1, [(0, 64)], [], None, RetryPlan(), None), 0)
    node.decide(0)
    node.inputs_ready("job", 0)
    runs = [command for command in node.decide(0) if isinstance(command, StartTask)]
    for run in runs * 40:
        node.measured(run.worker, 100 * MB)
    return node, runs


def test_results_wait_for_memory_and_none_goes_to_disk():
    node, runs = first_wave(6)
    places = [node.place_result(run.worker, 100 * MB) for run in runs]
    assert places == [False] * 2 + [None] * 4
    tasks, stored = {run.worker: run.task for run in runs}, [run.worker for run in runs[:2]]
    for _ in range(20):
        while stored:
            node.task_done(tasks.pop(worker := stored.pop()), worker, Form(100 * MB, b"sum", 100 * MB), 1, 1)
        for command in node.decide(1):
            match command:
                case Place(_, worker, nbytes):
                    assert node.place_result(worker, nbytes) is False
                    stored.append(worker)
                case EndWorker(worker):
                    assert worker not in tasks
                    node.worker_exited(worker, None, "ended", 1)
                case StartTask(task, None):
                    node.task_done(task, None, Form(100 * MB, b"sum", 100 * MB), 0, 1)
    assert not tasks


def test_a_result_does_not_wait_for_ever_beside_a_long_task():
    node, runs = first_wave(8)
    assert node.place_result(runs[0].worker, 100 * MB) is None
    assert not any(isinstance(command, Place) for command in node.decide(1))
    assert Place(runs[0].task, runs[0].worker, 100 * MB) in node.decide(1 + RESULT_WAIT_S)
    assert node.place_result(runs[0].worker, 100 * MB) is True


def test_a_result_that_comes_after_its_job_has_ended_is_neither_foreseen_nor_placed():
    node, (run,) = first_wave(1)
    assert node.is_foreseen(run.worker, 0)
    node.heard("driver", End("job"), 1)
    assert not node.is_foreseen(run.worker, MB)
    assert node.place_result(run.worker, MB) is None
