"""A stage sees only its own items fail, so it cannot tell a bad item from an outage by their number."""

import operator
import os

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
