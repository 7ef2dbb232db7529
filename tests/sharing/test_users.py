"""Shares go by the caller's account."""

import operator
import time

import pytest
from gates import Gates
from test_steering import wait_until

import treefold
from treefold._launch.local import LocalNodes

KEY = "k" * 32


@pytest.fixture
def connect(monkeypatch):
    def connect_as(user):
        monkeypatch.setenv("LOGNAME", user)
        clusters.append(treefold.Cluster(nodes.address, key=KEY))
        return clusters[-1]

    nodes, clusters = LocalNodes(1, 6, "4GB", KEY), []
    yield connect_as
    for cluster in clusters:
        cluster.close()
    nodes.close()


def wait_until_all_have_items(cluster, count):
    wait_until(lambda: sum(bool(job["items_waiting"]) for job in cluster.status()[0]["jobs"]) == count)


def test_three_scripts_of_one_user_get_as_many_workers_as_anothers_one(connect, tmp_path):
    first, *gates = (Gates(tmp_path / str(number)) for number in range(5))
    (cluster := connect("eve")).submit(first.enter, operator.add, range(1), threads_per_worker=6)
    wait_until(first.arrived)
    users = zip(["ana", "ana", "ana", "ben"], gates, strict=True)
    for user, each in users:
        connect(user).submit(each.enter, operator.add, range(1000))  # A short call would get a head start.
    wait_until_all_have_items(cluster, 4)
    first.open_all()
    wait_until(lambda: sum(len(each.arrived()) for each in gates) == 6)
    assert [len(each.arrived()) for each in gates] == [1, 1, 1, 3]


def test_items_that_need_the_whole_node_make_up_for_their_wait(connect, tmp_path):
    def note(_):
        return [(len(shots.arrived()), time.monotonic())]

    shots = Gates(tmp_path)
    narrow = connect("ana").submit(shots.enter, operator.add, range(12), timeout=90)
    wait_until(lambda: len(shots.arrived()) == 6)
    wide = (cluster := connect("ben")).submit(note, operator.add, range(3), threads_per_worker=6, timeout=90)
    wait_until_all_have_items(cluster, 2)
    with pytest.raises(TimeoutError):  # It is owed as long as it waits.
        wide.result(timeout=3)
    owed_until = time.monotonic() + 2.5
    shots.open(shots.arrived())
    wait_until(lambda: wide.done() or len(shots.arrived()) > 6)
    shots.open_all()
    # On a busy machine, three items may take longer than it is owed.
    assert [begun == 6 or at > owed_until for begun, at in wide.result()] == [True] * 3
    assert narrow.result() == 66


def test_more_threads_than_a_node_has_cores_get_a_warning(connect):
    with pytest.warns(UserWarning, match=r"threads_per_worker=7 is more than the 6 cores that 127\.0\.0\.1"):
        assert connect("ana").map_reduce(abs, operator.add, range(3), threads_per_worker=7) == 3
