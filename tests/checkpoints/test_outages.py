"""A stage sees only its own items fail, so it cannot tell a bad item from an outage by their number."""

import contextlib
import operator
import os
import time

import psutil

import treefold


def test_an_outage_that_strikes_one_item_of_a_stage_earns_no_stand_in(tmp_path):
    def fn(item):
        if item == 7 and (crashes := len([*tmp_path.glob("crash*")])) < 2:
            (tmp_path / f"crash{crashes}").touch()
            os._exit(3)
        return 1

    options = {"on_error": lambda *_: 0, "retries": 1, "checkpoint": tmp_path / "saved"}
    with treefold.Cluster.local(1, 1, "1GB") as cluster:
        assert cluster.map_reduce(fn, operator.add, range(8), **options) == 8


def test_a_fault_that_most_nodes_share_earns_no_stand_in(tmp_path):
    """The first four nodes that try such an item lack its mount."""

    def fn(item):
        if item % 32 == 20:
            node = psutil.Process().parent().ppid()
            for place in range(4):
                with contextlib.suppress(FileExistsError):
                    (tmp_path / f"sick{place}").symlink_to(str(node))
                if os.readlink(tmp_path / f"sick{place}") == str(node):
                    raise OSError("no mount")
        time.sleep(0.02)
        return 1

    with treefold.Cluster.local(5, 1, "1GB") as cluster:
        options = {"on_error": lambda *_: 0, "checkpoint": tmp_path / "saved"}
        assert cluster.map_reduce(fn, operator.add, range(320), **options) == 320
