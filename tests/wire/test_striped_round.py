"""Nodes' parts in a striped round and the driver's, on real connections in one process."""

import contextlib
import functools
import itertools
import os
import queue
import random
import socket

import numpy as np
import pytest

import treefold
from tests.values.samples import rule
from treefold._driver.collector import Collector
from treefold._engine.core.job.reduction import CollectRoot
from treefold._engine.core.job.rounds import plan_round
from treefold._engine.core.messages import DRIVER, Peer, Round, Traffic
from treefold._engine.node.striped_round import StripedRound, _spread_out
from treefold._engine.partials.encoding import decode, encode
from treefold._engine.partials.stripes import Stripes
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.frames import Cipher
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.pool import Cancelled, Pool, Scope, in_background
from treefold._engine.wire.protocol import StripeFrame
from treefold._engine.wire.streams import answer_requests
from treefold._shipping.pack.identity import Originals

SHAPE, CHUNK_BYTES = (1000, 1001), 32 << 10


def dense(item):
    return np.random.default_rng(item).standard_normal(SHAPE, "f4")


def window(item):
    return treefold.Window(dense(item)[:300, :400], (17 * item, 13 * item), SHAPE)


def strip(item):
    """Every fifth is dense, and its -0.0 has to meet the zeros that the others do not send."""
    if item % 5 == 4:
        return -0.0 * np.abs(dense(item))
    return treefold.Window(dense(item)[: 40 * (item % 7)], (19 * item, 0), SHAPE)


def some_absent(item):
    return None if item in (2, 3, 4, 9) else -0.0 * np.abs(dense(item)) if item % 2 else dense(item)


def only_one_present(item):
    return -0.0 * np.abs(dense(item)) if item == 5 else None


class Breaking(Channel):
    """It loses a frame, and the connection with it, whenever `breaks` says so."""

    def send(self, message, body=None):
        if isinstance(message, StripeFrame) and next(self.breaks):
            raise ConnectionResetError
        super().send(message, body)


class Network:
    def __init__(self, stack, breaks):
        self.rounds, self._breaks = {}, breaks
        self._listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._ports = queue.SimpleQueue()
        self._ports.put(self._listener.getsockname())
        self.pool = stack.enter_context(contextlib.closing(Pool(self._connect)))

    def _connect(self, peer, *_):
        address = self._ports.get()  # so that each dial accepts its own connection
        near, far = socket.create_connection(address), self._listener.accept()[0]
        self._ports.put(address)
        there, back = os.urandom(32), os.urandom(32)
        served = Breaking(Connection(far, Cipher(back), Cipher(there)))
        served.breaks = self._breaks
        in_background(answer_requests, served, self.rounds[peer.id].serve)
        return Channel(Connection(near, Cipher(there), Cipher(back)))


def stored(value):
    encoded = encode(value, rule("treefold.add"), Originals())
    encoded.write_into(piece := np.zeros(encoded.form.nbytes, np.uint8).data)
    return encoded.form, piece


def run_round(fn, count, nodes, period, buffer_bytes, breaks):
    """The sum, and each node's traffic."""
    holders = {(item, item + 1): f"node{random.Random(item).randrange(nodes)}" for item in range(count)}
    pieces = {span: stored(value) for span in holders if (value := fn(span[0])) is not None}
    forms = {span: form for span, (form, _) in pieces.items()}
    new_part = functools.partial(Round, 1, CHUNK_BYTES, period, [], 30.0, buffer_bytes=buffer_bytes)
    parts = plan_round((0, count), holders, new_part, lambda _, source: Peer(source), {}, forms)
    outcome, to_start, scope, traffic = queue.SimpleQueue(), [], Scope(), {node: Traffic() for node in parts}
    stripes = {span: Stripes(piece, parts[DRIVER].chunk_bytes) for span, (_, piece) in pieces.items()}
    with contextlib.ExitStack() as stack:
        network = Network(stack, breaks)
        stack.callback(scope.cancel)
        for node in parts.keys() - {DRIVER}:
            parts[node].participant = node
            callbacks = lambda _, error: outcome.put(error), lambda *work: to_start.append(work)
            network.rounds[node] = StripedRound(
                "job", parts[node], stripes.get, network.pool, scope, traffic[node], *callbacks
            )
        for work in to_start:
            in_background(*work)
        collector = Collector(
            "job", network.pool, lambda _, root, __: outcome.put(root), lambda *why: outcome.put(why), outcome.put
        )
        stack.callback(collector.close)
        collector.collect(CollectRoot((0, count), parts[DRIVER], next(iter(forms.values())), {}, []), b"")
        root = outcome.get(timeout=60)
    assert isinstance(root, memoryview), root
    return np.asarray(decode(root, Originals())), traffic


