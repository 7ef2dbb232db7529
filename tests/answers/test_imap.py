"""`imap` on real nodes: order, errors, bounds, and what the loop's body may do."""

import collections
import contextlib
import functools
import gc
import operator
import os
import signal
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import treefold
from treefold._driver import run_puller
from treefold._engine.wire import lending
from treefold._python.other_threads import modules_in


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        yield cluster


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def until_it_raises(values, kind, match=None):
    seen = []
    with pytest.raises(kind, match=match) as caught:
        for value in values:
            seen.append(value)
    assert next(values, "over") == "over"
    return seen, caught.value


@pytest.mark.parametrize("count", [0, 1, 2, 13, 1000, 200_001])
def test_it_yields_what_map_does(cluster, count):
    assert [*cluster.imap(str, range(count))] == [*map(str, range(count))]


@pytest.mark.parametrize("may_read", [True, False])
def test_large_values_that_the_loop_keeps_are_not_overwritten_by_later_ones(cluster, may_read, monkeypatch):
    def read(lent, out, real=lending._read):
        offered.append(lent.total)
        if not may_read:
            raise PermissionError
        real(lent, out)

    offered, kept = [], {}
    monkeypatch.setattr(lending, "_read", read)
    values = cluster.imap(lambda item: (np.full(300_000, item), np.full(2000, item, "M8[s]")), range(48))
    for item, (large, small) in enumerate(values):
        assert small.flags.owndata
        if item % 5 == 0:
            kept[item] = large[::2], small.view(np.int64)
    assert offered
    assert [[np.unique(part).tolist() for part in parts] for parts in kept.values()] == [
        [[i], [i]] for i in range(0, 48, 5)
    ]


def test_values_of_any_kind_stay_as_they_are(cluster):
    items = [None, [], [1, [2]], (), {"a": {1}}, "", 0.5, treefold.Collect(3), collections.Counter("aab")] * 20
    assert [*treefold.imap(lambda item: item, iter(items), cluster=cluster)] == items
    work = np.zeros(300_000)
    values = [*cluster.imap(lambda item: work.fill(item) or work, range(50), scratch=[work], verify=2)]
    for item, value in enumerate(values):
        value += 1
        assert (value == item + 1).all()


FAILURES = {
    "raises": (lambda: 1 / 0, ZeroDivisionError),
    "is retried": (lambda: os.stat("/no/such/file"), FileNotFoundError),
    "crashes": (lambda: os._exit(1), treefold.WorkerCrashed),
    "has no pickle": (threading.Lock, treefold.NotSerializable),
    "stops": (lambda: next(iter(())), treefold.RemoteError),
}


@pytest.mark.parametrize("bad", [0, 5, 2777, 2999])
@pytest.mark.parametrize("failure", FAILURES)
def test_an_error_comes_after_all_earlier_values(cluster, failure, bad):
    fail, kind = FAILURES[failure]
    seen, _ = until_it_raises(cluster.imap(lambda item: fail() if item == bad else item, range(3000)), kind)
    assert seen == [*range(bad)]


def test_the_first_error_in_order_wins_over_the_first_in_time(cluster, tmp_path):
    def fn(item):
        if item == 6:
            (tmp_path / "failed").touch()
            raise KeyError(item)
        while item == 2 and not (tmp_path / "failed").exists():
            time.sleep(0.2)
        return 1 / (item - 2)

    seen, error = until_it_raises(cluster.imap(fn, range(100)), ZeroDivisionError)
    assert (seen, error.item_index) == ([-0.5, -1], 2)


