"""What a library has read in a worker serves a later call only while the file is unchanged."""

import os
import struct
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
