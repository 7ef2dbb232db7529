"""After a resumed round, a script's listings are those of an uninterrupted run."""

import pytest

ROUNDS = """
import glob, operator, os, pathlib, sys, treefold
from os import listdir

def pick(shot):
    pathlib.Path(path := PATH).parent.mkdir(exist_ok=True)
    pathlib.Path(path).write_text("pick")
    if step == 2 and "dies" in listdir("flags"):
        raise ZeroDivisionError
    return 0

for step in range(3):
    treefold.map_reduce(pick, operator.add, range(4), checkpoint="saved")
    walked = sum(len(names) for folder, _, names in os.walk(".") if "picks" in folder)
    listed = sum(len(listdir(each)) for each in listdir() if "picks" in each)
    counts = {len(glob.glob("picks*/*")), len([*pathlib.Path().glob("picks*/*")]), walked, listed}
    print(*counts, len(glob.glob("picks*")), treefold.last_report().items_resumed)
"""


@pytest.mark.parametrize(("path", "folders"), [("picks/{step}-{shot}", "111"), ("picks{step}/{shot}", "123")])
def test_neither_a_saved_round_nor_the_killed_one_shows_early(tmp_path, start_script, run_script, path, folders):
    (tmp_path / "job.py").write_text(ROUNDS.replace("PATH", f"f{path!r}"))
    (tmp_path / "flags/dies").mkdir(parents=True)
    said = (first := start_script()).communicate()[1]
    assert "ZeroDivisionError" in said, f"status {first.returncode}: {said}"
    (tmp_path / "flags/dies").rmdir()
    assert run_script()[0] == "4 {} 4\n8 {} 4\n12 {} 0\n".format(*folders)


BESIDE = """
import operator, os, pathlib, shutil, sys, treefold

for step in range(2):
    pick = lambda shot: pathlib.Path(f"picks/{step}").write_text("pick")
    treefold.map_reduce(pick, operator.add, range(1), checkpoint="saved")
    if os.path.exists("picks/the users"):
        print(*sorted(os.listdir("picks")), sep=",")
        sys.exit(shutil.rmtree("picks"))
ENDING
"""


@pytest.mark.parametrize(
    ("ending", "edit", "listed"),
    [("os._exit(0)", "", "0"), ("os._exit(0)", "pass", "0,1"), ("sys.exit()", "", "0,1"), ("", "", "0,1")],
)
def test_only_a_killed_run_of_the_same_script_has_later_files(tmp_path, run_script, ending, edit, listed):
    (tmp_path / "picks").mkdir()
    (tmp_path / "job.py").write_text(script := BESIDE.replace("ENDING", ending))
    run_script()
    (tmp_path / "picks/the users").touch()
    (tmp_path / "job.py").write_text(script + edit)
    assert run_script()[0] == f"{listed},the users\n"