def assert_right(total, fn, count):
    assert total.tobytes() == np.asarray(treefold.serial_map_reduce(fn, treefold.add, range(count))).tobytes()


@pytest.mark.parametrize("buffer_bytes", [1, 64 << 20])
@pytest.mark.parametrize(("count", "nodes", "period"), [(10, 1, 4), (26, 7, 32), (37, 20, 8)])
@pytest.mark.parametrize("fn", [dense, window, strip, some_absent, only_one_present])
def test_scattered_pieces_give_the_trees_bits_with_any_room(fn, count, nodes, period, buffer_bytes):
    total, _ = run_round(fn, count, nodes, period, buffer_bytes, itertools.repeat(False))
    assert_right(total, fn, count)


@pytest.mark.parametrize("fn", [dense, window, strip])
def test_lost_frames_are_sent_again_while_other_streams_wait_for_them(fn):
    total, _ = run_round(fn, 26, 7, 8, 64 << 20, itertools.cycle([False] * 22 + [True]))
    assert_right(total, fn, 26)


@pytest.mark.parametrize("count", [1, 2, 64, 383, 1000])
def test_each_chunk_travels_once_and_a_strip_is_spread_over_the_round(count):
    order = _spread_out(count)
    assert sorted(order) == list(range(count))
    in_first_half = sum(chunk < count // 8 for chunk in order[: count // 2])
    assert abs(in_first_half - count / 16) <= 3


def test_blank_chunks_do_not_pass_between_nodes(monkeypatch):
    chunks, send = [], Channel.send

    def counting(channel, message, body=None):
        chunks.extend(getattr(message, "chunks", ()))
        send(channel, message, body)

    def one_row(item):
        return treefold.Window(dense(item)[:1], (item, 0), SHAPE)

    monkeypatch.setattr(Channel, "send", counting)
    total, _ = run_round(one_row, 16, 8, 4, 64 << 20, itertools.repeat(False))
    assert_right(total, one_row, 16)
    to_the_driver = total.nbytes // CHUNK_BYTES + 2
    assert 0 < len(chunks) <= to_the_driver + 16 * 3


def test_a_node_stays_out_of_a_round_that_was_planned_for_another_making_of_its_piece():
    holders = {(1, 2): "first", (0, 1): "second"}
    forms = dict.fromkeys(holders, stored(strip(1))[0])
    new_part = functools.partial(Round, 1, CHUNK_BYTES, 4, [], 30.0)
    parts = plan_round((0, 2), holders, new_part, lambda _, source: Peer(source), {}, forms)
    (part,) = (each for each in parts.values() if not each.inbound)

    def join(value):
        stripes = Stripes(stored(value)[1], part.chunk_bytes)
        StripedRound("job", part, lambda _: stripes, None, Scope(), Traffic(), None, None)

    join(strip(1))
    with pytest.raises(Cancelled):
        join(strip(2))


def test_the_zeros_beside_a_window_do_not_travel():
    _, traffic = run_round(window, 1, 1, 4, 64 << 20, itertools.repeat(False))
    assert sum(each.partials_sent for each in traffic.values()) < 1.25 * 300 * 400 * 4
