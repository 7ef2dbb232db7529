"""How often an item is tried, and that its attempts take turns."""

import operator
import os
import signal
import subprocess
import time
from collections import Counter

import psutil
import pytest
from call_log import Log, fail, start_of

import treefold
from tests.deadlines import PUT_OFF_S, restore_deadlines
from tests.patience import long_patience
from treefold._engine.core import ranges
from treefold._engine.core.job.coordinator import Coordinator

BAD = 777


@pytest.fixture(scope="module", autouse=True)
def _no_node_is_suspected():
    """Only workers fail here. The items of a node that was taken for silent would rightly be tried more often."""
    with long_patience():
        yield


@pytest.fixture
def log(tmp_path):
    return Log(tmp_path / "calls")


@pytest.fixture(scope="module", params=[1, 4], ids=["one node", "four nodes"])
def cluster(request):
    with treefold.Cluster.local(nodes=request.param, workers=2, memory="1GB") as cluster:
        yield cluster


def failing(log, how, times):
    def fn(item):
        if item == BAD:
            log.note(item)
            if len(log.calls()) <= times:
                fail(how)
        return item

    return fn


@pytest.mark.parametrize("how", [treefold.WorkerCrashed, OSError, MemoryError])
@pytest.mark.parametrize("retries", [0, 1, 2, 5])
def test_an_item_gets_its_retries_each_in_a_fresh_worker(cluster, log, how, retries):
    total = cluster.map_reduce(failing(log, how, retries), operator.add, range(4000), retries=retries)
    assert total == sum(range(4000))
    assert len({pid for _, _, pid in log.calls()}) == len(log.calls()) == retries + 1
    assert {node.outcome for node in cluster.last_report.nodes} == {"ok"}


@pytest.mark.parametrize("how", [treefold.WorkerCrashed, OSError, MemoryError])
@pytest.mark.parametrize("retries", [0, 1, 2, 5])
def test_a_bad_item_gets_no_more(cluster, log, how, retries):
    with pytest.raises(how, match=f"item {BAD}"):
        cluster.map_reduce(failing(log, how, 100), operator.add, range(4000), retries=retries)
    assert len(log.calls()) == retries + 1
    assert len({node for _, node, _ in log.calls()}) == min(retries + 1, len(cluster.last_report.nodes))
    assert how.__name__ in cluster.last_report.error


def test_other_exceptions_are_not_retried(cluster, log):
    with pytest.raises(KeyError):
        cluster.map_reduce(failing(log, KeyError, 1), operator.add, range(4000))
    assert len(log.calls()) == 1
    assert "failed after" in str(cluster.last_report)


@pytest.mark.parametrize("count", [1, 3, 100_000])
def test_a_mistyped_path_fails_without_trying_every_item(cluster, log, count):
    def fn(item):
        log.note(item)
        return (log.path.parent / "no such file").read_bytes()

    with pytest.raises(FileNotFoundError, match="no such file"):
        cluster.map_reduce(fn, operator.add, range(count))
    assert len(log.calls()) < 200


def test_a_slow_item_runs_once_unless_it_may_be_raced(log):
    def fn(item):
        log.note(item)
        time.sleep(5 if item == 0 else 0.01)
        return item

    def raced(item):
        """Neither attempt at item 0 ends before the first has seen the second."""
        is_first = len(log.calls(0)) == 1
        log.note(item)
        while item == 0 and not seen.exists():
            if is_first and len(log.calls(0)) > 2:
                seen.touch()
            time.sleep(0.01)
        return item

    seen = log.path.with_name("seen")
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(8)) == 28
        assert Counter(item for item, _, _ in log.calls()) == Counter(range(8))
        assert cluster.map_reduce(raced, operator.add, range(8), speculate=True) == 28
        assert len(log.calls(0)) == 3


def test_an_item_that_hangs_is_stopped_before_it_is_moved_and_one_that_writes_is_not(log):
    def fn(item):
        earlier = log.calls(item)
        log.note(item)
        log.path.with_name(f"began {os.getpid()}").write_text(start_of(os.getpid()))
        for _, _, pid in earlier:
            assert start_of(pid) != log.path.with_name(f"began {pid}").read_text(), log.calls()
        if item == 5 and not earlier:
            time.sleep(1000)
        steps = 0
        while item == 7 and (steps < 70 or len(log.calls(5)) < 2):
            log.path.with_name("wavefield").write_text("step")
            time.sleep(0.5)
            steps += 1
        return item

    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        # Item 7 ends after item 5 is stopped, so it does not lengthen the allowance.
        assert cluster.map_reduce(fn, operator.add, [0, 5, 1, 7], retries=0, scratch=True) == 13
    assert Counter(item for item, _, _ in log.calls()) == {0: 1, 1: 1, 5: 2, 7: 1}


@pytest.mark.parametrize("victim", [os.getpid, os.getppid], ids=["the worker", "the zygote"])
@pytest.mark.parametrize("command", ["timeout 600 sleep 600 &", "setsid sleep 600 &", "(env -i setsid sleep 600 &) ;"])
def test_what_an_attempt_started_is_gone_before_the_next(cluster, tmp_path, victim, command):
    flag = tmp_path / "flag"

    def holders():
        return [p.pid for p in psutil.process_iter(["cwd"]) if p.info["cwd"] == str(tmp_path)]

    def fn(item):
        if not flag.exists():
            subprocess.run(["sh", "-c", f"{command} sleep 0.2"], cwd=tmp_path, check=True)
            flag.write_text(str(holders()))
            os.kill(victim(), signal.SIGKILL)
            time.sleep(600)
        return holders()

    assert cluster.map_reduce(fn, operator.add, [0], scratch=True) == []
    assert flag.read_text() != "[]"


def test_a_background_program_is_reaped_and_outlives_other_workers(cluster, tmp_path):
    def fn(item):
        if item:
            return (tmp_path / "crashed").exists() or (tmp_path / "crashed").touch() or os._exit(1)
        pid = int(subprocess.check_output(f"(sleep 2; touch {tmp_path}/done) > /dev/null & echo $!", shell=True))
        while psutil.pid_exists(pid):
            time.sleep(0.01)
        return (tmp_path / "done").exists()

    assert cluster.map_reduce(fn, operator.add, range(2), scratch=True, timeout=60) == 2


def test_a_timeout_counts_each_mapped_item_once(cluster, monkeypatch):
    def fn(item):
        time.sleep(1000 * (item == 3))
        return item

    def watch(coordinator, now, decide=Coordinator.decide):
        """The last item's task may have begun with others, which do not count as done before it ends."""
        tasks = (task for member in coordinator.members.values() for task in member.heard.running)
        done = coordinator._roster.done()
        if any(task.item == 3 and ranges.size(ranges.union(done, [task.span])) == 4 for task in tasks):
            monkeypatch.undo()
            restore_deadlines()
        return decide(coordinator, now)

    monkeypatch.setattr(Coordinator, "decide", watch)
    with pytest.raises(treefold.JobTimeout, match="with 3 of 4 items mapped"):
        cluster.map_reduce(fn, operator.add, range(4), timeout=PUT_OFF_S + 8)


@pytest.mark.parametrize("option", [{"retries": -1}, {"retries": True}, {"retries": 1.5}, {"threads_per_worker": True}])
def test_a_bad_option_is_refused_by_name(cluster, option):
    with pytest.raises(ValueError, match=next(iter(option))):
        cluster.submit(abs, operator.add, range(4), **option)
