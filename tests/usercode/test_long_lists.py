"""Of a long list only a sample is looked at before the job starts. What shows later gives the answer or an error."""

import functools
import operator
import threading
import tracemalloc

import numpy as np
import pytest

import treefold
from treefold._options import with_defaults
from treefold._shipping.call import iterators, spool
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.call.pages import MOST_SURVEYED_ITEMS
from treefold._shipping.pack import packages

COUNT = 5 * MOST_SURVEYED_ITEMS
UNSEEN = 20_001
"""The sample and the largest pages leave this item out, as `test_few_items_are_pickled_before_the_job` shows."""


class Record:
    pickled = set()  # noqa: RUF012

    def __init__(self, index):
        self.index = index

    def __reduce__(self):
        Record.pickled.add(self.index)
        return int, (self.index,)


def with_one(odd, rest=None):
    items = list(range(COUNT) if rest is None else rest)
    items[UNSEEN] = odd
    return items


def test_few_items_are_pickled_before_the_job(packed):
    Record.pickled.clear()
    packed(id, max, [*map(Record, range(COUNT))])
    assert len(Record.pickled) < COUNT / 3
    assert UNSEEN not in Record.pickled


@pytest.mark.parametrize("kind", ["function", "instance", "local class", "local function", "large"])
def test_what_only_one_item_needs_arrives(cluster, write_module, kind):
    write_module("late.py", "gain = 1\ndef get(): return gain\nclass Late:\n def __call__(self): return gain")
    import late

    late.gain = 7

    class Local:
        gain = 7

        def __call__(self):
            return self.gain

    odd = {
        "function": late.get,
        "instance": late.Late(),
        "local class": Local(),
        "local function": lambda: late.gain,
        "large": functools.partial(np.max, np.full(3_000_000, 7)),
    }[kind]
    assert cluster.map_reduce(lambda item: item() if callable(item) else 0, operator.add, with_one(odd)) == 7


def test_an_item_that_is_found_late_comes_back_as_itself(cluster):
    class Station:
        pass

    found = cluster.map_reduce(lambda item: [item][: type(item) is not int], operator.add, with_one(odd := Station()))
    assert found == [odd]


def test_an_item_that_cannot_travel_is_named(cluster):
    with pytest.raises(treefold.NotSerializable, match=f"item {UNSEEN} holds"):
        cluster.map_reduce(id, max, with_one(threading.Lock()))


