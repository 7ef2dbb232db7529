"""What `fn` leaves open is closed before the call returns, as a loop's would be before its script ends."""

import atexit
import functools
import gzip
import importlib
import operator
import os
import secrets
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

    def close(self):
        time.sleep(0.3)
        os.write(self._file, "".join(self.lines).encode())
        os.close(self._file)

    __del__ = close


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


def as_lines(archive):
    return archive, lambda item: archive.lines.append(f"{item}\n")


def attributes_of(path):
    with importlib.import_module("netCDF4").Dataset(path) as file:
        return [file.getncattr(name) for name in file.ncattrs()]


def words_of(path):
    return gzip.decompress(path.read_bytes()).split()


KEPT = {
    "gzip": (lambda path: as_text(gzip.open(path, "wt")), words_of),  # noqa: SIM115
    "appended": (lambda path: as_text(gzip.open(path, "at")), words_of),  # noqa: SIM115
    "over a descriptor": (lambda path: as_lines(Archive(path)), lambda path: path.read_text().split()),
    "zipfile": (lambda path: as_members(zipfile.ZipFile(path, "w")), lambda path: zipfile.ZipFile(path).namelist()),
    "netCDF4": (lambda path: as_attributes(importlib.import_module("netCDF4").Dataset(path, "w")), attributes_of),
}


@pytest.mark.parametrize(
    ("kind", "keep"),
    [(kind, lambda file: atexit.register(file.close)) for kind in KEPT]
    + [(kind, lambda file: atexit.register(id, file)) for kind in KEPT if kind != "over a descriptor"],
)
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
