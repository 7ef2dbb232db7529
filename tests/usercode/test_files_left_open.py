"""What `fn` leaves open is closed before the call returns, as a loop's would be before its script ends."""

import atexit
import functools
import gzip
import importlib
import logging.handlers
import operator
import os
import secrets
import subprocess
import sys
import time
import zipfile
from pathlib import Path

import psutil
import pytest

import treefold
from tests.memory.gauge import wait_until
from treefold._launch.local import LocalNodes


class Archive:
    """Like netCDF's files it has a cycle, and writes only when it is closed, which takes a while."""

    def __init__(self, path):
        self._file, self._itself, self.lines = os.open(path, os.O_WRONLY | os.O_CREAT), self, []

    def __del__(self):
        time.sleep(0.3)
        os.write(self._file, "".join(self.lines).encode())
        os.close(self._file)


@functools.cache
def own_archive(folder):
    return Archive(f"{folder}/{os.getpid()}")


@functools.cache
def own_gzip(folder):
    return gzip.open(f"{folder}/{os.getpid()}.gz", "at")


WRITERS = {
    "dropped": lambda folder, item: Archive(f"{folder}/{item}").lines.append(f"{item}\n"),
    "cached": lambda folder, item: own_archive(folder).lines.append(f"{item}\n"),
    "appended": lambda folder, item: own_gzip(folder).write(f"{item}\n"),
}


def written(folder):
    texts = (gzip.decompress(each.read_bytes()) if each.suffix else each.read_bytes() for each in folder.iterdir())
    return sorted(int(word) for text in texts for word in text.split())


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


@pytest.fixture(scope="module")
def warm():
    with treefold.Cluster.local(workers=2) as cluster:
        yield cluster


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("is_submitted", [False, True])
@pytest.mark.parametrize("kind", WRITERS)
def test_files_are_whole_when_the_result_comes(warm, tmp_path, folder, kind, is_submitted, has_checkpoint):
    write = functools.partial(WRITERS[kind], str(folder))
    options = {"checkpoint": tmp_path / "saved" if has_checkpoint else None, "scratch": [own_archive, own_gzip]}
    call = (lambda item: (write(item), item)[1]), operator.add, range(6)
    assert (warm.submit(*call, **options).result() if is_submitted else warm.map_reduce(*call, **options)) == 15
    assert written(folder) == [*range(6)]


def as_text(opened):
    return opened, lambda item: opened.write(f"{item}\n")


def as_members(archive):
    return archive, lambda item: archive.writestr(str(item), "")


def as_attributes(file):
    return file, lambda item: setattr(file, f"shot{item}", item)


def attributes_of(path):
    with importlib.import_module("netCDF4").Dataset(path) as file:
        return [file.getncattr(name) for name in file.ncattrs()]


def words_of(path):
    return gzip.decompress(path.read_bytes()).split()


class Records(gzip.GzipFile):
    pass


def as_bytes(opened):
    return opened, lambda item: opened.write(b"%d " % item)


KEPT = {
    "subclass": (lambda path: as_bytes(Records(path, "wb")), words_of),
    "gzip": (lambda path: as_text(gzip.open(path, "wt")), words_of),  # noqa: SIM115
    "appended": (lambda path: as_text(gzip.open(path, "at")), words_of),  # noqa: SIM115
    "zipfile": (lambda path: as_members(zipfile.ZipFile(path, "w")), lambda path: zipfile.ZipFile(path).namelist()),
    "netCDF4": (lambda path: as_attributes(importlib.import_module("netCDF4").Dataset(path, "w")), attributes_of),
}


@pytest.mark.parametrize("keep", [lambda file: atexit.register(file.close), lambda file: atexit.register(id, file)])
@pytest.mark.parametrize("kind", KEPT)
def test_a_file_that_something_keeps_is_closed_too(warm, folder, kind, keep):
    if kind == "netCDF4":
        pytest.importorskip(kind)
    make, read = KEPT[kind]

    @functools.cache
    def writer():
        file, write = make(f"{folder}/{os.getpid()}")
        keep(file)
        return write

    assert warm.map_reduce(lambda item: (writer()(item), item)[1], operator.add, range(6), scratch=[writer]) == 15
    assert sorted(int(each) for path in folder.iterdir() for each in read(path)) == [*range(6)]


