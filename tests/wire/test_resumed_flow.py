"""A striped flow whose connection broke."""

import queue

import numpy as np

from tests.values.samples import rule
from treefold._core.messages import Flow, Peer, Round, Traffic
from treefold._node.striped_round import StripedRound
from treefold._ship.identity import Originals
from treefold._values.encoding import encode
from treefold._wire.pool import Cancelled, Scope, in_background
from treefold._wire.protocol import Chunk, PullStripes


class Recorder:
    def __init__(self):
        self.numbers = queue.SimpleQueue()

    def send(self, message, body=None):
        if isinstance(message, Chunk):
            self.numbers.put(message.number)

    def interrupt(self):
        pass


def test_lost_chunks_are_sent_again_while_the_flow_is_held_back():
    encoded = encode(np.ones(100_000), rule("np.add"), Originals())
    piece = np.empty(encoded.form.nbytes, np.uint8).data
    encoded.write_into(piece)
    # Nobody pulls the odd chunks, so the even ones are held back after two periods.
    flows = [Flow((0, 1), phases, Peer("other")) for phases in (1, 2)]
    plan, scope = Round(1, 32 << 10, 2, 0, 1.5, pieces=[(0, 1)], outbound=flows), Scope()
    striped = StripedRound("job", plan, {(0, 1): piece}, None, scope, Traffic(), None, in_background)

    def pull(first):
        channel = Recorder()

        def serve():
            try:
                striped.serve(channel, PullStripes("job", 1, (0, 1), 1, first))
            except Cancelled:
                return

        in_background(serve)
        return channel.numbers

    try:
        broken = pull(0)
        assert [broken.get(timeout=30) for _ in range(3)] == [0, 2, 4]
        resumed = pull(2)
        assert [resumed.get(timeout=30) for _ in range(2)] == [2, 4]
    finally:
        scope.cancel()
