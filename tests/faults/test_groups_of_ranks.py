"""A node that has a group of ranks in mid-item is killed or paused."""

import contextlib
import functools
import time
from pathlib import Path

import numpy as np
import pytest

import treefold
from testbed.cluster import BedCluster
from tests.ranks.items import await_the_end_of, birth_of, write_and_sum
from tests.ranks.mpis import variables_for

SHOTS, SURVIVOR, VICTIM = 4, 1, 2


def is_a_rank(pid):
    with contextlib.suppress(OSError):
        return "mpi4py" in Path(f"/proc/{pid}/maps").read_text()
    return False


@pytest.mark.parametrize(("mpi", "fault"), [("mpich", "pause"), ("openmpi", "kill")])
def test_the_other_node_finishes_with_the_same_bits_and_files(mpi, fault, testbed, tmp_path):
    variables = variables_for(mpi, mpi, tmp_path)
    nodes = BedCluster(bed := testbed(3), tmp_path, workers=2, env=variables)
    fn = functools.partial(write_and_sum, str(tmp_path), bed.hostname(VICTIM))
    job = nodes.submit(lambda cluster: cluster.map_reduce(fn, treefold.add, range(SHOTS), ranks_per_worker=2))
    while not (tmp_path / "begun").exists():
        assert not job.done(), job.result()
        time.sleep(0.01)
    getattr(bed, fault)(VICTIM)

    def part(shot, rank):
        return np.random.default_rng([shot, rank]).standard_normal(1000)

    expected = treefold.serial_map_reduce(lambda shot: part(shot, 0) + part(shot, 1), treefold.add, range(SHOTS))
    assert job.result().tobytes() == expected.tobytes()
    if fault == "pause":
        (tmp_path / "go on").touch()
        ranks = [*map(birth_of, filter(is_a_rank, bed.pids(VICTIM)))]
        assert len(ranks) >= 2
        bed.resume(VICTIM)
        await_the_end_of(ranks)
    assert [(tmp_path / f"{shot}.out").read_text() for shot in range(SHOTS)] == [bed.hostname(SURVIVOR)] * SHOTS
