"""A worker of an earlier run may wake during the restart, and another task of a job array may share the folder."""

import contextlib
import fcntl
import os
import shutil
import subprocess
import time
from pathlib import Path

import psutil
import pytest

import treefold
from tests.checkpoints.test_what_resumed_items_left import Task, call, data_files, restart  # noqa: F401
from tests.faults.test_leases import has_long_lapsed, is_at_the_fence
from tests.memory.gauge import wait_until
from treefold._guards.evidence.states import LEFT, TAKEN_OVER, state_of
from treefold._launch.local import LocalNodes
from treefold._stores.checkpoint.earlier_workers import EarlierWorkers
from treefold._system.environment import VARIABLES_AT_START

# ruff: noqa: F811

JOB = """
import operator, os, time, treefold

def pause(name):
    os.mkdir(f"../{name} waits")
    while not os.path.exists(f"../{name} goes on"):
        time.sleep(0.01)

def shoot(shot):
    is_a_restart = os.path.exists("../first waits")
    with open("trace", "wb", buffering=0) as file:
        if not is_a_restart:
            pause("first")
        file.write(b"whole" if is_a_restart else b"draft")
    pause("second" if is_a_restart else "spoiler")
    return 0

treefold.map_reduce(shoot, operator.add, range(1), checkpoint="saved")
print(open("trace").read())
""".replace("../", "")


@pytest.mark.parametrize(("wakes", "is_linked"), [(False, False), (True, False), (True, True)])
def test_an_earlier_runs_worker_is_shut_out_or_its_damage_is_named(start_script, nodes, tmp_path, wakes, is_linked):
    (tmp_path / "job.py").write_text(JOB)
    others = {*psutil.Process().children()}
    with contextlib.closing(LocalNodes(1, 1, None, nodes["TREEFOLD_KEY"])) as earlier, contextlib.ExitStack() as stack:
        (node,) = {*psutil.Process().children()} - others
        first = start_script(TREEFOLD_CLUSTER=earlier.address, TREEFOLD_MIN_NODES="1")
        wait_until((tmp_path / "first waits").exists)
        node.suspend()
        stack.callback(node.resume)
        first.kill()
        first.wait()
        if is_linked:  # No other file can then take its place, and a worker that has its lease would write to it.
            wait_until(lambda: all(has_long_lapsed(each.pid) for each in node.children(recursive=True)))
            os.link(tmp_path / "trace", tmp_path / "backup")
        second = start_script()
        wait_until((tmp_path / "second waits").exists)
        if wakes:
            written_at = (tmp_path / "trace").stat().st_mtime
            wait_until(lambda: time.time() > written_at + 0.02)  # A tick of the file system's clock.
            (tmp_path / "first goes on").touch()
            if is_linked:
                wait_until(lambda: any(is_at_the_fence(each.pid) for each in node.children(recursive=True)))
                assert (tmp_path / "trace").read_bytes() == b"whole"
                with open(tmp_path / "backup", "r+b") as file:  # as a writer would that no lease holds
                    file.write(b"draft")
            else:  # With no lease it gets no further than its write, to a file that has no name any more.
                family = node.children(recursive=True)
                wait_until(
                    lambda: (tmp_path / "spoiler waits").exists() or any(is_at_the_fence(it.pid) for it in family)
                )
        (tmp_path / "second goes on").touch()
        printed, said = second.communicate()
    assert (not printed and "trace changed after its item" in said) if is_linked else printed == "whole\n", said


def test_what_it_writes_while_the_new_task_has_the_file_open_or_later_goes_nowhere(tmp_path):
    (earlier := Task(path := tmp_path / "out")).made.begin_task("earlier")
    (later := Task(path)).made.begin_task("later", "earlier")
    with earlier.open() as paused:
        path.chmod(0o660)
        os.setxattr(path, "user.survey", b"north")
        with later.open() as file:
            file.write(b"whole")
            paused.write(b"dra")
        saved = later.save()
        paused.write(b"ft")
    assert path.read_bytes() == b"whole" and not data_files().obstacle(saved)
    assert (path.stat().st_mode & 0o777, os.getxattr(path, "user.survey")) == (0o660, b"north")


