"""An exception that only one node raises: a failed program, a type in `retry_on=`, and any other under `on_error`."""

import collections
import operator
import os
import subprocess

import pytest

import treefold


class SolverError(Exception):
    pass


def refuse():
    raise SolverError("no licence")


FAILURES = {
    "exits": lambda: subprocess.check_call(["sh", "-c", "exit 127"]),
    "is killed": lambda: subprocess.check_call(["sh", "-c", "kill -KILL $$"]),
    "times out": lambda: subprocess.check_call(["sleep", "60"], timeout=0.01),
    "raises": refuse,
}


@pytest.fixture(scope="module")
def two_nodes():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def sick(two_nodes):
    return min(two_nodes.map_reduce(lambda _: {os.getppid()}, operator.or_, range(2), rebalance=False))


@pytest.mark.parametrize(
    ("failure", "options"),
    [
        ("exits", {}),
        ("is killed", {}),
        ("times out", {}),
        ("exits", {"on_error": lambda *_: 0}),
        ("raises", {"on_error": lambda *_: 0}),
        ("raises", {"on_error": lambda *_: 0, "retries": 1}),
        ("raises", {"on_error": lambda *_: 0, "checkpoint": "saves"}),
        ("raises", {"retry_on": SolverError}),
        ("raises", {"retry_on": (KeyError, SolverError), "on_error": lambda *_: 0}),
    ],
    ids=lambda each: each if isinstance(each, str) else ",".join(each),
)
def test_the_other_node_maps_the_items(two_nodes, sick, failure, options, tmp_path):
    fail = FAILURES[failure]
    options = options | {"checkpoint": tmp_path} if "checkpoint" in options else options
    total = two_nodes.map_reduce(
        lambda shot: fail() if os.getppid() == sick else shot, operator.add, [*range(60)], rebalance=False, **options
    )
    assert (total, two_nodes.last_report.bad_items) == (1770, {})


def test_any_other_exception_ends_a_job_without_on_error(two_nodes, sick):
    with pytest.raises(SolverError):
        two_nodes.map_reduce(
            lambda _: refuse() if os.getppid() == sick else 1,
            operator.add,
            range(8),
            rebalance=False,
            retry_on=KeyError,
        )


@pytest.mark.parametrize("retries", [0, 2])
@pytest.mark.parametrize("rebalance", [False, True])
def test_only_bad_items_are_tried_again_and_by_the_same_workers(two_nodes, tmp_path, retries, rebalance):
    def note(what):
        (tmp_path / f"{what} {os.getpid()} {os.urandom(8).hex()}").touch()

    def fn(shot):
        note(shot)
        return 1 if shot % 10 else refuse()

    options = {"on_error": lambda *_: note("on_error") or 0, "retries": retries, "rebalance": rebalance}
    with pytest.warns(UserWarning, match="SolverError"):
        total = two_nodes.map_reduce(fn, operator.add, [*range(500)], **options)
    calls, workers, _ = zip(*(name.split() for name in os.listdir(tmp_path)), strict=True)
    assert total == 450
    counts = collections.Counter(calls)
    needed = collections.Counter({"on_error": 50} | {str(i): 1 if i % 10 else 3 for i in range(500)})
    probes = counts - needed  # Once items move, a node's share may end in a bad one, and a sound one is then repeated.
    assert counts >= needed and all(needed[each] == 1 for each in probes) and probes.total() <= 50 * rebalance
    assert len({*workers}) <= 4  # A node whose core is taken starts one more for a merge.
    assert [pid for pid in {*workers} if not os.path.exists(f"/proc/{pid}")] == []


def test_a_retried_type_that_is_raised_everywhere_is_the_jobs_error(two_nodes):
    with pytest.raises(SolverError) as caught:
        two_nodes.map_reduce(lambda i: refuse() if i == 5 else i, operator.add, range(9), retry_on=SolverError)
    assert caught.value.item_index == 5


@pytest.mark.parametrize("wrong", ["SolverError", [SolverError], (KeyboardInterrupt,), SolverError(), None])
def test_retry_on_takes_only_types_of_exception(two_nodes, wrong):
    with pytest.raises(TypeError, match="retry_on must be"):
        two_nodes.map_reduce(abs, operator.add, range(4), retry_on=wrong)
