"""Closing any descriptor of a file drops the process's `fcntl` locks on it. treefold's reads must not."""

import contextlib
import fcntl
import operator
import os
import subprocess
import sys

import numpy as np
import pytest

from tests.memory.gauge import wait_until
from treefold._shipping.pack.working_folder import find
from treefold._system.descriptors import open_paths
from treefold._system.file_stamps import digest_at, stamp_at

TAKE = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"


def is_locked(path):
    return b"BlockingIOError" in subprocess.run([sys.executable, "-c", TAKE, path], capture_output=True).stderr


@pytest.mark.parametrize(
    "read",
    [lambda path: find(path, "digest"), lambda path: digest_at(path, bool), lambda path: stamp_at(path.encode())],
)
def test_a_read_keeps_the_lock_and_leaves_no_descriptor_behind(tmp_path, read):
    (tmp_path / "data").write_text("rows")
    unlocked = read(path := os.path.realpath(tmp_path / "data"))
    with open(path) as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        assert [read(path), read(path), read(path)] == [unlocked] * 3
        assert is_locked(path)
        assert [*open_paths().values()].count(path) <= 3  # A digest opens it twice at once.
    wait_until(lambda: path not in open_paths().values())


def test_so_does_a_call_that_reads_the_files_memory_map(cluster, tmp_path):
    np.save(path := tmp_path / "model.npy", np.ones(1 << 20))
    model = np.load(path, mmap_mode="r")
    with open(path, "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert cluster.map_reduce(lambda shot: model[shot], operator.add, range(4)) == 4
        assert is_locked(path)


def test_so_does_a_save_that_syncs_the_callers_log(cluster, tmp_path):
    with open(path := tmp_path / "rows", "w") as file, contextlib.redirect_stdout(file):
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert cluster.map_reduce(lambda shot: print(shot) or 1, operator.add, range(4), checkpoint=tmp_path / "c") == 4
        assert is_locked(path)
    assert sorted(path.read_text().split()) == ["0", "1", "2", "3"]
