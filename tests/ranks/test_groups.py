"""`ranks_per_worker` on real processes, under MPICH and Open MPI."""

import functools
import operator
import os
import re
import signal
import sys
import time

import numpy as np
import psutil
import pytest

import treefold
from tests.ranks import items
from tests.ranks.mpis import nodes_with
from treefold._engine.node.footprint import children_of
from treefold._engine.node.pulse import GroupsPulse
from treefold._options import with_defaults
from treefold._serial import run_serially

TWO = {"ranks_per_worker": 2}
only_mpich = pytest.mark.parametrize("mpi", ["mpich"], indirect=True)


def test_rank_0s_values_count_in_every_call(cluster):
    assert np.array_equal(cluster.map_reduce(items.image, treefold.add, range(9), **TWO), 36 * items.MODEL)
    assert np.array_equal(cluster.submit(items.image, np.maximum, range(5), **TWO).result(), 4 * items.MODEL)
    assert [each[1] for each in cluster.imap(items.image, range(5), **TWO)] == [0, 1, 2, 3, 4]
    images = cluster.persist(items.image, range(4), **TWO)
    assert cluster.map_reduce(items.sum_of_slabs, operator.add, images, **TWO) == 6 * items.MODEL.sum()


def test_a_group_stays_warm_and_merges_too(cluster):
    groups = [cluster.map_reduce(items.processes, lambda a, b: a | b, range(12), **TWO) for _ in range(3)]
    assert groups[0] == groups[1] == groups[2]
    ((_, first, second),) = groups[0]
    assert first != second


def test_a_program_that_a_rank_starts_is_a_world_of_its_own(cluster):
    assert cluster.map_reduce(items.start_a_program, operator.add, [0], **TWO) == [1, 1]


@only_mpich
def test_each_rank_has_the_callers_surroundings_and_prints_whole_lines(cluster, monkeypatch, tmp_path, capfd):
    monkeypatch.setenv("SURVEY", "north")
    monkeypatch.setattr(items, "WEIGHT", 7)
    monkeypatch.chdir(tmp_path)
    with pytest.warns(UserWarning, match="ranks_per_worker=2 times threads_per_worker=3 is more than the 2 cores"):
        seen = cluster.map_reduce(items.surroundings, operator.add, range(3), threads_per_worker=3, **TWO)
    assert seen == [(7, "north", str(tmp_path), "3")] * 6
    lines = re.findall(r"rank.*", capfd.readouterr().out)
    assert sorted(lines) == [f"rank {rank} has item {item}" for rank in range(2) for item in range(3)]


@pytest.mark.filterwarnings("ignore:ranks_per_worker")
def test_more_ranks_than_cores_sum_to_the_same_bits_new_or_warm(cluster):
    assert len(cluster.map_reduce(items.rounded_sums, operator.or_, range(8), ranks_per_worker=5)) == 1


@only_mpich
@pytest.mark.parametrize(
    ("rule", "kind", "words"),
    [
        ("raises", KeyError, "raised on rank 1 of 2"),
        ("returns", treefold.JobError, "returned 7 on rank 1, but only rank 0's value counts"),
        ("writes", treefold.ImpureFunction, "(?s)changes `.*MODEL`.*rank 1 of 2"),
        ("sends", treefold.JobError, "left a message"),
    ],
)
def test_what_one_rank_does_wrong_fails_the_call(cluster, rule, kind, words):
    with pytest.raises(kind, match=words):
        cluster.map_reduce(functools.partial(items.break_a_rule, rule), operator.add, [7], **TWO)


@pytest.mark.parametrize("how", ["raises", "dies", "aborts"])
def test_a_group_fails_as_one_and_its_item_is_retried(cluster, how, tmp_path):
    assert cluster.map_reduce(functools.partial(items.fail_once, how, tmp_path), operator.add, range(3), **TWO) == 6
    family = (tmp_path / "failed").read_text().split()
    assert len(family) >= 5  # two ranks, their placeholders and mpiexec
    items.await_the_end_of(family)


@only_mpich
def test_a_rank_that_keeps_dying_is_named(cluster):
    with pytest.raises(treefold.WorkerCrashed, match=r"(?s)item 0 .*signal 9.*rank 1 of 2 has ended"):
        cluster.map_reduce(functools.partial(items.fail, "dies"), operator.add, [0], retries=0, **TWO)


