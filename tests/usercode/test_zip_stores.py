"""A store whose copy would empty its zip, or lack its files, does not travel."""

import operator
import zipfile

import numpy as np
import pytest

import treefold

zarr = pytest.importorskip("zarr")


def test_a_job_that_reads_an_open_zip_leaves_it_whole(cluster, tmp_path):
    with zarr.storage.ZipStore(tmp_path / "model.zip", mode="w") as store:
        model = zarr.create_array(store, data=np.full(4, 5.0), chunks=(1,))
        with pytest.raises(treefold.NotSerializable, match="open for writing"):
            cluster.map_reduce(lambda shot: model[shot], operator.add, range(4))
    assert cluster.map_reduce(lambda shot: model[shot], operator.add, range(4)) == 20


def test_so_does_one_whose_items_return_their_arrays(cluster, tmp_path):
    def model(shot):
        with zarr.storage.ZipStore(tmp_path / f"{shot}.zip", mode="w") as store:
            return [zarr.create_array(store, data=np.full(4, 5.0))]

    assert [each[:].sum() for each in cluster.map_reduce(model, operator.add, range(2))] == [20, 20]


def test_fsspecs_zips_and_memory_are_refused(cluster, tmp_path):
    fsspec = pytest.importorskip("fsspec")
    (archive := fsspec.filesystem("zip", fo=str(tmp_path / "a.zip"), mode="w")).pipe_file("shot", b"rows")
    (memory := fsspec.filesystem("memory")).pipe_file("shot", b"rows")
    for system, why in ((archive, "open for writing"), (memory, "this process's memory")):
        with pytest.raises(treefold.NotSerializable, match=why):
            cluster.map_reduce(system.exists, max, ["shot"])
    memory.rm("shot"), archive.close()
    assert zipfile.ZipFile(tmp_path / "a.zip").read("shot") == b"rows"
