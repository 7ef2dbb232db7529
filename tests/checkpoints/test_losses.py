"""An error costs time, and never what has been saved."""

import contextlib
import errno
import operator
import os
import secrets
import signal
import sys
import threading
import time

import numpy as np
import psutil
import pytest

import treefold
from tests.deadlines import PUT_OFF_S, restoring_at
from tests.older_processor import OLDER_BLAS, OLDER_NUMPY
from treefold._driver.saver import Saver
from treefold._launch.local import LocalNodes
from treefold._libraries.arithmetic import processor
from treefold._stores.checkpoint.script import script
from treefold._stores.checkpoint.work import FinishedWork

OLDER = OLDER_BLAS or OLDER_NUMPY


class Gated:
    """Items from 32 on wait until it is opened. A pipe is no input of the job's."""

    def __init__(self, folder, fn=abs):
        self.fn, self.saved, self._gate = fn, folder / "saved", folder / "gate"
        os.mkfifo(self._gate)

    def __call__(self, item):
        if item >= 32:
            os.close(os.open(self._gate, os.O_RDONLY))
        return self.fn(item)

    def opened(self):
        return open(self._gate, "r+b", buffering=0)

    def submit(self, cluster, op=operator.add, **options):
        """It returns once something is saved."""
        has_saved = threading.Event()
        options |= {"checkpoint": self.saved, "progress": lambda now: now.items_saved and has_saved.set()}
        job = cluster.submit(self, op, range(64), **options)
        job.add_done_callback(lambda _: has_saved.set())
        has_saved.wait()
        return job


def assert_mapped(report, count):
    assert sum(node.items_mapped for node in report.nodes) == count


@pytest.fixture
def start_node(monkeypatch):
    """It gives the node's address, and a function that kills it or sends it another signal."""
    with contextlib.ExitStack() as stack:

        def start(**variables):
            before = psutil.Process().children()
            with monkeypatch.context() as patches:
                for name, value in variables.items():
                    patches.setenv(name, value)
                node = stack.enter_context(contextlib.closing(LocalNodes(1, 2, "1GB", start.key)))
            (process,) = (each for each in psutil.Process().children() if each not in before)
            return node.address, lambda number=signal.SIGKILL: process.send_signal(number)

        start.key = secrets.token_hex(32)
        yield start


def test_a_call_waits_for_the_kind_of_node_that_made_its_saves(tmp_path, start_node, monkeypatch):
    def kernel(_):
        return {processor.__wrapped__()}

    def save(work, real=FinishedWork.save):
        real(work)
        if work.done == [(0, 16)] and kills:
            kills.pop()()

    def bring_a_node(update):
        if "computes as" in update.waiting_for and not brought:
            brought.append(start_node()[0])
            cluster._loop.post(cluster._session.links.start_dialling, brought[0])

    (usual, kill), (older, _), brought = start_node(), start_node(**OLDER), []
    kills = [kill]
    monkeypatch.setattr(FinishedWork, "save", save)
    with treefold.Cluster([usual, older], min_nodes=2, key=start_node.key) as cluster:
        if len({link.facts.processor for link in cluster._session.links.by_node.values()}) < 2:
            pytest.skip("numpy's BLAS has one kernel here")
        options = {"checkpoint": tmp_path, "progress": bring_a_node}
        assert cluster.map_reduce(kernel, lambda a, b: a | b | kernel(0), range(16), **options) == {processor()}
    assert brought


def test_a_section_waits_for_the_only_fit_node_to_come_back(tmp_path, start_node, monkeypatch):
    def save(work, real=FinishedWork.save):
        real(work)
        if work.done == [(0, 16)] and kills:
            kills.pop()()
            threading.Thread(target=come_back).start()

    def come_back():
        while not (cluster._session.runs and len(cluster._session.links.by_node) == 1) and not job.done():
            time.sleep(0.01)
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0")
        options = ["--listen", fit, "--workers", "2", "--memory", "1GB", "--join", unfit]
        started.append(psutil.Popen([sys.executable, "-m", "treefold", "node", *options]))

    (fit, kill), (unfit, _) = start_node(CUDA_VISIBLE_DEVICES="0"), start_node(CUDA_VISIBLE_DEVICES="")
    kills, started = [kill], []
    monkeypatch.setenv("TREEFOLD_KEY", start_node.key)
    monkeypatch.setattr(FinishedWork, "save", save)
    try:
        with treefold.Cluster([fit, unfit], min_nodes=2) as cluster:
            job = cluster.submit(str, lambda a, b: "".join([a, b]), range(16), checkpoint=tmp_path, gpus_per_worker=0.5)
            assert job.result() == "".join(map(str, range(16)))
    finally:
        for each in started:
            each.kill()


