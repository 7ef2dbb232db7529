"""A result is delivered only once its audit has finished, whatever happens meanwhile."""

import operator
import os
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import psutil
import pytest
from traced_job import wait_until

import treefold

pytestmark = pytest.mark.filterwarnings("ignore:fn changed")


def counting(folder):
    """The loop gives 1 + 2, and two workers 1 + 1. An item's later runs are the audit's, and wait for `go`."""
    calls = [0]

    def fn(i):
        if (folder / f"mapped{i}").exists():
            (folder / f"auditor-{os.getpid()}").touch()
            awaited = "go"
        else:
            (folder / f"mapped{i}").touch()
            awaited = f"mapped{1 - i}"
        while not (folder / awaited).exists():
            time.sleep(0.002)
        calls[0] += 1
        return calls[0]

    return fn


def auditor(folder):
    wait_until(lambda: any(folder.glob("auditor-*")))
    return psutil.Process(int(next(folder.glob("auditor-*")).name.partition("-")[2]))


@pytest.fixture
def cluster():
    cluster = treefold.Cluster.local(nodes=2, workers=1)
    cluster.map_reduce(lambda _: time.sleep(0.2) or 0, operator.add, range(2))
    yield cluster
    cluster.close()


@pytest.fixture(params=["submit", "map_reduce"])
def start(request, cluster, tmp_path):
    caller = ThreadPoolExecutor()
    arguments = counting(tmp_path), operator.add, range(2)
    if request.param == "submit":
        yield lambda **options: cluster.submit(*arguments, **options)
    else:
        yield lambda **options: caller.submit(cluster.map_reduce, *arguments, **options)
    caller.shutdown(wait=False)


@pytest.mark.parametrize("victim", ["worker", "node"])
def test_a_killed_audit_is_run_again(start, victim, tmp_path):
    job = start()
    worker = auditor(tmp_path)
    (worker if victim == "worker" else worker.parent().parent()).kill()
    (tmp_path / "go").touch()
    with pytest.raises(treefold.ImpureFunction, match="calls"):
        job.result(60)


def test_the_timeout_covers_the_audit(start, tmp_path):
    job = start(timeout=5)
    auditor(tmp_path)
    with pytest.raises(treefold.JobTimeout):
        job.result(60)


def test_closing_the_cluster_gives_no_unaudited_result(start, cluster, tmp_path):
    job = start()
    auditor(tmp_path)
    cluster.close()
    with pytest.raises(CancelledError):
        job.result(60)


def test_cancelling_ends_the_audit(cluster, tmp_path):
    job = cluster.submit(counting(tmp_path), operator.add, range(2))
    worker = auditor(tmp_path)
    assert job.cancel()
    wait_until(lambda: not worker.is_running())


def test_progress_and_the_report_wait_for_the_audit(cluster, tmp_path):
    updates = []
    job = cluster.submit(counting(tmp_path), operator.add, range(2), progress=updates.append)
    auditor(tmp_path)
    time.sleep(1)
    seen = len(updates)
    wait_until(lambda: len(updates) > seen)
    (tmp_path / "go").touch()
    assert job.report.wall_s > 1
    assert isinstance(job.exception(0), treefold.ImpureFunction)
    assert "done" not in [update.phase for update in updates]
