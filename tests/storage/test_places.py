"""A folder and an object store behind one interface, and the attempts that they keep apart."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.storage.mock_s3 import FAULTS, mock_s3
from treefold._stores.places import bucket
from treefold._stores.places.attempts import Attempt
from treefold._stores.places.opening import open_store


@pytest.fixture
def s3(monkeypatch):
    pytest.importorskip("obstore")
    with mock_s3(monkeypatch) as server:
        yield server


@pytest.fixture(params=["folder", "s3"])
def store(request, tmp_path):
    if request.param == "s3":
        request.getfixturevalue("s3")
    return open_store("s3://bucket/runs/" if request.param == "s3" else tmp_path / "runs")


def use(store):
    assert store.list() == ({}, [])
    assert store.create("a/first", b"1")
    assert not store.create("a/first", b"1")
    store.put("second", b"22")
    assert (store / "a").get("first") == b"1"
    files, folders = store.list()
    assert ({name: each.nbytes for name, each in files.items()}, folders) == ({"second": 2}, ["a"])
    store.delete("second")
    assert store.stat("second") is None
    store.clear()
    with pytest.raises(FileNotFoundError):
        store.get("a/first")


def test_each_store_does_the_same(store):
    use(store)
    assert open_store(str(store / "a")) == store / "a"


def test_one_of_many_takes_the_next_attempt(store):
    first = Attempt.latest(store).succeed(b"here")
    assert (first.number, first.record(), first.is_superseded()) == (1, b"here", False)
    with ThreadPoolExecutor(8) as pool:
        taken = [*filter(None, pool.map(lambda _: first.succeed(), range(8)))]
    assert taken == [Attempt.latest(store)] == [Attempt(store, 2)]
    assert first.is_superseded()


@pytest.mark.parametrize("fault", FAULTS)
def test_any_one_request_may_fail(s3, fault, monkeypatch):
    monkeypatch.setattr(bucket, "PIECE_BYTES", 1000)
    store, data = open_store("s3://bucket/runs"), os.urandom(1500)
    store.check()
    for failing in itertools.count():
        serials = itertools.count()
        s3.fate = lambda *_, failing=failing, serials=serials: fault if next(serials) == failing else None
        store.put_pieces("large", [data[:10], memoryview(data)[10:]])
        assert store.get_range("large", 5, 1500) == data[5:]
        store.delete("large")
        use(store)
        if next(serials) <= failing:
            break
    assert failing > 15


def test_a_store_that_ignores_the_condition_is_refused(s3):
    s3.honours_conditions = False
    with pytest.raises(OSError, match="does not honour conditional writes"):
        open_store("s3://bucket/runs").create("a", b"")
    assert not s3.objects


def test_a_refusal_is_not_repeated(s3):
    seen = []
    s3.fate = lambda *request: seen.append(request) or "403"
    with pytest.raises(PermissionError, match="AccessDenied"):
        open_store("s3://bucket/runs").put("a", b"")
    with pytest.raises(PermissionError, match="AccessDenied"):
        open_store("s3://bucket/runs").list()
    assert len(seen) == 2


@pytest.mark.parametrize("place", ["s3:/bucket/a", "s3://", "http://host/a", "file:///a", "s3://key:secret@bucket/a"])
def test_other_urls_are_refused(place):
    with pytest.raises(ValueError, match="neither a folder nor the URL of an object store"):
        open_store(place)
