"""Many drivers on one cluster. Each `Cluster` is a driver of its own."""

import concurrent.futures
import contextlib
import itertools
import operator
import os
import signal
import subprocess
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import treefold
from tests.memory.gauge import MB, OUTGROWS, WatchedNode, either_pace, punctual_node, wait_until
from tests.memory.workloads import dense_job, distinct_model, filled, own_add, scaling
from tests.sharing.gates import Gates

OTHER_DRIVER = """
import operator, pathlib, sys, treefold
from tests.memory.workloads import distinct_model
from tests.sharing.gates import Gates

gates, model = Gates(pathlib.Path(sys.argv[2])), distinct_model(300_000_000, seed=1)
with treefold.Cluster(sys.argv[1]) as cluster:
    result = cluster.map_reduce(lambda item: model[gates.enter(item) :: 10][:3_000_000].copy(), operator.add, range(4))
    print((result == 4 * model[::10][:3_000_000] + 6).all(), cluster.last_report.driver_model_bytes_sent // 10**6)
"""


@contextlib.contextmanager
def other_driver(node, folder):
    """A process of its own, whose job has two items at the gates in `folder`."""
    environment = os.environ | {"TREEFOLD_KEY": node.key}
    command = [sys.executable, "-c", OTHER_DRIVER, node.address, folder]
    root = os.path.dirname(__file__) + "/../.."
    with subprocess.Popen(command, env=environment, cwd=root, stdout=subprocess.PIPE, text=True) as driver:
        try:
            wait_until(lambda: len(Gates(folder).arrived()) == 2)
            yield driver
        finally:
            driver.kill()


def states(node):
    return [job["state"] for job in node.status()["jobs"]]


def test_forty_drivers_at_once_get_their_own_answers():
    def drive(seed):
        with treefold.Cluster([one.address, two.address], min_nodes=2, key=one.key) as cluster:
            model, op = distinct_model(20 * MB, seed), own_add if seed % 2 else operator.add
            everyone.wait()
            result = cluster.map_reduce(scaling(model, 250_000), op, range(20 + seed))
        return np.array_equal(result, model[:250_000] * sum(range(20 + seed)))

    everyone = threading.Barrier(40)
    with (
        WatchedNode(workers=3, memory=600 * MB) as one,
        WatchedNode(workers=2, memory=1500 * MB, key=one.key) as two,
        one.watching(),
        concurrent.futures.ThreadPoolExecutor(40) as drivers,
    ):
        assert list(drivers.map(drive, range(40))) == [True] * 40
    assert one.peak_bytes <= 600 * MB


def test_cores_are_shared_equally_as_items_end(tmp_path):
    early, late = Gates(tmp_path / "early"), Gates(tmp_path / "late")
    with WatchedNode(workers=4) as node, contextlib.closing(node.connect()) as other:
        node.cluster.submit(early.enter, operator.add, range(100))
        wait_until(lambda: len(early.arrived()) == 4)
        other.submit(late.enter, operator.add, range(100))
        wait_until(lambda: states(node) == ["ready", "ready"])
        early.open(range(4))
        wait_until(lambda: len(early.arrived()) + len(late.arrived()) == 8)
        assert (early.arrived(), late.arrived()) == ({0, 1, 2, 3, 4, 5}, {0, 1})


def test_a_short_job_behind_a_long_one_starts_when_one_item_ends(tmp_path):
    gates = Gates(tmp_path)
    with WatchedNode(workers=2) as node, contextlib.closing(node.connect()) as other:
        long = node.cluster.submit(gates.enter, operator.add, range(1000))
        wait_until(lambda: len(gates.arrived()) == 2)
        short = other.submit(abs, operator.add, range(50))
        wait_until(lambda: states(node) == ["ready", "ready"])
        gates.open([0])
        assert short.result() == sum(range(50))
        assert not long.done()


def test_jobs_that_do_not_fit_together_take_turns(tmp_path):
    gates = Gates(tmp_path)

    def submit(seed):
        model = distinct_model(200 * MB, seed)
        return node.cluster.submit(lambda item: model[gates.enter(item)], operator.add, range(4))

    with WatchedNode(workers=2, memory=450 * MB) as node, node.watching():
        jobs = [submit(seed) for seed in range(3)]
        wait_until(lambda: states(node) == ["ready", "waiting", "waiting"])
        gates.open_all()
        assert [job.result() for job in jobs] == [6, 8, 10]
    assert node.peak_bytes <= 450 * MB


def test_a_model_counts_until_an_idle_worker_has_let_go_of_it(tmp_path):
    gates = Gates(tmp_path)

    def submit(seed):
        model = distinct_model(200 * MB, seed)

        def fn(item):
            weakref.finalize(model, time.sleep, 3)  # as on a machine that is too busy to run the worker
            return model[gates.enter(item)]

        return node.cluster.submit(fn, operator.add, range(1))

    with WatchedNode(workers=2, memory=450 * MB) as node, node.watching():
        jobs = [submit(seed) for seed in range(2)]
        wait_until(lambda: states(node) == ["ready", "waiting"])
        gates.open_all()
        assert [job.result() for job in jobs] == [distinct_model(MB, seed)[0] for seed in range(2)]
    assert node.peak_bytes <= 450 * MB


