"""A new model's pages are made a little ahead of its chunks."""

import threading

import pytest

from treefold._engine.node import pages_ahead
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
