import pytest

import treefold


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=3, workers=1, memory="1GB") as started:
        yield started


@pytest.fixture
def zarr():
    return pytest.importorskip("zarr")
