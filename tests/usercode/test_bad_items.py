"""`on_error=`, and what an exception says of its item."""

import collections
import operator
import os
import re

import numpy as np
import pytest

import treefold

FAILURES = {
    "raises": (lambda: int("corrupt"), "ValueError"),
    "errs": (lambda: open("/no/such/shot"), "FileNotFoundError"),  # noqa: SIM115
    "crashes": (lambda: os._exit(3), "WorkerCrashed"),
}


@pytest.fixture(scope="module")
def two_nodes():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


def chain(left, right):
    return f"({left} {right})"


def listed(caught):
    (warning,) = caught
    return [int(each) for each in re.findall(r"\d+", str(warning.message).partition("\n")[0])]


@pytest.mark.parametrize("where", ["one_worker", "two_nodes"])
@pytest.mark.parametrize("bad", [[0], [39], [3, 17, 18], [*range(8)], [*range(32, 40)]], ids=str)
@pytest.mark.parametrize("failure", FAILURES)
def test_bad_items_take_their_places_in_the_tree_and_are_listed(request, where, bad, failure):
    cluster, (fail, name) = request.getfixturevalue(where), FAILURES[failure]
    with pytest.warns(UserWarning, match=name) as caught:
        result = cluster.map_reduce(
            lambda shot: fail() if shot - 100 in bad else str(shot),
            chain,
            [*range(100, 140)],
            on_error=lambda shot, error: f"{shot}:{type(error).__name__}",
            check_op=False,
        )
    values = [f"{shot}:{name}" if shot - 100 in bad else str(shot) for shot in range(100, 140)]
    assert result == treefold.serial_map_reduce(str, chain, values, check_op=False)
    assert listed(caught) == [*cluster.last_report.bad_items] == bad
    assert all(name in error for error in cluster.last_report.bad_items.values())


def test_many_items_that_raise(anywhere):
    with pytest.warns(UserWarning, match="ValueError") as caught:
        total = anywhere(lambda i: int(f"{i}{'?' * (i % 3 == 0)}"), operator.add, range(6000), on_error=lambda *_: 0)
    assert total == sum(i for i in range(6000) if i % 3)
    assert listed(caught) == [*range(0, 6000, 3)]


def test_the_serial_loop_replaces_an_oserror_too():
    with pytest.warns(UserWarning, match="item 1: FileNotFoundError"):
        assert treefold.serial_map_reduce(os.path.getsize, max, [os.devnull, "/no/such"], on_error=lambda *_: 7) == 7


