"""`persist` on real nodes: values as items, what is refused, and when memory is given back."""

import collections
import ctypes
import dataclasses
import enum
import functools
import gc
import operator
import os
import threading
import weakref

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until
from treefold._driver.adapter import _use
from treefold._report.status import format_status


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        yield cluster


def held(cluster, what="values"):
    return sum(each[what] for node in cluster.status() for each in node.get("persisted", ()))


def record(shot):
    return np.random.default_rng(shot).random(50_000, np.float32)


def gather(cluster, fn, items, **options):
    return cluster.map_reduce(lambda item: [fn(item)], operator.add, items, initial=[], **options)


@pytest.mark.parametrize("count", [0, 1, 13, 20_001])
def test_it_has_what_map_gives(cluster, count):
    with cluster.persist(str, range(count)) as texts:
        expected = [*map(str, range(count))]
        assert len(texts) == count and [*texts] == expected and texts[2:9:3] == expected[2:9:3]
        assert gather(cluster, len, texts) == [*cluster.imap(len, texts)] == [*map(len, expected)]
        assert not count or (texts[0], texts[-1]) == (expected[0], expected[-1])
        with pytest.raises(IndexError):
            texts[count]


def test_a_sum_has_the_trees_bits_and_no_record_passes_through_the_caller(cluster):
    weights = np.linspace(1, 2, 37, dtype=np.float32)
    records = treefold.persist(record, range(37), cluster=cluster)
    scaled = cluster.persist(lambda row: row[0] * row[1], records.zip(weights))
    rows = scaled.zip(range(37), records).zip(weights)
    plain = [(record(shot) * weight, shot, record(shot), weight) for shot, weight in enumerate(weights)]

    def migrate(row):
        return row[0] * row[1] - row[2] / row[3]

    expected = treefold.serial_map_reduce(migrate, operator.add, plain).tobytes()
    assert cluster.map_reduce(migrate, operator.add, rows).tobytes() == expected
    assert cluster.last_report.driver_item_bytes_sent < record(0).nbytes
    assert cluster.submit(migrate, operator.add, rows, rebalance=False).result().tobytes() == expected
    assert treefold.serial_map_reduce(migrate, operator.add, rows).tobytes() == expected

    cluster.map_reduce(migrate, operator.add, rows, out=(out := np.empty(50_000, np.float32)))
    assert out.tobytes() == expected

    def kernel(row, image):
        image += migrate(row)

    images = (treefold.accumulate(kernel, each, shape=50_000, block=4, cluster=cluster) for each in (rows, plain))
    assert np.array_equal(*images)


def test_plain_columns_may_be_large(cluster):
    with cluster.persist(record, range(40)) as records:
        rows = records.zip([record(shot) for shot in range(40)])
        assert all(gather(cluster, lambda row: np.array_equal(*row), rows))


def test_values_keep_their_classes_and_their_identities(cluster):
    @dataclasses.dataclass
    class Shot:
        kind: object
        marker: object
        survey: object

    class Survey:
        depth = 0

    kind, marker, survey = enum.Enum("Kind", "LAND SEA").SEA, object(), Survey()
    with cluster.persist(lambda _: Shot(kind, marker, survey), range(4)) as shots:
        assert gather(cluster, lambda shot: type(shot).__name__, shots) == ["Shot"] * 4
        assert all(gather(cluster, lambda it: it == Shot(kind, marker, survey), shots))
        assert type(shots[1]) is Shot and shots[1].kind is kind and shots[1].marker is marker
        survey.depth = 7
        assert gather(cluster, lambda shot: (shot.survey.depth, survey.depth), shots) == [(0, 7)] * 4
        with pytest.raises(treefold.InputChanged, match="Survey of yours"):
            shots[1]


