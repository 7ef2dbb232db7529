"""Checkpoints in an object store, and the fence between attempts."""

import itertools
import operator
import sys

import numpy as np
import pytest

import treefold
from tests.checkpoints.test_saving import Driver, tree
from tests.storage.mock_s3 import mock_s3
from treefold._engine.core import ranges
from treefold._stores.checkpoint import work
from treefold._stores.checkpoint.folder import MOST_FINISHED, CheckpointFolder
from treefold._stores.checkpoint.script import script
from treefold._stores.checkpoint.stored import LostValue
from treefold._stores.places import attempts, bucket
from treefold._stores.places.opening import open_store

URL = "s3://bucket/saved"


@pytest.fixture(autouse=True)
def a_script_of_its_own(monkeypatch):
    monkeypatch.delattr(sys, "last_value", raising=False)
    monkeypatch.setattr(attempts, "_held", [])
    script.forget()
    yield
    script.forget()  # The server is gone when this process ends.


@pytest.fixture
def s3(monkeypatch):
    pytest.importorskip("obstore")
    monkeypatch.setattr(bucket, "RETRY_S", 0)
    monkeypatch.setitem(bucket._RETRIES, "max_retries", 0)  # Each of its own waits.
    with mock_s3(monkeypatch) as server:
        open_store(URL).check()
        yield server


def each_request(s3, prepare=lambda: None):
    """It gives what `prepare` does, and a test for the first request, then for the second, until there are no more."""
    for chosen in itertools.count():
        s3.objects.clear()
        s3.fate, serials = lambda *_: None, itertools.count()
        yield prepare(), lambda serials=serials, chosen=chosen: next(serials) - chosen
        if next(serials) <= chosen:
            assert chosen > 5
            return


@pytest.mark.parametrize("fault", ["503", "reply lost"])
def test_any_one_request_may_fail(s3, fault):
    for _, since in each_request(s3, lambda: Driver(URL, 8).finish((0, 2))):
        s3.fate = lambda *_, since=since: fault if since() == 0 else None
        driver = Driver(URL, 8).finish((2, 4), (4, 8))
        assert (driver.resumed, driver.work.saved, driver.work.failure) == ([(0, 2)], [(0, 8)], "")
        assert treefold.read_checkpoint(URL).value == tree((0, 8))


def test_another_programs_odd_key_hides_no_save(s3):
    s3.objects["saved//notes.txt"] = b"notes", 0, {}
    Driver(URL, 8).finish((0, 2))
    assert Driver(URL, 8).finish((2, 4), (4, 8)).resumed == [(0, 2)]
    assert treefold.read_checkpoint(URL).value == tree((0, 8))


def test_a_death_at_any_request_keeps_what_was_called_saved(s3):
    for driver, since in each_request(s3, lambda: Driver(URL, 8).finish((0, 1), (1, 2))):
        s3.fate = lambda *_, since=since: "reply lost" if (it := since()) == 0 else "403" if it > 0 else None
        driver.finish((2, 4))
        s3.fate = lambda *_: None
        successor = Driver(URL, 8)
        assert not ranges.subtract(driver.work.saved, successor.resumed)
        assert len(successor.said) == 1
        driver.finish((4, 8))  # It was only cut off.
        assert (driver.work.saved, treefold.read_checkpoint(URL).value) == ([(0, 8)], tree((0, 8)))


def test_a_driver_that_wakes_at_any_request_harms_no_save_of_its_successor(s3):
    for first, since in each_request(s3, lambda: Driver(URL, 16).finish((0, 1), (1, 2))):
        later = []

        def take_over_meanwhile(*_, since=since, later=later):
            if since() == 0:
                s3.fate = lambda *_: None
                later.append(successor := Driver(URL, 16))
                successor.finish(*ranges.subtract([(2, 4)], successor.resumed), (8, 16))
                later.append(successor.work.path.list().files)

        s3.fate = take_over_meanwhile
        first.finish((2, 4))
        s3.fate = lambda *_: None
        if later:
            successor, files = later
            first.finish((4, 8))
            assert first.work.path != successor.work.path
            assert not ranges.subtract([(0, 2)], successor.resumed)
            assert {*files} <= {*successor.work.path.list().files}
            third = Driver(URL, 16)
            assert (third.resumed, len(third.said)) == ([(0, 4), (8, 16)], 1)
            third.finish_the_rest()


def test_only_two_saves_take_room(s3):
    driver = Driver(URL, 8).finish(*((item, item + 1) for item in range(4)))
    sizes = driver.work.path.list().files
    assert [bool(each.nbytes) for name, each in sizes.items() if name.endswith(".index")] == [0, 0, 0, 1, 1]
    assert sum(name.endswith(".value") for name in sizes) == 4  # 0-2, 2-3 and their sum; 0-4


def test_old_entries_go_once_their_script_has_ended(s3):
    for name in "abcdefg":
        (driver := Driver(URL, 2, name)).finish_the_rest()
        script.finished.add(driver.work.path)
    assert len(CheckpointFolder(URL).entries()) == 7
    script.end()
    assert len(CheckpointFolder(URL).entries()) == MOST_FINISHED


def test_a_void_entry_is_not_resumed_even_if_its_first_writer_goes_on(s3):
    first = Driver(URL, 8).finish((0, 4))
    path = first.work.path
    Driver(URL, 8).work.void()
    assert Driver(URL, 8).resumed == []
    first.finish((4, 6))
    assert not path.list().files


def test_a_large_value_is_fetched_again_and_a_lost_one_is_told(s3, monkeypatch):
    monkeypatch.setattr(work, "KEPT_BYTES", 0)
    driver = Driver(URL, 8).finish((0, 2), (2, 4))
    assert driver.work.has_large_values
    assert treefold.read_checkpoint(URL).value == tree((0, 4))
    s3.objects.clear()
    with pytest.raises(LostValue):
        driver.finish((4, 8))


def test_a_call_resumes_to_the_serial_bits(s3, cluster):
    def shot(index):
        return np.random.default_rng(index).normal(size=1_200_000)

    cluster.map_reduce(shot, operator.add, range(4), checkpoint=URL)
    job = cluster.submit(shot, operator.add, range(6), checkpoint=URL)
    expected = cluster.map_reduce(shot, operator.add, range(6)).tobytes()
    assert (job.result().tobytes(), job.report.items_resumed) == (expected, 4)
    assert treefold.read_checkpoint(URL).value.tobytes() == expected


def test_a_store_that_cannot_serve_is_refused_before_any_item(s3, cluster):
    with pytest.raises(OSError, match="NoSuchBucket"):
        cluster.map_reduce(sys.exit, operator.add, range(4), checkpoint="s3://other/saved")
    s3.honours_conditions = False
    with pytest.raises(OSError, match="does not honour conditional writes"):
        cluster.map_reduce(sys.exit, operator.add, range(4), checkpoint="s3://bucket/other")


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_an_earlier_attempt_saves_no_more(kind, request, tmp_path, cluster):
    store = open_store(request.getfixturevalue("s3") and URL if kind == "s3" else tmp_path)
    (attempt := attempts.Attempt.latest(store / "attempts").succeed()).hold()
    driver = Driver(place := str(store / "calls"), 8).finish((0, 4))
    attempt.succeed()
    with pytest.raises(attempts.Superseded):
        driver.finish((4, 8))
    with pytest.raises(attempts.Superseded):
        cluster.map_reduce(abs, operator.add, range(4), checkpoint=place)
    assert treefold.read_checkpoint(place).items == range(4)