def test_one_captured_array_can_stand_in_for_all(anywhere):
    zeros = np.zeros(100_000)
    with pytest.warns(UserWarning, match="0, 2, 4, 6"):
        image = anywhere(
            lambda i: np.ones(100_000) * (1 // (i % 2)), operator.iadd, range(8), on_error=lambda *_: zeros
        )
    assert (image == 4).all()
    assert not zeros.any()


def test_a_sick_node_costs_no_item(two_nodes, tmp_path):
    def fn(item):
        node, mark = str(os.getppid()), tmp_path / "sick"
        if not mark.is_symlink() and item == 0:
            mark.symlink_to(node)
        if mark.is_symlink() and os.readlink(mark) == node:
            raise OSError("stale mount")
        return item

    for retries in (0, 2):
        total = two_nodes.map_reduce(fn, operator.add, range(40), on_error=lambda *_: 10**6, retries=retries)
        assert (total, two_nodes.last_report.bad_items) == (780, {})


@pytest.mark.parametrize("count", [1, 500])
def test_a_job_in_which_nothing_succeeds_still_fails(cluster, count):
    """Each item gets a new worker, and a function of this file's would have each import pytest."""
    with pytest.raises(FileNotFoundError):
        cluster.map_reduce(open, operator.add, ["/no/such/shot"] * count, on_error=operator.is_)


@pytest.mark.parametrize("where", ["one_worker", "two_nodes"])
def test_a_job_in_which_every_item_raises_fails(request, where):
    with pytest.raises(treefold.JobError, match=r"ValueError.*was not applied"):
        request.getfixturevalue(where).map_reduce(int, operator.add, ["corrupt"] * 40, on_error=operator.is_)


@pytest.mark.parametrize("where", ["one_worker", "two_nodes"])
def test_an_outage_of_all_nodes_costs_no_item(request, where, tmp_path):
    def fn(item):
        if item == 20 or os.listdir(tmp_path):
            (tmp_path / os.urandom(8).hex()).touch()
            if len(os.listdir(tmp_path)) < 12:
                raise RuntimeError("no licence")
        return 1

    assert request.getfixturevalue(where).map_reduce(fn, operator.add, range(100), on_error=lambda *_: 0) == 100


@pytest.mark.parametrize("failure", FAILURES)
def test_on_error_may_raise(cluster, failure):
    def reraise(item, error):
        raise error

    fail, name = FAILURES[failure]
    with pytest.raises(Exception, match=r"corrupt|No such|status 3") as caught:
        cluster.map_reduce(lambda i: fail() if i == 5 else i, operator.add, range(9), on_error=reraise)
    assert (caught.typename, caught.value.item_index) == (name, 5)


def test_errors_that_are_no_items_are_not_replaced(anywhere):
    with pytest.raises(ZeroDivisionError):
        anywhere(abs, lambda a, b: a // 0, range(4), on_error=lambda *_: 0)
    with pytest.raises(TypeError, match="on_error must be a function"):
        anywhere(abs, operator.add, range(4), on_error=0)


@pytest.mark.parametrize("failure", FAILURES)
def test_without_it_the_exception_shows_the_item(cluster, failure):
    fail, name = FAILURES[failure]
    with pytest.raises(Exception, match=r"The item is 'c\.sgy'") as caught:
        cluster.map_reduce(lambda path: fail() if path == "c.sgy" else 1, operator.add, ["a.sgy", "b.sgy", "c.sgy"])
    assert (caught.typename, caught.value.item_index) == (name, 2)


def test_accumulate_drops_a_half_added_item_or_refuses(cluster):
    def kernel(item, image):
        image += 1
        image += 1 // (item - 5) * 0

    options = {"shape": 3, "cluster": cluster}
    with pytest.warns(UserWarning, match="item 5: ZeroDivisionError"):
        image = treefold.accumulate(kernel, range(8), block=1, on_error=lambda item, _: item * 100, **options)
    assert image.tolist() == [507] * 3
    with pytest.raises(ValueError, match="block=1"):
        treefold.accumulate(kernel, range(8), on_error=lambda *_: 0, **options)
    with pytest.raises(ZeroDivisionError) as caught:
        treefold.accumulate(kernel, range(8), block=4, **options)
    assert caught.value.item_index == 5


@pytest.mark.parametrize("failure", FAILURES)
def test_a_checkpoint_keeps_the_list(cluster, failure, tmp_path):
    fail, _ = FAILURES[failure]
    options = {"on_error": lambda *_: 0, "checkpoint": tmp_path}
    with pytest.warns(UserWarning, match="failed: 1, 150") as caught:
        total = cluster.map_reduce(lambda i: fail() if i in (1, 150) else i, operator.add, [*range(200)], **options)
    assert total == sum(range(200)) - 151
    saved = treefold.read_checkpoint(tmp_path)
    assert listed(caught) == [*cluster.last_report.bad_items] == [*saved.bad_items] == [1, 150]


@pytest.mark.parametrize("retries", [2, 4])
@pytest.mark.parametrize(
    "most_each", [4, pytest.param(1, marks=[pytest.mark.known_bug, pytest.mark.xfail(reason="a late first verdict")])]
)
def test_many_missing_files_leave_few_partials(two_nodes, tmp_path, retries, most_each):
    def fn(shot):
        if shot % 32 == 7:
            (tmp_path / f"{shot} {os.urandom(8).hex()}").touch()
            raise FileNotFoundError(f"shot {shot}")
        return np.ones(3)

    count, options = 4096, {"retries": retries, "rebalance": False}
    with pytest.warns(UserWarning, match="FileNotFoundError"):
        image = two_nodes.map_reduce(fn, treefold.add, range(count), on_error=lambda *_: None, **options)
    report, tries = two_nodes.last_report, collections.Counter(name.split()[0] for name in os.listdir(tmp_path))
    assert report.bad_items == {shot: f"FileNotFoundError: shot {shot}" for shot in range(7, count, 32)}
    assert image.tolist() == [count - count // 32] * 3
    assert min(tries.values()) > retries
    # Each that moves leaves six. Those before the first verdict do, and a node that is slow to begin delays that.
    assert sum(node.partials for node in report.nodes) < most_each * count // 32


def test_a_bad_item_that_spoils_its_worker_costs_no_other(one_worker):
    connection = {"is_open": True}

    def fn(shot):
        connection["is_open"] &= shot % 16 != 7
        if not connection["is_open"]:
            raise BrokenPipeError("the server has hung up")
        return 1

    with pytest.warns(UserWarning, match="BrokenPipeError"):
        total = one_worker.map_reduce(fn, operator.add, range(96), on_error=lambda *_: 0, scratch=[connection])
    assert (total, [*one_worker.last_report.bad_items]) == (90, [*range(7, 96, 16)])


def test_on_error_does_not_fail_the_job_for_an_error_that_a_retry_cures(one_worker, tmp_path):
    def fn(shot):
        if shot == 3 or (shot == 500 and not os.listdir(tmp_path)):
            (tmp_path / "failed").touch() if shot == 500 else None
            raise FileNotFoundError(shot)
        return 1

    with pytest.warns(UserWarning, match="failed: 3"):
        assert one_worker.map_reduce(fn, operator.add, range(512), on_error=lambda shot, _: {3: 0}[shot]) == 511
