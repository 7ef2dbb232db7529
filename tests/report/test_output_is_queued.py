"""Workers' output is queued, and never dropped."""

import asyncio
import logging
import operator
import os
import re
import signal
import subprocess
import sys
import time
from unittest import mock

import pytest

import treefold
from tests.memory.gauge import wait_until
from treefold._engine.core.node.workers import WorkerState
from treefold._engine.node.client import Client
from treefold._engine.wire.protocol import Output


@pytest.mark.parametrize("is_cut", [False, True], ids=["steady", "connections break"])
def test_a_flood_arrives_whole_and_once(capfd, caplog, is_cut):
    def fn(item):
        print("line", item, "." * 1000)
        if item % 10 == 0:
            logging.getLogger("survey").error("record %d", item)
        time.sleep(0.001 * is_cut)
        return item

    with treefold.Cluster.local(1, 2) as cluster:
        (link,) = cluster._session.links.by_node.values()

        def cut(progress):
            if is_cut and 0 < progress.items_done < 3000:
                cluster._loop.post(link.wants_redial.set)

        assert cluster.map_reduce(fn, operator.add, range(4000), progress=cut) == sum(range(4000))
    assert sorted(map(int, re.findall(r"line (\d+) \.{1000}\n", capfd.readouterr().out))) == [*range(4000)]
    assert sum("record" in each.message for each in caplog.records) == 400


def test_records_do_not_come_again_from_a_node_that_was_taken_for_gone(caplog):
    def fn(item):
        logging.getLogger("survey").error("record %d", item)

    with treefold.Cluster.local(1, 1) as cluster:
        links = cluster._session.links
        for item in range(2):
            cluster.map_reduce(fn, max, [item])
            (link,) = links.by_node.values()
            cluster._loop.call(links._dial_failed, link.dialled, ConnectionRefusedError(), time.monotonic())
            cluster._loop.call(link.wants_redial.set)
            wait_until(links.connected)
    assert [each.message.split()[-1] for each in caplog.records if each.name == "survey"] == ["0", "1"]


PAUSED = """
import os, pathlib, signal, treefold

def fn(_, caller=os.getpid()):
    os.kill(caller, signal.SIGSTOP)
    for line in range(10_000):
        print("line", line, "." * 1000)
        if line == 3000:
            pathlib.Path("__pycache__").mkdir()  # Only a cache takes a mark while the caller is paused.

with treefold.Cluster.local(1, 1) as cluster:
    cluster.map_reduce(fn, max, range(1))
"""


def test_a_silent_caller_loses_no_line(tmp_path):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PAUSED], cwd=tmp_path, text=True, **pipes) as caller:
        try:
            while not (tmp_path / "__pycache__").exists() and caller.poll() is None:
                time.sleep(0.05)
            time.sleep(2)  # Time to drop the rest, which nothing would announce.
        finally:
            os.kill(caller.pid, signal.SIGCONT)
        out, _ = caller.communicate(timeout=100)
    assert [int(line.split()[1]) for line in out.splitlines()] == [*range(10_000)]


def test_a_node_hands_nothing_over_with_unconfirmed_output():
    async def check():
        client = Client("driver", "owner", mock.Mock(), 0, mock.Mock())
        client.outbox.add(row := Output(1, b"row\n"))
        assert client.may_lose_output("job")
        client.outbox.received(row.number)
        assert not client.may_lose_output("job")

    asyncio.run(check())


@pytest.mark.parametrize("is_held_up", [False, True])
def test_a_wait_for_the_reader_is_no_stall(is_held_up):
    worker = mock.Mock(is_held_up=is_held_up, ending=False, sampled_at=0, stopping_s=0, activity=None)
    for now in range(100):
        WorkerState.sample(worker, item=0, activity=1, now=now)
    assert (worker.idle_s == worker.item_s == 0) == is_held_up
