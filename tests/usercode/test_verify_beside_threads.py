"""The items of `verify=` have the caller's threads, locks and memory, and leave other threads' work alone."""

import contextlib
import functools
import importlib
import mmap
import operator
import os
import sqlite3
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.answers.test_imap import wait_until

PRODUCTS = """
import faulthandler, operator, threading, numpy as np, treefold
matrix, done = np.ones((800, 800)), threading.Event()
def multiply():
    while not done.is_set():
        matrix @ matrix
with treefold.Cluster.local(1, 1) as cluster:
    faulthandler.dump_traceback_later(60, exit=True)
    (other := threading.Thread(target=multiply, daemon=True)).start()
    for _ in range(5):
        assert cluster.map_reduce(abs, operator.add, range(8), verify=2) == 28
    done.set()
    other.join()
"""
POOL_AND_LOOP = """
    import asyncio, threading
    from concurrent.futures import ThreadPoolExecutor
    pool = ThreadPoolExecutor(1)

    def read(i):
        loop = asyncio.new_event_loop()
        (thread := threading.Thread(target=loop.run_forever)).start()
        value = pool.submit(abs, i).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
        return value
"""


def test_another_thread_is_multiplying_matrices(tmp_path):
    variables = os.environ | {"OPENBLAS_NUM_THREADS": "2"}
    subprocess.check_call([sys.executable, "-c", PRODUCTS], cwd=tmp_path, env=variables)


def test_an_item_needs_the_callers_pool_beside_an_event_loop(one_worker, write_module):
    write_module("pool_and_loop.py", POOL_AND_LOOP)
    module = importlib.import_module("pool_and_loop")
    with module.pool:
        assert module.read(-3) == one_worker.map_reduce(module.read, max, [-3, 2], verify=2, timeout=40)


def test_items_write_to_a_database_that_the_caller_has_open(one_worker, tmp_path):
    def pick(shot):
        with contextlib.closing(sqlite3.connect(tmp_path / "db", timeout=600)) as own, own:
            own.execute("insert or replace into picks values(?)", [shot])
        return shot

    with contextlib.closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("pragma journal_mode=wal; create table picks(shot primary key)")
        assert one_worker.map_reduce(pick, operator.add, range(8), verify=2, timeout=40) == 28


def test_scratch_space_in_shared_memory_is_as_it_was(one_worker):
    work = np.frombuffer(mmap.mmap(-1, 24))
    assert one_worker.map_reduce(lambda i: work.fill(i) or work.sum(), max, [1, 2], scratch=[work], verify=2) == 6
    assert not work.any()


def test_two_threads_verify_with_one_scratch_array(one_worker):
    def shoot(shot):
        work[:] = shot
        time.sleep(0.05)  # The other thread gets its chance.
        return work[0]

    def call(first):
        return one_worker.map_reduce(shoot, operator.add, range(first, first + 4), scratch=[work], verify=4)

    work = np.zeros(3)
    with ThreadPoolExecutor(2) as pool:
        assert [*pool.map(call, [0, 10])] == [6, 46]


@pytest.mark.parametrize("scratch", ["nothing", "the survey", "everything"])
@pytest.mark.parametrize("other", ["thread", "timer", "callback", "progress"])
def test_only_the_items_own_changes_are_taken_back(one_worker, tmp_path, other, scratch):
    begun, done = tmp_path / "begun", tmp_path / "done"

    class Survey:
        model = functools.cached_property(lambda _: np.ones(2))
        images = functools.cached_property(lambda _: {})

        def migrate(self, shot):
            begun.touch()
            wait_until(done.exists)
            return self.model[0] * shot

    def file_a_result(*_):
        wait_until(begun.exists)
        if not done.exists():
            survey.images[0], survey.lines[0], survey.total[0] = 1, 2, 3
            done.touch()

    survey = Survey()
    survey.lines, survey.total = {}, np.zeros(1)
    if other == "callback":
        one_worker.submit(lambda _: wait_until(begun.exists), max, [0]).add_done_callback(file_a_result)
    elif other == "progress":
        one_worker.submit(abs, max, [0], progress=file_a_result)
    else:
        (threading.Timer(0.2, file_a_result) if other == "timer" else threading.Thread(target=file_a_result)).start()
    listed = {"nothing": [], "the survey": [survey], "everything": True}[scratch]
    assert one_worker.map_reduce(survey.migrate, operator.add, range(4), verify=2, scratch=listed) == 6
    assert (survey.images, survey.lines, survey.total[0]) == ({0: 1}, {0: 2}, 3)
    assert "model" not in vars(survey)
