"""A thread of fn's that outlives its task cannot take the worker's next message."""

import contextlib
import operator
import os
import signal
import threading

import treefold
from treefold._engine.supervision.protocol import CLOSE_FILES
from treefold._shipping.pack.questions import Variable


def test_a_thread_that_asks_the_caller_as_its_task_ends(one_worker):
    def fn(item):
        def read_variables():
            for count in range(30):
                os.environ.get(f"setting {item} {count}")
                has_asked.set()

        has_asked = threading.Event()
        threading.Thread(target=read_variables, daemon=True).start()
        has_asked.wait()
        return {os.getpid()}

    for first in range(0, 200, 4):
        assert len(one_worker.map_reduce(fn, operator.or_, range(first, first + 4), timeout=60)) == 1


def test_and_one_that_asks_just_as_another_calls_task_begins():
    def leave_questions(_):
        worker, question = signal.getsignal(CLOSE_FILES).__self__, Variable("GAIN")
        folder, job = worker._folder, worker._job

        def ask_and_begin(suppress=contextlib.suppress):
            del folder.begin_task
            worker._ask_for_the_task(question)
            with suppress(LookupError):  # This one has waited for its turn since the earlier call.
                worker._ask(job, question)
            return folder.begin_task()

        folder.begin_task = ask_and_begin
        return os.getpid()

    with treefold.Cluster.local(1, 1) as cluster:
        worker = cluster.map_reduce(leave_questions, max, [0])
        assert cluster.map_reduce(lambda _: os.getpid(), max, [0], retries=0) == worker
