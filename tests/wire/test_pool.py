"""Dials to one peer take turns."""

import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

from treefold._core.messages import Peer
from treefold._wire.pool import MOST_DIALS, Pool, Scope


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
