"""A repeat that is no longer wanted still ends its item, so it leaves no finished item's file cut short."""

import contextlib
import fcntl
import operator
import os
import signal
import sys
import time
from pathlib import Path

import psutil
import pytest
from excuses import suspecting_no_node

import treefold
from tests.answers.test_imap import wait_until
from tests.patience import long_patience
from treefold._engine.core.job import coordinator
from treefold._engine.supervision.protocol import CLOSE_FILES
from treefold._system.environment import LONE_NODE


def attempt(folder, item):
    """Its number, from 0. It leaves the process id of its node."""
    for number in range(sys.maxsize):
        with contextlib.suppress(FileExistsError):
            os.symlink(str(psutil.Process().parent().ppid()), folder / f"attempt {item} {number}")
            return number


def node_of(folder, item, number):
    wait_until((link := folder / f"attempt {item} {number}").is_symlink)
    return psutil.Process(int(os.readlink(link)))


def until_unwanted():
    wait_until(lambda: signal.getsignal(CLOSE_FILES).__self__._position[1])
    time.sleep(1)  # for a kill to arrive


def from_the_caller(name):
    """A worker has to ask for a global that no code names."""
    return globals()[name.upper()]


TEXT = "whole"


@pytest.fixture
def without_tracers(monkeypatch):
    """So that no lease holds a change to a file that is open already, and a repeat has something to mend."""
    monkeypatch.setenv(LONE_NODE, "1")


@pytest.fixture
def cluster():
    """A node that takes a second to answer sits out the first job, so that is an earlier one."""
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        wait_until(lambda: len(cluster.map_reduce(lambda _: {os.getppid()}, operator.or_, [0, 1], rebalance=False)) > 1)
        yield cluster


@pytest.fixture
def patient_cluster():
    """For races. A node that was taken for silent would not be waited for, and could still write to an open file."""
    with long_patience(), treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


def overtaken_by_a_returning_node(cluster, folder, in_the_repeat):
    def fn(item):
        is_a_repeat = attempt(folder, item)
        if item == 1:
            wait_until((folder / "paused").exists)
        elif is_a_repeat:
            in_the_repeat(node_of(folder, 0, 0).resume)
        else:
            node_of(folder, 1, 0)
            (folder / "shot").write_text("whole")
        return bytes(1_000_000)

    with suspecting_no_node():
        job = cluster.submit(fn, operator.add, range(2), rebalance=False)
        wait_until(lambda: any(each["items_done"] for node in cluster.status() for each in node.get("jobs", ())))
    node_of(folder, 0, 0).suspend()
    (folder / "paused").touch()
    assert job.result() == bytes(2_000_000)


def test_a_call_waits_for_a_repeat_that_has_no_file_open_yet(cluster, tmp_path):
    def in_the_repeat(wake_the_first):
        (tmp_path / "shot").unlink()
        wake_the_first()
        until_unwanted()
        (tmp_path / "shot").write_text("whole")

    overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)
    assert (tmp_path / "shot").read_text() == "whole"


def test_one_that_hangs_in_mid_write_is_stopped_and_its_file_is_named(cluster, tmp_path):
    def in_the_repeat(wake_the_first):
        with open(tmp_path / "shot", "w"):
            wake_the_first()
            time.sleep(1000)

    with pytest.raises(treefold.JobError, match=r"repeat of item 0 hung .*/shot"):
        overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)


def test_one_on_a_paused_node_holds_up_no_call(cluster, tmp_path):
    def in_the_repeat(wake_the_first):
        with open(tmp_path / "shot", "w") as file:
            if not (tmp_path / "attempt 0 2").is_symlink():
                wake_the_first()
                until_unwanted()
                node_of(tmp_path, 0, 1).suspend()
                time.sleep(1000)
            file.write("whole")

    try:
        overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)
        assert (tmp_path / "shot").read_text() == "whole"
    finally:
        node_of(tmp_path, 0, 1).resume()


def test_two_that_write_nothing_do_not_both_go_on_after_a_pause(cluster, tmp_path):
    def fn(item):
        with open(tmp_path / "lock", "a") as lock, contextlib.ExitStack() as unless_killed:
            fcntl.flock(lock, fcntl.LOCK_SH)
            unless_killed.callback((tmp_path / f"ended {attempt(tmp_path, item)}").touch)
            wait_until((tmp_path / "resumed").exists)
            wait_until(lambda: Path("/proc/locks").read_text().count(f":{os.fstat(lock.fileno()).st_ino} ") == 1)
        return 1

    job = cluster.submit(fn, operator.add, range(1), retries=0)
    node_of(tmp_path, 0, 0).suspend()
    node_of(tmp_path, 0, 1)
    node_of(tmp_path, 0, 0).resume()
    (tmp_path / "resumed").touch()
    assert (job.result(), len([*tmp_path.glob("ended [01]")])) == (1, 1)
    assert not (tmp_path / "attempt 0 3").is_symlink()  # The one that was stopped costs at most one more.