LOCKS = {
    "flock": lambda file: fcntl.flock(file, fcntl.LOCK_SH),
    "a range": lambda file: fcntl.fcntl(file, fcntl.F_OFD_SETLK, bytes(32)),
}


@pytest.mark.parametrize("how", LOCKS)
def test_no_file_takes_the_place_of_one_that_the_caller_has_locked(tmp_path, how):
    (earlier := Task(path := tmp_path / "lock")).made.begin_task("earlier")
    (later := Task(path)).made.begin_task("later", "earlier")
    earlier.open().close()
    with path.open() as callers:
        LOCKS[how](callers)
        with later.open() as items:
            assert os.path.sameopenfile(callers.fileno(), items.fileno())


def test_nor_of_one_that_an_earlier_task_held_as_a_lock(tmp_path):
    (earlier := Task(path := tmp_path / "lock")).made.begin_task("earlier")
    (later := Task(path)).made.begin_task("later", "earlier")
    with earlier.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        earlier.made.locking(os.getpid(), file.fileno(), only_tries=True)
    with path.open() as callers, later.open() as items:
        assert os.path.sameopenfile(callers.fileno(), items.fileno())


@pytest.fixture
def after_a_lost_run(call, monkeypatch):
    """Its calls follow a job whose worker, this process, may be alive. It gives that one's task for the file "out"."""
    begin = EarlierWorkers.__init__
    monkeypatch.setattr(EarlierWorkers, "__init__", lambda it, *rest: begin(it, *rest) or it.note_abandoned(["lost"]))
    (task := Task(os.path.realpath("out"))).made.begin_task("lost")
    return task


def locking(lock, mode="w", flags=0):
    def fn(shot):
        with open("out", mode) as file, contextlib.suppress(BlockingIOError):
            lock(file, fcntl.LOCK_EX | flags)
            file.write("held")
            lock(file, fcntl.LOCK_UN)
        return shot

    return fn


def test_nor_of_one_that_the_caller_has_open(call, after_a_lost_run):
    after_a_lost_run.open().close()
    with open("out", "a") as callers:
        assert call(locking(fcntl.flock))[0] == 6
        assert os.path.samestat(os.fstat(callers.fileno()), os.stat("out"))


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
@pytest.mark.parametrize("how", [("w", 0), ("w", fcntl.LOCK_NB), ("w+", fcntl.LOCK_NB)])
def test_nor_of_one_that_items_have_locked_and_another_program_has_open(call, after_a_lost_run, lock, how):
    call(locking(lock, *how))
    after_a_lost_run.open().close()
    with open("out") as file:
        program = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=file)
    with program:
        assert call(locking(lock, *how))[0] == 6
        assert os.path.samefile(f"/proc/{program.pid}/fd/1", "out")


@pytest.mark.parametrize("how", ["read first", "HDF5"])
def test_it_is_shut_out_of_a_file_that_the_item_has_opened_and_closed_before(call, after_a_lost_run, how):
    def fn(shot):
        if not shot and h5py:
            with h5py.File("out", "w", locking=False) as file:
                file["trace"] = b"whole"
        elif not shot and Path("out").read_bytes() != b"whole":
            Path("out").write_bytes(b"whole")
        return shot

    h5py = pytest.importorskip("h5py") if how == "HDF5" else None
    with after_a_lost_run.open() as file:
        paused = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=file)
    with paused:
        call(fn)
        paused.communicate(b"draft")
    with h5py.File("out") if h5py else open("out", "rb") as file:
        assert (file["trace"][()] if h5py else file.read()) == b"whole"


