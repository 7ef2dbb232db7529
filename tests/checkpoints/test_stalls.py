"""A section judges stuck items and sick nodes by what its whole call knows."""

import contextlib
import operator
import os
import secrets
import time

import pytest

import treefold
from treefold._engine.core.job import stalls
from treefold._launch.local import LocalNodes


def spin():
    while True:
        pass


@pytest.mark.parametrize(
    ("hang", "allowance", "stuck", "count"),
    [(lambda: time.sleep(3600), "IDLE_STALL_S", 16, 17), (spin, "BUSY_STALL_S", 15, 16)],
    ids=["idle and alone in its section", "busy in a section of 8"],
)
def test_a_stuck_item_is_stopped_as_in_a_plain_job(cluster, tmp_path, monkeypatch, hang, allowance, stuck, count):
    def fn(item):
        if item == stuck and not marker.exists():
            marker.mkdir()
            hang()
        return item

    marker = tmp_path / "has hung"
    for name in {"IDLE_STALL_S", allowance}:
        monkeypatch.setattr(stalls, name, 2.0)
    total = cluster.map_reduce(fn, operator.add, range(count), checkpoint=tmp_path / "saved", timeout=100)
    assert total == sum(range(count)) and marker.exists()


@pytest.fixture
def sound_and_sick(monkeypatch):
    key = secrets.token_hex(32)
    with contextlib.closing(LocalNodes(1, 2, "1GB", key)) as sound:
        with monkeypatch.context() as patches:
            patches.setenv("IS_SICK", "1")
            sick = LocalNodes(1, 2, "1GB", key)
        with contextlib.closing(sick), treefold.Cluster([sound.address, sick.address], min_nodes=2, key=key) as cluster:
            yield cluster, sound


def test_a_node_on_which_items_hang_is_left_out_of_later_sections(sound_and_sick, tmp_path, monkeypatch):
    def fn(item):
        if "IS_SICK" in os.environ.copy():
            (tmp_path / f"hung {item}").touch()
            time.sleep(3600)
        time.sleep(0.1)
        return item

    monkeypatch.setattr(stalls, "IDLE_STALL_S", 1.0)
    cluster, _ = sound_and_sick
    assert cluster.map_reduce(fn, operator.add, range(400), checkpoint=tmp_path / "saved", timeout=200) == 79800
    assert 0 < max(int(each.name.split()[1]) for each in tmp_path.glob("hung *")) < 300


def test_a_node_that_was_left_out_is_recalled_once_it_is_the_last(sound_and_sick, tmp_path, monkeypatch):
    def fn(item):
        if "IS_SICK" in os.environ.copy() and not cured.exists():
            time.sleep(3600)
        time.sleep(0.03)
        return item

    def lose_the_sound_node(progress):
        if progress.items_saved >= 200 and not cured.exists():
            cured.mkdir()
            sound.close()

    monkeypatch.setattr(stalls, "IDLE_STALL_S", 1.0)
    (cluster, sound), cured = sound_and_sick, tmp_path / "cured"
    options = {"checkpoint": tmp_path / "saved", "progress": lose_the_sound_node, "timeout": 200}
    assert cluster.map_reduce(fn, operator.add, range(400), **options) == 79800


def test_a_node_whose_fault_has_passed_is_asked_before_an_item_is_replaced(sound_and_sick, tmp_path):
    def fn(item):
        if item < 100 if "IS_SICK" in os.environ.copy() else item == 250:
            raise OSError("no mount")
        time.sleep(0.03)
        return 1

    options = {"checkpoint": tmp_path, "on_error": lambda item, error: 0, "timeout": 200}
    assert sound_and_sick[0].map_reduce(fn, operator.add, range(256), **options) == 256


@pytest.mark.parametrize("first_missed", [8, 16])
def test_an_outage_that_meets_a_new_section_is_waited_out(tmp_path, first_missed):
    def fn(item):
        if item == first_missed and not began.exists():
            began.touch()
        if began.exists() and time.time() < began.stat().st_mtime + 5:
            raise OSError("no mount")
        time.sleep(0.1)
        return item

    began = tmp_path / "began"
    with treefold.Cluster.local(nodes=1, workers=1, memory="1GB") as cluster:
        assert cluster.map_reduce(fn, operator.add, range(24), checkpoint=tmp_path / "saved", timeout=200) == 276
