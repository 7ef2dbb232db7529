import pytest

from tests.ranks.mpis import MPIS, nodes_with


@pytest.fixture(scope="module", params=MPIS)
def mpi(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(mpi, tmp_path_factory):
    """It has room for one group of two."""
    with nodes_with(mpi, mpi, tmp_path_factory.mktemp(mpi), nodes=1, workers=2) as cluster:
        yield cluster
