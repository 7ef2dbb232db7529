"""A node keeps to its memory, as the kernel counts it."""

import builtins
import functools
import operator
import os
import subprocess
import sys
import time

import numpy as np
import pytest

import treefold
from tests.memory import pacing
from tests.memory.gauge import MB, WatchedNode, either_pace, punctual_node, wait_until
from tests.memory.workloads import (
    assorted_jobs,
    dense_job,
    distinct_model,
    filled,
    own_add,
    paced_add,
    promised_peak,
    streaming_job,
)

either_op = pytest.mark.parametrize("op", [operator.add, own_add])


@either_op
def test_the_peak_is_the_model_and_three_partials_a_worker(op):
    with WatchedNode(workers=4, memory=20_000 * MB) as node, node.watching():
        dense_job(node.cluster, distinct_model(300 * MB), 100 * MB, 48, op)
    assert 300 * MB + 4 * 100 * MB < node.peak_bytes <= promised_peak(300 * MB, 100 * MB, 4, 48)


@pytest.mark.parametrize("kept", [0, 1])
def test_an_op_in_place_keeps_to_the_same_peak(kept):
    def op(*operands):
        if operands[0].size:  # so that nothing can be proved of it
            np.add(*operands, out=operands[kept])
        return operands[kept]

    def fn(item):
        return np.full(100 * MB // 8, float(item))

    with WatchedNode(workers=4, memory=20_000 * MB) as node, node.watching():
        for _ in range(2):  # the second job finds full heaps and a full pool
            assert node.cluster.map_reduce(fn, op, range(48))[-1] == sum(range(48))
    assert node.peak_bytes <= promised_peak(0, 100 * MB, 4, 48)


@either_op
@pytest.mark.parametrize("is_memory_short", [False, True])
def test_partials_that_wait_for_stragglers_do_not_raise_the_peak(op, is_memory_short):
    def fn(item):
        time.sleep(3 if item % 16 == 5 else 0.01)
        return model[: 100 * MB // 8] * item

    model, peak = distinct_model(500 * MB), int(promised_peak(500 * MB, 100 * MB, 8, 96))
    with WatchedNode(workers=8, memory=peak if is_memory_short else 20_000 * MB) as node, node.watching():
        assert node.cluster.map_reduce(fn, op, range(96))[1] == sum(range(96))
    assert node.peak_bytes <= peak


@either_op
@pytest.mark.parametrize(
    ("partial_bytes", "memory"), [(100 * MB, 20_000 * MB), (100 * MB, 2300 * MB), (64 * MB, 1500 * MB)]
)
def test_stragglers_hold_up_no_item(op, partial_bytes, memory, tmp_path):
    def fn(item):
        (tmp_path / str(item)).touch()
        while item % 16 == 13 and not (tmp_path / "95").exists():
            time.sleep(0.01)
        return np.full(partial_bytes // 8, float(item))

    with WatchedNode(workers=7, memory=memory) as node, node.watching():
        assert node.cluster.map_reduce(fn, op, range(96), timeout=100)[1] == sum(range(96))
    assert node.peak_bytes <= min(promised_peak(0, partial_bytes, 7, 96), memory)


@either_op
@pytest.mark.parametrize("memory", [1000 * MB, 500 * MB])
def test_with_less_memory_a_node_runs_fewer_items_at_once(op, memory, tmp_path):
    with punctual_node(due := tmp_path / "due", workers=16, memory=memory) as node, node.watching():
        op = functools.partial(paced_add, due) if op is own_add else op
        dense_job(node.cluster, distinct_model(150 * MB), 50 * MB, 40, op, due=due)
    assert node.peak_bytes <= memory


def test_workers_that_do_nothing_count_too():
    with WatchedNode(workers=64, memory=250 * MB) as node, node.watching():
        assert node.cluster.map_reduce(lambda item: time.sleep(0.1) or item, operator.add, range(128)) == 8128
    assert node.peak_bytes <= 250 * MB


def test_freed_memory_that_workers_keep_is_given_back_when_it_is_needed(tmp_path):
    def fn(item):
        # Each array is too large for the holes that the earlier ones left.
        return sum([filled((20 + item + step) * MB, due).sum(keepdims=True) for step in range(4)])

    with punctual_node(due := tmp_path / "due", workers=4, memory=400 * MB) as node, node.watching():
        result = node.cluster.map_reduce(fn, operator.add, range(60))
    assert result == sum((86 + 4 * item) * MB // 8 for item in range(60))
    assert node.peak_bytes <= 400 * MB


@pytest.mark.parametrize("make", [np.zeros, np.ones])
def test_an_item_is_not_charged_for_the_arrays_that_it_has_freed(make):
    def shot(item):
        traces = np.ones(300 * MB // 8)
        picks = traces[::50].copy()
        del traces
        image = make(310 * MB // 8)
        image += picks[item]
        time.sleep(0.3)  # so that it is measured
        return image[-1]

    with WatchedNode(workers=1, memory=650 * MB) as node:
        assert node.cluster.map_reduce(shot, operator.add, range(2), timeout=120) == 2 * (1 + make(1)[0])


@either_pace
def test_a_worker_that_leaks_is_replaced(is_paced, tmp_path):
    def fn(item):
        vars(builtins).setdefault("leaked", []).append(filled(20 * MB, due))
        return item

    due = tmp_path / "due" if is_paced else None
    with punctual_node(due, workers=3, memory=600 * MB) as node, node.watching():
        assert node.cluster.map_reduce(fn, operator.add, range(200)) == sum(range(200))
    assert node.peak_bytes <= 600 * MB


def test_programs_that_fn_starts_count_too(tmp_path):
    def fn(item):
        subprocess.run([sys.executable, program, str(300 * MB), due], check=True)
        return item

    program, due = pacing.__file__, tmp_path / "due"
    with punctual_node(due, workers=4, memory=800 * MB) as node, node.watching():
        assert node.cluster.map_reduce(fn, operator.add, range(6)) == 15
    assert node.peak_bytes <= 800 * MB


def test_items_of_ten_times_the_memory_stream_through_one_node():
    with WatchedNode(workers=2, memory=250 * MB) as node, node.watching():
        driver_growth = streaming_job(node.cluster, 10 * MB, 250)
    assert node.peak_bytes <= 250 * MB
    assert driver_growth <= 50 * MB


def test_a_million_small_items_are_no_burden():
    items = [(index, str(index)) for index in range(10**6)]
    with WatchedNode(workers=2, memory=200 * MB) as node, node.watching():
        assert node.cluster.map_reduce(operator.itemgetter(0), operator.add, items) == sum(range(10**6))
    assert node.peak_bytes <= 200 * MB


def test_inputs_that_fit_nowhere_are_refused_at_submit_with_the_sizes():
    model = distinct_model(400 * MB)
    with WatchedNode(workers=1, memory=300 * MB) as node:
        with pytest.raises(treefold.InputTooLarge, match=r"400 MB of shared inputs.*out of 300 MB"):
            node.cluster.submit(lambda item: model[item], operator.add, range(4))
        assert node.status()["memory_used_bytes"] == 0
        assert node.cluster.map_reduce(abs, operator.add, range(4)) == 6


def test_a_node_that_is_too_small_sits_the_job_out():
    model = distinct_model(200 * MB)
    with (
        WatchedNode(workers=1, memory=200 * MB) as small,
        WatchedNode(workers=1, memory=900 * MB, key=small.key) as large,
        treefold.Cluster([small.address, large.address], min_nodes=2, key=small.key) as cluster,
    ):
        assert cluster.map_reduce(lambda item: model[item], operator.add, range(8)) == 28
        outcomes = {node.address: node.outcome for node in cluster.last_report.nodes}
    assert outcomes == {small.address: "sat out", large.address: "ok"}


@pytest.mark.parametrize("partial_bytes", [600 * MB, 5000 * MB])
@either_pace
def test_a_partial_that_cannot_fit_fails_by_name_within_the_limit(partial_bytes, is_paced, tmp_path):
    due = tmp_path / "due" if is_paced else None
    with punctual_node(due, workers=4, memory=1000 * MB) as node, node.watching():
        with pytest.raises(treefold.OutOfMemory, match=r"item \d needs .* and the node has \d+ MB"):
            node.cluster.map_reduce(lambda item: filled(partial_bytes, due), operator.add, range(8))
        assert node.cluster.map_reduce(abs, operator.add, range(4)) == 6
    assert node.peak_bytes <= 1000 * MB


def test_a_merge_that_cannot_fit_fails_by_name():
    with (
        WatchedNode(workers=2, memory=400 * MB) as node,
        pytest.raises(treefold.OutOfMemory, match="the merge of items"),
    ):
        node.cluster.map_reduce(lambda item: np.ones(20 * MB // 8), np.append, range(32))


def test_a_node_needs_no_room_in_dev_shm(testbed):
    program = (
        "import treefold; from tests.memory.workloads import *\n"
        "with treefold.Cluster.local(2, 2, '2GB') as cluster: dense_job(cluster, distinct_model(200_000_000), 10**8, 8)"
    )
    script = 'mount -t tmpfs -o size=64m tmpfs /dev/shm && "$0" -c "$1" && ls -A /dev/shm'
    command = testbed(1).command(0, ["unshare", "--mount", "sh", "-c", script, sys.executable, program])
    assert subprocess.check_output(command, cwd=os.path.dirname(__file__) + "/../..") == b""


@pytest.mark.timeout(900)  # It starts 300 workers one after another, and bounds no time.
def test_a_thousand_jobs_leave_a_node_as_ten_did():
    def settled():
        wait_until(lambda: not node.status()["jobs"])
        dense_job(node.cluster, distinct_model(MB), MB // 2, 4)
        return node.memory_bytes() - node.status()["cache_bytes"], node.descriptors(), len(node.processes())

    with WatchedNode(workers=2, memory=500 * MB) as node:
        assorted_jobs(node, range(10))
        memory, descriptors, processes = settled()
        assorted_jobs(node, range(10, 1000))
        later = settled()
        assert node.status()["cache_bytes"] <= 500 * MB / 4
    # One more idle worker, or a few more idle connections, is chance. A leak of any kind would be a hundred.
    assert later[0] <= memory + 20 * MB
    assert later[1] <= descriptors + 10
    assert later[2] <= processes + 1


def test_overlapping_items_stream_if_their_array_fits_no_node():
    trace = np.arange(40_000_000, dtype=np.float64)
    windows = [trace[start : start + 1_000_100] for start in range(0, len(trace), 1_000_000)]
    with treefold.Cluster.local(1, 2, "400MB") as cluster:
        assert cluster.map_reduce(np.sum, operator.add, windows) == sum(map(np.sum, windows))
        with pytest.raises(treefold.ImpureFunction, match="in memory that other items share"):
            cluster.map_reduce(lambda window: np.negative(window, out=window)[0], operator.add, windows)