@pytest.mark.parametrize("command", ["exec <out; echo whole >out; cat", "exec <out; sh -c 'echo whole >out' <&-; cat"])
def test_a_file_that_the_items_own_program_has_open_stays(call, after_a_lost_run, command):
    after_a_lost_run.open().close()
    assert call(lambda shot: b"" if shot else subprocess.check_output(command, shell=True))[0] == b"whole\n"


@pytest.mark.parametrize("left", [b"", b"who", b"whole"])
def test_a_linked_output_that_it_had_not_finished_is_named(call, after_a_lost_run, left):
    def fn(shot):
        return shot or Path("out").write_bytes(b"whole")

    with after_a_lost_run.open() as file:
        file.write(left)
    os.link("out", "backup")
    for _ in range(0 if left == b"whole" else 2):
        with pytest.raises(treefold.InputChanged, match=r"/out\b.*ignore_files="):
            call(fn)
        restart()
    assert call(fn, ignore_files=["out"] * (left != b"whole")) == (11, left != b"whole")
    assert Path("backup").read_bytes() == b"whole"


def test_a_task_of_a_job_array_resumes_only_its_own_work(call, monkeypatch):
    for task, resumes in (("1", False), ("2", False), ("1", True)):
        monkeypatch.setenv("SLURM_ARRAY_TASK_ID", task)
        monkeypatch.setitem(VARIABLES_AT_START, b"SLURM_ARRAY_TASK_ID", task.encode())
        assert call(abs)[1] == resumes
        restart()


def test_to_overwrite_an_earlier_jobs_output_costs_no_save(tmp_path):
    for job in ("earlier", "later"):
        (task := Task(tmp_path / "out")).made.begin_task(job)
        with task.open() as file:
            file.write(job.encode())
    assert not data_files().obstacle(task.save())


def test_a_named_pipe_that_another_process_feeds_counts_as_a_server(call):
    def fn(shot):
        with open("feed", "rb", buffering=0) as feed:
            return feed.read(1)[0]

    os.mkfifo("feed")
    with open("feed", "r+b", buffering=0) as feed:
        feed.write(bytes(range(100)))
        call(fn)
        restart()
        with pytest.raises(treefold.InputChanged, match=r"/feed.*same_inputs=True"):
            call(fn)


@pytest.mark.parametrize("is_a_snapshot", [False, True])
def test_a_call_on_a_copy_of_the_folder_leaves_the_live_job_alone(start_script, cluster, tmp_path, is_a_snapshot):
    (tmp_path / "job.py").write_text(JOB)
    live = start_script()
    wait_until((tmp_path / "first waits").exists)
    shutil.copytree(tmp_path / "saved", tmp_path / "copy")
    if is_a_snapshot:  # There the flag has the inode of the lock beside it.
        (flag,) = tmp_path.glob("copy/*/running-*")
        flag.rename(flag.with_suffix(f".{flag.with_name('lock').stat().st_ino}"))
    assert cluster.map_reduce(abs, max, range(4), checkpoint=tmp_path / "copy") == 3
    for name in ("first", "spoiler"):
        (tmp_path / f"{name} goes on").touch()
    printed, said = live.communicate()
    assert printed == "draft\n", said


@pytest.mark.parametrize("held", [b"whole", b"draft"])
def test_new_times_of_an_output_that_was_taken_over_count_only_with_new_bytes(tmp_path, monkeypatch, held):
    # Here the tracer's own descriptors lie among the task's.
    monkeypatch.setattr("treefold._guards.evidence.made_files._has_another_hold", lambda *_: False)
    for job in ("earlier", "later"):
        (task := Task(path := tmp_path / "out")).made.begin_task(job)
        with task.open() as file:
            file.write(b"whole")
            task.made.closing(os.getpid(), file.fileno())
    path.write_bytes(held)
    os.utime(path, (1, 1))
    (noted,) = (each.state for each in task.made.end_task(os.getpid()) if each.how == TAKEN_OVER)
    assert (noted == f"earlier\0{state_of(LEFT, str(path))}") == (held == b"whole")
