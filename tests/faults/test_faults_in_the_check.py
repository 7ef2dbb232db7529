"""A result is delivered only once the check of fn has finished, whatever happens meanwhile."""

import operator
import os
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import psutil
import pytest
from traced_job import wait_until

import treefold
from tests.deadlines import PUT_OFF_S, restore_deadlines


def counting(folder):
    """Each value depends on the items before. An item's later runs are the check's, and wait for `go`."""
    calls = [0]

    def fn(i):
        if (folder / f"mapped{i}").exists():
            (folder / f"checker-{os.getpid()}").touch()
            while not (folder / "go").exists():
                time.sleep(0.002)
        (folder / f"mapped{i}").touch()
        calls[0] += 1
        return calls[0]

    return fn


def checker(folder):
    wait_until(lambda: any(folder.glob("checker-*")))
    return psutil.Process(int(next(folder.glob("checker-*")).name.partition("-")[2]))


@pytest.fixture
def cluster():
    cluster = treefold.Cluster.local(nodes=2, workers=1)
    cluster.map_reduce(lambda _: time.sleep(0.2) or 0, operator.add, range(2))
    yield cluster
    cluster.close()


@pytest.fixture(params=[2, 8])
def count(request):
    return request.param


@pytest.fixture(params=["submit", "map_reduce"])
def start(request, cluster, count, tmp_path):
    caller = ThreadPoolExecutor()
    arguments = counting(tmp_path), operator.add, range(count)
    if request.param == "submit":
        yield lambda **options: cluster.submit(*arguments, **options)
    else:
        yield lambda **options: caller.submit(cluster.map_reduce, *arguments, **options)
    caller.shutdown(wait=False)


@pytest.mark.parametrize("victim", ["worker", "node"])
def test_a_killed_check_is_run_again(start, victim, tmp_path):
    job = start()
    worker = checker(tmp_path)
    (worker if victim == "worker" else worker.parent().parent()).kill()
    (tmp_path / "go").touch()
    with pytest.raises(treefold.ImpureFunction, match="calls"):
        job.result(60)


def test_the_timeout_covers_the_check(start, tmp_path):
    job = start(timeout=PUT_OFF_S + 5)
    checker(tmp_path)
    restore_deadlines()
    with pytest.raises(treefold.JobTimeout):
        job.result(60)


def test_closing_the_cluster_gives_no_unchecked_result(start, cluster, tmp_path):
    job = start()
    checker(tmp_path)
    cluster.close()
    with pytest.raises(CancelledError):
        job.result(60)


def test_cancelling_ends_the_check(cluster, count, tmp_path):
    job = cluster.submit(counting(tmp_path), operator.add, range(count))
    worker = checker(tmp_path)
    assert job.cancel()
    wait_until(lambda: not worker.is_running())


def test_progress_and_the_report_wait_for_the_check(cluster, count, tmp_path):
    updates = []
    job = cluster.submit(counting(tmp_path), operator.add, range(count), progress=updates.append)
    checker(tmp_path)
    time.sleep(1)
    seen = len(updates)
    wait_until(lambda: len(updates) > seen)
    (tmp_path / "go").touch()
    assert job.report.wall_s > 1
    assert isinstance(job.exception(0), treefold.ImpureFunction)
    assert "done" not in [update.phase for update in updates]
