"""A folder and an object store behind one interface, and the attempts that they keep apart."""

import itertools
import os
import subprocess
import sys
import threading
import time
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


def test_a_refusal_with_another_status_is_final_too(s3):
    (store := open_store("s3://bucket/runs")).put("a", b"")
    s3.may_delete = False
    with pytest.raises(PermissionError, match="AccessDenied"):
        store.delete("a")
    s3.fate = lambda *_: "expired"
    with pytest.raises(PermissionError, match="ExpiredToken"):
        store.get("a")


def test_an_outage_is_waited_out_from_its_start_and_not_from_the_requests(s3, monkeypatch):
    def fate(*_):
        now[0] += 100 if next(serials) == 0 else 1
        return "400" if now[0] < 110 else None

    (store := open_store("s3://bucket/runs")).put("a", b"")
    now, serials, s3.fate = [0], itertools.count(), fate
    monkeypatch.setattr(bucket, "time", type("Clock", (), {"monotonic": lambda: now[0], "sleep": lambda _: None}))
    store.put("a", b"late")
    assert store.get("a") == b"late"


@pytest.mark.parametrize("was_slow_at_first", [False, True])
def test_parts_that_would_time_out_together_are_sent_in_turn(s3, monkeypatch, was_slow_at_first):
    def fate(method, key):
        if method != "PUT":
            return None
        if not link.acquire(blocking=False):
            return timeouts.append(key) or "400"
        time.sleep(0.05)  # what a part takes on this link
        return link.release()

    monkeypatch.setattr(bucket, "PIECE_BYTES", 1000)
    monkeypatch.setattr(bucket, "_PARTS_S", 0.05 if was_slow_at_first else 1e6)
    link, timeouts, s3.fate = threading.Lock(), [], fate
    (store := open_store("s3://bucket/runs")).put("large", data := os.urandom(12_000))
    assert store.get("large") == data and [*s3.objects] == ["runs/large"]
    assert not (was_slow_at_first and timeouts)


@pytest.mark.parametrize(
    "use", ["open_store(URL).list()", "import obstore.store; obstore.store.from_url(URL).list_with_delimiter()"]
)
def test_a_fork_that_cannot_use_the_store_says_so(s3, use):
    script = f"""
import os, treefold
URL = "s3://bucket/runs"
from treefold._stores.places.opening import open_store
{use}
if not os.fork():
    try:
        open_store(URL).list()
    except OSError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
open_store(URL).list()
"""
    assert 'get_context("spawn")' in subprocess.check_output([sys.executable, "-c", script], text=True)


@pytest.mark.parametrize("place", ["s3:/bucket/a", "s3://", "http://host/a", "file:///a", "s3://key:secret@bucket/a"])
def test_other_urls_are_refused(place):
    with pytest.raises(ValueError, match="neither a folder nor the URL of an object store"):
        open_store(place)
