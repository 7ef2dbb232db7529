"""One caller with many jobs at once."""

import contextlib
import math
import operator
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import treefold
from tests.memory.gauge import MB, WatchedNode, wait_until
from tests.memory.kernel import own_growth_bytes
from tests.memory.workloads import distinct_model
from tests.sharing.gates import Gates
from treefold._driver.job_queue import USUALLY_AT_ONCE
from treefold._engine.core import hope
from treefold._engine.core.node.reports import JOBS_AT_EASE


@contextlib.contextmanager
def full_queue(node, folder):
    """Jobs that are submitted in the block have to wait until its end."""
    gates = Gates(folder)
    jobs = [node.cluster.submit(gates.enter, operator.add, range(2)) for _ in range(USUALLY_AT_ONCE)]
    wait_until(lambda: len(node.status()["jobs"]) == USUALLY_AT_ONCE)
    yield
    gates.open_all()
    assert [job.result() for job in jobs] == [1] * USUALLY_AT_ONCE


def test_a_flood_of_jobs_waits_in_the_caller(tmp_path):
    with WatchedNode(workers=2) as node:
        with full_queue(node, tmp_path):
            jobs = [node.cluster.submit(lambda item, k=k: item + k, operator.add, range(4)) for k in range(300)]
            assert len(node.status()["jobs"]) == USUALLY_AT_ONCE
        assert [job.result() for job in jobs] == [6 + 4 * k for k in range(300)]
        assert {entry.note for job in jobs for entry in job.report.nodes} == {""}


def test_many_callers_floods_share_the_places_on_a_node(tmp_path):
    gates = Gates(tmp_path)
    with WatchedNode(workers=2) as node, contextlib.ExitStack() as stack:
        callers = [stack.enter_context(contextlib.closing(node.connect())) for _ in range(8)]
        jobs = [caller.submit(gates.enter, operator.add, range(1)) for _ in range(20) for caller in callers]
        wait_until(lambda: len(node.status()["jobs"]) >= JOBS_AT_EASE)
        assert len(node.status()["jobs"]) <= 2 * JOBS_AT_EASE
        gates.open_all()
        assert [job.result() for job in jobs] == [0] * 160


def test_waiting_jobs_fail_with_the_first_when_no_node_is_left(tmp_path, monkeypatch):
    with WatchedNode(workers=1) as node:
        jobs = [node.cluster.submit(Gates(tmp_path).enter, operator.add, range(1), timeout=600) for _ in range(400)]
        monkeypatch.setattr(hope, "NO_NODES_S", 1.0)
        os.kill(node.pid, signal.SIGKILL)

        def errors(some):
            return {type(job.exception()) for job in some}

        assert errors(jobs[:USUALLY_AT_ONCE]) == {treefold.NoNodesLeft}
        monkeypatch.setattr(hope, "NO_NODES_S", math.inf)  # A job that waits in its turn never ends.
        assert errors(jobs) == {treefold.NoNodesLeft}


def test_waiting_jobs_outlive_one_that_has_lost_the_only_node_that_suits_it(tmp_path):
    gates = Gates(tmp_path)
    with WatchedNode(workers=1) as node:
        first, *others = (node.cluster.submit(gates.enter, operator.add, range(1)) for _ in range(2 * USUALLY_AT_ONCE))
        wait_until(lambda: first.id in node.cluster._session.runs)
        node.cluster._session.runs[first.id].fail(treefold.NoNodesLeft("its node has gone"))
        assert isinstance(first.exception(), treefold.NoNodesLeft)
        gates.open_all()
        assert [job.result() for job in others] == [0] * len(others)


def test_a_waiting_job_can_time_out_be_cancelled_and_be_closed(tmp_path):
    with WatchedNode(workers=2) as node:
        for _ in range(USUALLY_AT_ONCE):
            node.cluster.submit(Gates(tmp_path).enter, operator.add, range(2))
        late, cancelled, closed = (node.cluster.submit(abs, operator.add, range(5), timeout=s) for s in (0.2, 99, 99))
        with pytest.raises(treefold.JobTimeout, match=r"0 of 5 items.*earlier jobs"):
            late.result()
        assert cancelled.cancel()
        assert (late.report.items, cancelled.report.items) == (5, 5)
        node.cluster.close()
        assert closed.cancelled() and closed.report.items == 5


def test_a_blocking_call_does_not_wait_for_submitted_jobs_to_end(tmp_path):
    gates = Gates(tmp_path)
    with WatchedNode(workers=2) as node:
        for _ in range(USUALLY_AT_ONCE + 1):
            node.cluster.submit(gates.enter, operator.add, range(1, 100_000))
        gates.open(range(1, 1000))
        assert node.cluster.map_reduce(abs, operator.add, range(2), timeout=30) == 1


@pytest.mark.parametrize("place", ["fn", "items", "op"])
def test_submits_share_one_copy_and_no_edit_leaks_into_any(tmp_path, place):
    model = distinct_model(40 * MB)
    model[5] = 0

    def submit(k):
        model[5] = k // 2
        if place == "fn":
            return node.cluster.submit(lambda _: model[5], operator.add, range(1))
        if place == "items":
            return node.cluster.submit(lambda part: part[5], operator.add, np.split(model, 10)[:8])
        return node.cluster.submit(lambda _: 0, lambda a, b: a + b + model[5], range(1), initial=0, check_op=False)

    with WatchedNode(workers=2) as node:
        with full_queue(node, tmp_path):
            growth, jobs = own_growth_bytes(lambda: [submit(k) for k in range(20)])
            model[5] = 1000
        rest = sum(part[5] for part in np.split(model, 10)[1:8]) if place == "items" else 0
        assert [job.result() for job in jobs] == [k // 2 + rest for k in range(20)]
    assert growth < 3 * 40 * MB


def test_more_calls_than_there_are_places_all_finish():
    def call(_):
        memo = {}
        return cluster.map_reduce(lambda i: memo.setdefault(i, i), operator.add, range(8), scratch=[memo], timeout=120)

    with treefold.Cluster.local(1, 2) as cluster, ThreadPoolExecutor(3 * USUALLY_AT_ONCE) as callers:
        assert set(callers.map(call, range(3 * USUALLY_AT_ONCE))) == {28}
