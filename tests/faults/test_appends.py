"""An item that removes its file and then appends to it gets no rows from an attempt that has been replaced."""

import ctypes
import mmap
import operator
import os

import pytest

from tests.faults.test_leases import cluster, is_at_the_fence, is_traced, mark, node_of, until  # noqa: F401
from tests.usercode.test_upgrades import start_node  # noqa: F401
from treefold._engine.core.position import POSITION_BYTES, TASK, TRACE_FROM
from treefold._engine.supervision.lease import now_ns
from treefold._guards.tracing.fence import Fence


def by_python(path, row):
    with open(path, "a") as file:
        file.write(row)


def by_c(path, row):
    c = ctypes.CDLL(None)
    c.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(c.fopen(bytes(path), b"a"))
    c.fputs(row.encode(), file), c.fclose(file)


@pytest.mark.parametrize(
    ("append", "rows_before", "is_first_to_go_on"), [(by_python, 1, False), (by_python, 0, True), (by_c, 0, False)]
)
def test_a_cut_off_attempt_adds_no_rows_to_the_file_that_its_repeat_has_begun(
    cluster,  # noqa: F811
    tmp_path,
    append,
    rows_before,
    is_first_to_go_on,
):
    def let_the_first_go_on():
        mark(tmp_path / "repeated")
        first = os.readlink(tmp_path / "first")
        until(lambda: is_at_the_fence(first) or (tmp_path / f"written by {first}").is_symlink())

    def migrate(item):
        until(is_traced)
        if shot.exists():
            shot.unlink()
        for row in "abc"[:rows_before]:
            append(shot, row)
        if mark(tmp_path / "first", os.getpid()):
            node_of(os.getpid()).suspend()
            until((tmp_path / "repeated").is_symlink)
        elif is_first_to_go_on:
            let_the_first_go_on()
        for row in "abc"[rows_before:]:
            append(shot, row)
        mark(tmp_path / f"written by {os.getpid()}")
        return item

    shot = tmp_path / "shot"
    cluster.map_reduce(migrate, operator.add, range(1))
    let_the_first_go_on()
    assert shot.read_text() == "abc"


def test_threads_that_are_seized_before_the_first_lease_are_stopped_at_their_calls(tmp_path):
    with open(tmp_path / "position", "w+b") as file:
        file.truncate(POSITION_BYTES)
        position = memoryview(mmap.mmap(file.fileno(), POSITION_BYTES)).cast("q")
        fence = Fence(os.getpid(), file.fileno(), str(tmp_path / "worker"))
    position[TASK], position[TRACE_FROM] = 1, now_ns() + 10**15
    fence.review(lambda worker: True)
    assert fence.sees_every_call and not fence.follows_the_worker
    position[TRACE_FROM] = 1
    assert fence.review(lambda worker: True)
    assert not fence.review(lambda worker: True)
