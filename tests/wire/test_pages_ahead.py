"""A new model's pages are made a little ahead of its chunks, or before its call."""

import threading

import pytest

from treefold._engine.node import block_store, pages_ahead
from treefold._engine.node.block_store import BlockStore
from treefold._system.threads import Threads

KEYS = [(bytes([number]), pages_ahead.STRETCH_BYTES) for number in range(8)]


@pytest.fixture
def made(monkeypatch):
    made = threading.Semaphore(0)
    monkeypatch.setattr(pages_ahead, "prefault", lambda *views, is_seeded: views and made.release())
    return made


def test_pages_keep_pace_with_their_use(made, monkeypatch):
    monkeypatch.setattr(pages_ahead, "UNUSED_S", 3600)
    with Threads(2, "chores") as chores:
        blocks = BlockStore(1 << 30, chores).get(KEYS)
        for block in blocks[: len(blocks) // pages_ahead.PACE]:
            assert all(made.acquire(timeout=60) for _ in range(pages_ahead.PACE))
            assert not made.acquire(blocking=False)
            block.writable()
            block.writable()


def test_the_pages_of_blocks_that_never_come_are_made_too(made, monkeypatch):
    monkeypatch.setattr(pages_ahead, "UNUSED_S", 0)
    with Threads(2, "chores") as chores:
        blocks = BlockStore(1 << 30, chores).get(KEYS)
        assert all(made.acquire(timeout=60) for _ in blocks)


@pytest.mark.parametrize(
    ("free", "arrived", "has_a_job", "ready"),
    [(99, 8, False, 8), (3, 8, False, 3), (0, 8, False, 0), (99, 8, True, 0), (99, 3, False, 0)],
    ids=["idle", "little free", "none free", "busy", "small"],
)
def test_an_idle_node_makes_the_next_models_pages_in_free_memory(made, monkeypatch, free, arrived, has_a_job, ready):
    monkeypatch.setattr(pages_ahead, "UNUSED_S", 0)
    monkeypatch.setattr(block_store, "LEAST_EXPECTED_BYTES", 4 * pages_ahead.STRETCH_BYTES)
    with Threads(1, "chores") as chores:
        store = BlockStore(1 << 30, chores)
        for block in store.get(KEYS)[:arrived]:
            block.verified = True
        store.listeners.update([object()] * has_a_job)
        for _ in range(2):
            store.trim(free * pages_ahead.STRETCH_BYTES, 0)
            chores.submit(int).result()
        following = store.get([(b"next" + name, size) for name, size in KEYS] + [(b"more", KEYS[0][1])])
        assert [block.segment.is_fresh for block in following] == [False] * ready + [True] * (9 - ready)
