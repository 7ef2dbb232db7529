"""A caller copies a large result out of the memory of a node that it started, and trusts only a finished loan."""

import operator
import os
import signal
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until
from treefold._driver import borrowing, collector
from treefold._launch import group

SIDE = 2000


def dense(item):
    return np.arange(SIDE * SIDE, dtype="f4").reshape(SIDE, SIDE) % 1000 * item


def window(item):
    return treefold.Window(np.full((300, 300), item + 1, "f4"), (400 * item, 100 * item), (SIDE, SIDE))


def refuse(*_):
    raise AssertionError("this way is not to be used")


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(1, 2, "2GB") as cluster:
        yield cluster


@pytest.mark.parametrize("op", [operator.add, lambda a, b: np.add(b, a)])
@pytest.mark.parametrize("fn", [dense, window])
def test_the_result_passes_through_no_socket(cluster, monkeypatch, fn, op):
    monkeypatch.setattr(collector, "pull_stripes", refuse)
    monkeypatch.setattr(collector, "pull_value", refuse)
    assert np.array_equal(cluster.map_reduce(fn, op, range(4)), treefold.serial_map_reduce(fn, op, range(4)))


def test_the_result_is_the_callers_own():
    with treefold.Cluster.local(1, 2, "2GB") as cluster:
        first = cluster.map_reduce(dense, operator.add, range(4))
        cluster.map_reduce(dense, operator.add, range(5))  # in the same ranges
    if not (child := os.fork()):
        first[:] = 0
        os._exit(0)
    os.waitpid(child, 0)
    first += 1
    assert np.array_equal(first, dense(6) + 1)


def test_the_socket_serves_where_the_nodes_files_cannot_be_opened(cluster, monkeypatch):
    def forbidden(*_, **__):
        raise PermissionError

    monkeypatch.setattr(borrowing, "open", forbidden, raising=False)
    assert np.array_equal(cluster.map_reduce(dense, operator.add, range(4)), dense(6))


def test_nodes_that_others_started_are_not_asked_for_a_loan(cluster, monkeypatch):
    monkeypatch.setattr(cluster, "_own_nodes", False)
    monkeypatch.setattr(borrowing, "borrow", refuse)
    assert np.array_equal(cluster.map_reduce(dense, operator.add, range(4)), dense(6))


def test_what_was_read_from_a_node_that_died_meanwhile_is_not_used(monkeypatch):
    def copy_rubbish(loan, out):
        monkeypatch.undo()
        (lender,) = (pid for pid in node_pids if holds(pid, os.fstat(loan._parts[0][0])))
        os.kill(lender, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{lender}"))
        node_pids.remove(lender)
        return out

    def holds(pid, file):
        return any(path.exists() and os.path.samestat(path.stat(), file) for path in Path(f"/proc/{pid}/fd").iterdir())

    monkeypatch.setattr(borrowing.Loan, "copy", copy_rubbish)
    earlier = set(group._started_here)
    with treefold.Cluster.local(2, 1, "1GB") as cluster:
        node_pids = [node.pid for node in set(group._started_here) - earlier]
        assert np.array_equal(cluster.map_reduce(dense, operator.add, [3], timeout=60), dense(3))
    assert len(node_pids) == 1
