"""A piece that is read from its node's memory."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from treefold._engine.node.arena import Arena, Segment
from treefold._engine.node.job_transfers import _in_a_row
from treefold._engine.node.loans import lend_piece
from treefold._engine.wire.lending import borrow
from treefold._engine.wire.protocol import Borrowed, Done, PullPiece
from treefold._system.threads import Threads

REQUEST = PullPiece("job", (0, 2), may_borrow=True)


class Channel:
    def __init__(self, *replies, is_on_loopback=True):
        self.sent, self._replies, self.is_on_loopback = [], [*replies], lambda: is_on_loopback
        self.send = self.sent.append

    def receive(self):
        if not self._replies:
            raise ConnectionResetError
        return self._replies.pop()


@pytest.fixture
def piece():
    with Threads(1, "chores") as chores:
        memory = Arena(2, 1, chores, on_disk=False, pooled=True)
        parts = [Segment(memoryview(bytearray(64))), memory.allocate(300_001), memory.allocate(70_003)]
        for number, part in enumerate(parts):
            part.view[:] = np.random.default_rng(number).bytes(len(part.view))
        channel = Channel(Borrowed(True))
        assert lend_piece(channel, REQUEST, parts, 7, memory)
        yield parts, memory, channel.sent[0]


def test_it_has_the_bytes_that_would_have_been_sent(piece):
    parts, _, lent = piece
    assert borrow(Channel(Done()), lent, out := memoryview(bytearray(lent.total)))
    assert out == b"".join(_in_a_row(parts))


def test_the_bytes_do_not_count_unless_the_node_confirms_that_it_has_kept_them(piece):
    with pytest.raises(ConnectionResetError):
        borrow(Channel(), lent := piece[2], memoryview(bytearray(lent.total)))


@pytest.mark.parametrize("change", [{"name": "treefold-of-another-machine"}, {"fd": 1 << 20}])
def test_another_file_under_the_same_numbers_is_not_opened(piece, change, monkeypatch):
    lent = replace(piece[2], files=[replace(piece[2].files[0], **change)])
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", lambda *_: pytest.fail("it was opened"))
        assert borrow(channel := Channel(), lent, memoryview(bytearray(lent.total))) is None
    assert channel.sent == [Borrowed(False)]


def test_nothing_is_offered_over_a_network(piece):
    assert not lend_piece(channel := Channel(is_on_loopback=False), REQUEST, piece[0], 7, piece[1])
    assert not channel.sent
