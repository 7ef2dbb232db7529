"""A restart with nothing changed resumes, and a checkpoint takes nothing else from its script."""

import functools
import gc
import operator
import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest

import treefold
from tests.checkpoints.test_what_resumed_items_left import call, restart  # noqa: F401
from treefold._guards.evidence.states import BYTES, PENDING, Use
from treefold._python.main_frame import MainFrame
from treefold._stores.checkpoint import contents
from treefold._stores.checkpoint.folder import CheckpointFolder
from treefold._stores.out.file_marks import FileMark
from treefold._stores.out.locks import Lock

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("command", "resumes"),
    [
        ('cp model "$TMPDIR/copy"', True),
        ("test -f model && cat model; true", False),  # Nothing shows which fields a shell goes by.
        ("if [ model -nt / ]; then echo; fi; cat model", False),
        (". ./compare; cat model", False),
        ("cat compare | sh; cat model", False),
        ("stat -c %Y model; cat model", False),
    ],
)
def test_a_programs_look_at_a_file_that_it_then_reads_is_no_use_of_its_times(call, command, resumes):
    def fn(shot):
        return len(subprocess.check_output(command, shell=True))

    Path("compare").write_text("if [ model -nt / ]; then echo; fi")
    for run in range(2):
        Path("model").write_text("the same")
        os.utime("model", (run, run))
        assert call(fn)[1] == (run and resumes)
        restart()


PLOTS = """
import operator, treefold, matplotlib.font_manager
def shoot(shot):
    import matplotlib.font_manager
    return shot
treefold.map_reduce(shoot, operator.add, range(4), checkpoint="saved")
print(treefold.last_report().items_resumed)
"""


def run_by_itself(folder, script, **variables):
    (folder / "job.py").write_text(script)
    kept = {name: value for name, value in os.environ.items() if not name.startswith(("XDG_", "MPL"))}
    command = [sys.executable, "-m", "treefold", "run", "--workers", "1", "job.py"]
    return subprocess.run(command, cwd=folder, env=kept | variables, capture_output=True, text=True)


def test_a_new_machines_list_of_fonts_is_no_change(tmp_path):
    pytest.importorskip("matplotlib")
    for resumed in "04":
        (home := tmp_path / "home").mkdir()
        done = run_by_itself(tmp_path, PLOTS, HOME=str(home), PYTHONHASHSEED=resumed)
        assert done.stdout.split() == [resumed], done.stderr
        home.rename(tmp_path / f"gone{resumed}")


def test_another_node_digests_a_file_whose_mount_hangs_on_the_first(monkeypatch):
    def states_on_nodes(uses, most_nodes):
        return [{PENDING} if most_nodes else {PENDING, "digest"}]

    monkeypatch.setattr(contents, "_PATIENCE_S", 1)
    assert contents.FileContents(states_on_nodes).now([model := Use(BYTES, "/model", "1 2 3")]) == {model: "digest"}


@pytest.mark.parametrize("step", ["__init__", "new_entry"])
def test_a_folder_that_hangs_does_not_outlast_the_timeout(cluster, tmp_path, monkeypatch, step):
    def hang(*_):
        is_back.wait(60)
        raise ZeroDivisionError

    is_back = threading.Event()
    monkeypatch.setattr(CheckpointFolder, step, hang)
    with pytest.raises(treefold.JobTimeout, match="the checkpoint's folder"):
        cluster.map_reduce(abs, operator.add, range(4), checkpoint=tmp_path, timeout=0.5)
    is_back.set()


ASKED_WHERE_IT_IS = """
import faulthandler, operator, os, signal, sys, treefold
if CHAINS:
    signal.signal(signal.SIGUSR1, lambda *_: os.write(2, b"the script's handler"))
faulthandler.register(signal.SIGUSR1, all_threads=False, chain=CHAINS)
treefold.map_reduce(lambda pid: os.kill(pid, signal.SIGUSR1), max, [os.getpid()], checkpoint="saved")
signal.raise_signal(signal.SIGUSR1)
print("finished")
"""


@pytest.mark.parametrize("chains", [False, True])
def test_a_signal_handler_in_c_runs_during_a_call_and_after_it(tmp_path, chains):
    done = run_by_itself(tmp_path, ASKED_WHERE_IT_IS.replace("CHAINS", str(chains)))
    counts = [done.stderr.count(each) for each in ("most recent call first", "the script's handler")]
    assert (done.stdout, counts) == ("finished\n", [2, 2 * chains]), done.stderr


def test_the_mark_that_out_leaves_beside_a_file_is_no_change_of_its_folder(call):
    def fn(shot):
        return len([*Path("survey").glob("*.sgy")])

    os.mkdir("survey")
    Path("survey/image.h5").touch()
    call(fn)
    restart()
    (mark := FileMark(os.path.abspath("survey/image.h5"), "image", "the image", Lock(), is_needed=True)).place()
    mark.let_go()
    assert os.listdir("survey") and call(fn) == (0, True)


def test_a_link_may_lead_to_the_temporary_folder(tmp_path):
    (tmp_path / "disk/me").mkdir(parents=True)
    (tmp_path / "scratch").symlink_to("disk")
    for resumed in "04":
        done = run_by_itself(tmp_path, PLOTS.replace("matplotlib.font_manager", "os"), TMPDIR=f"{tmp_path}/scratch/me")
        assert done.stdout.split() == [resumed], done.stderr


def test_no_thread_can_turn_the_collector_on_as_the_main_frame_is_taken(monkeypatch):
    """Python 3.11 could then deadlock. The profiler runs wherever another thread could."""
    states = {}
    notes = map(states.setdefault, ["is on"], iter(gc.isenabled, None))
    with monkeypatch.context() as patch:
        patch.setattr(sys, "_current_frames", functools.partial(dict.fromkeys, notes))
        sys.setprofile(lambda *_: gc.enable())
        try:
            MainFrame()
        finally:
            sys.setprofile(None)
    assert states == {"is on": False} and gc.isenabled()
