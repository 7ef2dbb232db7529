"""A resumed call neither hides nor undoes what a killed run's later calls did."""

import signal

import pytest

STAGES = """
import operator, os, pathlib
import treefold

def prepare(shot):
    pathlib.Path(f"work/input{shot}").write_text("input")
    return os.mkdir(f"work/todo{shot}") or 0

def solve(shot):
    pathlib.Path(f"work/image{shot}").write_text("image")
    return os.rmdir(f"work/todo{shot}") or 0

treefold.map_reduce(prepare, operator.add, range(2), checkpoint="saved")
if not os.environ.get("SKIPS"):
    treefold.map_reduce(solve, operator.add, range(2), checkpoint="saved")
if os.environ.get("DIES"):
    os.kill(os.getpid(), 9)
print(*sorted(os.listdir("work")))
"""


@pytest.mark.parametrize("skips", ["", "1"])
def test_a_restart_finds_its_folders_as_the_killed_run_left_them(start_script, tmp_path, skips):
    (tmp_path / "work").mkdir()
    (tmp_path / "job.py").write_text(STAGES)
    (first := start_script(DIES="1")).communicate()
    assert first.returncode == -signal.SIGKILL
    printed, said = start_script(SKIPS=skips).communicate()
    assert printed == "image0 image1 input0 input1\n", said
