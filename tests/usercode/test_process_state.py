import decimal
import operator
import os
import sys
import time
import warnings
from os import environ
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from threadpoolctl import threadpool_info

import treefold
from treefold._shipping.call import live_answers
from treefold._shipping.pack import working_folder


def test_numpy_errors_in_fn_and_in_any_merge(cluster):
    def big(i):
        return np.full(100_000, 1e38, np.float32)

    with np.errstate(over="raise"), pytest.raises(FloatingPointError):
        cluster.map_reduce(big, operator.add, range(4))
    with warnings.catch_warnings(action="error"), pytest.raises(RuntimeWarning, match="overflow"):
        cluster.map_reduce(big, operator.add, range(4))
    with np.errstate(all="ignore"):
        assert np.isinf(cluster.map_reduce(big, operator.add, range(4))).all()


def test_a_filter_for_a_librarys_warning(cluster):
    def fn(i):
        warnings.warn("slow", pd.errors.PerformanceWarning, stacklevel=1)
        return i

    with warnings.catch_warnings():
        warnings.simplefilter("error", pd.errors.PerformanceWarning)
        with pytest.raises(pd.errors.PerformanceWarning):
            cluster.map_reduce(fn, max, range(2))
    with warnings.catch_warnings(action="ignore"):
        assert cluster.map_reduce(fn, max, range(2)) == 1


def view(i):
    context = decimal.getcontext()
    return (
        str(decimal.Decimal(2) / 3),
        context.traps[decimal.Overflow],
        str(np.array([1 / 3])),
        sys.getrecursionlimit(),
        sys.argv,
        os.getcwd(),
        os.environ.get("SURVEY"),
        time.localtime(0).tm_hour,
        pd.get_option("compute.use_bottleneck"),
    )


def test_settings_travel_and_do_not_outlast_their_job(cluster, tmp_path):
    usual, limit = view(0), sys.getrecursionlimit()
    with (
        pytest.MonkeyPatch.context() as patch,
        decimal.localcontext(prec=5, rounding=decimal.ROUND_DOWN, traps=[]),
        np.printoptions(precision=2),
        pd.option_context("compute.use_bottleneck", False),
    ):
        patch.chdir(tmp_path)
        patch.setenv("SURVEY", "north")
        patch.setenv("TZ", "XYZ-5")
        patch.setattr(sys, "argv", ["migrate.py", "--fast"])
        time.tzset()
        sys.setrecursionlimit(4321)
        try:
            expected, seen = view(0), cluster.map_reduce(view, max, range(8))
        finally:
            sys.setrecursionlimit(limit)
    time.tzset()
    assert seen == expected
    assert all(map(operator.ne, expected, usual))
    assert cluster.map_reduce(view, max, range(8)) == usual


def test_the_cluster_key_is_never_sent(packed, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", key := os.urandom(20).hex())
    job = packed(lambda i: (environ.get("TREEFOLD_KEY"), os.getenv("TREEFOLD_KEY")), max, range(2))
    assert key.encode() not in b"".join(job.inputs.buffers)


def test_relative_paths_do_not_fall_back_on_the_nodes_folder(tmp_path, monkeypatch):
    (gone := tmp_path / "gone").mkdir()
    monkeypatch.chdir(tmp_path)
    Path("another-file-of-that-name").touch()

    def fn(i):
        return Path("another-file-of-that-name").exists()

    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(fn, max, range(1))
        monkeypatch.chdir(gone)
        gone.rmdir()
        assert not cluster.map_reduce(fn, max, range(1))
        monkeypatch.setattr(os, "getcwd", lambda: str(gone))  # as if only the caller's machine had the folder
        assert not cluster.map_reduce(fn, max, range(1))  # The caller finds no such file there either.
        monkeypatch.setattr(live_answers, "find", lambda *_: working_folder.Found("a file", 0))
        with pytest.raises(treefold.EnvironmentMismatch, match="gone"):
            cluster.map_reduce(fn, max, range(1))
        monkeypatch.undo()


@pytest.mark.parametrize("threads", [2, 1])
def test_threads_per_worker(cluster, threads):
    def pools(i):
        import scipy.linalg  # noqa: F401

        return {pool["num_threads"] for pool in threadpool_info()}

    expected = {min(threads, len(os.sched_getaffinity(0)))}
    assert cluster.map_reduce(pools, operator.or_, range(4), threads_per_worker=threads) == expected