def test_a_call_that_is_made_while_no_node_is_up_resumes(cluster, tmp_path, monkeypatch):
    def with_no_processors(folder, packed, processors, real=Saver.resuming):
        return real(folder, packed, set())

    cluster.map_reduce(abs, operator.add, range(32), checkpoint=tmp_path)
    monkeypatch.setattr(Saver, "resuming", with_no_processors)
    assert cluster.map_reduce(abs, operator.add, range(64), checkpoint=tmp_path) == sum(range(64))
    assert cluster.last_report.items_resumed == 32


def test_a_resume_that_fails_verify_leaves_the_earlier_runs_work(tmp_path, start_node):
    def mode(item):
        import ctypes

        return item + bool(ctypes.CDLL(None).getenv(b"SLURM_NODEID"))  # which is no input

    def call(address):
        with treefold.Cluster(address, key=start_node.key) as cluster:
            return cluster.map_reduce(mode, operator.add, range(count), checkpoint=tmp_path, verify=2)

    count = 16
    call(start_node()[0])
    count = 64
    with pytest.raises(treefold.EnvironmentMismatch, match="item 63"):
        call(start_node(SLURM_NODEID="2")[0])
    read = treefold.read_checkpoint(tmp_path)
    assert (read.items, read.value) == (range(16), sum(range(16)))


def test_a_model_that_is_out_of_reach_for_a_while_has_not_changed(cluster, tmp_path, monkeypatch):
    def check(packed, real=treefold._shipping.call.packed_job.PackedJob.check):
        with monkeypatch.context() as patches:
            patches.setattr("treefold._shipping.pack.file_versions.stamp_at", lambda path: "")
            real(packed)

    np.save(tmp_path / "model.npy", np.ones(4_000_000))
    model = np.load(tmp_path / "model.npy", mmap_mode="r")
    monkeypatch.setattr(treefold._shipping.call.packed_job.PackedJob, "check", check)
    assert cluster.map_reduce(lambda i: model[i], operator.add, range(64), checkpoint=tmp_path / "saved") == 64


@pytest.mark.parametrize("error", [treefold.EnvironmentMismatch, treefold.InputChanged])
def test_an_error_that_says_nothing_of_saved_values_leaves_them(cluster, tmp_path, error):
    def fail_late(item):
        if item >= 32:
            raise error("late")
        return item

    gated = Gated(tmp_path, fail_late)
    job = gated.submit(cluster)
    with gated.opened():
        assert type(job.exception()) is error
    assert len(treefold.read_checkpoint(gated.saved).items) >= 8


def test_a_call_is_finished_only_when_its_caller_has_the_result(cluster, tmp_path):
    with pytest.raises(ValueError, match="broadcast"):
        cluster.map_reduce(np.ones, np.add, [3] * 40, checkpoint=tmp_path, initial=np.zeros(2))
    assert cluster.map_reduce(np.ones, np.add, [3] * 40, checkpoint=tmp_path, initial=np.zeros(3))[0] == 40
    assert cluster.last_report.items_resumed == 40


def test_only_a_call_with_the_same_items_is_a_repeat(cluster, tmp_path):
    resumed = []
    for count in (32, 64, 64):
        assert cluster.map_reduce(abs, operator.add, range(count), checkpoint=tmp_path) == sum(range(count))
        resumed.append(cluster.last_report.items_resumed)
    assert resumed == [0, 32, 0] and len([*tmp_path.glob("job-*")]) == 3


def test_a_save_that_fails_is_not_called_saved(cluster, tmp_path, monkeypatch):
    def full(descriptor):
        raise OSError(errno.ENOSPC, "full")

    gated = Gated(tmp_path)
    job = gated.submit(cluster)
    monkeypatch.setattr(os, "fsync", full)
    while not job._progress or job._progress.items_done < 32:
        time.sleep(0.01)
    outcome = cluster._session.save_now()
    with gated.opened(), pytest.warns(UserWarning, match="a save failed"):
        assert outcome.result() is False
        job.result()


