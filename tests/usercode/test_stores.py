"""Storage libraries: their settings, their clients' retries, and files as inputs and outputs."""

import functools
import http.server
import operator
import os
import random
import threading

import numpy as np
import pytest

import treefold


def seen_by(cluster, fn):
    return cluster.map_reduce(lambda item: [fn(item)], operator.add, range(2))


def test_zarrs_settings_travel_and_are_taken_back(one_worker, tmp_path):
    zarr = pytest.importorskip("zarr", "3")
    zarr.create_array(tmp_path, data=np.ones((2, 4, 4)))

    def is_by_columns(shot):
        return zarr.open_array(tmp_path, mode="r")[shot].flags.f_contiguous

    with zarr.config.set({"array.order": "F"}):
        assert seen_by(one_worker, is_by_columns) == [True] * 2
    assert seen_by(one_worker, is_by_columns) == [False] * 2


def test_dasks_settings_travel_and_are_taken_back(one_worker):
    dask, arrays = pytest.importorskip("dask"), pytest.importorskip("dask.array")

    def plan(_):
        return arrays.ones(4096).chunks, len(arrays.ones(64, chunks=1).sum().dask)

    usual = plan(0)
    with dask.config.set({"array.chunk-size": "4KiB", "split_every": 2}):
        assert seen_by(one_worker, plan) == [plan(0)] * 2
        assert all(map(operator.ne, plan(0), usual))
    assert seen_by(one_worker, plan) == [usual] * 2


def test_h5pys_settings_travel(one_worker, tmp_path, monkeypatch):
    h5py = pytest.importorskip("h5py")
    with h5py.File(path := tmp_path / "spectra.h5", "w") as file:
        file["spectra"] = np.ones(2, [("re", "f8"), ("im", "f8")])

    def read(item):
        with h5py.File(path) as file:
            return file["spectra"][item].item()

    monkeypatch.setattr(h5py.get_config(), "complex_names", ("re", "im"))
    assert seen_by(one_worker, read) == [1 + 1j] * 2


def test_fsspecs_settings_travel_and_are_taken_back(one_worker, monkeypatch):
    fsspec = pytest.importorskip("fsspec")
    with monkeypatch.context() as patch:
        patch.setitem(fsspec.config.conf, "file", {"auto_mkdir": True})
        assert seen_by(one_worker, lambda _: fsspec.filesystem("file").auto_mkdir) == [True] * 2
    assert seen_by(one_worker, lambda _: fsspec.filesystem("file").auto_mkdir) == [False] * 2


def test_the_machines_secrets_stay_and_the_programs_are_not_cached(packed, monkeypatch, tmp_path):
    fsspec, dask, zarr = map(pytest.importorskip, ("fsspec", "dask", "zarr"))
    (tmp_path / "s3.json").write_text('{"s3": {"secret": "of the machine"}}')
    monkeypatch.setattr(fsspec.config, "conf_dir", str(tmp_path))
    monkeypatch.setenv("FSSPEC_CONFIG_DIR", str(tmp_path))
    monkeypatch.setitem(fsspec.config.conf, "s3", {"secret": "of the machine", "token": "of the program"})
    with dask.config.set({"gateway.token": "of the machine"}), zarr.config.set({"token": "of the machine"}):
        job = packed(abs, operator.add, range(2))
    cached = b"".join(job.inputs.buffers)
    assert b"of the machine" not in cached + job.variables
    assert (b"of the program" in cached, b"of the program" in job.variables) == (False, True)


def test_a_store_that_is_busy_once_does_not_end_the_job(cluster, tmp_path):
    fsspec, _ = map(pytest.importorskip, ("fsspec", "aiohttp"))
    if not hasattr(fsspec.filesystem("http"), "retries"):
        pytest.skip("this fsspec does not retry")
    (tmp_path / "shot").write_text("1")
    busy = [True]

    class Store(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            return self.send_error(503) if busy and busy.pop() else super().do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Store, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever).start()
        url = f"http://127.0.0.1:{server.server_port}/shot"
        try:
            assert seen_by(cluster, lambda _: fsspec.filesystem("http").cat_file(url)) == [b"1"] * 2
        finally:
            server.shutdown()
    assert not busy


PAUSES = {
    "tenacity": lambda module: module.wait_random(0, 1)(None),
    "botocore.retryhandler": lambda module: module.delay_exponential("rand", 2, 1),
    "botocore.retries.standard": lambda module: module.ExponentialBackoff().delay_amount(module.RetryContext(1)),
}


@pytest.mark.parametrize("name", PAUSES)
def test_a_random_pause_does_not_shift_an_items_numbers(cluster, name):
    module, pause = pytest.importorskip(name), PAUSES[name]

    def fn(item):
        pause(module)
        random.seed(item)
        pause(module)
        return random.random()

    assert seen_by(cluster, fn) == [random.Random(item).random() for item in range(2)]


@pytest.mark.parametrize("op", [operator.iadd, lambda a, b: a + b])
def test_a_mapped_initial_is_no_input(cluster, packed, tmp_path, op):
    image = np.lib.format.open_memmap(tmp_path / "image.npy", "w+", "f8", (1 << 20,))
    image[:] = np.arange(len(image))
    call = lambda _: np.ones(1 << 20, "f4"), op, range(4)
    assert sum(packed(*call, initial=image).buffer_sizes) < 100_000
    assert np.array_equal(cluster.map_reduce(*call, initial=image), np.arange(len(image)) + 4)


@pytest.mark.parametrize("traces", [2, 16])  # Two are shorter than a SEG-Y file's header.
@pytest.mark.parametrize("samples", [50, 257])  # The second is the same in either byte order.
@pytest.mark.parametrize(("endian", "mark"), [("big", ">"), ("little", "<")])
def test_a_seismic_unix_file_is_opened_again(cluster, tmp_path, endian, mark, samples, traces):
    segyio = pytest.importorskip("segyio")
    records = np.zeros(traces, [("header", f"{mark}i2", 120), ("samples", f"{mark}f4", samples)])
    records["header"][:, 57:59] = samples, 4000
    records["samples"] = np.arange(traces)[:, None] + 0.1
    records.tofile(path := tmp_path / "line.su")
    with segyio.su.open(path, ignore_geometry=True, endian=endian) as line:
        assert seen_by(cluster, lambda i: line.trace[i][-1]) == [*records["samples"][:2, -1]]
        os.remove(path)
        records.tofile(path)
        with pytest.raises(treefold.NotSerializable, match="same file"):
            seen_by(cluster, lambda i: line.trace[i][-1])
