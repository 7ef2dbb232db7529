"""Real nodes that are given made-up GPUs, or told what an item needs."""

import builtins
import contextlib
import functools
import gc
import operator
import os
import secrets
import signal
import tempfile
import time
import weakref
from collections import Counter

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until
from tests.sharing.gates import Gates
from treefold._engine.core.job.kinds import Kinds
from treefold._launch.local import LocalNodes, NodeGroup, local_launches
from treefold._system import gpus

UUID = "GPU-8932f937-d72c-4106-c12f-20bd9faed9f"


@pytest.fixture
def start(monkeypatch):
    """`start(*lists)` gives a cluster with a node for each value of CUDA_VISIBLE_DEVICES."""
    with contextlib.ExitStack() as stack:

        def cluster(*lists, workers=4, memory="2GB"):
            key, addresses = secrets.token_hex(32), []
            for devices in lists:
                monkeypatch.setenv("CUDA_VISIBLE_DEVICES", devices)
                addresses.append(stack.enter_context(contextlib.closing(LocalNodes(1, workers, memory, key))).address)
            monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "the caller's")
            return stack.enter_context(treefold.Cluster(addresses, min_nodes=len(lists), key=key))

        yield cluster


def what_workers_see(cluster, folder, workers, **options):
    def fn(item):
        (folder / str(os.getpid())).touch()
        while len(os.listdir(folder)) < workers:
            time.sleep(0.01)
        return {os.getpid(): os.environ["CUDA_VISIBLE_DEVICES"]}

    return sorted(cluster.map_reduce(fn, operator.or_, range(24), **options).values())


@pytest.mark.parametrize(
    ("listed", "names"),
    [("", []), ("2, 0", ["2", "0"]), ("1,-1,2", ["1"]), ("NoDevFiles", []), (f"{UUID}0,MIG-1", [f"{UUID}0", "MIG-1"])],
)
def test_a_node_has_the_devices_that_it_was_given(monkeypatch, listed, names):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", listed)
    assert gpus.visible_gpus() == names


def test_a_node_that_was_given_no_list_has_those_that_it_may_open(monkeypatch, tmp_path):
    for name in ("nvidia3", "nvidia7"):
        (tmp_path / name).touch()
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    monkeypatch.setattr(gpus.glob, "glob", lambda _: [tmp_path / f"nvidia{number}" for number in (3, 5, 7)])
    assert gpus.visible_gpus() == ["0", "1"]


@pytest.mark.parametrize(
    ("listed", "each", "seen"),
    [
        ("5,2,7", 1, ["2", "5", "7"]),
        ("5,2", 0.5, ["2", "2", "5", "5"]),
        ("0,1,2,3,4", 2, ["0,1", "2,3"]),
        ("5,2", 0, ["5,2"] * 4),
        (eight := ",".join(f"{UUID}{digit}" for digit in range(8)), 8, [eight]),
    ],
)
def test_each_worker_sees_only_its_own_devices(start, tmp_path, listed, each, seen):
    cluster = start(listed)
    assert what_workers_see(cluster, tmp_path, len(seen), gpus_per_worker=each) == seen
    assert [node.workers for node in cluster.last_report.nodes] == [len(seen)]


def test_local_nodes_divide_the_machines_devices(monkeypatch, tmp_path):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "4,5,6")
    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        assert what_workers_see(cluster, tmp_path, 3, gpus_per_worker=1) == ["4", "5", "6"]
        assert set(what_workers_see(cluster, tmp_path, 0)) == {"4,5,6"}


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_each_worker_uploads_the_model_once_a_call_and_serves_the_next(start, tmp_path, has_checkpoint):
    cluster, model, log = start("0,1"), np.zeros(1000), tmp_path / "uploads"

    @functools.cache
    def on_device():
        os.close(tempfile.mkstemp(f" {os.getpid()}", dir=log)[0])
        while len(os.listdir(log)) % 2:  # or the first worker could map all before the second has started
            time.sleep(0.01)
        return model.copy()

    def migrate(shot):
        time.sleep(0.02)
        return on_device() * shot

    log.mkdir()
    for call in (1, 2):
        model[:] = call
        options = {"checkpoint": tmp_path / "saved"} if has_checkpoint else {}
        assert (cluster.map_reduce(migrate, operator.add, range(60), gpus_per_worker=1, **options) == call * 1770).all()
        uploads = [*Counter(name.split()[1] for name in os.listdir(log)).values()]
        assert uploads == ([1, 1] * call if has_checkpoint else [call, call])  # A checkpoint's workers are new.


def test_a_model_with_cycles_leaves_the_device_when_its_call_ends(start):
    class Model:
        def __init__(self):
            self.owner = self

    def models_alive(item):
        gc.disable()
        vars(builtins).setdefault("models", weakref.WeakSet()).add(model)
        return len(builtins.models)

    cluster, model = start("0"), Model()
    assert [cluster.map_reduce(models_alive, max, [0], gpus_per_worker=1) for _ in range(4)] == [1] * 4


