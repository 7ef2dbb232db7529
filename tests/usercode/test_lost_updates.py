"""An item may not write over bytes that have changed since it read them."""

import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until
from tests.usercode.test_rival_writers import meet


def marked(marks, shot):
    return marks[:shot] + "x" + marks[shot + 1 :]


def anew(path, shot, meet):
    marks = path.read_text()
    meet()
    path.write_text(marked(marks, shot))


def by_renaming(path, shot, meet):
    path.with_suffix(f".{shot}").write_text(marked(path.read_text(), shot))
    meet()
    os.replace(path.with_suffix(f".{shot}"), path)


def in_place(path, shot, meet):
    with open(path, "r+b") as file:
        marks = file.read().decode()
        meet()
        file.seek(0)
        file.write(marked(marks, shot).encode())


def as_text(path, shot, meet):
    with open(path, "r+") as file:
        marks = file.read()
        meet()
        file.seek(0)
        file.write(marked(marks, shot))
        file.truncate()


def own_byte(path, shot, meet):
    with open(path, "r+b") as file:
        file.read()
        meet()
        file.seek(shot)
        file.write(b"x")


def at_once(update, path):
    def fn(shot):
        def meet():
            path.with_name(f"read{shot}").touch()
            wait_until(path.with_name(f"read{1 - shot}").exists)

        update(path, shot, meet)
        return shot

    return fn


@pytest.fixture
def path(tmp_path):
    (tmp_path / "marks").write_text("..")
    return tmp_path / "marks"


WRITE_BACKS = [anew, by_renaming, in_place, as_text]


@pytest.mark.parametrize("update", WRITE_BACKS)
def test_the_second_write_back_is_stopped(cluster, path, update):
    with pytest.raises(treefold.ImpureFunction, match=f"about to write over {path},"):
        cluster.map_reduce(at_once(update, path), max, range(2))


@pytest.mark.parametrize("update", WRITE_BACKS)
def test_before_it_undoes_the_change_even_under_the_same_time(cluster, path, update):
    def change():
        before = path.stat()
        os.pwrite(fd := os.open(path, os.O_WRONLY), b"x", 1)
        os.close(fd)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    os.utime(path, (1 << 33, 1 << 33))  # It stays fresh however long the job takes.
    with pytest.raises(treefold.ImpureFunction, match="about to write over"):
        cluster.map_reduce(lambda shot: update(path, shot, change), max, [0])
    assert path.read_text() == ".x"


PARTS = {
    "all of it": lambda shot: np.s_[:],
    "windows that overlap": lambda shot: np.s_[shot : shot + 5, shot : shot + 5],
    "its own row": lambda shot: np.s_[shot],
    "its own column": lambda shot: np.s_[:, shot],
}


@pytest.mark.parametrize(
    ("part", "how"), [*((each, "") for each in PARTS), *(("all of it", it) for it in ("lock", "list"))]
)
def test_items_may_add_only_to_their_own_parts_of_a_map(cluster, tmp_path, part, how):
    def add_to(total, shot):
        total[PARTS[part](shot)] += shot

    def fn(shot):
        meet(tmp_path)
        with open(tmp_path / "lock", "a") as lock:
            if how == "lock":
                fcntl.flock(lock, fcntl.LOCK_EX)
            add_to(np.load(path, "r+"), shot * (how != "list"))
        return shot

    np.save(path := tmp_path / "total.npy", expected := np.zeros((8, 800)))
    if not (how or "own" in part):
        with pytest.raises(treefold.ImpureFunction, match=f"update the same part of {path}"):
            cluster.map_reduce(fn, max, range(4))
        return
    cluster.map_reduce(fn, max, range(4), ignore_files=[path] * (how == "list"))
    for shot in range(4):
        add_to(expected, shot * (how != "list"))
    assert (np.load(path) == expected).all()


def test_a_masked_product_of_a_map_is_the_items_own(cluster, tmp_path):
    def fn(shot):
        meet(tmp_path)
        product = np.ma.masked_less(np.load(path, "r+"), 0) * shot
        product -= 1
        return product.sum()

    np.save(path := tmp_path / "model.npy", np.ones(8))
    assert cluster.map_reduce(fn, max, range(8)) == 48


def test_unless_the_file_is_listed(cluster, path):
    assert cluster.map_reduce(at_once(in_place, path), max, range(2), ignore_files=[path]) == 1


def test_or_lies_in_the_workers_own_folder(cluster):
    def solve(shot):
        with tempfile.TemporaryDirectory() as folder:
            (path := Path(folder, "marks")).write_text("..")
            anew(path, shot, lambda: subprocess.run(f"echo solved > {path}", shell=True, check=True))
            return path.read_text()

    assert cluster.map_reduce(solve, max, [0]) == "x."


def test_items_may_each_write_their_own_bytes(cluster, path):
    cluster.map_reduce(at_once(own_byte, path), max, range(2))
    assert path.read_text() == "xx"


def test_equal_bytes_may_be_two_counts_so_only_a_listed_file_may_be_renewed_by_both(cluster, path):
    with pytest.raises(treefold.ImpureFunction, match="would undo that change"):
        cluster.map_reduce(at_once(renew, path), max, range(2))
    (path := path.parent / "listed" / path.name).parent.mkdir()
    path.write_text("old")
    cluster.map_reduce(at_once(renew, path), max, range(2), ignore_files=[path])
    assert path.read_text() == "new"


def renew(path, shot, meet):
    path.with_suffix(f".{shot}").write_text(path.read_text() and "new")
    meet()
    os.replace(path.with_suffix(f".{shot}"), path)


@pytest.mark.parametrize("update", WRITE_BACKS)
def test_or_take_turns(cluster, path, update):
    def fn(shot):
        with open(path.with_name("lock"), "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            update(path, shot, bool)
        return shot

    path.write_text("." * 200)
    cluster.map_reduce(fn, max, range(200))
    assert path.read_text() == "x" * 200
