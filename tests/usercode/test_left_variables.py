"""`os.environ` is captured state, so an item may not leave it changed."""

import functools
import operator
import os
import subprocess
from unittest import mock

import pytest

import treefold


def refused(name="SHOT"):
    return pytest.raises(treefold.ImpureFunction, match=rf"leaves `{name}` changed.*scratch=\[os\.environ\]")


LEFT = {
    "constant": lambda i: os.environ.update(SHOT="7"),
    "the item's": lambda i: os.environ.update(SHOT=str(i)),
    "default": lambda i: os.environ.setdefault("SHOT", "7"),
    "as bytes": lambda i: os.environb.update({b"SHOT": b"7"}),
    "undone by the next item": lambda i: os.environ.update(SHOT="7") if i == 900 else os.environ.pop("SHOT", None),
}


@pytest.mark.parametrize("write", LEFT.values(), ids=LEFT)
def test_a_variable_that_is_left_needs_scratch(remotely, write):
    def fn(i):
        write(i)
        return [os.getenv("SHOT")]

    with refused():
        remotely(fn, operator.add, range(1000), on_error=lambda *_: [])
    got = [remotely(fn, operator.add, range(1000), scratch=each) for each in ([os.environ], True)]
    assert remotely(lambda _: {os.environ.copy().get("SHOT")}, operator.or_, range(8)) == {None}
    with mock.patch.dict(os.environ):
        assert got == [functools.reduce(operator.add, map(fn, range(1000)))] * 2


def test_a_guarded_default_on_a_worker_that_does_not_begin_with_item_0(one_worker):
    def fn(i):
        if "SHOT" not in os.environ:
            os.environ["SHOT"] = str(i)
        return [os.environ["SHOT"]]

    with refused():
        one_worker.map_reduce(fn, operator.add, range(12), costs=[1] * 11 + [100])


def test_op_may_leave_none_either(remotely):
    with refused():
        remotely(abs, lambda a, b: os.environ.update(SHOT="7") or a + b, range(8))


def test_to_remove_a_variable_of_the_callers_is_a_change(remotely, monkeypatch):
    def fn(name):
        os.environ[name.upper()] = "1"
        return os.environ.pop(name.upper())

    assert remotely(fn, max, ["gain"]) == "1"
    monkeypatch.setenv("GAIN", "2")
    with refused("GAIN"):
        remotely(fn, max, ["gain"])


def put_back_by_name(i):
    old, os.environ["SHOT"] = os.environ["SHOT"], str(i)
    seen = subprocess.getoutput("printenv SHOT")
    os.environ["SHOT"] = old
    return seen


def put_back_from_a_copy(i):
    old = dict(os.environ)
    os.environ["SHOT"] = str(i)
    seen = os.environ["SHOT"]
    os.environ.clear()
    os.environ.update(old)
    return seen


def put_back_by_a_library(i):
    with mock.patch.dict(os.environ):
        os.environ["SHOT"] = str(i)
        return os.environ["SHOT"]


@pytest.mark.parametrize("fn", [put_back_by_name, put_back_from_a_copy, put_back_by_a_library])
def test_a_variable_that_is_put_back_needs_no_option(remotely, monkeypatch, fn):
    monkeypatch.setenv("SHOT", "none")
    assert remotely(fn, operator.add, range(8)) == "01234567"


def test_a_cached_set_up_and_a_thread_count_are_exempt():
    set_up = functools.cache(lambda: os.environ.update(SHOT="7"))

    def fn(_):
        set_up()
        os.environ["OMP_NUM_THREADS"] = "1"
        return os.environ["SHOT"]

    with treefold.Cluster.local(workers=2) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(4)) == "7777"
