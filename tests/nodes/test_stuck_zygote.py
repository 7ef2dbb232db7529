"""A task whose worker is never forked is seen to stand still."""

import contextlib
import operator
import signal

import psutil

import treefold
from treefold._engine.core.job import stalls


def test_items_move_from_a_node_whose_zygote_is_paused(monkeypatch):
    monkeypatch.setattr(stalls, "IDLE_STALL_S", 2.0)
    others = {*psutil.Process().children()}  # Those of earlier tests may be zombies, or end at any time.
    with treefold.Cluster.local(nodes=2, workers=1) as cluster, contextlib.ExitStack() as stack:
        family = [each for node in {*psutil.Process().children()} - others for each in node.children()]
        zygote = max((p for p in family if "treefold._worker.zygote" in p.cmdline()), key=psutil.Process.create_time)
        zygote.send_signal(signal.SIGSTOP)
        stack.callback(zygote.send_signal, signal.SIGCONT)
        assert cluster.map_reduce(abs, operator.add, range(8), timeout=90) == 28
