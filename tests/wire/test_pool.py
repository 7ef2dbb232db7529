"""Dials to one peer take turns, and keep no transfer that has ended."""

import contextlib
import gc
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from treefold._engine.core.messages import Peer
from treefold._engine.wire.pool import MOST_DIALS, Cancelled, Pool, Scope


def use_at_once(connect, users, patience_s):
    """Each keeps its channel until all have one. Returns their exceptions."""
    pool, together = Pool(connect), threading.Barrier(users)

    def use():
        with pool.channel(Peer("node"), patience_s, Scope()):
            together.wait()

    with ThreadPoolExecutor(users) as threads:
        return [future.exception() for future in [threads.submit(use) for _ in range(users)]]


def test_a_flood_gets_its_channels_a_few_handshakes_at_a_time():
    dialling, counts = [], []

    def connect(peer, timeout_s):
        dialling.append(peer)
        counts.append(len(dialling))
        threading.Event().wait(0.02)
        dialling.pop()
        return Mock()

    assert use_at_once(connect, 40, 60) == [None] * 40
    assert max(counts) <= MOST_DIALS


def test_waiting_for_a_turn_adds_nothing_to_the_patience_with_a_silent_peer():
    allowed_s = []

    def connect(peer, timeout_s):
        allowed_s.append(timeout_s)
        threading.Event().wait(timeout_s)
        raise TimeoutError

    assert {type(error) for error in use_at_once(connect, 40, 1)} == {TimeoutError}
    assert sum(allowed_s) < 40 / 2


@pytest.mark.parametrize("users", [1, MOST_DIALS + 1])
def test_a_cancelled_transfer_waits_for_no_dial_and_no_turn(users):
    """Its thread holds the job's inputs."""
    scope, dialling, answers, closed = Scope(), threading.Semaphore(0), threading.Event(), threading.Semaphore(0)

    def connect(peer, timeout_s):
        dialling.release()
        answers.wait()
        return Mock(close=closed.release)

    def use():
        with pool.channel(Peer("node"), 600, scope):
            pass

    pool, dials = Pool(connect), min(users, MOST_DIALS)
    with ThreadPoolExecutor(users) as threads:
        try:
            futures = [threads.submit(use) for _ in range(users)]
            assert all(dialling.acquire() for _ in range(dials))
            scope.cancel()
            assert {type(future.exception(60)) for future in futures} == {Cancelled}
        finally:
            answers.set()
    assert all(closed.acquire() for _ in range(dials))


def test_a_failed_dial_keeps_nothing_of_its_caller():
    def use(inputs):
        with contextlib.suppress(TimeoutError), pool.channel(Peer("node"), 600, Scope()):
            pass

    def connect(peer, timeout_s):
        raise TimeoutError

    pool, inputs, is_freed = Pool(connect), threading.Event(), threading.Event()
    weakref.finalize(inputs, is_freed.set)
    gc.disable()
    try:
        use(inputs)
        del inputs
        assert is_freed.wait(60)
    finally:
        gc.enable()


def test_an_idle_channel_keeps_no_buffers():
    with Pool(lambda *_: Mock()).channel(Peer("node"), 60, Scope()) as channel:
        channel.drop_buffers.assert_not_called()
    channel.drop_buffers.assert_called_once()
