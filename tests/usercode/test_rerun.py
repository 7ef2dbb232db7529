"""`treefold.rerun`."""

import copy
import copyreg
import functools
import gc
import operator
import os
import pickle
import sys
import traceback
import weakref

import numpy as np
import pytest

import treefold
from tests.answers.test_imap import wait_until

pytestmark = pytest.mark.filterwarnings("error::UserWarning")


def shot(model, at):
    cfl = model[at] * at
    if cfl > 15:
        raise FloatingPointError("unstable")
    return cfl


def error_of(call, *arguments, **options):
    with pytest.raises(Exception, match=r"treefold\.rerun\(error\)") as raised:
        call(*arguments, **options)
    return raised.value


def last_locals(error):
    with pytest.raises(FloatingPointError, match="unstable") as raised:
        treefold.rerun(error)
    return [*traceback.walk_tb(raised.tb)][-1][0].f_locals


CALLS = {
    "map_reduce": lambda on, fn, items: on.map_reduce(fn, operator.add, items),
    "submit": lambda on, fn, items: on.submit(fn, operator.add, items).result(),
    "imap": lambda on, fn, items: [*on.imap(fn, iter(items))],
    "persist": lambda on, fn, items: on.persist(fn, items),
    "accumulate": lambda on, fn, items: treefold.accumulate(
        lambda at, image: image.__iadd__(fn(at)), items, shape=2, block=3, cluster=on
    ),
}


@pytest.mark.parametrize("call", CALLS)
def test_the_failed_items_frames_have_their_variables(one_worker, call):
    model = np.ones(17)
    error = error_of(CALLS[call], one_worker, functools.partial(shot, model), range(17))
    gc.collect()
    held = last_locals(error)
    assert (held["cfl"], held["at"]) == (16.0, 16) and held["model"] is model


def test_it_says_what_has_changed_and_that_the_item_no_longer_fails(one_worker):
    model, items = np.ones(17), [[3], [16]]
    error = error_of(one_worker.map_reduce, lambda item: shot(model, item[0]), operator.add, items)
    model[2] = 5
    with pytest.warns(match="^what fn captures changed"):
        last_locals(error)
    model[2], items[1][0] = 1, 4
    with pytest.warns(UserWarning) as caught:
        assert treefold.rerun(error) == 4
    assert [str(each.message)[:16] for each in caught] == ["the item changed", "the item did not"]


def test_setup_runs_first(one_worker):
    ready = []

    def fn(at):
        return shot(ready[-1], at)

    error = error_of(
        one_worker.map_reduce, fn, operator.add, [16], setup=lambda: ready.append(np.ones(17)), scratch=[ready]
    )
    assert last_locals(error)["cfl"] == 16


def test_a_copy_of_the_error_has_none_of_the_inputs(one_worker, monkeypatch):
    # Once a test has imported Dask, tblib pickles every exception with its traceback.
    monkeypatch.delitem(copyreg.dispatch_table, FloatingPointError, raising=False)
    model = np.ones(1 << 20)
    error = error_of(one_worker.map_reduce, lambda at: shot(model, at), operator.add, [16])
    data = pickle.dumps(error)
    assert len(data) < 1000 and b"treefold._" not in data
    for other in (pickle.loads(data), copy.deepcopy(error)):
        assert (other.args, other.item_index, other.__notes__) == (error.args, 0, error.__notes__)
        with pytest.raises(ValueError, match="has no item to map again"):
            treefold.rerun(other)


def test_a_jobs_error_keeps_neither_a_large_fn_nor_the_other_items(one_worker):
    fn, rows = functools.partial(lambda model, row: shot(model, row[0]), np.ones(1 << 20)), np.full((4, 8), 16)
    error = one_worker.submit(fn, operator.add, rows).exception()
    assert last_locals(error)["cfl"] == 16
    references = weakref.ref(fn.args[0]), weakref.ref(rows)
    del fn, rows
    wait_until(lambda: gc.collect() >= 0 and all(each() is None for each in references))
    with pytest.raises(ValueError, match="has been freed"):
        treefold.rerun(error)


def test_a_breakpoint_in_a_worker_names_it_and_stops_here(one_worker, monkeypatch):
    monkeypatch.delenv("PYTHONBREAKPOINT", raising=False)

    def fn(item):
        breakpoint()
        return item

    error = error_of(one_worker.map_reduce, fn, operator.add, [7])
    assert "no terminal" in error.__notes__[-1]
    stops = []
    monkeypatch.setattr(sys, "breakpointhook", lambda: stops.append(sys._getframe(1).f_locals["item"]))
    with pytest.warns(match="did not fail"):
        assert treefold.rerun(error) == 7
    assert stops == [7]


def test_an_item_that_crashed_its_workers(one_worker):
    caller = os.getpid()
    error = error_of(one_worker.map_reduce, lambda at: at if os.getpid() == caller else os._exit(3), operator.add, [5])
    with pytest.warns(match="did not fail"):
        assert treefold.rerun(error) == 5


def test_errors_that_have_no_item_here_are_refused(one_worker):
    with one_worker.persist(abs, [0, 1]) as held:
        for fn, op, items in [(abs, operator.truediv, [1, 0]), (lambda it: 1 / it, operator.add, held)]:
            with pytest.raises(ZeroDivisionError) as raised:
                one_worker.map_reduce(fn, op, items)
            assert "rerun" not in str(raised.value.__notes__)
            with pytest.raises(ValueError, match="has no item to map again"):
                treefold.rerun(raised.value)
    with pytest.raises(TypeError, match="not NoneType"):
        treefold.rerun(None)
