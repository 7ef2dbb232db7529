"""An attempt that has been replaced changes no file, and a repeat that fails is undone."""

import contextlib
import ctypes
import fcntl
import glob
import operator
import os
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

import treefold
from tests.usercode.test_upgrades import start_node  # noqa: F401
from treefold._engine.core.position import AT_THE_FENCE, LEASE, POSITION_BYTES, TRACED_UNTIL, TRACER
from treefold._engine.supervision.lease import now_ns


def until(has_happened):
    deadline = time.monotonic() + 120
    while not has_happened():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def mark(path, text="yes"):
    """False if it was there."""
    with contextlib.suppress(FileExistsError):
        os.symlink(str(text), path)
        return True
    return False


def is_traced():
    return "TracerPid:\t0\n" not in Path("/proc/self/status").read_text()


def node_of(worker):
    return psutil.Process(worker).parent().parent()


def word_of(worker, index):
    """Of its position, or 0 if the process has none."""
    for link in glob.glob(f"/proc/{worker}/fd/*"):
        with contextlib.suppress(OSError):
            if "treefold-position" in os.readlink(link):
                return memoryview(Path(link).read_bytes()[:POSITION_BYTES]).cast("q")[index]
    return 0


def is_at_the_fence(worker):
    return word_of(worker, AT_THE_FENCE) > now_ns()


def has_long_lapsed(worker):
    """So long that its tracer has seen that."""
    return now_ns() > word_of(worker, LEASE) + 0.25e9


def resume(processes):
    for each in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            each.resume()


@pytest.fixture
def cluster(start_node, tmp_path):  # noqa: F811
    nodes = [start_node(tmp_path / "site") for _ in range(2)]
    try:
        with treefold.Cluster([each.address for each in nodes], min_nodes=2) as cluster:
            yield cluster
    finally:
        for node in (psutil.Process(each.pid) for each in nodes):
            resume([node, *node.children(recursive=True)])


def by_python(path, text, midway):
    with open(path, "w") as file:
        midway()
        file.write(text)


def by_c(path, text, midway):
    c = ctypes.CDLL(None)
    c.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(c.fopen(bytes(path), b"w"))
    midway()
    c.fputs(text.encode(), file), c.fclose(file)


def by_a_shell(path, text, midway):
    subprocess.run(f": > {path}", shell=True, check=True)
    midway()
    subprocess.run(f"printf {text} > {path}", shell=True, check=True)


def by_output(path, text, midway):
    with treefold.output(path) as temporary:
        by_c(temporary, text, midway)


@pytest.mark.parametrize(
    ("write", "is_open", "has_checkpoint"),
    [
        (by_python, False, False),
        (by_c, False, False),
        (by_a_shell, False, False),
        (by_c, True, False),
        (by_c, True, True),
        (by_output, True, False),
    ],
)
def test_a_node_that_wakes_after_the_call_leaves_its_files_alone(cluster, tmp_path, write, is_open, has_checkpoint):
    def wait_for_the_pause():
        until(is_traced)
        if mark(tmp_path / "first", os.getpid()):
            until((tmp_path / "woken").is_symlink)

    def migrate(item):
        if not is_open:
            wait_for_the_pause()
        write(shot, "whole", wait_for_the_pause if is_open else lambda: None)
        mark(tmp_path / f"written by {os.getpid()}")
        return item

    (shot := tmp_path / "out/shot").parent.mkdir()
    options = {"checkpoint": tmp_path / "saved", "same_inputs": True} if has_checkpoint else {}
    job = cluster.submit(migrate, operator.add, range(1), **options)
    until((tmp_path / "first").is_symlink)
    worker = int(os.readlink(tmp_path / "first"))
    family = (node := node_of(worker)).children(recursive=True)
    for each in (node, *family):
        with contextlib.suppress(psutil.NoSuchProcess):
            each.suspend()
    job.result()
    assert shot.read_text() == "whole"
    shot.write_text("next round")
    mark(tmp_path / "woken")
    resume(family)
    until(lambda: is_at_the_fence(worker) or (tmp_path / f"written by {worker}").is_symlink())
    node.resume()
    until(lambda: not psutil.pid_exists(worker))
    assert shot.read_text() == "next round"
    until(lambda: os.listdir(shot.parent) == ["shot"])


@pytest.mark.parametrize(
    ("write", "how"), [(by_python, "raises"), (by_a_shell, "raises"), (by_c, "dies"), (by_python, "is cancelled")]
)
def test_a_repeat_that_fails_leaves_the_file_as_it_was(cluster, tmp_path, write, how):
    def fail():
        if how == "raises":
            raise FileNotFoundError("the first attempt has removed its input")
        if how == "dies":
            os.kill(os.getpid(), signal.SIGKILL)
        mark(tmp_path / "emptied")
        signal.pause()

    def convert(item):
        if shot.exists():
            write(shot, "", fail)
        write(shot, "rows", lambda: None)
        node_of(os.getpid()).suspend()
        return item

    shot = tmp_path / "shot"
    job = cluster.submit(convert, operator.add, range(1), retries=0)
    if how == "is cancelled":
        until((tmp_path / "emptied").is_symlink)
        job.cancel()
        until(lambda: shot.read_text() == "rows")
    else:
        with pytest.raises(FileNotFoundError if how == "raises" else treefold.WorkerCrashed):
            job.result()
    assert shot.read_text() == "rows"


