"""`treefold.output`."""

import operator
import os
import signal
import subprocess
import sys

import pytest

import treefold
from tests.faults.test_leases import mark, until
from treefold._guards.evidence.signatures import signing_job


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(1, 2) as cluster:
        yield cluster


def contents(folder):
    return {each.name: each.read_text() for each in folder.iterdir()}


def write(path):
    with treefold.output(path) as temporary:
        subprocess.run(["sh", "-c", 'basename "$0" > "$0"', temporary], check=True)
    return 1


@pytest.mark.parametrize("how", ["loop", "serial", "map_reduce", "imap"])
def test_a_programs_file_gets_its_name_and_nothing_else_stays(cluster, folder, how):
    paths = [folder / f"{each}.sgy.gz" for each in ("x" * 240, *"abc")]
    run = {
        "loop": lambda: sum(map(write, paths)),
        "serial": lambda: treefold.serial_map_reduce(write, operator.add, paths),
        "map_reduce": lambda: cluster.map_reduce(write, operator.add, paths),
        "imap": lambda: sum(cluster.imap(write, map(str, paths))),
    }[how]
    assert run() == run() == 4
    assert contents(folder) == {each.name: f"{each.name}\n" for each in paths}


def test_the_file_is_on_disk_before_its_name_and_keeps_its_mode_and_links(folder, monkeypatch):
    (real := folder / "real").write_text("old")
    real.chmod(0o640), (folder / "link").symlink_to("real")
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append((os.fstat(fd).st_ino, real.read_text())))
    with treefold.output(folder / "link") as temporary:
        temporary.write_text("new")
    assert synced == [(real.stat().st_ino, "old"), (folder.stat().st_ino, "new")]
    assert (folder / "link").is_symlink() and real.stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize(
    ("block", "error"),
    [
        (lambda path: path.write_text("half") / 0, "division"),
        (lambda path: None, "has not written"),
        (lambda path: path.mkdir(), "a folder"),
        (lambda path: (path.touch(), path.with_suffix(".hdr").touch()), "shot.hdr"),
    ],
)
def test_a_block_that_fails_or_leaves_no_one_file_changes_nothing(folder, block, error):
    (folder / "shot").write_text("old")
    with pytest.raises((ValueError, ZeroDivisionError), match=error), treefold.output(folder / "shot") as temporary:
        block(temporary)
    assert contents(folder) == {"shot": "old"}


def test_a_path_that_can_be_no_file_is_refused_before_the_block(folder):
    for path, error in ((folder, ValueError), (f"{folder}/new/", ValueError), (folder / "no/shot", FileNotFoundError)):
        with pytest.raises(error, match=str(path)), treefold.output(path):
            pytest.fail("the block ran")
    assert not contents(folder)


def test_a_later_attempt_removes_what_a_dead_one_left_and_spares_a_live_one(folder):
    dying = "import os, sys, treefold\nwith treefold.output(sys.argv[1]) as it: open(it, 'w'); os.kill(os.getpid(), 9)"
    with treefold.output(folder / "shot") as temporary:
        temporary.write_text("last")
        assert subprocess.call([sys.executable, "-c", dying, folder / "shot"]) == -signal.SIGKILL
        assert len([*folder.glob(".*/*/shot")]) == 2
        write(folder / "shot")
    assert contents(folder) == {"shot": "last"}


def test_a_cancelled_call_leaves_nothing(cluster, folder, tmp_path):
    def fn(_):
        with treefold.output(folder / "shot") as temporary:
            temporary.write_text("half")
            mark(tmp_path / "begun")
            signal.pause()

    job = cluster.submit(fn, operator.add, range(1))
    until((tmp_path / "begun").is_symlink)
    job.cancel()
    until(lambda: not os.listdir(folder))


def test_a_probe_changes_no_file(folder, tmp_path):
    """The bad item is a span by itself. A task that fails has its earlier items mapped again, and not as probes."""

    def fn(item):
        if item == 4:
            raise OSError("a corrupt record")
        with treefold.output(folder / str(item)) as temporary:
            temporary.write_text("again" if (folder / str(item)).exists() else "first")
        return 1

    with treefold.Cluster.local(1, 1) as cluster, pytest.warns(match="corrupt"):
        assert cluster.map_reduce(fn, operator.add, range(5), on_error=lambda *_: 0) == 4
    assert contents(folder) == dict.fromkeys("0123", "first")


SAVED = """
import operator, os, treefold
def fn(item):
    with treefold.output(f"out/{item}") as temporary, open(temporary, "w") as file:
        file.write("rows")
    return item
with treefold.Cluster.local(1, 2) as cluster:
    try:
        print(cluster.map_reduce(fn, operator.add, range(4), checkpoint="saved"), cluster.last_report.items_resumed)
    except treefold.InputChanged as error:
        print(error)
    print(end="", flush=True)
os._exit(0)
"""


def test_a_checkpoint_resumes_only_while_the_files_are_there(folder, tmp_path):
    def run():
        return subprocess.check_output([sys.executable, "job.py"], cwd=tmp_path, text=True)

    (tmp_path / "job.py").write_text(SAVED)
    assert [run(), run()] == ["6 0\n", "6 4\n"]
    assert contents(folder) == dict.fromkeys("0123", "rows")
    (folder / "2").unlink()
    assert "out/2" in run() or (folder / "2").exists()


def test_it_does_not_end_a_checkpoints_record_of_the_task(one_worker, tmp_path):
    """A file that is signed for no job would not be kept from an earlier run's worker."""

    def fn(item):
        with treefold.output(tmp_path / "report") as path:
            path.write_text("converged")
        with open(tmp_path / "trace", "w"):
            return signing_job(str(tmp_path / "trace"))

    job = one_worker.submit(fn, max, range(1), checkpoint=tmp_path / "saved")
    assert job.result() == job.id
