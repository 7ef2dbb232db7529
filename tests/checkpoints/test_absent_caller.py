"""Nodes go on while the caller is away, and it still learns of every file that they have read."""

import signal

from tests.memory.gauge import wait_until

JOB = """
import operator, os, signal, sys, time
from pathlib import Path
import treefold

def migrate(shot):
    time.sleep(0.1)
    Path(f"mapped/{shot}").touch()
    return int(Path(f"shots/{shot}").read_text())

def pause_once(progress):
    if progress.items_saved >= 16 and sys.argv[1:]:
        sys.argv.pop()
        os.kill(os.getpid(), signal.SIGSTOP)

print(treefold.map_reduce(migrate, operator.add, range(256), checkpoint="saved", progress=pause_once))
"""


def test_a_file_that_was_read_while_the_caller_was_paused_is_an_input(tmp_path, start_script, run_script):
    (tmp_path / "job.py").write_text(JOB)
    for folder in ("shots", "mapped"):
        (tmp_path / folder).mkdir()
    for shot in range(256):
        (tmp_path / f"shots/{shot}").write_text("1")
    script = start_script("pause")
    wait_until((tmp_path / "mapped/255").exists)
    script.send_signal(signal.SIGCONT)
    assert script.communicate()[0] == "256\n"
    (tmp_path / "shots/255").write_text("2")
    assert run_script()[0] == "257\n"