def test_a_stream_of_small_jobs_does_not_starve_a_large_one():
    stop, seeds = threading.Event(), itertools.count(1)

    def keep_submitting():
        with node.connect() as cluster:
            while not stop.is_set():
                model = distinct_model(60 * MB, next(seeds))
                cluster.map_reduce(lambda item, model=model: time.sleep(0.3) or model[item], operator.add, range(1))

    with WatchedNode(workers=4, memory=450 * MB) as node, concurrent.futures.ThreadPoolExecutor() as threads:
        streams = [threads.submit(keep_submitting) for _ in range(4)]
        try:
            wait_until(lambda: states(node).count("ready") >= 3)
            large = distinct_model(290 * MB)
            assert node.cluster.map_reduce(lambda item: large[item], operator.add, range(4)) == 6
        finally:
            stop.set()
        assert [stream.result() for stream in streams] == [None] * 4


def test_two_jobs_with_one_model_send_it_once(tmp_path):
    gates, model = Gates(tmp_path), distinct_model(200 * MB)
    with WatchedNode(workers=2, memory=450 * MB) as node, contextlib.closing(node.connect()) as other:
        with concurrent.futures.ThreadPoolExecutor() as threads:
            jobs = list(
                threads.map(
                    lambda cluster: cluster.submit(lambda item: model[gates.enter(item)], operator.add, range(4)),
                    [node.cluster, other],
                )
            )
        wait_until(lambda: states(node) == ["ready", "ready"])
        gates.open_all()
        assert [job.result() for job in jobs] == [6, 6]
        assert 200 * MB <= sum(job.report.driver_model_bytes_sent for job in jobs) < 201 * MB


def hog(due):
    held = []
    while True:
        held.append(filled(8 * MB, due))


@pytest.mark.parametrize(
    ("fn", "error", "is_paced"),
    [
        (lambda _: os.kill(os.getpid(), signal.SIGSEGV), treefold.WorkerCrashed, False),
        (lambda _: os.killpg(0, signal.SIGKILL), treefold.WorkerCrashed, False),
        (hog, treefold.OutOfMemory, True),
        pytest.param(hog, treefold.OutOfMemory, False, marks=OUTGROWS),
    ],
    ids=["segfault", "kills its group", "memory hog", "memory hog at full speed"],
)
def test_a_bad_job_harms_no_other(fn, error, is_paced, tmp_path):
    due = tmp_path / "due" if is_paced else None
    with punctual_node(due, workers=4, memory=1000 * MB) as node, node.connect() as other, node.watching():
        good = node.cluster.submit(lambda item: time.sleep(0.1) or np.ones(5 * MB), operator.add, range(60))
        wait_until(lambda: any(job["items_done"] for job in node.status()["jobs"]))
        with pytest.raises(error):
            other.map_reduce(fn, operator.add, [due] * 8)
        assert (good.result() == 60).all()
        (report,) = good.report.nodes
    assert (report.worker_crashes, report.items_mapped) == (0, 60)
    assert node.peak_bytes <= 1000 * MB


@either_pace
def test_a_hog_is_stopped_and_not_the_larger_task_beside_it(is_paced, tmp_path):
    gates, starts, due = Gates(tmp_path), tmp_path / "starts", tmp_path / "due" if is_paced else None

    def fn(item):
        held = np.ones(500 * MB // 8)
        with open(starts, "a") as file:
            print(item, file=file)
        return held[gates.enter(item)]

    with punctual_node(due, workers=2, memory=1000 * MB) as node, contextlib.closing(node.connect()) as other:
        gates.open([0, 1])
        good = node.cluster.submit(fn, operator.add, range(3))
        wait_until(lambda: 2 in gates.arrived() and node.status()["jobs"][0]["items_done"] == 2)
        starts.write_text("")
        bad = other.submit(lambda item: Gates(tmp_path / "hog").open_all() or hog(due), operator.add, range(1))
        wait_until(lambda: (tmp_path / "hog").exists() and node.status()["jobs"][1]["running"] == 0)
        gates.open_all()
        assert good.result() == 3
        assert isinstance(bad.exception(), treefold.OutOfMemory)
    assert starts.read_text() == ""


def test_a_cancelled_job_leaves_the_model_to_the_job_that_shares_it(tmp_path):
    gates, model = Gates(tmp_path), distinct_model(50 * MB)
    with WatchedNode(workers=4) as node, contextlib.closing(node.connect()) as other:
        doomed = other.submit(lambda item: model[gates.enter(item)], operator.add, range(2))
        good = node.cluster.submit(lambda item: model[gates.enter(item) :].sum(), operator.add, range(2, 4))
        wait_until(lambda: len(gates.arrived()) == 4)
        doomed.cancel()
        wait_until(lambda: states(node) == ["ready"])
        gates.open_all()
        assert good.result() == model[2:].sum() + model[3:].sum()


def test_a_driver_that_dies_leaves_its_cores_and_memory_to_others(tmp_path):
    with WatchedNode(workers=2, memory=650 * MB) as node, other_driver(node, tmp_path) as driver, node.watching():
        driver.kill()
        dense_job(node.cluster, distinct_model(400 * MB), 10 * MB, 4)
        assert node.disk_bytes() == 0
    assert node.peak_bytes <= 650 * MB


def test_a_paused_drivers_job_waits_on_disk_and_nothing_is_sent_again(tmp_path):
    with WatchedNode(workers=2, memory=650 * MB) as node, other_driver(node, tmp_path) as driver, node.watching():
        driver.send_signal(signal.SIGSTOP)
        Gates(tmp_path).open_all()
        dense_job(node.cluster, distinct_model(400 * MB), 10 * MB, 4)
        assert node.disk_bytes() > 150 * MB
        driver.send_signal(signal.SIGCONT)
        assert driver.stdout.read().split() == ["True", "300"]
        wait_until(lambda: node.disk_bytes() < 5 * MB)  # the kernel may round a file up to a huge page
    assert node.peak_bytes <= 650 * MB
