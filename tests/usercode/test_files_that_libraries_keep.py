"""What a library has read in a worker serves a later call only while the file is unchanged."""

import importlib
import os
import struct
import sys
import time
import zoneinfo

import pytest

import treefold
from tests.memory.gauge import wait_until


@pytest.mark.parametrize("others_items", [0, 10_000])
def test_a_worker_is_replaced_only_when_such_a_file_has_changed(tmp_path, monkeypatch, others_items):
    def write(seconds):
        (tmp_path / "Ship").write_bytes(struct.pack(">4s16x6llbb4s", b"TZif", 0, 0, 0, 0, 1, 4, seconds, 0, 0, b"SEA"))

    def fn(_):
        return zoneinfo.ZoneInfo("Ship").utcoffset(None).seconds, os.getpid()

    def other(item):
        (tmp_path / "begun").touch()
        time.sleep(0 if (tmp_path / "ended").exists() else 0.05)
        return item

    monkeypatch.setenv("PYTHONTZPATH", str(tmp_path))
    with treefold.Cluster.local(1, 1) as cluster:
        beside = cluster.submit(other, max, range(others_items), initial=-1)
        wait_until(lambda: beside.done() or (tmp_path / "begun").exists())
        write(60)
        _, worker = cluster.map_reduce(fn, max, [0])
        assert cluster.map_reduce(fn, max, [0]) == (60, worker)
        write(120)
        assert cluster.map_reduce(fn, max, [0])[0] == 120
        (tmp_path / "ended").touch()
        assert beside.result() == others_items - 1


GAINS = """
import os
cache = {}
def by_the_os(path):
    text = os.read(descriptor := os.open(path, os.O_RDONLY), 9)
    os.close(descriptor)
    return text
def by_python(path):
    with open(path) as file:
        return file.read()
def gain(path, read):
    if path not in cache:
        try:
            cache[path] = int(read(path))
        except FileNotFoundError:
            cache[path] = 1
    return cache[path]
def compile_once(path):
    try:
        by_python(path)
    except FileNotFoundError:
        os.close(os.open(path, os.O_CREAT))
"""


@pytest.mark.parametrize(("read", "is_there"), [("by_the_os", True), ("by_the_os", False), ("by_python", False)])
def test_so_it_is_if_the_os_has_opened_the_file_or_it_was_missing(tmp_path, monkeypatch, read, is_there):
    def fn(_):
        gains.compile_once(tmp_path / "kernel")
        return gains.gain(path, getattr(gains, read)), os.getpid()

    (folder := tmp_path / "site-packages").mkdir()
    (folder / "gains.py").write_text(GAINS)
    monkeypatch.syspath_prepend(folder)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
    gains, path = importlib.import_module("gains"), tmp_path / "gain"
    if is_there:
        path.write_text("1")
    try:
        with treefold.Cluster.local(1, 1) as cluster:
            assert cluster.map_reduce(fn, max, [0]) == cluster.map_reduce(fn, max, [0])
            path.write_text("20")
            assert cluster.map_reduce(fn, max, [0])[0] == 20
    finally:
        del sys.modules["gains"]
