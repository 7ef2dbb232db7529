"""What the kernel shows of a job's items decides whether they are treated as writers."""

import ctypes
import logging
import mmap
import operator
import os
import subprocess
import sys

import numpy as np
import pytest

import treefold
from treefold._engine.core.job.writers import Writers

UNNAMED = 1


def in_c(path):
    libc = ctypes.CDLL(None)
    libc.write(descriptor := libc.creat(bytes(path), 0o600), b"rows", 4)
    libc.close(descriptor)


def into_a_kept_map(path):
    with open(path, "r+b") as file:
        sys.map_of_the_test = mmap.mmap(file.fileno(), 0)
    sys.map_of_the_test[0] = 1


PURE = {
    "reads": lambda path: path.read_text(),
    "prints": lambda path: print(path, flush=True) or print(path, file=sys.stderr),
    "logs": lambda path: logging.getLogger("shots").warning("mapped"),
    "asks its caller": lambda path: globals()["unnamed".upper()],
}
WRITERS = {
    "in Python": lambda path: path.write_text("rows"),
    "in C": in_c,
    "by a program": lambda path: subprocess.run(["true"], check=True),
    "by a program that goes on": lambda path: os.posix_spawnp("true", ["true"], {}),
    "into a kept map": into_a_kept_map,
}


@pytest.fixture
def writers(monkeypatch):
    """Those of each job, in turn."""
    made, make = [], Writers.__init__
    monkeypatch.setattr(Writers, "__init__", lambda self, known: made.append(self) or make(self, known))
    return made


@pytest.mark.parametrize("way", PURE)
def test_items_that_write_no_file_are_known(one_worker, tmp_path, writers, way):
    (tmp_path / "shot").write_text("rows")
    act = PURE[way]
    for _ in range(2):  # A first import may write its bytecode.
        one_worker.map_reduce(lambda item: (act(tmp_path / "shot"), np.ones(100_000))[1], operator.add, range(20))
    assert (writers[-1].exist, writers[-1].items()) == (False, [])


@pytest.mark.parametrize("way", WRITERS)
def test_one_late_item_that_does_is_found(tmp_path, writers, way):
    (tmp_path / "shot").write_text("rows")
    write = WRITERS[way]
    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(lambda item: (item == 40 and write(tmp_path / "shot"), 1)[1], operator.add, range(41))
    assert writers[-1].exist and writers[-1].items()[-1][1] == 41
