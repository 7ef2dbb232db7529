"""A node that has a group of ranks in mid-item is killed or paused."""

import functools
import time

import numpy as np
import psutil
import pytest

import treefold
from testbed.cluster import BedCluster
from tests.ranks.items import write_and_sum
from tests.ranks.mpis import variables_for

SHOTS, SURVIVOR, VICTIM = 4, 1, 2


def is_a_rank(process):
    return any("mpi4py" in each.path for each in process.memory_maps())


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
        ranks = [each for each in map(psutil.Process, bed.pids(VICTIM)) if is_a_rank(each)]
        assert len(ranks) >= 2
        bed.resume(VICTIM)
        psutil.wait_procs(ranks)
    assert [(tmp_path / f"{shot}.out").read_text() for shot in range(SHOTS)] == [bed.hostname(SURVIVOR)] * SHOTS
