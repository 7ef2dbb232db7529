"""A transfer that resumes gives one making of its value, and never the head of one with the tail of another."""

import itertools
import operator
import threading

import pytest

import treefold
from treefold._call.packed_job import PackedJob
from treefold._wire.channel import Channel
from treefold._wire.protocol import Chunk, Later

SIZE = 1_500_000


class Record:
    """It pickles to other bytes each time, and always means the same."""

    def __init__(self, growth):
        self.growth, self.makings = growth, itertools.count()

    def __reduce__(self):
        making = next(self.makings)
        return bytes, (bytes([making % 250]) * (SIZE + self.growth * (making % 7)),)


@pytest.mark.parametrize("growth", [0, 100], ids=["the same length", "another length"])
def test_a_page_that_is_pickled_anew_after_a_break_starts_again(growth, monkeypatch):
    breaks = []

    def page(packed, number, real=PackedJob.page):
        packed.inputs.pages._kept.clear()  # as in a long list
        return real(packed, number)

    def send(channel, message, body=None, real=Channel.send):
        if isinstance(message, Chunk) and message.total >= SIZE and message.offset > SIZE // 2 and len(breaks) < 2:
            breaks.append(message)
            raise ConnectionResetError
        real(channel, message, body)

    monkeypatch.setattr(PackedJob, "page", page)
    monkeypatch.setattr(Channel, "send", send)
    with treefold.Cluster.local(1, 1) as cluster:
        records = [Record(growth) for _ in range(3)]
        assert cluster.map_reduce(lambda data: [len(set(data))], operator.add, records, timeout=60) == [1, 1, 1]
    assert len(breaks) == 2


def test_a_driver_that_is_slow_to_make_a_page_says_that_it_is_alive(monkeypatch):
    said_later = threading.Event()

    def page(packed, number, real=PackedJob.page):
        assert said_later.wait(30)
        return real(packed, number)

    def send(channel, message, body=None, real=Channel.send):
        if isinstance(message, Later):
            said_later.set()
        real(channel, message, body)

    monkeypatch.setattr(PackedJob, "page", page)
    monkeypatch.setattr(Channel, "send", send)
    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(len, operator.add, [bytes(SIZE), bytes(SIZE + 1)], timeout=60) == 2 * SIZE + 1