def test_values_of_any_kind_stay_as_they_are(cluster):
    items = [None, [], [1, [2]], (), {"a": {1}}, "", 0.5, np.float32(2), collections.Counter("aab"), b"x" * 300_000] * 5
    with cluster.persist(lambda item: item, iter(items)) as same:
        assert [*same] == gather(cluster, lambda item: item, same) == items
    work = np.zeros(10)
    with cluster.persist(lambda item: work.fill(item) or work, range(50), scratch=[work]) as filled:
        total = cluster.map_reduce(lambda array: array, operator.iadd, filled)
        assert total[0] == sum(range(50)) and [array[0] for array in filled] == [*range(50)]


WRITES = {
    "array": (record, lambda value: value.fill(0)),
    "small array": (np.ones, lambda value: value.fill(0)),
    "compiled": (record, lambda value: ctypes.memset(value.ctypes.data, 1, 4) and None),
    "array in a dict": (lambda shot: {"traces": record(shot)}, lambda value: value["traces"].fill(0)),
    "list": (lambda shot: [shot], lambda value: value.append(0)),
}


@pytest.mark.parametrize("kind", WRITES)
def test_a_write_raises_and_changes_nothing(cluster, kind):
    make, write = WRITES[kind]
    with cluster.persist(make, range(1, 4), name="shots") as values:
        with pytest.raises(treefold.ImpureFunction, match=r"persist\(shots\) has for .*item"):
            gather(cluster, write, values)
        assert repr([*values]) == repr([*map(make, range(1, 4))])


def test_filling_a_cached_property_is_no_write(cluster):
    class Shot:
        def __init__(self, traces):
            self.traces = traces

        @functools.cached_property
        def peak(self):
            return self.traces.max()

    with cluster.persist(lambda shot: Shot(record(shot)), range(3)) as shots:
        assert gather(cluster, lambda shot: shot.peak, shots) == [record(shot).max() for shot in range(3)]


def test_a_node_on_demand_is_in_use_while_it_holds_values_even_of_a_silent_caller(cluster):
    with cluster.persist(abs, [1]):
        row = next(row for row in cluster.status() if row["persisted"]) | {"idle_s": 99, "jobs": []}
    uses = [_use(row | {"persisted": [row["persisted"][0] | {"caller_silent": silent}]}) for silent in (False, True)]
    assert [use.is_in_use for use in uses] == [True, True]
    assert not _use(row | {"persisted": [{"caller_silent": True}], "idle_s": 900}).is_in_use


def test_a_worker_is_replaced_only_if_fn_keeps_a_value():
    with treefold.Cluster.local(workers=1) as single:
        records, kept = single.persist(record, range(4)), []
        assert (
            len({*gather(single, lambda it: os.getpid(), records), *gather(single, lambda it: os.getpid(), records)})
            == 1
        )
        assert len({*gather(single, lambda it: kept.append(it) or os.getpid(), records, scratch=[kept])}) == 4


def test_code_that_asks_for_a_writable_buffer_may_read(cluster):
    with cluster.persist(record, range(3)) as records:
        firsts = gather(cluster, lambda traces: ctypes.c_float.from_buffer(traces).value, records)
    assert firsts == [record(shot)[0] for shot in range(3)]


def test_errors_and_stand_ins(cluster):
    with pytest.raises(ZeroDivisionError):
        cluster.persist(lambda item: 1 / item, range(-5, 5))
    with pytest.raises(treefold.NotSerializable):
        cluster.persist(lambda item: threading.Lock(), range(3))
    with pytest.warns(match="failed: 1"):
        inverses = cluster.persist(lambda item: 1 / item, [1, 0, 2], on_error=lambda item, error: item)
    with pytest.warns(match="failed: 1"):
        assert cluster.map_reduce(lambda it: 1 / it, operator.add, inverses, on_error=lambda item, _: item + 10) == 13


