"""A thread of fn's that outlives its task cannot take the worker's next message."""

import operator
import os
import threading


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