def test_values_of_a_class_that_only_fn_imports_are_resumed(tmp_path, run_script):
    (tmp_path / "imaging.py").write_text("import dataclasses\n@dataclasses.dataclass\nclass Stack:\n    fold: int\n")
    (tmp_path / "job.py").write_text("""
import treefold
def migrate(shot):
    import imaging
    return imaging.Stack(1)
print(treefold.map_reduce(migrate, treefold.add, range(20), checkpoint="saved"), treefold.last_report().items_resumed)
""")
    assert [run_script()[0] for _ in range(2)] == ["Stack(fold=20) 0\n", "Stack(fold=20) 20\n"]


def test_booleans_and_numbers_that_meet_between_sections_are_refused(cluster, tmp_path):
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(lambda i: np.ones(2, float if i < 8 else bool), operator.add, range(16), checkpoint=tmp_path)


def test_an_overflow_between_sections_raises_if_setup_has_asked_for_that(cluster, tmp_path):
    options = {"checkpoint": tmp_path, "setup": lambda: np.seterr(over="raise")}
    with pytest.raises(FloatingPointError):
        cluster.map_reduce(lambda i: np.full(2, 1.5e307), operator.add, range(16), **options)


@pytest.mark.parametrize(("op", "is_here"), [(np.fmax, False), (np.add, True), (np.concatenate, True)])
def test_a_caller_with_another_processor_merges_only_what_has_the_same_bits(
    cluster, tmp_path, monkeypatch, op, is_here
):
    monkeypatch.setattr("treefold._shipping.call.sections.processor", lambda: "another")
    op = (lambda a, b: np.concatenate([a, b])) if op is np.concatenate else op
    got = cluster.map_reduce(lambda i: np.full(9000, i), op, range(16), checkpoint=tmp_path)
    assert np.array_equal(got, treefold.serial_map_reduce(lambda i: np.full(9000, i), op, range(16)))
    assert (cluster.last_report.driver_item_bytes_sent < 9000) == is_here


def test_the_report_counts_what_a_merge_on_a_worker_moves(cluster, tmp_path):
    def noise(item):
        return np.random.default_rng(item).random(250_000)

    cluster.map_reduce(noise, lambda a, b: np.where(a > b, a, b), range(16), checkpoint=tmp_path)
    report = cluster.last_report
    assert report.driver_item_bytes_sent >= 2 * 2_000_000
    assert_mapped(report, 16)


@pytest.mark.parametrize("ending", ["result", "submitted", "timeout", "callback's error"])
def test_progress_and_the_timeout_go_on_while_a_resuming_call_waits_for_a_node(
    tmp_path, start_node, ending, usual_patience
):
    (first, _), (second, send) = start_node(), start_node()
    (shots := tmp_path / "shots").write_text("7")
    waits = []

    def note(progress):
        if "checkpoint" in progress.waiting_for:
            waits.append(progress)
            if len(waits) == 5:
                send(signal.SIGCONT)
                if ending == "callback's error":
                    raise ValueError("from the callback")

    def call(cluster, **options):
        def fn(item):
            return item * int(shots.read_text())

        if ending == "submitted":
            return cluster.submit(fn, operator.add, range(4), checkpoint=tmp_path / "saved", **options).result()
        return cluster.map_reduce(fn, operator.add, range(4), checkpoint=tmp_path / "saved", **options)

    def resume(cluster, **options):
        script.finished.clear()  # as in a new process
        return call(cluster, **options)

    with treefold.Cluster([first, second], min_nodes=2, key=start_node.key) as cluster:
        assert call(cluster) == 42
        send(signal.SIGSTOP)
        try:
            if ending == "timeout":
                with pytest.raises(treefold.JobTimeout, match="waiting for the nodes"):
                    resume(cluster, progress=restoring_at("the nodes"), timeout=PUT_OFF_S + 1)
            elif ending == "callback's error":
                with pytest.raises(ValueError, match="from the callback"):
                    resume(cluster, progress=note)
            else:
                assert resume(cluster, progress=note) == 42
                assert len(waits) >= 5
        finally:
            send(signal.SIGCONT)
        assert resume(cluster) == 42
        assert cluster.last_report.items_resumed == 4
