"""A transfer that resumes gives one making of its value, and never the head of one with the tail of another."""

import contextlib
import itertools
import operator
import random
import threading

import pytest

import treefold
from treefold._engine.core.messages import Peer
from treefold._engine.wire import streams
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.pool import Scope
from treefold._engine.wire.protocol import Chunk, Later, PullPiece
from treefold._shipping.call.packed_job import PackedJob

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


@pytest.mark.parametrize("op", [lambda a, b: max(a, b), operator.add], ids=["whole", "gathered"])
def test_a_result_arrives_although_no_round_brings_more_than_one_chunk(op, monkeypatch):
    offsets = []

    def receive(channel, real=Channel.receive):
        if isinstance(message := real(channel), Chunk) and message.total >= SIZE:
            if vars(channel).setdefault("first", message) is not message:
                raise ConnectionRefusedError
            offsets.append(message.offset)
        return message

    def fn(item):
        return [random.Random(item).randbytes(SIZE)]

    monkeypatch.setattr(Channel, "receive", receive)
    with treefold.Cluster.local(1, 1) as cluster:
        assert cluster.map_reduce(fn, op, range(2), check_op=False, timeout=60) == op(fn(0), fn(1))
        assert cluster.last_report.rounds >= 3
    assert offsets == sorted(offsets)


class Holder:
    """Stands for a pool, and for its channel to a node that has a piece. Only so many messages arrive."""

    def __init__(self, piece, serial, messages=99):
        self.piece, self.serial, self.messages = memoryview(piece), serial, messages

    def channel(self, *_):
        self.sent = []
        return contextlib.nullcontext(self)

    def send(self, message, body=b""):
        if isinstance(message, PullPiece):
            streams.send_value(self, [self.piece], message, int, self.serial)
        elif len(self.sent) < self.messages:
            self.sent.append((message, body))

    def receive(self):
        if not self.sent:
            raise TimeoutError
        message, self.body = self.sent.pop(0)
        self.body_bytes = len(self.body)
        return message

    def read_body(self, place):
        place[:] = self.body
        return place

    def pull(self, begun):
        request = PullPiece("job", (0, 1))
        return streams.pull_value(self, Peer("node"), request, 1, Scope(), streams.new_buffer, begun=begun).value


@pytest.mark.parametrize("chunks", [1, 3], ids=["a part", "all but the end's notice"])
def test_a_later_pull_goes_on_only_with_the_same_making(chunks):
    piece, same, other = random.Random(0).randbytes(SIZE), streams.Begun(), streams.Begun()
    for begun in (same, other):
        with pytest.raises(TimeoutError):
            Holder(piece, 1, chunks).pull(begun)
    assert Holder(piece, 1, messages=3).pull(same) == piece
    with pytest.raises(BadFrame):
        Holder(bytes(SIZE), 2).pull(other)
    assert other.is_stale and not same.is_stale
