"""A file that is open for writing, and that treefold cannot flush, is unfinished. No other descriptor is."""

import atexit
import contextlib
import csv
import ctypes
import functools
import importlib
import mmap
import operator
import os
import select
import socket
import sqlite3
import tempfile
import time
import wave

import numpy as np
import pytest

import treefold
from tests.usercode.test_files_left_open import BUFFERED, killed_once_in_the_last, own_plain, until_given_up, written

IN_ORDER = {"scratch": True, "costs": [1] * 6}


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


class ZlibFile:
    def __init__(self, folder):
        zlib = ctypes.CDLL("libz.so.1")
        zlib.gzopen.restype = ctypes.c_void_p
        file = ctypes.c_void_p(zlib.gzopen(f"{folder}/{os.getpid()}.gz".encode(), b"w"))
        self.put, self.end = functools.partial(zlib.gzputs, file), functools.partial(zlib.gzclose, file)


class ClosingZlibFile(ZlibFile):
    def __del__(self):
        self.end()


own_zlib_file = functools.cache(ClosingZlibFile)


@functools.cache
def own_wave(folder):
    file = wave.open(f"{folder}/{os.getpid()}", "wb")  # noqa: SIM115
    file.setparams((1, 1, 8000, 0, "NONE", ""))
    return file


class Printer(list):
    def __init__(self, folder):
        self.file = open(f"{folder}/{os.getpid()}", "w")  # noqa: SIM115

    def __del__(self):
        print(*self, file=self.file)


@functools.cache
def own_mapped_file(folder):
    """SQLite keeps the open transaction in its own memory."""
    database = sqlite3.connect(f"{folder}/{os.getpid()}")
    database.executescript("pragma journal_mode = memory; create table rows (item)")
    return database, np.memmap(f"{folder}/{os.getpid()}", mode="r")


@functools.cache
def own_hidden_writer(folder):
    """As compiled code would hold it."""
    write = open(f"{folder}/{os.getpid()}", "wb").write  # noqa: SIM115
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(write))
    return write


@functools.cache
def own_writer_without_close(folder):
    kind = type("Batches", (), {"__module__": "numpy", "flush": lambda _: None})
    (writer := kind()).file = open(f"{folder}/{os.getpid()}", "wb")  # noqa: SIM115
    return writer


own_printer = functools.cache(Printer)
UNKNOWN_BUFFERS = {
    "a C library's": lambda folder, item: own_zlib_file(folder).put(b"%d " % item),
    "a Python library's": lambda folder, item: own_wave(folder).writeframesraw(bytes([item])),
    "a finalizer that prints": lambda folder, item: own_printer(folder).append(item),
    "of a mapped file": lambda folder, item: own_mapped_file(folder)[0].execute("insert into rows values (1)").rowcount,
    "hidden from the collector": lambda folder, item: own_hidden_writer(folder)(b"1"),
    "with no close": lambda folder, item: own_writer_without_close(folder).file.write(b"1"),
}


@pytest.mark.parametrize("kind", UNKNOWN_BUFFERS)
def test_a_job_fails_if_an_unknown_buffer_went_with_its_worker(one_worker, folder, kind):
    fn = killed_once_in_the_last(UNKNOWN_BUFFERS[kind], folder)
    with pytest.raises(treefold.JobError, match=f"{folder}.*Close each file in the item"):
        one_worker.map_reduce(fn, operator.add, range(6), **IN_ORDER)


def test_so_it_does_if_the_file_is_in_the_workers_temporary_folder(one_worker, folder):
    fn = killed_once_in_the_last(lambda _, item: own_zlib_file(tempfile.gettempdir()).put(b"%d " % item), folder)
    with pytest.raises(treefold.JobError, match=r"\.gz.*Close each file in the item"):
        one_worker.map_reduce(fn, operator.add, range(6), **IN_ORDER)


@pytest.mark.parametrize("kind", ["bare", "dup", "unused C", "unbuffered C", "database"])
def test_one_that_holds_nothing_back_survives_once_its_file_is_ignored(one_worker, folder, kind):
    fn = killed_once_in_the_last(lambda folder, item: own_plain(folder, kind)(b"%d " % item), folder)
    assert one_worker.map_reduce(fn, operator.add, range(6), ignore_files=[folder.parent], **IN_ORDER) == 15
    assert {*written(folder)} == {*range(6)}
    (folder.parent / "killed").unlink()
    with pytest.raises(treefold.JobError, match=f"{folder.parent}.*ignore_files="):
        one_worker.map_reduce(fn, operator.add, range(6), ignore_files=[folder / "other"], **IN_ORDER)


def deleted(inputs):
    descriptor, path = tempfile.mkstemp(dir=inputs)
    os.remove(path)
    return descriptor


def with_torch(_):
    torch = importlib.import_module("torch")
    loader = torch.utils.data.DataLoader(torch.ones(4), num_workers=1, generator=torch.Generator())
    return [*loader], torch.ones(4).share_memory_()


def with_devito(_):
    devito = importlib.import_module("devito")
    u = devito.TimeFunction(name="u", grid=devito.Grid(shape=(8, 8)))
    return devito.Operator(devito.Eq(u.forward, u + 1)).apply(time_M=2)


