"""A node under `ulimit`, or with a fault in one job's work, runs what fits, fails the rest by name, and lives on."""

import contextlib
import errno
import operator
import os
import signal
import threading
import time

import numpy as np
import psutil
import pytest

import treefold
from tests.memory.gauge import MB, AlteredNode, WatchedNode, wait_until
from tests.memory.workloads import dense_job, distinct_model
from tests.sharing.gates import Gates
from tests.sharing.test_sharing import other_driver, states
from treefold._engine.core.messages import Peer
from treefold._engine.node.arena import Gaps
from treefold._engine.wire.handshake import credentials
from treefold._engine.wire.pool import dial_node
from treefold._system import file_stamps
from treefold._system.file_stamps import stamp_at


def limited(name, most, **options):
    return AlteredNode(f"resource.setrlimit(resource.RLIMIT_{name}, ({most}, {most}))", **options)


def first_of(cluster, model):
    return cluster.map_reduce(lambda item: model[0], max, range(2), timeout=30)


def test_gaps_are_reused_and_joined():
    gaps = Gaps()
    gaps.give(0, 10)
    assert [gaps.take(size) for size in (3, 3, 3, 3)] == [0, 3, 6, None]
    gaps.give(0, 3)
    gaps.give(6, 9)
    assert gaps.take(5) is None
    gaps.give(3, 6)
    assert gaps.take(10) == 0


def test_a_large_range_begins_on_a_huge_page():
    gaps, huge = Gaps(), 2 << 20
    gaps.give(1, huge + 1)
    gaps.give(2 * huge + 1, 4 * huge)
    assert [gaps.take(size) for size in (huge, huge, huge - 1)] == [3 * huge, None, 2 * huge + 1]


@pytest.mark.parametrize(("name", "most"), [("FSIZE", 4 * MB), ("AS", 700 * MB)])
def test_a_loop_of_jobs_outlasts_a_limit(name, most):
    with limited(name, most) as node:
        for step in range(20):
            model = distinct_model(40 * MB, step)
            assert first_of(node.cluster, model) == model[0]
            dense_job(node.cluster, distinct_model(4 * MB), 2 * MB + 80_000 * step, 16)


def test_a_value_larger_than_any_file_is_named():
    with limited("FSIZE", 4 * MB) as node, pytest.raises(treefold.OutOfMemory, match="ulimit -f"):
        node.cluster.map_reduce(lambda item: np.ones(MB), operator.add, range(8), timeout=30)


def test_inputs_larger_than_the_address_space_are_named():
    with limited("AS", 500 * MB) as node, pytest.raises(treefold.OutOfMemory, match="ulimit -v"):
        first_of(node.cluster, distinct_model(400 * MB))


