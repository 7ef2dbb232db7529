"""Second opinions under `on_error`, on real nodes."""

import contextlib
import os

import numpy as np
import psutil
import pytest

import treefold
from tests.memory.gauge import meet_all_nodes
from treefold._engine.core.job import second_opinions
from treefold._launch.local import LocalNodes

KEY = "k" * 64
pytestmark = pytest.mark.filterwarnings("ignore:.*on_error")


@pytest.fixture
def cluster():
    with (
        contextlib.closing(LocalNodes(2, 2, "2GB", KEY)) as nodes,
        treefold.Cluster(nodes.address, min_nodes=2, key=KEY) as cluster,
    ):
        yield cluster


def test_a_witness_gets_all_the_persisted_values_that_it_is_asked_about(cluster):
    def energy(record):
        if record[0] % 50 == 7:
            raise ValueError("a dead trace")
        return int(record[0])

    for _ in range(5):
        with cluster.persist(lambda shot: np.full(1000, shot), range(2000)) as records:
            total = cluster.map_reduce(energy, treefold.add, records, on_error=lambda *_: None)
        assert total == sum(shot for shot in range(2000) if shot % 50 != 7)
        assert [node.note for node in treefold.last_report().nodes if node.outcome == "sat out"] == []


def test_a_sick_node_replaces_nothing_while_the_sound_one_is_paused(cluster, monkeypatch):
    def node_of_this_worker(_, caller=os.getpid()):  # noqa: B008
        return next(each.pid for each in psutil.Process().parents() if each.ppid() == caller)

    def migrate(shot):
        if node_of_this_worker(shot) != sound:
            raise RuntimeError("the solver cannot start")
        return 1

    sound = cluster.map_reduce(node_of_this_worker, max, range(1))
    assert cluster.map_reduce(migrate, treefold.add, range(40), on_error=lambda *_: 0, retries=0) == 40
    monkeypatch.setattr(second_opinions, "OUTAGE_S", 1.0)
    psutil.Process(sound).suspend()
    try:
        with pytest.raises(treefold.JobError, match=r"the solver cannot start.*was not applied"):
            cluster.map_reduce(migrate, treefold.add, range(40), on_error=lambda *_: 0)
    finally:
        psutil.Process(sound).resume()


@pytest.mark.parametrize("dead", [range(8, 16), range(16, 24)], ids=str)
def test_stand_ins_of_none_leave_a_round_striped(cluster, dead):
    def migrate(shot):
        if shot in dead:
            raise ValueError("a dead line")
        return 0.1 * shot, treefold.Window(np.full((200, 512), 0.1 * shot), (100 * shot, 0), (4096, 512))

    meet_all_nodes(cluster)
    options = {"on_error": lambda *_: None}
    misfit, image = cluster.map_reduce(migrate, treefold.add, range(32), rebalance=False, **options)
    assert treefold.last_report().reduction == "striped"
    expected = treefold.serial_map_reduce(migrate, treefold.add, range(32), **options)
    assert (misfit, image.tobytes()) == (expected[0], expected[1].tobytes())
