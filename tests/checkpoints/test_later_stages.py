"""A resumed call neither hides nor undoes what a killed run's later calls did."""

import shutil
import signal

import pytest

from tests.checkpoints.test_killed_scripts import are_idle
from tests.memory.gauge import wait_until

STAGES = """
import operator, os, pathlib, sys
import treefold

def prepare(shot):
    pathlib.Path(f"work/input{shot}").write_text("input")
    return os.mkdir(f"work/todo{shot}") or 0

def solve(shot):
    pathlib.Path(f"work/image{shot}").write_text("image")
    return os.rmdir(f"work/todo{shot}") or 0

treefold.map_reduce(prepare, operator.add, range(2), checkpoint="saved", ignore_files=sys.argv[1:])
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
    assert not printed and f"left in {tmp_path}/work/todo0" in said, said
    printed, said = start_script("work/todo*", SKIPS=skips).communicate()
    assert printed == "image0 image1 input0 input1\n", said


MARKS = """
import operator, os, time
import treefold

def mark(shot):
    while shot == 31 and not os.path.exists("go"):
        time.sleep(0.01)
    STEP
    return 1

def watch(progress):
    if progress.items_saved and not os.path.exists("go"):
        os.kill(os.getpid(), 9)

print(treefold.map_reduce(mark, operator.add, range(32), checkpoint="saved", progress=watch))
"""
MAKES = "os.makedirs(f'done/{shot}', exist_ok=True)"
STEPS = {
    "a marker": MAKES,
    "a work folder": MAKES + "; open(it := f'done/{shot}/part', 'w').close(); os.remove(it)",
    "a hidden one": MAKES.replace("done/", "done/."),
}


@pytest.mark.parametrize("step", STEPS)
def test_an_unfinished_call_misses_its_saved_items_markers_and_no_other_empty_folder(
    start_script, nodes, tmp_path, step
):
    (tmp_path / "done").mkdir()
    (tmp_path / "job.py").write_text(MARKS.replace("STEP", STEPS[step]))
    start_script().communicate()
    wait_until(lambda: are_idle(nodes))  # The old job would make the folder again.
    (tmp_path / "done").rename(tmp_path / "away")
    (tmp_path / "done").mkdir()
    (tmp_path / "go").touch()
    printed, said = start_script().communicate()
    if step != "a work folder":
        assert not printed and f"left in {tmp_path}/done/" in said, said
        shutil.copytree(tmp_path / "away", tmp_path / "done", dirs_exist_ok=True)
        printed, said = start_script().communicate()
    assert printed == "32\n" and "resuming with" in said, said