NO_OUTPUT = {
    "device": lambda _: os.open("/dev/zero", os.O_RDWR),
    "pipe": lambda _: os.pipe(),
    "socket": lambda _: socket.socketpair(),
    "events": lambda _: select.epoll(),
    "memfd": lambda _: ctypes.CDLL(None).memfd_create(b"kernel", 0),
    "deleted": deleted,
    "temporary": lambda _: tempfile.mkstemp(),
    "named temporary": lambda _: tempfile.NamedTemporaryFile(),  # noqa: SIM115
    "table": lambda inputs: csv.writer(open(inputs / "table", "a")),  # noqa: SIM115
    "mapped array": lambda inputs: np.memmap(inputs / "model", mode="r+"),
    "memory map": lambda inputs: mmap.mmap(os.open(inputs / "model", os.O_RDWR), 0),
    "reader": lambda inputs: os.open(inputs / "model", os.O_RDONLY),
    "read-only database": lambda inputs: sqlite3.connect(f"file:{inputs}/model?mode=ro", uri=True),
}
LIBRARIES = {
    "h5py": lambda inputs: importlib.import_module("h5py").File(inputs / "model"),
    "torch": with_torch,
    "jax": lambda _: importlib.import_module("jax").jit(lambda x: x * 2)(1.0),
    "numba": lambda _: importlib.import_module("numba").njit(parallel=True)(lambda x: (x * 2).sum())(np.ones(4)),
    "devito": with_devito,
}


@pytest.mark.parametrize("kind", NO_OUTPUT | LIBRARIES)
def test_a_job_with_no_output_saves_its_work_and_survives_its_worker(one_worker, tmp_path, folder, kind):
    library = kind in LIBRARIES and pytest.importorskip(kind)
    (folder / "model").write_bytes(bytes(8))
    if kind == "h5py":
        library.File(folder / "model", "w").close()
    make, kept = (NO_OUTPUT | LIBRARIES)[kind], []
    fn = killed_once_in_the_last(lambda *_: kept or kept.append(make(folder)), folder)
    assert one_worker.map_reduce(fn, operator.add, range(6), checkpoint=tmp_path / "saved", **IN_ORDER) == 15
    assert (tmp_path / "killed").exists()
    assert one_worker.last_report.items_saved == 6


def test_nor_is_a_file_in_a_librarys_cache_an_output(folder, monkeypatch):
    (folder := folder / "ComputeCache").mkdir()
    monkeypatch.setenv("CUDA_CACHE_PATH", str(folder))
    fn = killed_once_in_the_last(lambda folder, _: own_plain(folder, "bare"), folder)
    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(6), **IN_ORDER) == 15


@pytest.mark.parametrize("kind", ["gzip", "finalizer", "pipe", "a C library's"])
def test_a_checkpoint_that_could_save_nothing_is_refused_at_the_first_task(one_worker, tmp_path, folder, kind):
    def fn(item):
        (BUFFERED | UNKNOWN_BUFFERS)[kind](str(folder), item)
        (tmp_path / f"mapped {item}").touch()
        return item

    options = {"scratch": True, "checkpoint": tmp_path / "saved", "on_error": lambda *_: 0}
    with pytest.raises(treefold.JobError, match=r"could save nothing.*ignore_files="):
        one_worker.map_reduce(fn, max, range(64), **options)
    assert one_worker.last_report.items_saved == 0
    assert not (tmp_path / "mapped 63").exists()


def test_with_the_file_ignored_it_saves_and_the_file_is_still_closed(one_worker, tmp_path, folder):
    options = {"scratch": True, "checkpoint": tmp_path / "saved", "ignore_files": [folder / "*.gz"]}
    assert one_worker.map_reduce(functools.partial(BUFFERED["gzip"], str(folder)), max, range(6), **options) == 2
    assert one_worker.last_report.items_saved == 6
    assert written(folder) == [*range(6)]


@pytest.mark.parametrize("kind", [ZlibFile, ClosingZlibFile])
def test_a_job_fails_if_only_pythons_exit_would_close_a_file(one_worker, folder, kind):
    @functools.cache
    def writer():
        file = kind(folder)
        if kind is ZlibFile:
            atexit.register(file.end)
        else:
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(file))  # as a library's registry might keep it
        return file

    with pytest.raises(treefold.JobError, match=f"{folder}.*Close each file in the item"):
        one_worker.map_reduce(lambda item: writer().put(b"%d " % item), max, range(6), scratch=True)


def with_a_loser(folder, stall):
    done = []

    def fn(item):
        if len(done) == 2:
            with contextlib.suppress(FileExistsError):
                (folder.parent / "slow").touch(exist_ok=False)
                stall()
        time.sleep(0.1)
        done.append(own_zlib_file(folder).put(b"%d " % item))
        return item

    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        return cluster.map_reduce(fn, operator.add, range(40), scratch=True, speculate=True, timeout=120)


def test_the_loser_of_a_speculation_ends_its_item_and_then_closes_an_unknown_buffer(folder):
    assert with_a_loser(folder, until_given_up) == 780
    assert {*written(folder)} == {*range(40)}


def test_one_that_never_ends_its_item_fails_the_job(folder):
    with pytest.raises(treefold.JobError, match=f"{folder}.*Close each file in the item"):
        with_a_loser(folder, lambda: time.sleep(600))


def test_a_writer_is_finished_before_its_worker_loads_the_job_anew(one_worker, tmp_path):
    """It does so to try a bad item again."""

    class Rows(list):
        def __init__(self):
            self.file = open(tmp_path / "rows", "a")  # noqa: SIM115

        def __del__(self):
            print(*self, file=self.file, flush=True)

    def fn(item):
        if item == 3:
            raise ValueError("corrupt record")
        own_rows().append(item)
        return item

    own_rows = functools.cache(Rows)
    with pytest.warns(Warning, match="on_error"):
        one_worker.map_reduce(fn, operator.add, range(6), scratch=True, on_error=lambda *_: 0)
    assert {*(tmp_path / "rows").read_text().split()} == {*"01245"}