def test_misuse_is_refused_by_name(cluster, tmp_path):
    values, add = cluster.persist(abs, range(4)), operator.add
    with pytest.raises(ValueError, match="equal lengths, not 4, 3"):
        values.zip(range(3))
    with pytest.raises(ValueError, match="verify= cannot be used with a Persisted"):
        cluster.map_reduce(len, add, values.zip("abcd"), verify=1)
    for option in ({"checkpoint": tmp_path / "saves"}, {"verify": 1}):
        with pytest.raises(TypeError, match=f"persist takes no {min(option)}="):
            cluster.persist(abs, range(4), **option)
    assert not os.listdir(tmp_path)
    with pytest.raises(treefold.NotSerializable, match="Persisted"):
        cluster.map_reduce(lambda at: values[at], add, range(4))
    with treefold.Cluster.local(workers=1) as other, pytest.raises(ValueError, match="another cluster"):
        other.map_reduce(abs, add, values)
    rows = values.zip("abcd")
    values.release()
    for use in (list, operator.itemgetter(0), functools.partial(cluster.map_reduce, abs, add)):
        for items in (values, rows):
            with pytest.raises(ValueError, match=r"persist\(abs\) have been released"):
                use(items)


def test_each_way_of_letting_go_frees_the_values(cluster, tmp_path):
    # An earlier test's handle becomes garbage only once the threads of its last call have ended.
    wait_until(lambda: gc.collect() >= 0 and not held(cluster))
    first, second = cluster.persist(record, range(8)), cluster.persist(record, range(8))
    assert held(cluster) >= 16 and "PERSISTED BY" in format_status(cluster.status())
    gate = tmp_path / "gate"
    job = cluster.submit(lambda it: wait_until(gate.exists) or len(it), operator.add, first)
    first.release()
    del second
    gate.touch()
    assert job.result() == 8 * 50_000
    with pytest.raises(ZeroDivisionError):
        cluster.persist(lambda shot: record(shot) * (1 // (7 - shot)), range(8))
    wait_until(lambda: not held(cluster))


def test_no_call_keeps_a_handle_until_the_next_collection(cluster):
    gc.disable()
    try:
        handle = weakref.ref(values := cluster.persist(abs, range(4)))
        cluster.persist(sum, values.zip(values))
        assert gather(cluster, abs, values) == [*cluster.imap(abs, values)] == [*values]
        assert cluster.submit(abs, operator.add, values).result() == 6
        del values
        wait_until(lambda: handle() is None)
    finally:
        gc.enable()


def test_a_chain_keeps_no_model_in_the_callers_memory(cluster):
    values, models = cluster.persist(float, range(8)), []
    for step in range(10):
        models.append(weakref.ref(model := np.full(300_000, step)))
        values = cluster.persist(functools.partial(lambda model, value: value + model[-1], model), values)
    del model
    wait_until(lambda: gc.collect() >= 0 and not any(each() is not None for each in models))
    assert [*values] == [item + 45 for item in range(8)]


def test_values_beyond_the_memory_go_to_disk_and_make_room_for_a_model():
    with treefold.Cluster.local(workers=1, memory="400MB") as small:
        values = small.persist(lambda shot: np.full(2_000_000, shot), range(24))
        assert 0 < (on_disk := held(small, "disk_bytes")) < held(small, "bytes")
        model = np.arange(15e6)
        assert small.map_reduce(lambda it: it.sum() * model[1], operator.add, values) == 2_000_000 * sum(range(24))
        assert held(small, "disk_bytes") > on_disk
        assert values[0][-1] == 0 and values[23][-1] == 23


def test_a_failed_submit_does_not_keep_values_that_have_been_dropped():
    def step():
        values = cluster.persist(int, range(8))
        cluster.submit(lambda value: value // 0, operator.add, values).result()

    with treefold.Cluster.local(workers=1) as cluster:
        with pytest.raises(ZeroDivisionError):
            step()
        while cluster.status()[0]["persisted"]:  # The test's timeout bounds this.
            gc.collect()
