"""A loop over `imap` gets each value once and in order, whatever happens to the nodes that hold the next ones."""

import signal

import numpy as np
import pytest
from traced_job import this_host, wait_until

from testbed.cluster import BedCluster
from treefold._engine.core.job import in_order

ITEMS, WAITS_AT, BAD_ITEM = 150, 10, 140


def words(item):
    return np.random.default_rng(item).integers(1 << 62, size=250_000)


def loop(cluster, folder):
    def fn(item):
        if item == BAD_ITEM:
            raise KeyError(item)
        (folder / f"mapped {this_host()} {item}").touch()
        return words(item)

    are_right = []
    try:
        for index, value in enumerate(cluster.imap(fn, range(ITEMS))):
            are_right.append(np.array_equal(value, words(index)))
            if index == WAITS_AT:
                wait_until((folder / "go on").exists)
    except KeyError:
        return are_right


def kill_all_and_start_one(nodes, host):
    for each in nodes.hosts:
        nodes.bed.kill(each)
    nodes.start_node(nodes.seed)


FAULTS = {
    "killed": lambda nodes, host: nodes.bed.kill(host),
    "paused": lambda nodes, host: nodes.bed.pause(host),
    "isolated": lambda nodes, host: nodes.bed.isolate(host),
    "left with a link that crawls": lambda nodes, host: nodes.bed.set_rate(host, 1),
    "drained": lambda nodes, host: nodes.processes[host].send_signal(signal.SIGTERM) or nodes.processes[host].wait(),
    "all replaced by one": kill_all_and_start_one,
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_node_is_lost_with_values_that_the_caller_has_no_room_for(testbed, tmp_path, fault):
    def holders():  # of items far beyond the caller's 48 MB
        marks = (path.name.split() for path in tmp_path.glob("mapped *"))
        return [int(host) for _, host, item in marks if int(item) > 100]

    nodes = BedCluster(testbed(4), tmp_path)
    nodes.driver.run(setattr, in_order, "AHEAD_WAVES", ITEMS)  # Or nodes map only 4 s of work ahead of the loop.
    call = nodes.submit(loop, tmp_path)
    wait_until(holders)
    assert nodes.bed.bytes(0)[0] < 60 * words(0).nbytes
    FAULTS[fault](nodes, holders()[0])
    (tmp_path / "go on").touch()
    assert call.result() == [True] * BAD_ITEM
    for log in tmp_path.glob("*.log"):
        assert "Traceback" not in log.read_text(), log.read_text()
