"""Whatever goes wrong in the driver or with a message ends the job that it concerns, by name, and no other."""

import contextlib
import logging
import operator
import sys
import threading
import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.patience import long_patience
from tests.sharing.gates import Gates
from treefold._driver import admission, collector, printing, run
from treefold._driver import cluster as cluster_module


@pytest.fixture(scope="module")
def cluster():
    with long_patience(), contextlib.closing(treefold.Cluster.local(2, 3, "1GB")) as cluster:
        yield cluster


@pytest.fixture
def bystander(cluster, tmp_path):
    """A job that is under way, and whose connections must not so much as be renewed."""
    gates = Gates(tmp_path)
    job = cluster.submit(gates.enter, operator.add, range(2))
    wait_until(lambda: len(gates.arrived()) == 2)
    controls = [link.control for link in cluster._session.links.by_node.values()]
    yield job
    gates.open_all()
    assert job.result() == 1
    assert [link.control for link in cluster._session.links.by_node.values()] == controls


def images(cluster):
    return cluster.map_reduce(lambda item: np.full(500_000, item), operator.add, range(8))


@pytest.mark.parametrize("key_length", [200, 300])
def test_a_header_of_any_size_is_summed(cluster, key_length):
    keys = [f"{k:0{key_length}d}" for k in range(8000)]
    total = cluster.map_reduce(lambda item: {"image": np.ones(9), **dict.fromkeys(keys, item)}, treefold.add, range(8))
    assert total.pop("image").tolist() == [8] * 9
    assert total == dict.fromkeys(keys, 28)


@pytest.mark.parametrize("side", [2 * 10**6, 10**9, 10**12])
def test_a_mistyped_shape_is_refused_after_the_first_items(cluster, bystander, side):
    window = treefold.Window(np.ones((2, 2)), (0, 0), (side, side))
    job = cluster.submit(lambda _: time.sleep(0.1) or window, operator.add, range(10_000))
    with pytest.raises(treefold.OutOfMemory, match="Window"):
        job.result()
    assert job.report.rounds == 0 and sum(node.items_mapped for node in job.report.nodes) < 400


@pytest.mark.parametrize(
    "levels", [{"\udc80": 10}, {"x" * 20_000_000: 10}, {"x": True}], ids=["no encoding", "too large", "no decoding"]
)
def test_a_message_that_cannot_travel_fails_its_job(cluster, bystander, monkeypatch, levels):
    monkeypatch.setattr(admission, "logging_levels", lambda: levels)
    with pytest.raises(treefold.NotSerializable, match="Admit"):
        images(cluster)


@pytest.mark.parametrize(
    ("error", "kind"), [(MemoryError, treefold.OutOfMemory), (ZeroDivisionError, treefold.JobError)]
)
@pytest.mark.parametrize(
    ("owner", "name"),
    [(collector, "pull_stripes"), (run, "serve_chunks"), (cluster_module, "Run")],
    ids=["collecting", "serving", "starting"],
)
def test_an_exception_in_the_driver_reaches_its_job(cluster, bystander, monkeypatch, owner, name, error, kind):
    def broken(*_, **__):
        raise error

    monkeypatch.setattr(owner, name, broken)
    model = np.random.default_rng().random(100_000)
    with pytest.raises(kind) as raised:
        cluster.map_reduce(lambda item: model * item, operator.add, range(8))
    assert type(raised.value.__cause__) is error


def test_a_caller_that_ran_out_of_threads_is_told_and_recovers(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    with treefold.Cluster.local(1, 1, "1GB") as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", refuse)
            with pytest.raises(treefold.JobError, match="new thread") as raised:
                images(cluster)
        assert raised.type is treefold.JobError  # and no verdict on the node, which would come after a wait
        wait_until(lambda: not cluster.status()[0]["jobs"])
        assert (images(cluster) == 28).all()


def test_a_progress_callback_that_exits_ends_its_job(cluster, tmp_path):
    job = cluster.submit(Gates(tmp_path).enter, operator.add, range(1), progress=lambda _: sys.exit(3))
    assert isinstance(job.exception(), SystemExit)


def test_a_log_filter_that_raises_does_not_end_the_printing(cluster, monkeypatch, capsys):
    monkeypatch.setattr(printing.OutputPrinter, "log", lambda *_: 1 / 0)
    cluster.map_reduce(lambda _: logging.warning("lost") or 0, operator.add, range(1))
    cluster.map_reduce(lambda _: print("shown") or 0, operator.add, range(1))
    assert "shown" in capsys.readouterr().out
