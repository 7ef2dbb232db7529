"""Large plain data is pickled and loaded again only if the caller or the worker has changed it."""

import collections
import datetime
import gc
import math
import operator
import sys
import weakref

import numpy as np
import pytest

import treefold
from treefold._shipping.pack import tables

N = 10_000
MAKERS = {
    "dict of tuples": lambda: {k: (k, str(k)) for k in range(N)},
    "list of dicts": lambda: [{"shot": k, "gaps": [math.nan]} for k in range(N)],
    "defaultdict": lambda: collections.defaultdict(list, {k: [k] for k in range(N)}),
    "Counter": lambda: collections.Counter(range(N)),
    "object array": lambda: np.array([str(k) for k in range(N)], object),
}


def loads_of(cluster, fn):
    """How many tables the worker unpickles for a job."""

    def count_from_now(item):
        load, loads = vars(tables).setdefault("uncounted", tables.Loader), collections.deque()
        tables.Loader, tables.loads = lambda *arguments: loads.append(1) or load(*arguments), loads

    cluster.map_reduce(count_from_now, max, range(1))
    cluster.map_reduce(fn, max, range(1))
    return cluster.map_reduce(lambda item: len(tables.loads), max, range(1))


@pytest.mark.parametrize("make", MAKERS.values(), ids=MAKERS)
def test_an_unchanged_table_is_pickled_and_loaded_once(one_worker, make):
    state = {"table": make(), "step": 0}
    assert loads_of(one_worker, lambda item: repr(state["table"][7])) == 1
    pickled = tables._pickled[id(state["table"])]
    state["step"] += 1
    assert loads_of(one_worker, lambda item: (state["step"], state["table"][8])) == 0
    assert tables._pickled[id(state["table"])] is pickled
    assert one_worker.map_reduce(lambda item: repr(state), max, range(1)) == repr(state)


@pytest.mark.parametrize(
    "edit",
    [
        lambda table: table[5]["zero"].append(1),
        lambda table: table[5]["zero"].__setitem__(0, -0.0),
        lambda table: table[5]["zero"].__setitem__(0, 0),
        lambda table: table[5].update(other=table[5].pop("zero")),
        lambda table: table[6]["zero"].append(table[5]["zero"].pop()),
        lambda table: table.reverse(),
    ],
)
def test_each_job_sees_the_callers_edits_and_no_earlier_jobs(one_worker, edit):
    table = [{"shot": k, "zero": [0.0]} for k in range(N)]

    def show(item):
        return repr(table)

    with pytest.raises(treefold.ImpureFunction, match="changes `table`"):
        one_worker.map_reduce(lambda item: edit(table), max, range(1))
    assert one_worker.map_reduce(show, max, range(1)) == show(0)
    one_worker.map_reduce(lambda item: edit(table), max, range(1), scratch=True)
    assert one_worker.map_reduce(show, max, range(1)) == show(0)
    edit(table)
    assert one_worker.map_reduce(show, max, range(1)) == show(0)


def test_what_is_one_object_in_the_caller_is_one_in_a_worker(one_worker):
    rows = [[k] for k in range(N)]
    twin, by_name = [[k] for k in range(N)], dict(enumerate(rows))

    def same(state):
        return state["row"] is state["rows"][3] is state["by_name"][3] is not state["twin"][3]

    entries = [("row", rows[3]), ("rows", rows), ("twin", twin), ("by_name", by_name)]
    for state in (dict(entries), dict(entries[::-1]), dict(entries[1:] + entries[:1])):
        assert one_worker.map_reduce(lambda item, state=state: same(state), max, range(1))


class Zone(datetime.tzinfo):
    hours = 1

    def utcoffset(self, _):
        return datetime.timedelta(hours=self.hours)


@pytest.mark.parametrize("odd", [float("nan"), datetime.time(1, tzinfo=Zone())], ids=["a NaN", "a time zone"])
def test_what_has_an_identity_in_the_job_makes_no_table(one_worker, odd):
    rows = [odd, *range(N)]
    same = getattr(odd, "tzinfo", odd)
    assert one_worker.map_reduce(lambda item: getattr(rows[0], "tzinfo", rows[0]) is same, max, range(1))
    assert id(rows) not in tables._pickled


def test_a_new_order_or_factory_is_a_change(one_worker):
    ordered, made = collections.OrderedDict.fromkeys(range(N)), collections.defaultdict(int, dict.fromkeys(range(N)))

    def look(item):
        return next(iter(ordered)), made.default_factory

    assert one_worker.map_reduce(look, max, range(1)) == (0, int)
    ordered.move_to_end(0)
    made.default_factory = list
    assert one_worker.map_reduce(look, max, range(1)) == (1, list)


def test_a_part_of_a_table_may_be_scratch(one_worker):
    rows = [[k] for k in range(N)]
    assert one_worker.map_reduce(lambda k: rows[0].append(k) or k, operator.add, range(4), scratch=[rows[0]]) == 6


def test_the_caller_lets_go_of_a_table_when_the_program_does(packed):
    entry = str(object())
    held, table = sys.getrefcount(entry), [entry] * N
    packed(table.__getitem__, max, range(1))
    del table
    gc.collect()
    tables.forget_tables()
    assert sys.getrefcount(entry) == held


class Part:
    def __init__(self, whole):
        self.whole = whole


@pytest.mark.parametrize(("parts", "nbytes"), [(200_000, 0), (1, 30_000_000)])
def test_a_model_with_cycles_does_not_stay_in_a_worker(one_worker, parts, nbytes):
    model = []
    model += [*(Part(model) for _ in range(parts)), bytes(nbytes)]

    def others_alive(item):
        earlier = vars(tables).setdefault("earlier", collections.deque())
        earlier.append(weakref.ref(model[0]))
        return sum(each() is not None for each in earlier) - 1

    assert max(one_worker.map_reduce(others_alive, max, range(1)) for _ in range(6)) <= 2


def test_a_table_that_fn_has_locked_is_writable_in_the_next_job(one_worker):
    names = MAKERS["object array"]()
    one_worker.map_reduce(lambda item: names.setflags(write=False), max, range(1), scratch=True)
    assert one_worker.map_reduce(lambda item: names.flags.writeable, max, range(1))