def test_nor_do_two_that_overwrite_one_file(without_tracers, cluster, tmp_path):
    def fn(item):
        with open(tmp_path / "shot", "w") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            if (number := attempt(tmp_path, item)) == 0:
                wait_until((tmp_path / "shot").read_text)
                file.truncate(0)
                node_of(tmp_path, 0, 0).resume()
                time.sleep(1000)
            print("whole", end="", file=file, flush=True)
            if number == 1:
                fcntl.flock(file, fcntl.LOCK_EX)  # once the first has been stopped
        return 1

    job = cluster.submit(fn, operator.add, range(1), retries=0, timeout=100)
    node_of(tmp_path, 0, 0).suspend()
    assert (job.result(), (tmp_path / "shot").read_text()) == (1, "whole")


def fail(error):
    raise error


CUTS = {
    "its worker is killed": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "it meets an outage": lambda: fail(OSError("the disk is full")),
    "it misses its input": lambda: fail(FileNotFoundError()),
    "it raises": lambda: fail(ValueError()),
}


@pytest.mark.parametrize("cut", CUTS)
def test_one_that_is_cut_short_is_mapped_once_more_with_retries(cluster, tmp_path, cut):
    def in_the_repeat(wake_the_first):
        with open(tmp_path / "shot", "w") as file:
            if not (tmp_path / "attempt 0 2").is_symlink():
                wake_the_first()
                until_unwanted()
            if not (tmp_path / f"attempt 0 {9 if cut == 'it meets an outage' else 3}").is_symlink():
                CUTS[cut]()
            file.write("whole")

    overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)
    assert (tmp_path / "shot").read_text() == "whole"


def test_but_not_one_that_only_finds_its_work_done(cluster, tmp_path):
    def in_the_repeat(wake_the_first):
        wake_the_first()
        until_unwanted()
        (tmp_path / "shot").write_text("whole")
        (tmp_path / "input").unlink()

    overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)
    assert not (tmp_path / "attempt 0 2").is_symlink()


def test_a_loser_that_crawls_is_stopped_and_its_item_is_mapped_once_more(patient_cluster, tmp_path):
    def fn(item):
        if item == 0:
            if attempt(tmp_path, item) == 0:
                with open(tmp_path / "shot", "w") as file:
                    until_unwanted()
                    while True:
                        file.truncate(0)
                        os.write(file.fileno(), b"cut")
                        time.sleep(0.1)
            (tmp_path / "shot").write_text("whole")
        return item

    values = patient_cluster.imap(fn, range(2), speculate=True, timeout=200)
    assert [(item, (tmp_path / "shot").read_text()) for item in values] == [(0, "whole"), (1, "whole")]


def kill_with_its_node(node):
    node.kill()
    os.kill(os.getpid(), signal.SIGKILL)


def test_a_call_raises_if_a_dead_nodes_repeat_cannot_be_made_good(cluster, tmp_path):
    def in_the_repeat(wake_the_first):
        (tmp_path / "shot").unlink()  # which raises the next time
        wake_the_first()
        until_unwanted()
        kill_with_its_node(node_of(tmp_path, 0, 1))

    with pytest.raises(treefold.JobError, match=r"repeating item 0, .* may be incomplete"):
        overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)


@pytest.mark.parametrize("is_unwanted", [False, True])
def test_one_that_dies_with_its_node_is_mapped_once_more(cluster, tmp_path, is_unwanted):
    def in_the_repeat(wake_the_first):
        with open(tmp_path / "shot", "w") as file:
            if not (tmp_path / "attempt 0 2").is_symlink():
                wake_the_first()
                if is_unwanted:
                    until_unwanted()
                kill_with_its_node(node_of(tmp_path, 0, 1))
            file.write(from_the_caller("text"))

    overtaken_by_a_returning_node(cluster, tmp_path, in_the_repeat)
    assert (tmp_path / "shot").read_text() == "whole"


CALLS = {
    "map_reduce": lambda cluster, fn: cluster.map_reduce(fn, operator.add, range(2), speculate=True),
    "submit": lambda cluster, fn: cluster.submit(fn, operator.add, range(2), speculate=True).result(),
    "imap": lambda cluster, fn: [item for [item] in cluster.imap(fn, range(2), speculate=True)],
    "persist": lambda cluster, fn: [item for [item] in cluster.persist(fn, range(2), speculate=True)],
}


@pytest.mark.parametrize("call", CALLS)
def test_the_loser_of_a_race_ends_its_write_and_gets_the_callers_answers(patient_cluster, tmp_path, call):
    def fn(item):
        if item == 0:
            is_a_repeat = attempt(tmp_path, item)
            with open(tmp_path / "shot", "w") as file:
                if is_a_repeat:
                    (tmp_path / "emptied").touch()
                    until_unwanted()
                file.write(from_the_caller("text"))
            wait_until((tmp_path / "emptied").exists)
        return [item]

    assert CALLS[call](patient_cluster, fn) == [0, 1]
    assert (tmp_path / "shot").read_text() == "whole"