def test_a_job_with_gpus_keeps_to_one_model_of_them(monkeypatch, tmp_path, start):
    (program := tmp_path / "nvidia-smi").write_text('#!/bin/sh\necho "Model $CUDA_VISIBLE_DEVICES"\n')
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    cluster = start("0", "1", "", workers=1)

    def decide(kinds, *times, real=Kinds.decide):
        if (may_start := real(kinds, *times)) and kinds.warning():  # The job could end before a node says what it is.
            gates.open_all()
        return may_start

    gates = Gates(tmp_path)
    monkeypatch.setattr(Kinds, "decide", decide)

    def seen(item):
        gates.enter(item)
        return {os.environ["CUDA_VISIBLE_DEVICES"]}

    with pytest.warns(match=r"sat the job out.*: 1 of kind [^;]*GPU Model [01], [^;]*$"):
        assert len(cluster.map_reduce(seen, operator.or_, range(12), gpus_per_worker=1)) == 1
    assert cluster.map_reduce(abs, operator.add, range(12)) == 66
    assert [node.outcome for node in cluster.last_report.nodes] == ["ok"] * 3


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("need", [{"gpus_per_worker": 1}, {"memory_per_item": "1.5GB"}], ids=["gpu", "memory"])
def test_a_job_waits_for_the_only_node_that_suits_it_while_that_restarts(monkeypatch, tmp_path, has_checkpoint, need):
    key = secrets.token_hex(32)

    def node(devices, port="0"):
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", devices)
        return contextlib.closing(NodeGroup(local_launches(1, 1, "3GB" if devices else "1GB", port), key))

    with (
        node("") as plain,
        node("3") as first,
        treefold.Cluster([plain.address, first.address], min_nodes=2, key=key) as cluster,
    ):
        os.kill(*first.pids, signal.SIGKILL)
        wait_until(lambda: len(cluster._session.links.by_node) == 1)
        folder = tmp_path if has_checkpoint else None
        job = cluster.submit(abs, operator.add, range(4), checkpoint=folder, **need)
        with node("3", first.address.rpartition(":")[2]):
            assert job.result() == 6


@pytest.mark.parametrize("need", [{"gpus_per_worker": 1}, {"memory_per_item": "1.5GB"}], ids=["gpu", "memory"])
def test_a_verdict_does_not_wait_for_a_lost_node_that_could_not_run_the_job(monkeypatch, need):
    key = secrets.token_hex(32)

    def node(devices):
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", devices)
        return contextlib.closing(NodeGroup(local_launches(1, 1, "3GB" if devices else "1GB", "0"), key))

    with (
        node("") as plain,
        node("3") as fit,
        treefold.Cluster([plain.address, fit.address], min_nodes=2, key=key) as cluster,
    ):
        os.kill(*plain.pids, signal.SIGKILL)
        wait_until(lambda: len(cluster._session.links.by_node) == 1)
        with pytest.raises(FileNotFoundError):
            cluster.map_reduce(os.path.getsize, operator.add, ["/", "/no/such/shot"], timeout=50, **need)


def test_nodes_without_a_gpu_sit_out(start, tmp_path):
    cluster = start("", "3")
    assert what_workers_see(cluster, tmp_path, 1, gpus_per_worker=1) == ["3"]
    assert sorted((node.outcome, "has no GPU" in node.note) for node in cluster.last_report.nodes) == [
        ("ok", False),
        ("sat out", True),
    ]


@pytest.mark.parametrize(
    ("listed", "options", "error", "text"),
    [
        ("", {"gpus_per_worker": 0.5}, treefold.EnvironmentMismatch, r"gpus_per_worker=0.5, but the node has no GPU"),
        ("0", {"gpus_per_worker": 2}, treefold.EnvironmentMismatch, r"gpus_per_worker=2, but the node has 1 GPU\."),
        ("", {"memory_per_item": "3GB"}, treefold.OutOfMemory, "memory_per_item is 3 GB, but the largest node has 1.8"),
    ],
)
def test_a_job_that_fits_on_no_node_is_refused_by_name(start, tmp_path, listed, options, error, text):
    with pytest.raises(error, match=text):
        start(listed).map_reduce(lambda item: (tmp_path / "ran").touch(), operator.add, range(4), **options)
    assert not (tmp_path / "ran").exists()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("gpus_per_worker", value) for value in (-1, 1.5, "1", True, None, float("nan"), float("inf"))),
        *(("memory_per_item", value) for value in (-1, "lots", True, [1], float("nan"))),
    ],
)
def test_a_need_that_makes_no_sense_is_refused(name, value):
    with pytest.raises(ValueError, match=name):
        treefold.map_reduce(abs, operator.add, [1], **{name: value})


def test_a_worker_that_raised_does_not_keep_its_device(start):
    cluster = start("0")
    with pytest.raises(RuntimeError) as caught:
        cluster.map_reduce(lambda _: exec(f"raise RuntimeError({os.getpid()})"), max, [0], gpus_per_worker=1)
    assert cluster.map_reduce(lambda _: os.getpid(), max, [0], gpus_per_worker=1) != caught.value.args[0]


def test_items_are_stopped_for_memory_only_until_their_need_is_known(start, tmp_path):
    def shot(item):
        snapshots = []
        if must_overlap:
            (tmp_path / f"worker {os.getpid()}").touch()
        for _ in range(30):
            snapshots.append(np.ones(1_000_000))
            time.sleep(0.01)
        while must_overlap and all(os.path.exists(f"/proc/{each.name[7:]}") for each in tmp_path.glob("worker *")):
            time.sleep(0.01)  # On a busy machine, one may end before the next has grown.
        return len(snapshots)

    def stops(**options):
        assert cluster.map_reduce(shot, operator.add, range(4), **options) == 120
        (node,) = cluster.last_report.nodes
        assert ("stopped for memory" in str(cluster.last_report)) == (node.memory_stops > 0)
        return node.memory_stops

    cluster, must_overlap = start("", memory="800MB"), False
    assert stops(memory_per_item="260MB") == 0
    cluster, must_overlap = start("", memory="800MB"), True
    assert stops(timeout=90) > 0
    must_overlap = False
    assert stops() == stops() == 0