@pytest.mark.parametrize("by_a_program", [False, True])
def test_nor_does_a_cut_off_one_add_rows_to_a_file_that_it_began(cluster, tmp_path, by_a_program):
    def write(mode, text):
        if by_a_program:
            subprocess.run(f"printf {text} {'>>' if mode == 'a' else '>'} {shot}", shell=True, check=True)
        else:
            with open(shot, mode) as file:
                file.write(text)

    def migrate(item):
        until(is_traced)
        write("w", "header,")
        if mark(tmp_path / "first", os.getpid()):
            node_of(os.getpid()).suspend()
            until((tmp_path / "repeated").is_symlink)
        write("a", "row")
        mark(tmp_path / f"written by {os.getpid()}")
        return item

    shot = tmp_path / "shot"
    cluster.map_reduce(migrate, operator.add, range(1))
    worker = int(os.readlink(tmp_path / "first"))
    mark(tmp_path / "repeated")
    until(lambda: is_at_the_fence(worker) or (tmp_path / f"written by {worker}").is_symlink())
    assert shot.read_text() == "header,row"


def test_nor_if_its_tracer_is_late_to_see_the_lease_lapse(cluster, tmp_path):
    def migrate(item):
        until(lambda: word_of(os.getpid(), TRACED_UNTIL) > now_ns())
        if is_first := mark(tmp_path / "first", os.getpid()):
            until((tmp_path / "repeated").is_symlink)
        shot.write_text("stale" if is_first else "whole")
        mark(tmp_path / f"written by {os.getpid()}")
        return item

    shot = tmp_path / "shot"
    job = cluster.submit(migrate, operator.add, range(1))
    until((tmp_path / "first").is_symlink)
    worker = int(os.readlink(tmp_path / "first"))
    (tracer := psutil.Process(word_of(worker, TRACER))).suspend()
    try:
        node_of(worker).suspend()
        job.result()
        mark(tmp_path / "repeated")
        until(
            lambda: (
                is_at_the_fence(worker)
                or shot.read_text() == "stale"
                or psutil.Process(worker).status() == "tracing-stop"
            )
        )
    finally:
        tracer.resume()
    until(lambda: is_at_the_fence(worker) or (tmp_path / f"written by {worker}").is_symlink())
    assert shot.read_text() == "whole"


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_nor_does_it_take_a_lock_that_it_could_never_release(cluster, tmp_path, lock):
    def migrate(item):
        until(is_traced)
        if mark(tmp_path / "first", os.getpid()):
            node_of(os.getpid()).suspend()
            until((tmp_path / "repeated").is_symlink)
        else:
            mark(tmp_path / "repeated")
            until(lambda: is_at_the_fence(os.readlink(tmp_path / "first")))
        with open(tmp_path / "lock", "a") as file:
            lock(file, fcntl.LOCK_EX)
            state.write_text(f"{state.read_text()},done")
        return item

    (state := tmp_path / "state").write_text("begun")
    cluster.map_reduce(migrate, operator.add, range(1), timeout=200)
    assert state.read_text() == "begun,done"


def test_a_repeat_that_fails_leaves_others_updates_of_a_file_that_it_has_read(cluster, tmp_path):
    def take(shot):
        pending.write_text(pending.read_text().replace(shot, ""))

    def migrate(item):
        take("a")
        if mark(tmp_path / "first"):
            node_of(os.getpid()).suspend()
            return item
        mark(tmp_path / "repeated")
        until((tmp_path / "updated").is_symlink)
        raise ValueError("a bad shot")

    (pending := tmp_path / "pending").write_text("abc")
    job = cluster.submit(migrate, operator.add, range(1), retries=0)
    until((tmp_path / "repeated").is_symlink)
    take("b")
    mark(tmp_path / "updated")
    with pytest.raises(ValueError, match="a bad shot"):
        job.result()
    assert pending.read_text() == "c"


def test_a_node_that_is_back_leaves_the_files_that_imap_has_yielded(cluster, tmp_path):
    def migrate(item):
        if item:
            return time.sleep(0.05)  # The call goes on.
        if mark(tmp_path / "first", os.getpid()):
            (node := node_of(os.getpid())).suspend()
            until((tmp_path / "yielded").is_symlink)
            node.resume()
        (tmp_path / "0").write_text("whole")
        mark(tmp_path / f"0 written by {os.getpid()}")
        return item

    values = cluster.imap(migrate, range(100_000))
    assert next(values) == 0
    (tmp_path / "0").write_text("the loop's")
    worker = int(os.readlink(tmp_path / "first"))
    mark(tmp_path / "yielded")
    until(lambda: not psutil.pid_exists(worker) or (tmp_path / f"0 written by {worker}").is_symlink())
    assert (tmp_path / "0").read_text() == "the loop's"
    values.close()


def test_a_job_is_traced_only_until_it_is_shown_to_write_nothing(start_node, tmp_path):  # noqa: F811
    def fn(item):
        if not item:
            until(is_traced)
        return [(is_traced(), "NoNewPrivs:\t1" in Path("/proc/self/status").read_text())]

    has_no_new_rights = "NoNewPrivs:\t1" in Path("/proc/self/status").read_text()
    with treefold.Cluster(start_node(tmp_path / "site").address) as cluster:
        seen = cluster.map_reduce(fn, operator.add, range(4), check_op=False)
    assert seen == [(True, has_no_new_rights), *[(False, has_no_new_rights)] * 3]
