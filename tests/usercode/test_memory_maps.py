"""A large read-only memory map is opened by path, but only where that gives the very file."""

import contextlib
import operator
import os
import pickle
import secrets
import signal
import subprocess
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import treefold
from tests.memory.gauge import WatchedNode, wait_until
from treefold._options import with_defaults
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.pack.mapped_files import map_again
from treefold._shipping.pack.pickling import DeferredCall, Loader
from treefold._system import file_stamps

SHAPE = (5000, 1000)


def write(path, value):
    np.save(path, np.full(SHAPE, value, np.float32))


@pytest.fixture
def path(tmp_path):
    np.save(tmp_path / "survey.npy", np.arange(5e6, dtype=np.float32).reshape(SHAPE))
    return tmp_path / "survey.npy"


def sent_bytes(cluster):
    return cluster.last_report.driver_item_bytes_sent + sum(n.model_bytes_received for n in cluster.last_report.nodes)


@pytest.mark.parametrize(
    "view",
    [
        lambda path: np.load(path, mmap_mode="r"),
        lambda path: np.asarray(np.load(path, mmap_mode="r"))[::-1, 3::2],
        lambda path: np.memmap(path, "f4", "r", 128 + 40_000, (4900, 1000)),
    ],
)
def test_nothing_of_the_file_is_sent(cluster, path, view):
    survey = view(path)
    for fn, items in ((lambda i: survey[i].sum(), range(4000)), (np.sum, survey), (np.sum, list(survey[:99]))):
        assert cluster.map_reduce(fn, operator.add, items) == treefold.serial_map_reduce(fn, operator.add, items)
        assert sent_bytes(cluster) < 1e6


def test_a_map_that_is_larger_than_the_node(tmp_path):
    with open(tmp_path / "survey", "wb") as file:
        file.truncate(50 << 30)
    survey = np.memmap(tmp_path / "survey", "f4", "r")
    with treefold.Cluster.local(nodes=1, workers=1, memory="500MB") as cluster:
        assert cluster.map_reduce(lambda i: survey[-i] + 1, operator.add, (int(i) for i in range(9))) == 9
        assert cluster.submit(lambda i: survey[-i] + 1, operator.add, range(9)).result() == 9


def test_such_a_map_while_the_node_is_paused(tmp_path, usual_patience):
    with open(tmp_path / "survey", "wb") as file:
        file.truncate(600_000_000)
    survey = np.memmap(tmp_path / "survey", "f4", "r")
    with WatchedNode(workers=1, memory="500MB") as node:
        os.kill(node.pid, signal.SIGSTOP)
        try:
            job = node.cluster.submit(lambda i: survey[-i] + 1, operator.add, range(9))
        finally:
            os.kill(node.pid, signal.SIGCONT)
        assert job.result() == 9


def test_maps_that_are_too_large_only_together_wait_for_the_paused_node(tmp_path, usual_patience):
    for name in "ab":
        with open(tmp_path / name, "wb") as file:
            file.truncate(300_000_000)
    a, b = (np.memmap(tmp_path / name, "f4", "r") for name in "ab")
    with WatchedNode(workers=1, memory="500MB") as node:

        def wake(progress):
            if progress.waiting_for == "a node to answer":
                os.kill(node.pid, signal.SIGCONT)

        os.kill(node.pid, signal.SIGSTOP)
        try:
            assert node.cluster.map_reduce(lambda i: a[i] + b[i] + 1, operator.add, range(9), progress=wake) == 9
        finally:
            os.kill(node.pid, signal.SIGCONT)


@pytest.mark.parametrize("large", ["map", "item"])
def test_a_node_that_has_gone_sets_no_limit_for_one_that_has_more_memory(tmp_path, monkeypatch, large):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    survey, items = np.ones(1), [b"x" * 10] * 300_000
    if large == "map":
        np.memmap(tmp_path / "survey", "f4", "w+", shape=80_000_000)[0] = 1
        survey = np.memmap(tmp_path / "survey", "f4", "r")
    else:
        items[123_457] = bytes(200_000_000)
    with contextlib.ExitStack() as stack:

        def start(address, memory):
            command = [sys.executable, "-m", "treefold", "node", "--listen", address, "--workers=1", "--memory", memory]
            node = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(node.send_signal, signal.SIGINT)
            return node, node.stdout.readline().split()[-1]

        node, address = start("127.0.0.1:0", "300MB")
        cluster = stack.enter_context(treefold.Cluster(address))
        node.send_signal(signal.SIGINT)
        node.wait()
        wait_until(lambda: not cluster._session.links.by_node)
        if large == "map":
            job = cluster.submit(lambda item: len(item) * int(survey[0]), operator.add, items)
            np.memmap(tmp_path / "survey", "f4", "r+")[0] = 0  # The job has its copy.
        else:  # `submit` would measure every item beforehand.
            job = stack.enter_context(ThreadPoolExecutor()).submit(cluster.map_reduce, len, operator.add, items)
            wait_until(lambda: cluster._session.runs or job.done())
        start(address, "4GB")
        assert job.result() == sum(map(len, items))


