"""A submitted script's restart knows the files of every rank."""

import signal

import pytest

from tests.ranks.mpis import variables_for
from tests.sharing.test_submit import Site, assert_as_if_uninterrupted

pytestmark = pytest.mark.timeout(600)


@pytest.fixture(scope="module")
def site(mpi, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in variables_for(mpi, mpi, tmp_path_factory.mktemp(mpi)).items():
            patch.setenv(name, value)
        yield (site := Site(tmp_path_factory.mktemp("site")))
    site.stop_node(signal.SIGINT)


def test_it_ends_as_an_uninterrupted_run_does_and_keeps_its_group(site, tmp_path):
    text = """
        def item(shot):
            from mpi4py import MPI
            world = MPI.COMM_WORLD
            if not (is_skipped := os.path.exists(f"{turn}-{shot}-{world.rank}")):
                pathlib.Path(f"{turn}-{shot}-{world.rank}").write_text("done")
            if world.rank:
                open("rows", "a").write("x")
            together = MPI.File.Open(world, f"{turn}-{shot}.bin", MPI.MODE_CREATE | MPI.MODE_WRONLY)
            together.Write_at_all(world.rank, bytes([world.rank]))
            together.Close()
            if turn:  # A worker serves no later call once a file that it has read is gone.
                world.bcast(world.rank or pathlib.Path(f"{shot}.passing").write_text("from rank 0"))
                world.allgather(pathlib.Path(f"{shot}.passing").read_text())
                world.rank or os.remove(f"{shot}.passing")
            return world.gather((is_skipped, os.getpid()))
        found = set()
        for turn in range(2):
            found.update(treefold.map_reduce(item, operator.add, range(2), ranks_per_worker=2))
        assert len(found) == 2, found
        print("answer", any(is_skipped for is_skipped, _ in found), open("rows").read())
    """
    assert_as_if_uninterrupted(site, tmp_path, text)
