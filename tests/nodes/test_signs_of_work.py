"""What shows a node that a worker has not hung."""

import os
import signal
import subprocess

from tests.memory.gauge import wait_until
from treefold._node.footprint import activity, signs_of_work
from treefold._supervision.orphans import unmark


def test_a_workers_orphans_count_and_its_tracer_does_not():
    with subprocess.Popen(["sleep", "600"]) as worker, subprocess.Popen("yes", stdout=subprocess.DEVNULL) as other:
        try:
            worker.send_signal(signal.SIGSTOP)
            os.waitpid(worker.pid, os.WUNTRACED)
            wait_until(lambda: signs_of_work(worker.pid, [other.pid]) > activity(worker.pid))
            unmark(other.pid)
            assert signs_of_work(worker.pid, [other.pid]) == activity(worker.pid)
        finally:
            worker.kill()
            other.kill()