def test_few_descriptors_mean_fewer_workers():
    with limited("NOFILE", 48, workers=16) as node:
        dense_job(node.cluster, distinct_model(MB), MB // 2, 64)


def test_idle_connections_make_room_for_a_worker():
    with limited("NOFILE", 64, workers=1) as node, contextlib.ExitStack() as idle:
        count = psutil.Process(node.pid).num_fds
        while count() < 60:
            idle.callback(dial_node(Peer("", node.address), credentials(node.key), 30).close)
        assert node.cluster.map_reduce(abs, operator.add, range(5), timeout=30) == 10


def test_a_node_with_no_descriptor_left_still_has_its_folder(monkeypatch, tmp_path):
    def refuse(*_):
        raise OSError(errno.EMFILE, "Too many open files")

    stamp = stamp_at(bytes(tmp_path))
    with monkeypatch.context() as patch:
        patch.setattr(file_stamps, "opened", refuse)
        assert (stamp_at(bytes(tmp_path)), stamp_at(bytes(tmp_path / "missing"))) == (stamp, "")


def test_a_job_that_gets_no_thread_is_named():
    code = """
start = threading.Thread.start
def refuse(thread):
    if "_fetch_page" in repr(thread._args):
        raise RuntimeError("can't start new thread")
    start(thread)
threading.Thread.start = refuse
"""
    with AlteredNode(code) as node, pytest.raises(treefold.JobError, match="cannot start a thread"):
        node.cluster.map_reduce(len, max, [bytes([item]) * 10_000 for item in range(100)], timeout=30)


def test_a_job_that_gets_no_worker_is_named(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(f"""
import os
def fork(real=os.fork):
    if os.path.exists({str(tmp_path / "refuse")!r}):
        raise BlockingIOError(11, "no")
    return real()
os.fork = fork
""")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    (tmp_path / "refuse").touch()
    with AlteredNode("", workers=8) as node:
        with pytest.raises(treefold.JobError, match="cannot start a worker"):
            node.cluster.map_reduce(abs, max, range(100), timeout=30)
        (tmp_path / "refuse").unlink()


@pytest.mark.parametrize(
    ("module", "name"),
    [
        ("values", "FusedValue"),
        ("job_transfers", "StripedRound"),
        ("striped_round", "StripedRound.serve"),
        ("job_transfers", "JobTransfers.fetch_page"),
        ("job_transfers", "pull_value"),
    ],
)
def test_a_bug_in_one_jobs_work_fails_that_job(module, name):
    code = f"from treefold._engine.node import {module}\n{module}.{name} = lambda *_: 1 / 0"
    with AlteredNode(code) as node, pytest.raises(treefold.JobError, match="ZeroDivisionError"):
        items = [np.full(100_000, item) for item in range(8)]
        node.cluster.map_reduce(lambda item: np.tile(item, 10), operator.add, items, timeout=30)


def test_a_page_that_never_comes_fails_the_job():
    code = """
from treefold._engine.node import client, job_transfers
client.FETCH_AGAIN_S = 0
job_transfers.pull_value = lambda *_: os.close(-1)
"""
    with AlteredNode(code) as node, pytest.raises(treefold.JobError, match="Bad file descriptor"):
        node.cluster.map_reduce(len, max, [bytes([item]) * 10_000 for item in range(100)], timeout=30)


def test_a_link_that_keeps_damaging_a_page_is_waited_out():
    code = """
from treefold._engine.node import client, job_transfers
from treefold._engine.wire.frames import BadFrame
client.FETCH_AGAIN_S, left = 0, [*range(3 * client.MOST_ERRORS)]
def keep_trying(self, fetch, *args, real=client.Client.keep_trying, **options):
    def damaged():
        if left and left.pop():
            raise BadFrame("a chunk is damaged")
        fetch()
    real(self, damaged, *args, **options)
client.Client.keep_trying = keep_trying
"""
    with AlteredNode(code, workers=1) as node:
        assert node.cluster.map_reduce(len, max, [bytes(1_000_000)], timeout=60) == 1_000_000


FULL_DISK = """
def full(*_):
    raise OSError(28, "No space left on device")
os.posix_fallocate = full
"""


@pytest.mark.parametrize("item_bytes", [8, 20 * MB], ids=["partials that wait for slow items", "pages of items"])
def test_a_job_that_fits_with_fewer_workers_needs_no_disk(item_bytes):
    def fn(item):
        time.sleep(1.0 if item[0] % 8 == 1 else 0)
        return np.full(40 * MB // 8, item[0])

    items = [np.full(item_bytes // 8, float(number)) for number in range(24)]
    with AlteredNode(FULL_DISK, workers=8, memory=700 * MB) as node:
        assert (node.cluster.map_reduce(fn, operator.add, items, timeout=60) == sum(range(24))).all()


def test_a_full_disk_fails_only_the_job_that_needed_the_room(tmp_path):
    with AlteredNode(FULL_DISK, memory=650 * MB) as node, other_driver(node, tmp_path) as driver:
        driver.send_signal(signal.SIGSTOP)
        Gates(tmp_path).open_all()
        with pytest.raises(treefold.OutOfMemory, match="No space left"):
            dense_job(node.cluster, distinct_model(400 * MB), 10 * MB, 4)
        driver.send_signal(signal.SIGCONT)
        assert driver.stdout.read().split() == ["True", "300"]


def test_a_driver_that_spoils_a_shared_block_fails_only_its_own_job(monkeypatch):
    """The spoiling driver brings the whole block, once the other job is waiting for it."""
    from treefold._driver.run import Run

    def serve(run, channel, request, encoders):
        if run is jobs.setdefault("spoiler", run):
            spoiled[0] += 1
            wait_until(lambda: states(node) == ["fetching", "fetching"] or failed.is_set())
        else:
            failed.wait()
        real(run, channel, request, encoders)

    def spoil():
        with contextlib.suppress(treefold.InputChanged):
            first_of(other, spoiled)
        failed.set()

    jobs, failed, real = {}, threading.Event(), Run.serve
    monkeypatch.setattr(Run, "serve", serve)
    model, spoiled = np.ones(32_768), np.ones(32_768)
    with WatchedNode(workers=2) as node, contextlib.closing(node.connect()) as other:
        threading.Thread(target=spoil).start()
        wait_until(lambda: jobs)
        assert first_of(node.cluster, model) == 1


@pytest.mark.parametrize("is_distinct", [True, False])
def test_more_arrays_than_a_process_may_have_mappings(monkeypatch, is_distinct):
    for module in ("arrays", "packet"):  # so that 70,000 large arrays need not be 18 GB
        monkeypatch.setattr(f"treefold._shipping.pack.{module}.LARGE_BYTES", 64)
    model = [np.full(8, index if is_distinct else 7) for index in range(70_000)]
    with WatchedNode(workers=1) as node:
        total = node.cluster.map_reduce(lambda item: sum(each[item] for each in model), operator.add, range(2))
    assert total == 2 * sum(each[0] for each in model)
