"""A worker's memory includes what its forks have copied, and the programs that it has left in the background."""

import multiprocessing
import os
import shlex
import sys
import time

import numpy as np
import pytest

from tests.memory.gauge import MB, WatchedNode, wait_until

HOLD = "import os, sys, time\ngrid = b'x' * 300_000_000\nopen(sys.argv[1] + '/held', 'w').close()\n"
HOLD += "while not os.path.exists(sys.argv[1] + '/go'): time.sleep(0.01)"


def wait_for_go(folder):
    while not (folder / "go").exists():
        time.sleep(0.01)


def in_a_fork(folder):
    def scale():
        np.multiply(gather, 2, out=gather)
        (folder / "held").touch()
        wait_for_go(folder)

    gather = np.ones(150 * MB // 8)
    child = multiprocessing.get_context("fork").Process(target=scale)
    child.start()
    child.join()


def left_to_two_forks(folder):
    gather = np.ones(150 * MB // 8)
    with multiprocessing.get_context("fork").Pool(2):
        gather *= 2
        (folder / "held").touch()
        wait_for_go(folder)


def in_the_background(folder):
    os.system(f"{shlex.join([sys.executable, '-c', HOLD, str(folder)])} &")
    wait_for_go(folder)


@pytest.mark.timeout(60)
@pytest.mark.parametrize("fn", [in_a_fork, left_to_two_forks, in_the_background])
@pytest.mark.parametrize("memory", [2000 * MB, 20_000 * MB], ids=["memory is short", "it is ample"])
def test_the_node_counts_it(fn, memory, tmp_path):
    with WatchedNode(workers=1, memory=memory) as node:
        job = node.cluster.submit(fn, max, [tmp_path])
        wait_until((tmp_path / "held").exists)
        wait_until(lambda: node.status()["memory_used_bytes"] >= 300 * MB)
        (tmp_path / "go").touch()
        assert job.result() is None


def test_a_file_that_a_fork_has_mapped_does_not_count(tmp_path):
    def fill():
        traces = np.memmap(tmp_path / "traces", np.uint8, "w+", shape=300 * MB)
        traces[:] = 1
        time.sleep(1)

    def fn(_):
        (child := multiprocessing.get_context("fork").Process(target=fill)).start()
        child.join()
        return child.exitcode

    with WatchedNode(workers=1, memory=280 * MB) as node:
        assert node.cluster.map_reduce(fn, max, [0]) == 0


def test_a_program_that_is_starting_is_not_charged_for_the_workers_pages(tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")

    def fn(_):
        wavefield = np.ones(300 * MB // 8)
        (tmp_path / "held").touch()
        # Until the pipe opens, the child has the worker's own address space.
        opening = os.POSIX_SPAWN_OPEN, 0, pipe, os.O_RDONLY, 0
        os.waitpid(os.posix_spawnp("true", ["true"], os.environ.copy(), file_actions=[opening]), 0)
        return wavefield[0]

    with WatchedNode(workers=1, memory=550 * MB) as node:
        job = node.cluster.submit(fn, max, [0])
        wait_until((tmp_path / "held").exists)
        time.sleep(1)  # A shorter wait could only hide the fault.
        with open(pipe, "r+b", buffering=0):
            assert job.result() == 1
        assert job.report.nodes[0].peak_memory_bytes < 550 * MB
