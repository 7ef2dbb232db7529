"""`zoneinfo` keeps a zone in a warm worker, after the caller has cleared its own. `--control` runs one job."""

import os
import pathlib
import struct
import sys
import tempfile

folder = tempfile.TemporaryDirectory()
os.environ["PYTHONTZPATH"] = folder.name

import zoneinfo  # noqa: E402

import treefold  # noqa: E402


def offset(cluster, seconds):
    zone = struct.pack(">4s16x6llbb4s", b"TZif", 0, 0, 0, 0, 1, 4, seconds, 0, 0, b"SEA")
    pathlib.Path(folder.name, "Ship").write_bytes(zone)
    zoneinfo.ZoneInfo.clear_cache()
    return cluster.map_reduce(lambda _: zoneinfo.ZoneInfo("Ship").utcoffset(None).seconds, max, [0])


with treefold.Cluster.local(workers=1) as cluster:
    assert "--control" in sys.argv or offset(cluster, 60) == 60
    sys.exit(int(offset(cluster, 120) != 120))
