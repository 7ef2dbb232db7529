"""Which evicted blocks a node keeps on disk, and when they give way."""

import time
from collections import deque
from concurrent.futures import Future

import pytest

from treefold._engine.core.blocks import digest
from treefold._engine.node import set_aside
from treefold._engine.node.arena import Segment
from treefold._engine.node.block_store import BlockStore
from treefold._engine.node.pages_ahead import STRETCH_BYTES
from treefold._system.threads import _settle

SIZE = set_aside.LEAST_BYTES
BLOCKS = {(digest(data), SIZE): data for data in (memoryview(bytes([k]) * SIZE) for k in range(4))}
KEYS = list(BLOCKS)


class Disk:
    """It writes only when it is told to, and reads at once unless it hangs."""

    def __init__(self):
        self.waiting, self.hangs = deque(), False

    def submit(self, work, *arguments):
        self.waiting.append((future := Future(), lambda: work(*arguments)))
        if work is set_aside._read and not self.hangs:
            self.catch_up()
        return future

    def catch_up(self):
        while self.waiting:
            _settle(*self.waiting.popleft())


@pytest.fixture
def disk():
    return Disk()


@pytest.fixture
def aside(disk, monkeypatch):
    monkeypatch.setattr(set_aside, "is_in_memory", lambda _: False)
    aside = set_aside.SetAside(12 * SIZE, disk)
    aside.job_ended("ana", KEYS[:3])
    yield aside
    aside.clear()
    disk.catch_up()


def evict(aside, disk, busy=(), free_bytes=4 * SIZE):
    for key, data in BLOCKS.items():
        aside.evicted(key, Segment(data), busy)
    assert aside.trim(free_bytes) <= max(free_bytes, 0)
    disk.catch_up()
    assert aside.trim(free_bytes) == 0
    return [key for key, data in BLOCKS.items() if aside.read(key) == data]


def test_only_the_last_inputs_of_a_caller_without_a_job_are_kept(aside, disk):
    assert evict(aside, disk, busy={"ana"}) == []
    assert evict(aside, disk, busy={"ben"}) == KEYS[:3]
    aside.job_ended("ana", KEYS[2:])
    assert evict(aside, disk) == KEYS[2:]


def test_unchanged_inputs_are_written_once_and_go_with_their_caller(aside, disk):
    for _ in range(3):
        aside.job_ended("ana", KEYS[:3])
        assert evict(aside, disk) == KEYS[:3]
        assert (inputs := aside._last["ana"]).nbytes == 3 * SIZE
        aside.job_ended("ana", [(b"a small call", 100)])
        assert KEYS[0] in aside
    aside.forget("ana")
    assert evict(aside, disk) == [] and inputs.file.closed


@pytest.mark.parametrize("room", [-1, 0, 2])
def test_blocks_wait_for_the_disk_only_in_free_memory(aside, disk, room):
    assert evict(aside, disk, free_bytes=room * SIZE) == KEYS[: max(room, 0)]


@pytest.mark.parametrize(("arrived", "kept"), [(0, 3), (3, 3), (4, 0)])
def test_blocks_wait_in_the_room_of_the_inputs_that_evict_them_until_those_come(aside, disk, arrived, kept):
    store = BlockStore(100 * STRETCH_BYTES, Disk())
    store.set_aside = aside
    for key, data in BLOCKS.items():
        aside.evicted(key, Segment(data), ())
    store.trim(0, coming_bytes=4 * STRETCH_BYTES)
    coming = store.get([(bytes([k]), STRETCH_BYTES) for k in range(4)])
    store.trim(0, coming_bytes=0)
    for block in coming[:arrived]:
        block.writable()
    disk.catch_up()
    assert [key for key in KEYS if key in aside] == KEYS[:kept]


@pytest.mark.parametrize(("is_disk_in_time", "kept"), [(True, 3), (False, 0)])
def test_the_rest_of_inputs_that_have_begun_to_go_is_written_while_it_is_cached(aside, disk, is_disk_in_time, kept):
    cached = {key: Segment(data) for key, data in BLOCKS.items()}
    aside.evicted(KEYS[0], cached.pop(KEYS[0]), ())
    aside.write_ahead(cached.get)
    assert aside.trim(SIZE) == SIZE
    if is_disk_in_time:
        disk.catch_up()
    assert evict(aside, disk, free_bytes=0) == KEYS[:kept]


@pytest.mark.parametrize(("name", "value"), [("DISK_SHARE", 0), ("is_in_memory", bool)])
def test_nothing_goes_to_a_disk_that_is_short_or_is_memory(aside, disk, monkeypatch, name, value):
    monkeypatch.setattr(set_aside, name, value)
    assert evict(aside, disk) == [] and not aside.excuses(0)


def test_inputs_that_alone_exceed_the_caches_share_are_not_kept(aside, disk):
    assert evict(aside, disk)
    aside.job_ended("ana", KEYS)
    assert evict(aside, disk) == []


def test_every_task_that_began_before_the_disk_was_given_back_is_excused(aside, disk):
    assert evict(aside, disk)
    began_at = time.monotonic()
    assert aside.excuses(began_at) and aside.excuses(began_at)
    assert evict(aside, disk) == []
    assert aside.excuses(began_at) and not aside.excuses(time.monotonic())


def test_a_disk_that_hangs_is_waited_for_once(aside, disk, monkeypatch):
    monkeypatch.setattr(set_aside, "PATIENCE_S", 0)
    assert evict(aside, disk)
    disk.hangs = True
    assert aside.read(KEYS[0]) is None and KEYS[1] not in aside


def test_a_write_that_lacks_memory_does_not_end_the_writing(aside, disk, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(set_aside, "_append", lambda *_: bytes(1 << 60))
        assert evict(aside, disk) == []
    assert evict(aside, disk) == KEYS[:3]


def test_a_bug_in_a_write_is_logged(aside, disk, monkeypatch, caplog):
    monkeypatch.setattr(set_aside, "_append", lambda *_: 1 / 0)
    aside.evicted(KEYS[0], Segment(BLOCKS[KEYS[0]]), ())
    aside.trim(SIZE)
    disk.catch_up()
    assert "ZeroDivisionError" in caplog.text