@pytest.mark.parametrize("is_killed", [False, True])
def test_imap_yields_no_item_whose_file_a_repeat_has_emptied(patient_cluster, tmp_path, is_killed):
    def fn(item):
        if item == 0 and (number := attempt(tmp_path, item)):
            with open(tmp_path / "shot", "w") as file:
                if number == 1:
                    until_unwanted()
                    if is_killed:
                        os.kill(os.getpid(), signal.SIGKILL)
                file.write("whole")
        elif item == 0:
            wait_until((tmp_path / "shot").exists)
        return item

    texts = [(tmp_path / "shot").read_text() for _ in patient_cluster.imap(fn, range(4), speculate=True)]
    assert texts == ["whole"] * 4


@pytest.mark.parametrize("is_patient", [False, True], ids=["as it is", "suspecting no node"])
def test_nor_does_it_map_what_a_killed_node_has_delivered_again(tmp_path, is_patient):
    def fn(item):
        node = psutil.Process().parent().ppid()
        (tmp_path / str(item)).write_text(str(node))
        time.sleep(0.03)
        return item, node

    with long_patience() if is_patient else contextlib.nullcontext():
        cluster = treefold.Cluster.local(nodes=5, workers=1)
    with cluster:
        ports = {
            each.pid: {it.laddr.port for it in each.net_connections() if it.status == psutil.CONN_LISTEN}
            for each in psutil.Process().children()
        }
        for item, node in cluster.imap(fn, range(200)):
            if item in (40, 80, 120, 160):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node, signal.SIGKILL)
            (tmp_path / str(item)).unlink()
    # Only a node that was taken for silent may still be at its items.
    silent = {int(node.address.rpartition(":")[2]) for node in cluster.last_report.nodes if "silent" in node.note}
    assert not [path for path in tmp_path.iterdir() if is_patient or not ports[int(path.read_text())] & silent]


def test_nor_a_yielded_item_whose_first_attempt_is_stopped_later(tmp_path, monkeypatch):
    monkeypatch.setattr(coordinator, "allowances_s", lambda *_, **__: (5.0, 600.0))

    def fn(item):
        if item:
            wait_until((tmp_path / "stopped").exists)
        elif attempt(tmp_path, item):
            (tmp_path / "shot").write_text("whole")
        else:
            (tmp_path / "worker").write_text(str(os.getpid()))
            node_of(tmp_path, item, 0).suspend()
            time.sleep(1000)
        return item

    with treefold.Cluster.local(nodes=2, workers=2) as cluster:
        for item in cluster.imap(fn, range(2)):
            if item == 0:
                (tmp_path / "shot").write_text("checked")
                node_of(tmp_path, 0, 0).resume()
                wait_until(lambda: not psutil.pid_exists(int((tmp_path / "worker").read_text())))
                (tmp_path / "stopped").touch()
    assert (tmp_path / "shot").read_text() == "checked"


WITH_SENT_ITEMS = {
    "a list": lambda cluster, fn: cluster.map_reduce(fn, operator.add, [0, 1], speculate=True),
    "an iterator": lambda cluster, fn: [item for [item] in cluster.imap(fn, iter([0, 1]), speculate=True)],
}


@pytest.mark.parametrize("call", CALLS | WITH_SENT_ITEMS)
def test_the_loser_of_a_race_dies_with_its_node(patient_cluster, tmp_path, call):
    def fn(item):
        if item == 0:
            if attempt(tmp_path, item) == 1:
                with open(tmp_path / "shot", "w") as file:
                    (tmp_path / "opened").touch()
                    until_unwanted()
                    file.truncate(0)
                    kill_with_its_node(node_of(tmp_path, 0, 1))
            wait_until((tmp_path / "opened").exists)
            (tmp_path / "shot").write_text("whole")
        return [item]

    assert (CALLS | WITH_SENT_ITEMS)[call](patient_cluster, fn) == [0, 1]
    assert (tmp_path / "shot").read_text() == "whole"


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_repair_that_is_called_off_leaves_no_output_removed(cluster, tmp_path, is_killed):
    def fn(item):
        if attempt(tmp_path, item) == 1:
            (tmp_path / "shot").unlink()
            node_of(tmp_path, item, 0).resume()
            until_unwanted()
            if is_killed:
                os.kill(os.getpid(), signal.SIGKILL)
        (tmp_path / "shot").write_text("whole")
        return item

    with suspecting_no_node():
        values = cluster.persist(fn, [7])
    node_of(tmp_path, 7, 0).suspend()
    assert values[0] == 7
    assert (tmp_path / "shot").read_text() == "whole"


@pytest.mark.parametrize("ending", ["its value has come", "the cluster is closed"])
def test_a_repair_that_is_called_off_ends_its_items(cluster, tmp_path, ending):
    def fn(item):
        with open(tmp_path / "shot", "w") as file:
            if attempt(tmp_path, item):
                node_of(tmp_path, item, 0).resume()
                until_unwanted()
            file.write("whole")
        return item

    with suspecting_no_node():
        values = cluster.persist(fn, [7])
    node_of(tmp_path, 7, 0).suspend()
    if ending == "its value has come":
        assert values[0] == 7
    else:
        loop = iter(values)
        assert next(loop) == 7
        cluster.close()
        loop.close()
    assert (tmp_path / "shot").read_text() == "whole"
