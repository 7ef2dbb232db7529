"""A worker serves the next call with a checkpoint only if that hides nothing from its saves."""

import operator
import os
from concurrent.futures import Future

import pytest

import treefold
from treefold._stores.checkpoint.warm_workers import WarmWorkers


@pytest.fixture(scope="module")
def cluster():
    """Among several workers, chance would decide which map the items."""
    with treefold.Cluster.local(workers=1) as cluster:
        yield cluster


def workers_of(cluster, fn, folder, version):
    return cluster.map_reduce(fn, operator.or_, [version] * 64, checkpoint=folder / "saved")


@pytest.mark.parametrize("use", ["nothing", "reads", "reads what changes", "writes", "lists", "misses"])
def test_only_a_worker_whose_data_are_unchanged_serves_the_next_call(cluster, tmp_path, use):
    def fn(version):
        {
            "nothing": (tmp_path / "never").exists,
            "reads": (tmp_path / "model").read_text,
            "reads what changes": (tmp_path / "gain").read_text,
            "writes": lambda: (tmp_path / f"log {version} {os.getpid()}").write_text("mapped"),
            "lists": lambda: os.listdir(tmp_path),
            "misses": (tmp_path / "override").exists,
        }[use]()
        return {os.getpid()}

    (tmp_path / "model").write_text("1")
    (tmp_path / "gain").write_text("1")
    first = workers_of(cluster, fn, tmp_path, 1)
    (tmp_path / "override").touch()
    (tmp_path / "gain").write_text("22")
    assert bool(first & workers_of(cluster, fn, tmp_path, 2)) == (use in ("nothing", "reads"))
    assert not cluster.last_report.checkpoint_notes


def test_the_next_call_gets_the_workers_though_the_last_ones_callbacks_are_still_running():
    warm, job, tokens = WarmWorkers(), Future(), []
    job.add_done_callback(lambda _: tokens.append(warm.token_for(Future(), "kind")))
    token = warm.token_for(job, "kind")
    job.set_result(0)
    assert tokens == [token]
    assert warm.token_for(Future(), "kind") != token


JOB = """
import operator, os, treefold

def migrate(shot):
    import tabnanny  # Like a library, it looks for its settings once, and keeps what it has found.
    if not hasattr(tabnanny.Whitespace.__init__, "gain"):
        tabnanny.Whitespace.__init__.gain = int(os.environ.get("gain".upper(), 1)) + os.path.exists("boost")
    return shot * tabnanny.Whitespace.__init__.gain

with treefold.Cluster.local(workers=1) as cluster:
    for step in eval(os.environ["STEPS"]):
        total = cluster.map_reduce(migrate, operator.add, [step] * 8, checkpoint="saved", scratch=True)
print(total, treefold.last_report().items_resumed)
"""


READER = """
import functools, operator, os, pathlib, threading, treefold

@functools.cache
def gain():
    threading.Event().wait(0.11)
    print("built")
    return int(pathlib.Path("gain").read_text())

with treefold.Cluster.local(workers=1) as cluster:
    for step in eval(os.environ["STEPS"]):
        total = cluster.map_reduce(lambda shot: shot * gain(), operator.add, [step] * 8, checkpoint="saved")
print(total, treefold.last_report().items_resumed)
"""


def test_a_cached_functions_file_is_an_input_of_each_call(tmp_path, run_script):
    (tmp_path / "job.py").write_text(READER)
    (tmp_path / "gain").write_text("1")
    assert run_script(STEPS="1, 2") == ("built\n" * 2 + "16 0\n", "")
    assert run_script(STEPS="2,")[0] == "built\n16 8\n"  # The save has what the items printed.
    (tmp_path / "gain").write_text("3")
    printed, said = run_script(STEPS="2, 3, 4")
    assert printed == "built\n" * 3 + "96 0\n" and said.count("starting afresh") == 1


def test_what_a_worker_looked_for_only_in_an_earlier_call_is_an_input(tmp_path, run_script):
    (tmp_path / "job.py").write_text(JOB)
    assert run_script(STEPS="1, 2")[0] == "16 0\n"
    assert run_script(STEPS="2,")[0] == "16 8\n"
    assert run_script(STEPS="2,", GAIN="3")[0] == "48 0\n"
    (tmp_path / "boost").touch()
    assert run_script(STEPS="2,")[0] == "32 0\n"
