"""What crosses the links and what a node holds, as the kernel counts it."""

import operator
import os
import time
import types
from pathlib import Path

import numpy as np
import pytest

from benchmarks import models
from testbed import Testbed
from testbed.cluster import BedCluster, connection
from treefold._engine.core.blocks import digest

MB = 10**6
MODEL = 40 * MB
PARTIAL = 4 * MB
ITEMS = 64


def make_model(seed, size=MODEL, edit_at=None):
    """Whole numbers, so that sums are exact, and noise, so that all of it travels. An edit changes 1%."""
    model = np.random.default_rng(seed).integers(1 << 32, size=size // 4, dtype=np.uint32)
    if edit_at is not None:
        start = int(edit_at * len(model))
        model[start : start + len(model) // 100] += 1
    return model


def sum_rows(cluster, model, partial_bytes=PARTIAL):
    """Run a job whose answer depends on every element of the model, and check it."""
    rows = partial_bytes // 4

    def fold(i):
        return model.reshape(-1, rows).sum(axis=0, dtype=np.uint32) + np.uint32(i)

    total = cluster.map_reduce(fold, operator.add, range(ITEMS), rebalance=False)
    assert np.array_equal(total, fold(0) * ITEMS + sum(range(ITEMS)))


class Meter:
    """Bytes on each link during a `with` block. Index 0 is the driver's."""

    def __init__(self, bed):
        self.bed = bed

    def __enter__(self):
        self._before = self._read()
        return self

    def __exit__(self, *_):
        self.received, self.sent = (self._read() - self._before).T

    def _read(self):
        return np.array([self.bed.bytes(i) for i in range(self.bed.hosts)])


def wait_until(condition):
    while not condition():  # the test's timeout bounds this
        time.sleep(0.01)


def held_sum(model, gate):
    """An `fn` that reads the model, says so by a file in `gate`, and reads it again once `gate` is open."""

    def fn(_item):
        model.sum()
        (gate / f"waiting-{os.getpid()}").touch()
        wait_until((gate / "open").exists)
        return model.sum(dtype=np.float64)

    return fn


def wait_for_workers(gate, count, job):
    wait_until(lambda: len(list(gate.glob("waiting-*"))) >= count or job.done())
    assert not job.done(), job.result()


@pytest.fixture(scope="module")
def sixteen(tmp_path_factory):
    with Testbed(17, mbit=1000) as bed:
        yield BedCluster(bed, tmp_path_factory.mktemp("logs"))


def test_a_model_crosses_each_link_once(sixteen):
    with Meter(sixteen.bed) as links:
        sixteen.run(lambda cluster: sum_rows(cluster, make_model(1), partial_bytes=4000))
    assert links.received[1:].min() >= MODEL
    assert links.received[1:].max() <= 1.1 * MODEL
    assert MODEL <= links.sent[0] <= 1.1 * MODEL
    assert links.sent[1:].max() <= 1.1 * MODEL


def test_a_smooth_model_crosses_each_link_encoded_also_from_a_cache(testbed, tmp_path):
    def job(cluster):
        model = models.make_model("smooth", MODEL, 0)
        digests = cluster.map_reduce(lambda _: {digest(model.data.cast("B"))}, operator.or_, range(8), rebalance=False)
        assert digests == {digest(model.data.cast("B"))}

    nodes = BedCluster(bed := testbed(9, mbit=200), tmp_path)
    with Meter(bed) as links:
        nodes.run(job)
    assert 0.3 * MODEL <= links.received[1:].min() <= links.received[1:].max() <= 0.42 * MODEL
    bed.kill(4)
    nodes.start_node(4)
    with Meter(bed) as links:
        nodes.start_driver().run(lambda: job(connection()))
    assert links.sent[0] <= 0.05 * MODEL
    assert 0.3 * MODEL <= links.received[4] <= 0.42 * MODEL


def test_a_second_job_sends_no_model_and_one_partial_a_node(sixteen):
    sixteen.run(lambda cluster: sum_rows(cluster, make_model(2)))
    with Meter(sixteen.bed) as links:
        sixteen.run(lambda cluster: sum_rows(cluster, make_model(2)))
    assert links.sent[0] <= 0.01 * MODEL
    assert links.sent[1:].min() >= 0.9 * PARTIAL
    assert links.sent[1:].max() <= 1.1 * PARTIAL
    assert PARTIAL <= links.received[0] <= 1.1 * PARTIAL


@pytest.mark.parametrize("edit_at", [0, 0.31, 0.99])
def test_an_edit_of_one_percent_sends_at_most_five(sixteen, edit_at):
    sixteen.run(lambda cluster: sum_rows(cluster, make_model(3), partial_bytes=4000))
    with Meter(sixteen.bed) as links:
        sixteen.run(lambda cluster: sum_rows(cluster, make_model(3, edit_at=edit_at), partial_bytes=4000))
    assert 0.01 * MODEL <= links.sent[0] <= 0.05 * MODEL
    assert links.received[1:].max() <= 0.05 * MODEL


def test_an_equal_model_at_another_address_is_not_sent_again(sixteen):
    def job(cluster, shift):
        memory = np.zeros(MODEL + 128, np.uint8)
        model = memory[-memory.ctypes.data % 64 + shift :][:MODEL].view(np.uint32)
        model[:] = make_model(4)
        assert cluster.map_reduce(lambda _: {model.ctypes.data % 64}, operator.or_, range(ITEMS)) == {shift}
        sum_rows(cluster, model, partial_bytes=4000)

    sixteen.run(lambda cluster: job(cluster, 16))
    for shift in (48, 0):
        with Meter(sixteen.bed) as links:
            sixteen.run(lambda cluster, shift=shift: job(cluster, shift))
        assert links.received[1:].max() <= 0.02 * MODEL


def sum_by_name(cluster):
    earth = types.ModuleType("earth")
    earth.velocity = model = make_model(5)
    expected = ITEMS * int(model[::1000].sum())

    def fn(name):
        return int(getattr(earth, name)[::1000].sum())

    assert cluster.map_reduce(fn, operator.add, ["velocity"] * ITEMS, rebalance=False) == expected


def test_a_model_that_only_workers_name_leaves_the_driver_once(sixteen):
    with Meter(sixteen.bed) as links:
        sixteen.run(sum_by_name)
    assert MODEL <= links.received[1:].min() <= links.received[1:].max() <= 1.1 * MODEL
    assert links.sent[0] <= 1.1 * MODEL


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_such_a_model_goes_on_from_the_driver_if_its_relay_fails(testbed, tmp_path, fault, usual_patience):
    nodes = BedCluster(bed := testbed(4, mbit=200), tmp_path)
    with Meter(bed) as links:
        job = nodes.submit(sum_by_name)
        wait_until(lambda: max(bed.bytes(host)[1] for host in range(1, 4)) > MODEL // 2)
        getattr(bed, fault)(max(range(1, 4), key=lambda host: bed.bytes(host)[1]))
        job.result()
    assert links.received[1:].max() <= 1.1 * MODEL < links.sent[0]


def test_two_drivers_with_one_model_send_it_once(testbed, tmp_path):
    bed = testbed(5, mbit=100)  # slow, so that the second job comes while the model is under way
    nodes = BedCluster(bed, tmp_path, workers=2)
    drivers = [nodes.driver, nodes.start_driver()]

    def job():
        model = make_model(4)
        (tmp_path / f"ready-{os.getpid()}").touch()
        wait_until(lambda: len(list(tmp_path.glob("ready-*"))) == 2)
        start = time.monotonic()
        sum_rows(connection(), model, partial_bytes=4000)
        return start, time.monotonic()

    with Meter(bed) as links:
        jobs = [driver.submit(job) for driver in drivers]
        starts, ends = zip(*(job.result() for job in jobs), strict=True)
    assert max(starts) < min(ends)
    assert links.received[1:].max() <= 1.1 * MODEL
    assert MODEL <= links.sent[0] <= 1.1 * MODEL


def test_an_edit_leaves_a_job_that_uses_the_old_model_alone(testbed, tmp_path):
    bed = testbed(2)
    nodes = BedCluster(bed, tmp_path, workers=2)
    old = nodes.submit(lambda cluster: cluster.map_reduce(held_sum(make_model(5), tmp_path), operator.add, [0]))
    wait_for_workers(tmp_path, 1, old)
    with Meter(bed) as links:
        nodes.run(lambda cluster: sum_rows(cluster, make_model(5, edit_at=0.5), partial_bytes=4000))
    assert links.sent[0] <= 0.05 * MODEL  # so the new model was made from the one in use
    (tmp_path / "open").touch()
    assert old.result() == make_model(5).sum(dtype=np.float64)


def memory_on(bed, host):
    """(proportional, resident) bytes of a host's processes. The first leaves out files, which other tests share."""
    lines = [
        line.split() for pid in bed.pids(host) for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    ]
    kinds = ("Pss_Anon:", "Pss_Shmem:"), ("Rss:",)
    return np.array([sum(1024 * int(line[1]) for line in lines if line[0] in names) for names in kinds])


def test_eight_workers_hold_one_copy(testbed, tmp_path):
    bed = testbed(2)
    nodes = BedCluster(bed, tmp_path, workers=8, memory="4GB")

    def memory_while_mapping(size):
        gate = tmp_path / str(size)
        gate.mkdir()
        job = nodes.submit(
            lambda cluster: cluster.map_reduce(held_sum(make_model(6, size), gate), operator.add, range(8))
        )
        wait_for_workers(gate, 8, job)
        memory = memory_on(bed, 1)
        (gate / "open").touch()
        assert job.result() == 8 * make_model(6, size).sum(dtype=np.float64)
        return memory

    size = 200 * MB
    without = memory_while_mapping(4000)
    proportional, resident = memory_while_mapping(size) - without
    assert resident >= 7.5 * size  # every worker has all of it mapped
    assert 0.9 * size <= proportional <= 1.2 * size