def test_an_item_that_fits_no_node_is_named():
    job = PackedJob(id, max, with_one(np.zeros(10**7)), with_defaults({}), is_submitted=False, workers=2, memory=10**8)
    with pytest.raises(treefold.InputTooLarge, match="far larger"):
        job.page(UNSEEN // job.page_items)


def add_one(item):
    item[0][...] += 1
    return item[0].sum() + item[1].sum()


@pytest.mark.parametrize("shared", [lambda row: row, lambda row: row[1:], lambda row: np.broadcast_to(row, 4)])
@pytest.mark.parametrize("is_written", [False, True])
def test_memory_that_two_distant_items_share(cluster, shared, is_written):
    items = [*zip(np.zeros((COUNT, 4)), np.zeros((COUNT, 4)), strict=True)]
    items[UNSEEN] = items[UNSEEN][0], shared(items[3][not is_written])
    if is_written:
        with pytest.raises(treefold.ImpureFunction, match="other items share"):
            cluster.map_reduce(add_one, operator.add, items)
    else:
        assert cluster.map_reduce(add_one, operator.add, items) == 4 * COUNT


def test_columns_that_interleave_may_be_written_to(cluster):
    items = [*zip(np.zeros((4, COUNT)).T, np.zeros((COUNT, 4)), strict=True)]
    assert cluster.map_reduce(add_one, operator.add, items) == 4 * COUNT


@pytest.mark.parametrize(
    "views",
    [
        lambda data: [data[:100_000] for _ in range(COUNT)],
        lambda data: [data[at : at + 100_000] for at in range(COUNT)],
        lambda data: [data[at % 500 * 1000 :][:1000] for at in range(COUNT)],
    ],
    ids=["one model", "sliding windows", "many models"],
)
def test_memory_that_many_items_use_is_sent_about_once(packed, views):
    job = packed(len, max, views(data := np.zeros(500_000)))
    pages = (job.page(number) for number in range(-(-COUNT // job.page_items)))
    assert sum(job.buffer_sizes) + sum(len(part) for page in pages for part in page) < 3 * data.nbytes


def test_a_library_that_only_one_item_needs_is_compared_too(cluster, monkeypatch):
    pd = pytest.importorskip("pandas")
    monkeypatch.setitem(packages.installed._loaded, "pandas", (pd.__spec__, {"pandas": "0.1"}))
    monkeypatch.setattr(packages, "_builds_for", functools.cache(packages._builds_for.__wrapped__))
    with pytest.raises(treefold.EnvironmentMismatch, match=r"pandas is .* there and 0\.1 here"):
        cluster.map_reduce(bool, max, with_one(pd.Timestamp(0)))


def held_in_a_variable(shot):
    gather = np.full(50_000, shot % 3)
    yield gather
    gather[:] = -1  # after the loop has seen it


RECORDS = {
    "array": lambda shot: [np.full(50_000, shot % 3)],
    "bytes": lambda shot: [bytes([shot % 3]) * 400_000],
    "in a variable": held_in_a_variable,
}


def refilled():
    buffer = np.empty(50_000)
    for buffer[:] in range(400):
        yield buffer


def frames():
    pandas = pytest.importorskip("pandas")
    for shot in range(400):
        frame = pandas.DataFrame({"data": np.full(50_000, shot)})
        frame.shot = shot
        yield frame


GEOMETRY = {"dx": 12.5}
SHARING = {
    "from bytes": (
        lambda: (np.frombuffer(np.full(50_000, 1.0 * it).tobytes()) for it in range(400)),
        lambda it: it[-1],
    ),
    "refilled": (refilled, lambda it: it[-1]),
    "frames": (frames, lambda it: it["data"][7] * (it.shot == it["data"][7])),
    "one geometry": (
        lambda: ((np.full(50_000, shot), GEOMETRY) for shot in range(400)),
        lambda it: it[0][-1] * (it[1] is GEOMETRY),
    ),
    "rows of blocks": (
        lambda: (row for at in range(0, 400, 8) for row in np.arange(at, at + 8)[:, None] * np.ones(50_000)),
        lambda it: it[-1],
    ),
}


@pytest.mark.parametrize("kind", SHARING)
def test_nor_are_records_that_share_parts(cluster, monkeypatch, kind):
    monkeypatch.setattr(iterators, "_MOST_HELD_BYTES", 4_000_000)
    monkeypatch.setattr(spool, "_SPOOLED_IN_MEMORY_BYTES", 1)
    records, number_of = SHARING[kind]
    next(records())  # It may import a library.
    tracemalloc.start()
    try:
        assert cluster.map_reduce(lambda it: [int(number_of(it))], operator.add, records()) == [*range(400)]
        assert tracemalloc.get_traced_memory()[1] < 110e6
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("is_captured", [False, True])
def test_a_write_to_records_that_share_memory_is_still_refused(cluster, monkeypatch, is_captured):
    monkeypatch.setattr(iterators, "_MOST_HELD_BYTES", 0)
    survey = np.zeros(40_000)

    def windows():
        traces, step = (survey, 1000) if is_captured else (np.zeros(40_000), 500)
        for start in range(0, 20_000, step):
            yield traces[start : start + 1000]
        yield from (np.zeros(1000) for _ in range(4))

    def fn(window):
        window += 1
        return window[0] + survey[0]

    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(fn, operator.add, windows())


@pytest.mark.parametrize("kind", RECORDS)
@pytest.mark.parametrize("wrap", [lambda data: data, lambda data: {"data": data}], ids=["bare", "in a dict"])
def test_a_generators_records_are_not_all_held(packed, cluster, monkeypatch, kind, wrap):
    monkeypatch.setattr(iterators, "_MOST_HELD_BYTES", 4_000_000)
    monkeypatch.setattr(spool, "_SPOOLED_IN_MEMORY_BYTES", 1)

    def records():
        for shot in range(400):
            yield from map(wrap, RECORDS[kind](shot))

    def fn(item):
        return int((item["data"] if type(item) is dict else item)[-1])

    assert cluster.map_reduce(fn, operator.add, records()) == sum(map(fn, records()))
    tracemalloc.start()
    try:
        packed(fn, operator.add, records())
        assert tracemalloc.get_traced_memory()[1] < 90e6
    finally:
        tracemalloc.stop()
