"""What goes to a disk comes back as it was, or the job fails with an error that names the disk."""

import contextlib
import errno
import operator
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.core.test_sharing_a_node import Node
from tests.memory.gauge import MB, AlteredNode, wait_until
from tests.nodes.test_limits import FULL_DISK
from treefold._shipping.call import spool

COUNT, SIZE = 24, 20 * MB // 8
FAILING_WRITE_BACK = """
def fail(_):
    raise OSError(5, "Input/output error")
os.fdatasync = fail
"""
HUNG_SYNC = """
def hang(_):
    open({note!r}, "w").close()
    threading.Event().wait()
os.fdatasync = hang
"""
FAILING_READ = """
def fail(fd, *args, real=os.pread):
    if "memfd:" in os.readlink(f"/proc/self/fd/{{fd}}") or os.fstat(fd).st_nlink:
        return real(fd, *args)
    open({note!r}, "w").close()
    raise OSError(5, "Input/output error")
os.pread = fail
"""
SMALL_DISK = """
def small(fd):
    return os.statvfs_result((1, 1, 0, 0, {nbytes} - 512 * os.fstat(fd).st_blocks, 0, 0, 0, 0, 0))
os.fstatvfs = small
"""
NO_FALLOCATE = """
import fcntl
def emulated(fd, offset, nbytes, real=os.posix_fallocate):
    if fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND:
        raise OSError(9, "Bad file descriptor")
    real(fd, offset, nbytes)
os.posix_fallocate = emulated
"""
SPILL_EVERYTHING = """
from treefold._engine.core.node.scheduler import Scheduler
Scheduler._lacks_room = lambda *_, **__: True
"""
ALWAYS_OVER_ITS_PEAK = """
from treefold._engine.core.node.peak import Peak
from treefold._engine.node import values
Peak.surplus_bytes, values.DISK_PATIENCE_S = lambda *_: 1, 600
"""


