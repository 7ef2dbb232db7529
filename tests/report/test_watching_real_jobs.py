import json
import logging
import operator
import os
import re
import subprocess
import sys
import time
import warnings

import numpy as np
import pytest

import treefold
from treefold._report.status import format_status


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


def test_prints_and_logs_have_arrived_when_the_call_returns(cluster, capsys, caplog):
    def chatty(index):
        print("the same line")
        os.write(2, f"native {index}\n".encode())
        logging.getLogger("survey").info("shot %d", index)
        return index

    caplog.set_level(logging.INFO, "survey")
    assert cluster.map_reduce(chatty, operator.add, range(20)) == 190
    printed, errors = capsys.readouterr()
    assert [line.partition("] ")[2] for line in printed.splitlines()] == [
        "the same line",
        "the same line [19 more times]",
    ]
    assert {line.partition("] ")[2] for line in errors.splitlines()} == {f"native {index}" for index in range(20)}
    assert sorted(int(message.split()[-1]) for message in caplog.messages) == list(range(20))
    assert {record.node for record in caplog.records} <= set(cluster.address.split(","))


ROWS = r"""
import logging, os, sys, treefold
logging.basicConfig(stream=sys.stdout, format="%(message)s")
def fn(shot):
    print("dead", "x" * 200_000, sep="\r\n", flush=True)
    logging.error("logged")
    return os.write(1, b"\xff\n") + os.write(2, b"no end,")
with treefold.Cluster.local(workers=2) as cluster:
    cluster.map_reduce(fn, max, range(4))
"""


def test_what_is_printed_to_a_pipe_arrives_unaltered():
    done = subprocess.run([sys.executable, "-c", ROWS], capture_output=True, check=True)
    assert sorted(done.stdout.split(b"\n")) == sorted([b"dead\r", b"x" * 200_000, b"logged", b"\xff"] * 4 + [b""])
    assert done.stderr.count(b"no end,") == 4 and b"no end,\n" not in done.stderr[:-8]


def test_workers_warnings_are_recorded_as_the_callers_are(cluster, capsys):
    class DeadTrace(RuntimeWarning):
        pass

    def fn(shot):
        with warnings.catch_warnings(record=True) as own:
            warnings.warn("kept by fn", stacklevel=1)
        warnings.warn(f"trace {shot}", DeadTrace, stacklevel=1)
        return len(own)

    with warnings.catch_warnings(record=True, action="always") as caught:
        assert cluster.map_reduce(fn, operator.add, range(4)) == 4
    found = sorted((str(each.message), each.category, each.filename) for each in caught)
    assert found == [(f"trace {shot}", DeadTrace, __file__) for shot in range(4)]
    assert "trace" not in capsys.readouterr().err


def test_the_bar_ends_full(cluster, capsys, monkeypatch):
    monkeypatch.setattr("sys.stderr.isatty", lambda: True)
    cluster.map_reduce(abs, operator.add, range(1000), progress=True)
    last = capsys.readouterr().err.rpartition("\r")[2]
    assert last.startswith("done      100%") and "1,000/1,000" in last


def test_status_shows_a_running_job(cluster, tmp_path):
    def wait_for_go(index):
        (tmp_path / "mapping").touch()
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return index

    job = cluster.submit(wait_for_go, operator.add, range(77))
    while not (tmp_path / "mapping").exists():
        time.sleep(0.01)
    table = format_status(cluster.status())
    (tmp_path / "go").touch()
    assert job.result() == sum(range(77))
    assert f"pid {os.getpid()}" in table and "0 of 77" in table


def test_a_second_jobs_report_shows_the_cache_and_saves(cluster, tmp_path):
    model = np.arange(1_000_000.0)
    for _ in range(2):
        job = cluster.submit(lambda index: model * index, operator.add, range(8), rebalance=False)
        job.result()
    assert re.search(r"nodes? had 8[.\d]* MB cached", str(job.report))
    assert "8 MB result; 1 partial a node" in str(job.report)
    job.report.save(tmp_path / "job.json")
    job.report.save(tmp_path / "job.html")
    for node in json.loads((tmp_path / "job.json").read_text())["nodes"]:
        assert node["address"] in (tmp_path / "job.html").read_text()