@pytest.mark.parametrize("name", ["survey.npy", "survey.npy (deleted)", None])
def test_a_file_that_was_replaced_or_removed_is_sent(cluster, path, name):
    survey = np.load(path, mmap_mode="r")
    path.unlink()
    if name:
        with open(path.parent / name, "wb") as file:
            write(file, -1)
    assert cluster.map_reduce(lambda i: survey[0, i], operator.add, range(5)) == 10


def test_a_file_that_is_edited_between_calls(cluster, path):
    survey, editor = np.load(path, mmap_mode="r"), np.load(path, mmap_mode="r+")
    for editor[0, 0] in (1, 2, 3):
        assert cluster.map_reduce(lambda i: survey[0, 0], max, range(5)) == editor[0, 0]


def test_a_file_that_changes_during_the_job(cluster, path):
    survey = np.load(path, mmap_mode="r")

    def fn(i):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(4), 200)
        return survey[0, i]

    with pytest.raises((treefold.InputChanged, OSError), match="changed"):
        cluster.map_reduce(fn, operator.add, range(50))


@pytest.mark.parametrize("is_written", [False, True])
def test_a_backup_during_the_job_is_no_change_and_hides_none(path, is_written):
    survey = np.load(path, mmap_mode="r")

    def fn(i):
        if i == 0 and not (backup := path.with_name("backup")).exists():
            before = path.stat()
            os.link(path, backup)
            path.chmod(0o660)
            if is_written:
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), bytes(4), 200)
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
            os._exit(1)  # The next worker maps the file again.
        return survey[0, i]

    with treefold.Cluster.local(nodes=1, workers=1, memory="1GB") as cluster:
        if is_written:
            with pytest.raises((treefold.InputChanged, OSError), match="changed"):
                cluster.map_reduce(fn, operator.add, range(50))
        else:
            assert cluster.map_reduce(fn, operator.add, range(50)) == sum(range(50))


def test_a_submitted_job_keeps_what_the_file_held(cluster, path):
    survey = np.load(path, mmap_mode="r")
    job = cluster.submit(lambda i: time.sleep(0.2) or survey[0, i], operator.add, range(5))
    write(path, -1)
    assert job.result() == 10


def test_it_is_sent_if_any_node_has_another_file(path):
    survey, stamp = np.load(path, mmap_mode="r"), file_stamps.stamp_at(bytes(path))
    for stamps, is_sent in (({stamp}, False), ({stamp, ""}, True), ({"other"}, True), (set(), True)):
        options = {"is_submitted": False, "workers": 1, "stamps_on_nodes": lambda *_, stamps=stamps: stamps}
        job = PackedJob(lambda i: survey[i], max, range(5), with_defaults({}), **options)
        assert (sum(job.buffer_sizes) > survey.nbytes) == is_sent


def test_another_machine_has_the_same_file_only_on_a_networks_file_system(path, tmp_path, monkeypatch):
    def stamp_on(machine, kind):
        device = path.stat().st_dev
        (tmp_path / "boot").write_text(machine)
        (tmp_path / "mounts").write_text(f"9 1 {os.major(device)}:{os.minor(device)} / /data rw - {kind} a:/b rw\n")
        return file_stamps.stamp_at(bytes(path))

    monkeypatch.setattr(file_stamps, "_BOOT_ID", tmp_path / "boot")
    monkeypatch.setattr(file_stamps, "_MOUNTS", tmp_path / "mounts")
    assert stamp_on("one", "nfs4") == stamp_on("two", "nfs4")
    stamp = stamp_on("one", "ext4")
    assert stamp != stamp_on("two", "ext4")
    driver = types.SimpleNamespace(ask=lambda question: False)  # another node has the file
    with pytest.raises(OSError, match="not the file"):
        Loader([pickle.dumps(DeferredCall(map_again, bytes(path), stamp, 0, 100, 0))], [], driver).load()