def wipe_files_in(folder, pid):
    """A page in the middle of each turns to zeros, as after a failed write-back."""
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith(f"{folder}/") and (size := descriptor.stat().st_size):
                with open(descriptor, "r+b") as file:
                    file.seek(size // 2 + 8192)
                    file.write(bytes(4096))


def read_a_late_global(item):
    return globals()["_".join(["late", "model"])][item]


def gather_beyond_memory(node):
    return node.cluster.map_reduce(lambda i: [np.full(SIZE, i + 1.0)], operator.add, range(COUNT), timeout=120)


@pytest.mark.parametrize("op", [operator.add, lambda a, b: np.concatenate([a, b])], ids=["an add", "a merge"])
def test_damage_to_a_value_on_disk_is_found_before_it_is_used(op, tmp_path):
    def shot(item):
        if item == 1:
            (tmp_path / "began").touch()
            while not (tmp_path / "go").exists():
                time.sleep(0.01)
        return np.full(MB // 8, item + 1.0)

    with AlteredNode(f"{SPILL_EVERYTHING}os.environ['TMPDIR'] = {str(tmp_path)!r}", workers=1) as node:
        job = node.cluster.submit(shot, op, range(2), timeout=120, check_op=False)
        wait_until((tmp_path / "began").exists)
        wipe_files_in(tmp_path, node.pid)
        (tmp_path / "go").touch()
        with pytest.raises(treefold.JobError, match=r"disk .* gave back other bytes"):
            job.result()


def test_a_failed_write_back_is_named():
    with (
        AlteredNode(FAILING_WRITE_BACK, memory=400 * MB) as node,
        pytest.raises(treefold.OutOfMemory, match=r"cannot write to the disk .* Input/output error"),
    ):
        gather_beyond_memory(node)


@pytest.mark.parametrize("op", [operator.add, lambda a, b: a + b + 0], ids=["an add", "a merge"])
@pytest.mark.parametrize("fault", [HUNG_SYNC, FAILING_READ], ids=["a hung sync", "a failing read"])
def test_a_job_with_memory_to_spare_does_without_a_faulty_disk(fault, op, tmp_path):
    note = tmp_path / "struck"

    def shot(item):
        # Sixteen partials or more would wait for these, in any order of events. The peak has room for ten.
        while item in (5, 21, 37) and not note.exists():
            time.sleep(0.01)
        return np.full(72 * MB // 8, item + 1.0)

    with AlteredNode(fault.format(note=str(note)), workers=4) as node:
        total = node.cluster.map_reduce(shot, op, range(64), timeout=90)
    assert total.min() == total.max() == sum(range(65))


def test_a_job_with_memory_to_spare_leaves_half_of_the_disk_to_fn(tmp_path):
    def shot(item):
        (tmp_path / str(item)).touch()
        while item % 16 == 5 and not (tmp_path / "go").exists():
            time.sleep(0.01)
        return np.full(72 * MB // 8, float(item))

    with AlteredNode(SMALL_DISK.format(nbytes=200 * MB), workers=5) as node:
        job = node.cluster.submit(shot, lambda a, b: a + b + 0, range(64), timeout=120)
        wait_until((tmp_path / "63").exists)
        taken_bytes = node.disk_bytes()
        (tmp_path / "go").touch()
        assert job.result()[-1] == sum(range(64))
    assert taken_bytes <= 100 * MB


@pytest.mark.parametrize("options", [{}, {"on_error": lambda *_: np.zeros(MB)}], ids=["plain", "on_error"])
@pytest.mark.parametrize("error", [(OSError, errno.ENOSPC, os.strerror(errno.ENOSPC)), (RuntimeError, "status 1")])
def test_an_item_that_finds_the_disk_full_of_waiting_partials_gets_it_back(options, error, tmp_path):
    def shot(item):
        (tmp_path / f"{item} {os.getpid()}").touch()
        for descriptor in Path("/proc/self/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(descriptor).startswith(f"{disk}/") and 512 * descriptor.stat().st_blocks > MB:
                    raise error[0](*error[1:])
        return np.full(MB, item + 1.0)

    (disk := tmp_path / "disk").mkdir()
    with AlteredNode(f"{ALWAYS_OVER_ITS_PEAK}os.environ['TMPDIR'] = {str(disk)!r}", workers=1) as node:
        total = node.cluster.map_reduce(shot, operator.add, range(2), retries=0, timeout=120, **options)
    assert total.min() == total.max() == 3
    assert len([*tmp_path.glob("1 *")]) == 2


def test_a_file_system_without_fallocate_takes_a_spill():
    with AlteredNode(NO_FALLOCATE, memory=400 * MB) as node:
        parts = gather_beyond_memory(node)
    assert [(part.min(), part.max()) for part in parts] == [(i + 1, i + 1) for i in range(COUNT)]


@pytest.mark.parametrize("memory", [2000 * MB, 280 * MB], ids=["ample memory", "just enough"])
def test_an_answer_needs_no_disk_while_it_fits_in_memory(memory, monkeypatch):
    monkeypatch.setitem(globals(), "late_model", np.ones(MB // 16))
    model = np.ones(100 * MB // 8)
    with AlteredNode(FULL_DISK, workers=1, memory=memory) as node:
        assert (
            node.cluster.map_reduce(lambda i: model[i] * read_a_late_global(i), operator.add, range(4), timeout=60) == 4
        )


def test_damage_to_the_callers_file_of_records_is_found(monkeypatch, tmp_path):
    def records():
        buffer = np.empty(MB // 8)
        for number in range(4):
            buffer[:] = number + 1
            yield buffer
        wipe_files_in(tmp_path, os.getpid())

    monkeypatch.setattr(spool, "_SPOOLED_IN_MEMORY_BYTES", 1)
    with AlteredNode("") as node, pytest.raises(treefold.JobError, match="gave back other bytes"):
        monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
        node.cluster.map_reduce(np.sum, operator.add, records(), timeout=60)


def test_a_large_answer_leaves_the_memory_to_tasks_while_the_disk_takes_it():
    node = Node(1, 1000 * MB)
    node.submit("job", "driver")
    node.decide()
    places = [
        node.scheduler.place_answer("job", size * MB, is_last_resort=must)
        for size, must in ((1, False), (300, False), (300, True))
    ]
    assert places == [True, False, True]