def test_on_error_gives_values_even_for_more_items_than_the_map_runs_ahead(cluster):
    with pytest.warns(UserWarning, match="on_error gave"):
        values = [*cluster.imap(lambda item: item // (item >= 40), range(60), on_error=lambda item, error: None)]
    assert values == [None] * 40 + [*range(40, 60)]
    assert [*treefold.last_report().bad_items] == [*range(40)]


def test_the_report_counts_the_pieces_of_a_run_that_came_without_a_round(cluster):
    assert [*cluster.imap(abs, [-1])] == [1]
    assert sum(node.partials for node in treefold.last_report().nodes) == 1


def test_no_value_of_an_impure_function_is_yielded(cluster):
    calls = []
    values = cluster.imap(lambda item: (item >= 700 and calls.append(item)) or len(calls), range(3000))
    assert until_it_raises(values, treefold.ImpureFunction, "calls")[0] == [0] * 700


def test_a_write_is_named_as_map_reduce_names_it(cluster):
    values = cluster.imap(functools.partial(list.append, []), range(3))
    until_it_raises(values, treefold.ImpureFunction, r"changes `fn\.args\[0\]`")


def test_no_value_is_yielded_from_a_cache_that_differs(cluster):
    pid = functools.cache(lambda: os.getpid())
    seen, _ = until_it_raises(cluster.imap(lambda item: time.sleep(0.05) or pid(), range(400)), treefold.JobError)
    assert len({*seen}) <= 1


def test_the_body_may_change_the_inputs_and_make_other_calls(cluster):
    model, items = np.ones(500_000), [np.full(20_000, item) for item in range(200)]
    values = cluster.imap(lambda item: np.full(500_000, item[0] * model[-1]), items)
    model[:] = 7
    for index, value in enumerate(values):
        assert value[0] == index
        items[-1 - index][:] = -1
        if index % 50 == 0:
            assert cluster.map_reduce(lambda item: model[0], operator.add, range(8)) == 56
            assert cluster.submit(abs, operator.add, range(4)).result() == sum(cluster.imap(abs, range(4)))
    assert index == 199


def test_many_loops_that_wait_hold_up_no_other_call(cluster):
    cluster.map_reduce(abs, max, [1])
    waiting = [cluster.imap(abs, range(10**9)) for _ in range(40)]
    assert cluster.last_report.items == 1
    assert [next(each) for each in reversed(waiting)] == [0] * 40
    assert cluster.submit(abs, operator.add, range(4)).result() == 6


def test_a_call_in_the_body_runs_although_the_node_has_room_for_only_one_model():
    first, second = (np.random.default_rng(seed).random(25_000_000) for seed in (1, 2))
    with treefold.Cluster.local(workers=1, memory="450MB") as cluster:
        for index, value in enumerate(cluster.imap(lambda item: np.full(500_000, first[item]), range(80))):
            assert value[0] == first[index]
            if index == 3:
                assert cluster.map_reduce(lambda item: second[item], max, range(4)) == second[:4].max()
    assert index == 79


@pytest.mark.parametrize("slow", ["loop", "item"])
def test_the_map_runs_only_so_far_ahead(cluster, tmp_path, slow):
    def fn(item):
        (tmp_path / str(item)).touch()
        while slow == "item" and item == 1 and not (tmp_path / "go").exists():
            time.sleep(0.01)
        return np.full(1 << 20, item)

    values = cluster.imap(fn, range(160))
    assert next(values)[0] == 0
    wait_until(lambda: len(os.listdir(tmp_path)) >= 10)
    cluster.map_reduce(time.sleep, treefold.add, [0.1] * 30)
    assert len(os.listdir(tmp_path)) <= 2 * 32 + 1
    (tmp_path / "go").touch()
    assert [value[-1] for value in values] == [*range(1, 160)]


def by_break(start):
    for _ in start():
        break


def by_an_exception(start):
    with pytest.raises(KeyError):
        for _ in start():
            raise KeyError


def by_close(start):
    next(values := start())
    values.close()
    return values


def by_ctrl_c(start):
    def interrupt_the_wait(loops_thread):
        wait_until(lambda: "treefold._driver.yielder" in modules_in(loops_thread))
        os.kill(os.getpid(), signal.SIGINT)

    next(values := start())
    threading.Thread(target=interrupt_the_wait, args=[threading.get_ident()]).start()
    with pytest.raises(KeyboardInterrupt):
        next(values)
    return values


def by_never_starting(start):
    start()


@pytest.mark.parametrize("leave", [by_break, by_an_exception, by_close, by_ctrl_c, by_never_starting])
def test_leaving_the_loop_cancels_the_rest(cluster, leave):
    gc.disable()
    try:
        _kept = leave(lambda: cluster.imap(time.sleep, [0] + [1000] * 99))
    finally:
        gc.enable()
    assert cluster.last_report.error == "it was cancelled"
    wait_until(lambda: not any(node["jobs"] for node in cluster.status()))


def test_a_cluster_does_not_wait_for_a_loop_that_was_left():
    with treefold.Cluster.local(workers=1) as cluster:
        values = cluster.imap(abs, range(10**9), progress=lambda update: None)
        assert next(values) == 0
    until_it_raises(values, RuntimeError, "closed")


def test_a_timeout_ends_the_loop(cluster):
    until_it_raises(cluster.imap(time.sleep, [0, 1000], timeout=0.5), treefold.JobTimeout)


def test_inside_fn_it_runs_in_the_worker(cluster):
    def fn(item):
        seen = [*treefold.imap(abs, [])]
        try:
            seen.extend(treefold.imap(lambda each: 6 // (3 - each), range(5)))
        except ZeroDivisionError:
            return seen

    assert [*cluster.imap(fn, range(5))] == [[2, 3, 6]] * 5


@pytest.mark.parametrize("option", ["initial", "check_op", "rebalance", "costs", "checkpoint", "same_inputs", "chunks"])
def test_options_that_make_no_sense_are_refused_at_the_call(option):
    with pytest.raises(TypeError, match=option):
        treefold.imap(abs, [1], **{option: True})


@pytest.mark.parametrize("ending", ["break", "error", "last item"])
def test_however_it_ends_it_tells_once_of_the_stand_ins_that_it_has_yielded(cluster, ending):
    def stand_in(item, error):
        return 1 / (ending != "error" or item < 50)

    with pytest.warns(match="on_error") as caught, contextlib.suppress(ZeroDivisionError):
        items = range(10**8 if ending == "break" else 100)
        for index, _ in enumerate(cluster.imap(lambda item: 1 / (item not in (7, 47, 87)), items, on_error=stand_in)):
            if ending == "break" and index == 47:
                break
    yielded = [7, 47, 87][: 2 + (ending == "last item")]
    assert [str(each.message).count(f"failed: {str(yielded)[1:-1]}.") for each in caught] == [1]
    assert [*cluster.last_report.bad_items] == yielded


@pytest.mark.parametrize("what", ["a run's memory", "a Persisted"])
def test_freeing_runs_no_python_in_which_ctrl_c_would_be_lost(cluster, what):
    buffers, calls = run_puller._Buffers(), []
    held = [cluster.persist(abs, [1]) if what == "a Persisted" else buffers.take(1 << 20).obj]
    is_there = weakref.ref(held[0])
    gc.collect()
    sys.setprofile(lambda frame, event, _: calls.extend([frame.f_code] * (event == "call")))
    held.clear()
    sys.setprofile(None)
    assert is_there() is None and not calls


@pytest.mark.filterwarnings("error")
def test_a_warning_that_is_an_error_does_not_replace_an_items_error(cluster):
    with pytest.raises(KeyError) as caught:
        list(cluster.imap(lambda item: 1 / (item not in (1, 9)), range(20), on_error=lambda item, _: {1: 0}[item]))
    assert any("failed: 1." in note for note in caught.value.__notes__)