def test_each_rank_counts_against_the_memory_and_nothing_outlives_the_cluster(tmp_path):
    with nodes_with("mpich", "mpich", tmp_path, nodes=1, workers=2, memory="1GB") as cluster:
        with pytest.raises(treefold.OutOfMemory, match="memory_per_item"):
            cluster.map_reduce(items.image, treefold.add, [0], memory_per_item="500MB", **TWO)
        with pytest.raises(treefold.OutOfMemory):
            cluster.map_reduce(items.hoard, treefold.add, [1_500_000_000], **TWO)
        ((leader, *ranks),) = cluster.map_reduce(items.processes, operator.or_, [0], **TWO)
        family = [items.birth_of(each.pid) for each in psutil.Process(leader).children(recursive=True)]
        mapped = {each.path for rank in ranks for each in psutil.Process(rank).memory_maps()}
        files = {each.removesuffix(" (deleted)") for each in mapped if each.startswith("/dev/shm/")}
    assert files and not any(map(os.path.exists, files))
    items.await_the_end_of(family)


def test_another_mpis_mpiexec_is_refused(tmp_path):
    with (
        nodes_with("openmpi", "mpich", tmp_path, nodes=1, workers=2) as cluster,
        pytest.raises(treefold.EnvironmentMismatch, match=r"got a world of 1 from .* which is Open MPI"),
    ):
        cluster.map_reduce(items.image, treefold.add, [1], **TWO)


@pytest.mark.parametrize("option", [{"checkpoint": "saved"}, {"gpus_per_worker": 1}, {"on_error": max}, {"verify": 1}])
def test_options_that_cannot_be_right_with_ranks_are_refused(option):
    with pytest.raises(TypeError, match=f"cannot be combined with {min(option)}="):
        with_defaults(option | TWO)


def test_other_misuses_are_refused():
    for ranks in (0, True, 2.0):
        with pytest.raises(ValueError, match="ranks_per_worker must be"):
            with_defaults({"ranks_per_worker": ranks})
    with pytest.raises(TypeError, match="accumulate takes no ranks_per_worker"):
        treefold.accumulate(max, [1], shape=1, **TWO)
    with pytest.raises(TypeError, match="inside fn or op takes no ranks_per_worker"):
        run_serially(abs, max, [1], with_defaults(TWO))


@only_mpich
def test_the_rest_of_its_group_is_no_program_that_a_rank_has_left(cluster):
    assert cluster.map_reduce(items.run_programs, operator.add, range(3), **TWO) == 6


@only_mpich
def test_devito_splits_its_grids_as_the_caller_says_and_a_part_is_refused(cluster):
    devito = pytest.importorskip("devito")
    with devito.switchconfig(mpi=True):
        seen = cluster.map_reduce(functools.partial(items.split_a_grid, True), operator.add, [2], **TWO)
        assert seen == [((4, 8), (8, 8), 128)]
        with pytest.raises(treefold.JobError, match="spread over the ranks"):
            cluster.map_reduce(functools.partial(items.split_a_grid, False), operator.add, [2], **TWO)


def test_a_rank_that_hangs_shows_although_the_other_spins():
    script = f"sleep 1000 & {sys.executable} -Sc 'while True: pass' & sleep 1000 & wait"
    leader = psutil.Popen(script, shell=True, start_new_session=True)
    try:
        while len(children := children_of(leader.pid)) < 3 or psutil.Process(children[2]).name() != "sleep":
            time.sleep(0.01)
        spinner = psutil.Process(children[1])

        def after_more_spinning(pulse):
            before = sum(spinner.cpu_times()[:2])
            while sum(spinner.cpu_times()[:2]) < before + 0.03:
                time.sleep(0.01)
            return pulse.take(leader.pid)

        assert len({*map(after_more_spinning, [GroupsPulse(1)] * 3)}) == 3
        os.kill(children[2], signal.SIGSTOP)
        while psutil.Process(children[2]).status() != psutil.STATUS_STOPPED:
            time.sleep(0.01)
        assert len({*map(after_more_spinning, [GroupsPulse(2)] * 3)}) == 1
    finally:
        os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()


def test_all_ranks_repeat_a_collective_build_in_each_call(cluster, tmp_path, capfd):
    def call(first):
        fn = functools.partial(items.use_what_was_built, str(tmp_path), first)
        return cluster.map_reduce(fn, operator.add, [0], **TWO), capfd.readouterr().out.count("built on rank")

    def write(weight):
        (tmp_path / "weight").write_text(str(weight))
        os.utime(tmp_path / "weight", (weight, weight))

    write(1)
    assert call(0) == (2, 2)
    assert [call(0) for _ in range(2)] == [(2, 2)] * 2
    for first, weight in ((0, 20), (1, 300)):
        write(weight)
        assert call(first) == (2 * weight, 2)
