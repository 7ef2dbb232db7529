"""The garbage collector is kept from stopping the caller's loop."""

import gc
import sys

import msgspec

import treefold
from treefold._driver import session
from treefold._engine.core.messages import Work
from treefold._native.kernels import untrack


def test_plain_data_is_hidden_and_still_freed_and_other_objects_are_left_alone():
    cycle = {}
    cycle["itself"], marker = cycle, object()
    before = sys.getrefcount(marker)
    root = [work := Work(sound=[(marker, [])]), cycle]
    untrack(root, msgspec.Struct)
    assert not any(map(gc.is_tracked, (root, work, work.sound, work.sound[0], work.sound[0][1])))
    assert gc.is_tracked(cycle)
    del cycle
    gc.collect()
    assert root[1]["itself"] is root[1]
    del root, work
    assert sys.getrefcount(marker) == before


def test_full_collections_are_rare_only_while_many_nodes_have_a_job(monkeypatch):
    monkeypatch.setattr(session, "MANY_NODES", 1)
    usual, seen = gc.get_threshold(), set()
    with treefold.Cluster.local(workers=1) as cluster:
        assert gc.get_threshold() == usual
        for _ in cluster.imap(abs, range(1000)):
            seen.add(gc.get_threshold())
    assert gc.get_threshold() == usual
    assert any(each[:2] == usual[:2] and each[2] > usual[2] for each in seen)
