"""A job that cannot finish says why, and only then."""

import contextlib
import ctypes
import os
import signal
import time

import pytest
from stage import PHASES, SEED
from traced_job import TracedJob, blend, this_host

import treefold
from tests.patience import long_patience
from treefold._engine.core.timings import NO_NODES_S

CRASHES = {
    "signal 11": lambda: ctypes.string_at(0),
    "signal 9": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "status 3": lambda: os._exit(3),
}


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize("how", CRASHES)
def test_an_item_that_always_crashes_fails_by_name(new_stage, how, nodes):
    stage, crash = new_stage(nodes, workers=2), CRASHES[how]
    stage.start(TracedJob(items=256), before_item=lambda _, item: item == 77 and crash())
    with pytest.raises(treefold.WorkerCrashed, match=rf"on node 10\.99\.0\.\d:7420, item 77 .*{how}"):
        stage.call.result()
    tried_on = [host for host, item, _ in stage.trace.read("started") if item == 77]
    assert len(tried_on) >= 3
    assert (len(set(tried_on)) > 1) == (nodes > 1)
    stage.check_usable()


@pytest.mark.parametrize(
    ("rebalance", "seconds"),
    [(True, [0.5] * 8 + [0.02] * 8), (False, [0.02] * 15 + [5])],
    ids=["stolen back", "raced"],
)
def test_an_item_does_not_return_to_the_node_where_it_crashed(tmp_path, rebalance, seconds):
    def crash_on_the_first_node(item):
        if item == 15:
            first, zygote = tmp_path / "first", str(os.getppid())
            if not first.exists():
                first.write_text(zygote)
            if first.read_text() == zygote:
                os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(seconds[item])
        return item

    with long_patience(), treefold.Cluster.local(nodes=2, workers=1) as cluster:
        options = {"rebalance": rebalance, "speculate": not rebalance}
        assert cluster.map_reduce(crash_on_the_first_node, treefold.add, range(16), **options) == 120
        assert sorted(node.worker_crashes for node in cluster.last_report.nodes) == [0, 1]


@pytest.mark.parametrize(("start", "stop"), [(4, 6), (0, 16), (0, 32), (0, 64)])
def test_a_merge_that_always_crashes_fails_by_name(stage, start, stop):
    def join(left, right):
        return os.abort() if (left[0], right[1]) == (start, stop) else (left[0], right[1])

    with pytest.raises(treefold.WorkerCrashed, match=f"merge of items {start} to {stop - 1} .*signal 6"):
        stage.cluster.run(lambda cluster: cluster.map_reduce(lambda item: (item, item + 1), join, range(64)))
    stage.check_usable()


def test_a_merge_that_crashes_on_one_node_only_is_no_error(new_stage):
    def blend_elsewhere(left, right):
        return os.abort() if this_host() == SEED else blend(left, right)

    with long_patience():  # A seed that was taken for silent would get no merge.
        stage = new_stage()
    stage.start(TracedJob(whole=True, items=16), op=blend_elsewhere, rebalance=False)
    assert stage.node_report(stage.finish(), SEED).worker_crashes >= 2


def test_when_every_node_is_gone_the_error_names_them(new_stage):
    stage = new_stage(nodes=2)
    with PHASES["map"](stage):
        for host in stage.hosts:
            stage.kill(host)
    with pytest.raises(treefold.NoNodesLeft) as error:
        stage.call.result()
    assert all(stage.cluster.address(host) in str(error.value) for host in stage.hosts)
    assert stage.trace.has("waiting")
    stage.cluster.start_node(SEED)
    stage.check_usable()


def test_silence_is_waited_out_and_costs_no_resend(new_stage):
    stage = new_stage(nodes=2)
    with PHASES["map"](stage, rebalance=False):
        for host in stage.hosts:
            stage.bed.isolate(host)
    stage.trace.note("gate")
    time.sleep(NO_NODES_S + 5)
    assert stage.trace.has("waiting")
    stage.bed.heal()
    stage.finish()
    assert stage.received()[stage.hosts].max() <= 1.1 * stage.job.model_bytes


@pytest.mark.parametrize("patience", [contextlib.nullcontext, long_patience], ids=["suspected", "excused by lag"])
def test_a_timeout_bounds_the_wait_for_silent_nodes(new_stage, patience):
    with patience():
        stage = new_stage(nodes=2)
    for host in stage.hosts:
        stage.pause(host)
    stage.start(TracedJob(), timeout=5)
    with pytest.raises(treefold.JobTimeout, match="0 of 64 items mapped, waiting for a node to answer"):
        stage.call.result()
