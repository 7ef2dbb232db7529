"""Whatever `fn` or its forks do with a worker's descriptors costs at most that worker."""

import contextlib
import gc
import logging
import multiprocessing
import operator
import os
import stat
import sys
import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import WatchedNode
from treefold._engine.core.form import Form
from treefold._engine.supervision import protocol
from treefold._worker.worker import Worker


@pytest.fixture
def node():
    with WatchedNode(workers=2) as node:
        yield node
        assert node.cluster.map_reduce(abs, operator.add, range(5), timeout=20) == 10


def descriptors(is_kind=lambda mode: True):
    found = []
    for fd in range(3, 200):
        with contextlib.suppress(OSError):
            found += [fd] * is_kind(os.fstat(fd).st_mode)
    return found


def test_the_log_records_of_forks_reach_the_caller(node, caplog):
    def solve(part, everyone):
        logging.getLogger("solver").warning("part-%s", part)
        everyone.wait()
        for _ in range(200):
            logging.getLogger("solver").warning("0.1, " * 8_000)

    def fn(item):
        fork = multiprocessing.get_context("fork")
        everyone = fork.Barrier(4)
        children = [fork.Process(target=solve, args=(part, everyone)) for part in range(4)]
        [child.start() for child in children]
        [child.join() for child in children]
        return 6

    assert node.cluster.map_reduce(fn, operator.add, range(1), timeout=20) == 6
    names = {record.getMessage().split()[0] for record in caplog.records if record.name == "solver"}
    assert names == {"0.1,", "part-0", "part-1", "part-2", "part-3"}


def test_a_huge_log_record_arrives_whole(node, caplog):
    def fn(item):
        logging.getLogger("solver").warning("é" * 20_000_000)

    node.cluster.map_reduce(fn, operator.add, range(1), timeout=20)
    (record,) = (record for record in caplog.records if record.name == "solver")
    assert record.getMessage().count("é") == 20_000_000


@pytest.mark.parametrize(("ending", "status"), [(lambda: 1000, 0), (lambda: sys.exit(7), 7), (lambda: 1 / 0, 1)])
def test_a_fork_that_leaves_fn_ends_there(node, tmp_path, ending, status):
    def fn(item):
        with open(tmp_path / "calls", "a") as calls:
            calls.write(f"{item}\n")
        if not (child := os.fork()):
            return ending()
        return int(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == status)

    assert node.cluster.map_reduce(fn, operator.add, range(100), timeout=60) == 100
    assert sorted(map(int, (tmp_path / "calls").read_text().split())) == list(range(100))


def write_everywhere(data):
    for fd in descriptors():
        with contextlib.suppress(OSError):
            os.write(fd, data)


def say(message):
    next(each for each in gc.get_objects() if type(each) is Worker)._send(message)
    time.sleep(60)


def close_and_wait():
    os.closerange(3, 200)
    time.sleep(60)


def reuse_the_shared_files():
    for fd in descriptors(stat.S_ISREG):
        os.dup2(own := os.open(os.environ["TMPDIR"], os.O_TMPFILE | os.O_RDWR), fd)
        os.ftruncate(own, 1 << 30)


OFFENCES = {
    "text": lambda: write_everywhere(b"hello\n" * 1000),
    "a short length": lambda: write_everywhere(b"\0\x10\0\0"),
    "a huge length": lambda: write_everywhere(b"\xff\xff\xff\xff" + protocol.MARK),
    "no message": lambda: write_everywhere(b"\0\0\0\5" + protocol.MARK + b"\1"),
    "closed": close_and_wait,
    "replaced": reuse_the_shared_files,
    "unloaded": lambda: say(protocol.Unloaded("job", True)),
    "tiny need": lambda: say(protocol.Need(-1)),
    "never stored": lambda: say(protocol.Computed(Form(1 << 20), 0.0, None)),
}


@pytest.mark.parametrize("offence", OFFENCES)
def test_an_offence_costs_its_worker_and_spoils_no_value(node, tmp_path, offence):
    def fn(item):
        if item == 5 and not (tmp_path / "done").exists():
            (tmp_path / "done").touch()
            OFFENCES[offence]()
        return np.full(20_000, item + 1.0)

    assert (node.cluster.map_reduce(fn, operator.add, range(8), timeout=20) == 36).all()
    assert node.cluster.last_report.nodes[0].worker_crashes == 1


def test_an_item_that_always_offends_is_named(node):
    with pytest.raises(treefold.WorkerCrashed, match=r"item 0 .* bytes that are no message"):
        node.cluster.map_reduce(lambda item: write_everywhere(b"hello\n"), max, range(1), timeout=20)
