"""`fn` may spawn ranks. Its task waits for those, and not for the launcher that MPI keeps."""

import operator
import os
import sys
from importlib.util import find_spec

import pytest

import treefold

RANK = """
import pathlib, sys, time
from mpi4py import MPI
(parent := MPI.Comm.Get_parent()).gather(MPI.COMM_WORLD.size)
parent.Disconnect()
time.sleep(0.3)
pathlib.Path(sys.argv[1]).touch()
"""


def test_a_task_waits_for_its_ranks_alone(tmp_path, monkeypatch):
    if not find_spec("mpi4py"):  # To import its `MPI` here would start MPI in this process.
        pytest.importorskip("mpi4py")
    monkeypatch.setenv("PATH", f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}")
    (tmp_path / "rank.py").write_text(RANK)

    def shot(number):
        from mpi4py import MPI

        ranks = MPI.COMM_SELF.Spawn(sys.executable, [f"{tmp_path}/rank.py", f"{tmp_path}/{number}"], 1)
        sizes = ranks.gather(None, root=MPI.ROOT)
        ranks.Disconnect()
        return sum(sizes)

    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        for first in (0, 1):
            assert cluster.map_reduce(shot, operator.add, [first]) == 1
            assert (tmp_path / str(first)).exists()
