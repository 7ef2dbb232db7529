"""Nodes go on while the caller is away, and it still learns of every file that they have read."""

import fcntl
import signal

import psutil

from tests.memory.gauge import wait_until

JOB = """
import fcntl, operator, signal, sys, time
from pathlib import Path
import treefold
from treefold._engine.core.job.unattended import Unattended

def migrate(shot):
    if shot < 16:
        time.sleep(0.2)  # A job that looks short is not shared out.
    else:
        with open("gate") as gate:
            fcntl.flock(gate, fcntl.LOCK_SH)
    value = int(Path(f"shots/{shot}").read_text())
    Path(f"__pycache__/{shot}").touch()  # Only a cache takes a mark while the caller is paused.
    return value

def pause_once(self, member, status, heard=Unattended.heard):
    '''When a node has acknowledged a share with the last item, which no later orders take away.'''
    heard(self, member, status)
    shares = [orders.unattended for orders, _ in member.ordered.in_force]
    if shares and all(share and share[-1][1] == 256 for share in shares) and sys.argv[1:]:
        sys.argv.pop()
        signal.raise_signal(signal.SIGSTOP)

Unattended.heard = pause_once
print(treefold.map_reduce(migrate, operator.add, range(256), checkpoint="saved"))
"""


def test_a_file_that_was_read_while_the_caller_was_paused_is_an_input(tmp_path, start_script, run_script):
    (tmp_path / "job.py").write_text(JOB)
    for folder in ("shots", "__pycache__"):
        (tmp_path / folder).mkdir()
    for shot in range(256):
        (tmp_path / f"shots/{shot}").write_text("1")
    with open(tmp_path / "gate", "w") as gate:
        fcntl.flock(gate, fcntl.LOCK_EX)
        script = start_script("pause")
        wait_until(lambda: psutil.Process(script.pid).status() == psutil.STATUS_STOPPED)
    wait_until((tmp_path / "__pycache__/255").exists)
    script.send_signal(signal.SIGCONT)
    assert script.communicate()[0] == "256\n"
    (tmp_path / "shots/255").write_text("2")
    printed, said = run_script()
    assert printed == "257\n" and "shots/255" in said
