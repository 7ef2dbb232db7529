"""Two callers whose inputs together exceed the cache's quarter."""

import contextlib
import operator
import os
import subprocess
import sys

import numpy as np
from test_steering import wait_until

import treefold

KEY = "k" * 32
NODE = """
import runpy
from treefold._engine.node import set_aside
set_aside.PATIENCE_S, set_aside.is_in_memory = 600, lambda _: False  # whatever this machine's disk is
append = set_aside._append
set_aside._append = lambda *arguments: (append(*arguments), print("written", flush=True))[0]
runpy.run_module("treefold", run_name="__main__")
"""


def test_unchanged_tables_are_not_sent_again_and_give_way_to_an_item_that_needs_the_disk(tmp_path):
    tables = [np.random.default_rng(seed).random(10_000_000) for seed in range(2)]
    command = [sys.executable, "-c", NODE, "node", "--listen", "127.0.0.1:0", "--workers=1", "--memory=600MB"]

    def needs_the_disk(_):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            raise OSError(28, os.strerror(28))
        return 7

    def share_sent(cluster, table):
        assert cluster.map_reduce(lambda _: table.sum(), operator.add, range(1)) == table.sum()
        wait_until(lambda: not cluster.status()[0]["jobs"])
        assert cluster.status()[0]["cache_bytes"] <= 150e6
        return round(cluster.last_report.driver_model_bytes_sent / table.nbytes, 2)

    with contextlib.ExitStack() as stack:
        node = subprocess.Popen(command, env=os.environ | {"TREEFOLD_KEY": KEY}, stdout=subprocess.PIPE, text=True)
        stack.enter_context(node)
        stack.callback(node.kill)
        address = node.stdout.readline().split()[-1]
        users = [stack.enter_context(treefold.Cluster(address, key=KEY)) for _ in tables]
        first, *later = ([*map(share_sent, users, tables)] for _ in range(3))
        assert min(first) > 0.8 and later == [[0, 0]] * 2
        assert "written\n" in node.stdout
        assert users[0].map_reduce(needs_the_disk, operator.add, range(1), retries=0) == 7
