"""No section puts off the saves for long, whatever its items were expected to cost."""

import operator
import queue
import time

import pytest

import treefold
from tests.memory.gauge import wait_until
from treefold._engine.core import ranges
from treefold._engine.core.job import sections
from treefold._engine.core.job.remote_merge import RemoteMerge
from treefold._stores.checkpoint.folder import CheckpointFolder


@pytest.fixture
def quick_clock(monkeypatch):
    """A section is meant to take half a second."""
    monkeypatch.setattr("treefold._driver.checkpointing.SAVES", sections.SAVES._replace(longest_s=0.5))
    for name, value in {"DELIVERIES": 0, "FEWEST_DELIVERIES": 0, "OVERDUE_S": 0.5, "LOOK_S": 0.1}.items():
        monkeypatch.setattr(sections, name, value)


def first_save_beyond(items, cluster, fn, count, **options):
    updates = queue.SimpleQueue()
    job = cluster.submit(fn, operator.add, range(count), progress=updates.put, **options)
    try:
        return next(each.items_saved for each in iter(lambda: updates.get(timeout=100), 0) if each.items_saved > items)
    finally:
        job.cancel()


@pytest.mark.parametrize("quick", [1024, 1500])
def test_slow_items_after_quick_ones_are_saved_soon(cluster, tmp_path, quick_clock, quick):
    def fn(item):
        time.sleep(0.1 * (item >= quick))
        return item

    assert first_save_beyond(quick, cluster, fn, 8192, checkpoint=tmp_path) < quick + 256


def test_a_section_is_sized_for_the_items_that_fit_in_memory_at_once(tmp_path):
    with treefold.Cluster.local(workers=64, memory="1GB") as cluster:
        options = {"checkpoint": tmp_path, "memory_per_item": "600MB"}
        assert first_save_beyond(0, cluster, lambda item: time.sleep(0.2) or item, 256, **options) < 64


def test_the_items_of_a_section_that_was_cut_again_count_once_and_in_order(cluster, tmp_path, quick_clock):
    def fn(item):
        time.sleep(0.05 * (item >= 700))
        return [item]

    assert cluster.map_reduce(fn, operator.add, range(1024), checkpoint=tmp_path) == [*range(1024)]
    assert treefold.read_checkpoint(tmp_path).value == [*range(1024)]


def test_one_long_item_is_not_stopped_for_its_section(cluster, tmp_path, quick_clock):
    def fn(item):
        if item == 200:
            with open(tmp_path / "tries", "a") as tries:
                tries.write(".")
            time.sleep(3)
        return item

    assert cluster.map_reduce(fn, operator.add, range(256), checkpoint=tmp_path / "saved") == 32640
    assert (tmp_path / "tries").read_text() == "."


runs_no_op = pytest.mark.xfail(strict=True, reason="read_checkpoint gives only what has been merged")


@pytest.mark.parametrize("reads", [False, pytest.param(True, marks=runs_no_op)])
def test_sections_are_saved_while_a_merge_waits_for_a_core(cluster, tmp_path, monkeypatch, reads):
    def saved():
        indexes = (index for entry in CheckpointFolder(tmp_path).entries() for _, index in entry.indexes([]))
        return max((ranges.size(part.span for part in index.parts) for index in indexes), default=0)

    merges, deadline = [], time.monotonic() + 100
    monkeypatch.setattr(RemoteMerge, "request", lambda _, operands: merges.append(operands))  # It never gets one.
    job = cluster.submit(slowly, lambda a, b: (a + b).upper(), "A" * 256, checkpoint=tmp_path)
    try:
        while saved() < 32 and time.monotonic() < deadline:
            time.sleep(0.05)
        assert saved() >= 32 and len(merges) == 1
        assert not reads or len(treefold.read_checkpoint(tmp_path).items) >= 32
    finally:
        job.cancel()


@pytest.fixture(scope="module")
def one_worker():
    with treefold.Cluster.local(nodes=1, workers=1, memory="1GB") as cluster:
        yield cluster


def slowly(value):
    time.sleep(0.7)
    return value


def test_one_worker_saves_long_items_before_it_has_mapped_a_trials_run(one_worker, tmp_path, quick_clock):
    assert first_save_beyond(0, one_worker, slowly, 64, checkpoint=tmp_path) < 8


def test_sections_that_split_a_trial_save_plain_values(one_worker, tmp_path, quick_clock):
    def look(progress):
        if progress.items_saved:
            seen.append(treefold.read_checkpoint(tmp_path))

    seen, options = [], {"checkpoint": tmp_path, "progress": look}
    assert one_worker.map_reduce(slowly, lambda a, b: (a + b).upper(), "ABCDEFGHIJ", **options) == "ABCDEFGHIJ"
    assert all(each.value == "ABCDEFGHIJ"[: len(each.items)] for each in seen) and len(seen[0].items) < 8


@pytest.mark.parametrize(
    ("op", "count"), [(operator.sub, 4), (lambda a, b: (a + b) / 2, 6), (lambda a, b: a - b, 8)], ids=["4", "6", "8"]
)
def test_op_is_tried_although_sections_split_its_run(one_worker, tmp_path, quick_clock, op, count):
    with pytest.raises(treefold.NotAssociative):
        one_worker.map_reduce(slowly, op, [3.0**each for each in range(count)], checkpoint=tmp_path)
    with pytest.raises(FileNotFoundError):
        treefold.read_checkpoint(tmp_path)


def test_a_long_first_wave_is_saved_without_the_second(tmp_path, quick_clock, monkeypatch):
    def fn(item):
        awaited = "never" if (tmp_path / "go").exists() else "go"
        (tmp_path / f"begun{item}").touch()
        while not (tmp_path / awaited).exists():
            time.sleep(0.01)
        return item

    cuts, cut, saved = [], sections.Sections.cut, []
    monkeypatch.setattr(sections.Sections, "cut", lambda it, goal: cut(it, goal) or cuts.append(goal))
    options = {"checkpoint": tmp_path / "saved", "same_inputs": True, "progress": saved.append}
    with treefold.Cluster.local(nodes=1, workers=1) as one:
        job = one.submit(fn, operator.add, range(64), **options)
        try:
            wait_until(lambda: any(tmp_path.glob("begun*")))
            monkeypatch.setattr(sections, "SAVES", sections.SAVES._replace(longest_s=0.5))
            wait_until(lambda: (0, 2) in cuts)
            (tmp_path / "go").touch()
            wait_until(lambda: any(each.items_saved for each in saved))
        finally:
            job.cancel()