WRITER = """
import os

class Writer:
    def __init__(self, path):
        self._file, self._lines = os.open(path, os.O_WRONLY | os.O_CREAT), []
        self.write = self._lines.append

    def close(self):
        os.write(self._file, "".join(self._lines).encode())
"""
SURVEY = """
import atexit, functools, os, tables_writer

class Workspace:
    def __init__(self):
        self.log = open(f"log {os.getpid()}", "w")
        atexit.register(self.close)

    def close(self):
        if os.getpid() != int(os.environ["CALLER"]):
            os.remove("model")

workspace, own_workspace = Workspace(), functools.cache(Workspace)

@functools.cache
def writer():
    atexit.register((own := tables_writer.Writer(f"out/{os.getpid()}")).close)
    return own

def pick(item):
    own_workspace()
    writer().write(f"{item}\\n")
    return item
"""


def test_a_librarys_close_is_run_and_the_users_is_not(tmp_path, folder):
    """A Parquet writer has a descriptor of its own. The user's method may clear away what the caller still needs."""
    (site := tmp_path / "site-packages").mkdir()
    (site / "tables_writer.py").write_text(WRITER)
    (info := site / "tables_writer-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: tables_writer\nVersion: 1\n")
    (info / "RECORD").write_text("tables_writer.py,,\n")
    (tmp_path / "survey.py").write_text(SURVEY)
    (tmp_path / "model").touch()
    script = """
import os
os.environ["CALLER"] = str(os.getpid())
import survey, treefold
with treefold.Cluster.local(workers=2) as cluster:
    assert cluster.map_reduce(survey.pick, max, range(6), scratch=True) == 5
"""
    path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=os.environ | {"PYTHONPATH": path}, check=True)
    assert (tmp_path / "model").exists()
    assert written(folder) == [*range(6)]


def test_another_jobs_item_neither_holds_up_a_file_nor_takes_it_along_when_cancelled(tmp_path, folder):
    def write(item):
        own_gzip(str(folder)).write(f"{item}\n")
        (tmp_path / f"begun {item}").touch()
        while item == 0 and not (tmp_path / "go").exists():
            time.sleep(0.02)
        return item

    def stay(item):
        (tmp_path / "other").touch()
        time.sleep(600)

    with treefold.Cluster.local(workers=2) as cluster:
        writing = cluster.submit(write, operator.add, range(2))
        wait_until(lambda: len([*tmp_path.glob("begun *")]) == 2)
        other = cluster.submit(stay, max, range(1))
        wait_until((tmp_path / "other").exists)
        other.cancel()
        (tmp_path / "go").touch()
        assert writing.result() == 1
    assert written(folder) == [0, 1]


def test_records_that_logging_buffers_are_written(folder):
    def log(item):
        if not (logger := logging.getLogger("buffered shots")).handlers:
            target = logging.FileHandler(f"{folder}/{os.getpid()}")
            logger.addHandler(logging.handlers.MemoryHandler(100, target=target))
        logger.warning("%d", item)
        return item

    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(log, operator.add, range(6)) == 15
    assert written(folder) == [*range(6)]


def test_no_worker_holds_a_file_that_a_library_has_kept(warm, folder):
    def keep(item):
        os.open(folder / "model", os.O_RDONLY)
        return item

    (folder / "model").touch()
    assert warm.map_reduce(keep, operator.add, range(4)) == 6
    for process in psutil.Process().children(recursive=True):
        if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
            assert not [each for each in process.open_files() if each.path == str(folder / "model")]


def test_a_node_that_leaves_first_closes_its_files(tmp_path, folder):
    def write(item):
        own_archive(str(folder)).lines.append(f"{item}\n")
        while item == 7 and not (tmp_path / "go").exists():
            time.sleep(0.02)
        (tmp_path / f"done {item} {psutil.Process().parent().ppid()}").touch()
        return item

    nodes = LocalNodes(2, 1, "2GB", key := secrets.token_hex(32))
    try:
        with treefold.Cluster(nodes.address, key=key, min_nodes=2) as cluster:
            job = cluster.submit(write, operator.add, range(8), scratch=[own_archive], rebalance=False)
            wait_until(lambda: len([*tmp_path.glob("done *")]) == 7)
            first = psutil.Process(int(Path(*tmp_path.glob("done 0 *")).name.split()[-1]))
            first.terminate()
            wait_until(lambda: not first.is_running() or first.status() == psutil.STATUS_ZOMBIE)
            (tmp_path / "go").touch()
            assert job.result() == 28
    finally:
        nodes.close()
    assert written(folder) == [*range(8)]
