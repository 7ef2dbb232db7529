"""A repeated call takes shortcuts. It must still see every change since the last, and make every check."""

import contextlib
import operator
import os
import secrets

import numpy as np
import pytest

import treefold
from treefold._driver import run
from treefold._driver.shortcuts import Shortcuts
from treefold._launch.local import LocalNodes
from treefold._system.libc import read_process

SIZE = 2_500_000  # in many blocks, and so in instalments


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(1, 2) as started:
        yield started


def may_read_its_parent():
    """Yama, or a container's filter, may forbid it."""
    word, out = np.arange(8, dtype=np.uint8), np.zeros(8, np.uint8)
    if not (child := os.fork()):
        os._exit(read_process(os.getppid(), word.ctypes.data, out.data))
    return os.waitpid(child, 0)[1] != 0


def test_every_quiet_change_reaches_the_next_call(cluster, monkeypatch, tmp_path):
    model, small, table = np.arange(SIZE, dtype=np.float32), np.arange(4.0), {"gain": 1}
    (file := tmp_path / "offset").write_text("1")
    path, items, step = str(file), [*range(8)], 1

    def fn(item, scale=1):
        with open(path) as opened:
            number = int(opened.read()) + int(os.environ.get("QUIET", 0)) + table["gain"] + step
        return model[item :: SIZE // 50].sum(dtype=float) + model[-1] + small[item % 4] * scale + number * item

    def rebind():
        nonlocal model, step
        model, step = model[1:] + 1, 5

    changes = [
        lambda: None,
        lambda: np.add(model, 1, out=model),
        lambda: operator.setitem(model, 0, 7),
        lambda: operator.setitem(model, -1, 7),
        lambda: operator.setitem(model, SIZE // 2, 7),
        lambda: operator.setitem(small, 1, 9),
        lambda: operator.setitem(small, 1, 1),
        lambda: table.update(gain=2),
        lambda: setattr(fn, "__defaults__", (3,)),
        lambda: file.write_text("2"),
        lambda: monkeypatch.setenv("QUIET", "4"),
        lambda: items.reverse() or operator.setitem(items, 0, 20),
        rebind,
        lambda: np.subtract(model, 1, out=model),
    ]
    for change in changes:
        change()
        assert cluster.map_reduce(fn, operator.add, items) == sum(map(fn, items))


def test_a_change_that_the_second_item_undoes_is_refused_though_both_are_in_one_task(cluster):
    switch, flips = [0], False

    def fn(item):
        switch[0] ^= flips
        return item

    for _ in range(4):
        assert cluster.map_reduce(fn, operator.add, range(16)) == 120
    flips = True
    with pytest.raises(treefold.ImpureFunction, match="switch"):
        cluster.map_reduce(fn, operator.add, range(16))


def loop(cluster, monkeypatch):
    """Gives the bytes of the last call's inputs that the driver has served."""
    model, served, serve = np.zeros(SIZE, np.float32), [], run.serve_chunks

    def serve_and_count(channel, request, *others):
        served.extend(stop - start for _, start, stop in request.chunks)
        serve(channel, request, *others)

    monkeypatch.setattr(run, "serve_chunks", serve_and_count)
    for step in range(5):
        model[:] = np.random.default_rng().integers(0, 1000, SIZE)
        served.clear()
        image = cluster.map_reduce(lambda item: model * item + step, operator.add, range(3))  # noqa: B023
        assert np.array_equal(image, 3 * model + 3 * step)
        assert model.nbytes <= cluster.last_report.driver_model_bytes_sent < 1.1 * model.nbytes
    return sum(served)


def test_a_private_node_copies_a_changed_model_from_its_caller(cluster, monkeypatch):
    assert (loop(cluster, monkeypatch) == 0) == may_read_its_parent()


@pytest.mark.parametrize("wrong", [lambda address: 4096, lambda address: address + 4], ids=["unmapped", "other bytes"])
def test_what_it_cannot_copy_comes_by_the_socket(cluster, monkeypatch, wrong):
    offer = Shortcuts.offer

    def offer_one_wrongly(self, admit, blocks):
        offer(self, admit, blocks)
        if admit.addresses:
            admit.addresses[5] = wrong(admit.addresses[5])

    monkeypatch.setattr(Shortcuts, "offer", offer_one_wrongly)
    assert loop(cluster, monkeypatch) > 0


def test_a_node_that_others_may_call_reads_nobodys_memory(monkeypatch):
    key = secrets.token_hex(32)
    with (
        contextlib.closing(LocalNodes(1, 1, "2GB", key)) as node,
        treefold.Cluster(node.address, key=key) as cluster,
    ):
        cluster._shortcuts.has_a_private_node = True
        assert loop(cluster, monkeypatch) > 3.9 * SIZE  # Its short last block rides with the job.
