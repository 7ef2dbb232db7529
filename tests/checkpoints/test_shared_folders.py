"""Nobody deletes another's saved work, and nobody resumes what was rejected or may be forged."""

import errno
import os
import sys
import time

import pytest

import treefold
from tests.checkpoints.test_saving import Disk, Driver, a_script_of_its_own, refusing  # noqa: F401
from treefold._engine.core import ranges
from treefold._stores.checkpoint.folder import GIVEN_UP_S, MOST_FINISHED, CheckpointFolder
from treefold._stores.checkpoint.script import script


@pytest.fixture
def run(tmp_path, monkeypatch):
    """A new process makes these calls. It gives those that resumed."""

    def run(command, calls):
        monkeypatch.setattr(sys, "argv", command.split())
        monkeypatch.setattr(sys, "orig_argv", command.split())
        script.forget()
        script.begin_call()
        script.is_cut_short, script._main, resumed = False, None, ""
        for name in calls:
            (driver := Driver(tmp_path, name=name)).finish_the_rest()
            script.finished.add(driver.work.path)
            resumed += name * (ranges.size(driver.resumed) == 100)
        return resumed

    return run


def test_a_script_that_ends_leaves_the_calls_that_a_later_one_has_resumed(run):
    run("invert.py 8", "abcdefgh")
    short = vars(script).copy()
    assert run("invert.py 12", "abcdefghi") == "abcdefgh"
    vars(script).update(short)
    script.end()
    assert run("invert.py 12", "abcdefghij") == "abcdefghi"


@pytest.mark.parametrize(
    ("command", "calls", "days_later", "is_needed"),
    [
        ("invert.py 12", "abcdefgh", 0, False),
        ("invert.py 12", "abcdefghi", 0, False),
        ("invert.py 14", "abcdefghi", 0, True),
        ("invert.py 8", "abcdefgh", 0, True),
        ("invert.py 12", "abcdefgx", 0, True),
        ("other.py", "abcdefghi", 0, True),
        ("other.py", "abcdefghi", GIVEN_UP_S / 86400 + 1, False),
    ],
)
def test_a_killed_runs_calls_are_needed_until_its_restart_ends(run, tmp_path, command, calls, days_later, is_needed):
    run("invert.py 12", "abcdefgh")
    for claim in tmp_path.glob("*/needed-by-*"):
        os.utime(claim, (time.time() - days_later * 86400,) * 2)
    run(command, calls)
    script.end()
    assert len(CheckpointFolder(tmp_path).entries()) == (len({*"abcdefgh", *calls}) if is_needed else MOST_FINISHED)


def test_another_builds_entry_is_never_rewritten(run, tmp_path, monkeypatch):
    with monkeypatch.context() as patches:
        patches.setattr("treefold._stores.checkpoint.work.this_build", str, raising=False)
        run("invert.py", "a")
    (entry,) = tmp_path.glob("job-*")
    (entry / "outputs").write_text("what that build reads")
    before = {path: path.read_bytes() for path in entry.iterdir()}
    assert run("invert.py", "abcdefgh") == ""
    assert {path: path.read_bytes() for path in entry.iterdir()} == before


def test_an_entry_that_another_account_could_have_written_is_not_resumed(tmp_path):
    (theirs := Driver(tmp_path)).finish((0, 64)).die()
    for index in theirs.work.path.glob("*.index"):
        index.chmod(0o666)
    assert treefold.read_checkpoint(tmp_path).items == range(64)
    own = Driver(tmp_path)
    assert own.resumed == [] and theirs.work.path.name in own.said[0]
    own.finish((0, 8)).die()
    assert treefold.read_checkpoint(tmp_path).items == range(8) and [*theirs.work.path.glob("*.value")]


@pytest.mark.parametrize("fault", ["nothing can be removed", "the job has moved", "a power cut"])
def test_a_rejected_save_is_never_used(tmp_path, monkeypatch, fault):
    def fail(*_, **__):
        raise OSError(errno.EIO, "down")

    with monkeypatch.context() as patches:
        disk = Disk(folder := tmp_path / "saved", patches)
        driver = Driver(folder).finish((0, 8))
        if fault == "the job has moved":
            (driver.work.path / "lock").unlink()
            driver.finish((8, 16))
        elif fault == "nothing can be removed":
            patches.setattr(os, "unlink", fail)
        driver.work.void()
    disk._held.close()
    for path, data in disk._files_in(tmp_path) if fault == "a power cut" else ():
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)
    assert Driver(folder).resumed == []


def test_a_rejection_that_cannot_be_written_is_an_error(tmp_path, monkeypatch):
    driver = Driver(tmp_path).finish((0, 8))
    driver.die()
    refusing(monkeypatch, "void")
    with pytest.raises(OSError, match=driver.work.path.name):
        driver.work.void()
