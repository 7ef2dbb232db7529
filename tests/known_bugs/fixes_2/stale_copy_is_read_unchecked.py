"""A node's stale copy of a file is never read unnoticed, whichever way Python reads it. Control: a plain open."""

import multiprocessing
import operator
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from _common import CONTROL, expect, node

import treefold


def plain(_):
    return int(Path("data/v").read_text())


def hidden_folder(_):
    return int(np.load(".cache/v.npy"))


def thread_pool(_):
    with ThreadPoolExecutor(1) as pool:
        return int(pool.submit(Path("data/v").read_text).result())


def fork(_):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(plain, (0,))


def link(_):
    return int(os.readlink("current"))


def size(_):
    return sum(each.stat().st_size for each in os.scandir("sizes"))


def is_wrong(fn):
    try:
        return cluster.map_reduce(fn, operator.add, range(2), timeout=50) != 10
    except treefold.EnvironmentMismatch:
        return False


with tempfile.TemporaryDirectory() as copy:
    for folder, value in ((".", 5), (copy, 1)):
        for name in ("data", ".cache", "sizes"):
            Path(folder, name).mkdir()
        Path(folder, "data/v").write_text(str(value))
        Path(folder, "sizes/v").write_text("x" * value)
        Path(folder, "current").symlink_to(str(value))
        np.save(f"{folder}/.cache/v.npy", value)
    with node(copy=copy) as address, treefold.Cluster([address]) as cluster:
        ways = [plain] if CONTROL else [hidden_folder, thread_pool, fork, link, size]
        expect(lambda: [each.__name__ for each in ways if is_wrong(each)], [])
