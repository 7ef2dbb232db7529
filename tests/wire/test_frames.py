"""The frame parsers give back what was sent or raise `BadFrame`, however the bytes are cut or damaged."""

import contextlib
import queue
import socket
import struct
import zlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from treefold import NotSerializable
from treefold._engine.wire.channel import WAKE_BYTES, Channel
from treefold._engine.wire.frames import MOST_BODY_BYTES, MOST_MESSAGE_BYTES, BadFrame, Cipher, MessageReader
from treefold._engine.wire.handshake import Connection
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import Chunk

KEY = bytes(range(32))
MESSAGES = [b"first", b"", b"x" * 70, b"last"]
BODY = bytes(range(40))

seeded = settings(max_examples=500, derandomize=True, deadline=None, database=None)


def frames(messages, key=KEY):
    cipher = Cipher(key)
    return [cipher.seal(message) for message in messages]


def parse(*pieces):
    """The messages, and whether the stream was then refused."""
    reader, messages = MessageReader(Cipher(KEY)), []
    try:
        for piece in pieces:
            for message in reader.feed(piece):
                messages.append(message)
    except BadFrame:
        return messages, True
    return messages, False


def whole_frames_in(nbytes):
    return [message for count, message in enumerate(MESSAGES, 1) if len(b"".join(frames(MESSAGES)[:count])) <= nbytes]


def flipped(data, bit):
    return (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def header(message_bytes, body_bytes):
    lengths = struct.pack("!II", message_bytes, body_bytes)
    return lengths + struct.pack("!I", zlib.crc32(lengths))


STREAM = b"".join(frames(MESSAGES))
CHUNK = bytes(Cipher(KEY).seal(msgspec.msgpack.encode(Chunk(7)), memoryview(BODY)))


def test_every_pair_of_split_points_gives_the_same_messages():
    for one in range(len(STREAM) + 1):
        for two in range(one, len(STREAM) + 1):
            assert parse(STREAM[:one], STREAM[one:two], STREAM[two:]) == (MESSAGES, False)


def test_a_truncated_stream_gives_only_its_whole_frames():
    for end in range(len(STREAM)):
        assert parse(STREAM[:end]) == (whole_frames_in(end), False)


def test_any_flipped_bit_is_refused_at_its_own_frame_at_every_split_point():
    for bit in range(8 * len(STREAM)):
        damaged, expected = flipped(STREAM, bit), (whole_frames_in(bit // 8), True)
        for split in range(len(STREAM)):
            assert parse(damaged[:split], damaged[split:]) == expected


@seeded
@given(st.lists(st.binary(max_size=300), max_size=5), st.data())
def test_a_spliced_stream_never_gives_a_message_that_was_not_sent(messages, data):
    stream = bytearray(b"".join(frames(messages)))
    places = st.integers(0, len(stream))
    stream[data.draw(places) : data.draw(places)] = data.draw(st.binary(max_size=40))
    step = data.draw(st.integers(1, 50))
    parsed, _ = parse(*(bytes(stream[at : at + step]) for at in range(0, len(stream), step)))
    assert parsed == messages[: len(parsed)]


@pytest.mark.parametrize("order", [(0, 0), (0, 2), (0, 2, 1)], ids=["replayed", "dropped", "reordered"])
def test_a_frame_out_of_turn_is_refused(order):
    assert parse(*(frames(MESSAGES)[index] for index in order)) == (MESSAGES[:1], True)


def test_a_frame_of_another_connection_is_refused():
    assert parse(*frames(MESSAGES, key=bytes(32))) == ([], True)


@pytest.mark.parametrize("sizes", [(MOST_MESSAGE_BYTES + 1, 0), (0, MOST_BODY_BYTES + 1), (2**32 - 1, 2**32 - 1)])
def test_an_oversized_frame_is_refused_on_its_header_alone(sizes):
    assert parse(header(*sizes)) == ([], True)
    with pytest.raises(BadFrame, match="over the limit"):
        receive(header(*sizes), bytearray())


def test_an_oversized_frame_is_not_sealed_and_the_next_one_still_opens():
    cipher = Cipher(KEY)
    for message, body in (bytes(MOST_MESSAGE_BYTES + 1), None), (b"", memoryview(bytes(MOST_BODY_BYTES + 1))):
        with pytest.raises(NotSerializable, match="over the limit"):
            cipher.seal(message, body)
    assert parse(cipher.seal(b"next")) == ([b"next"], False)


@pytest.mark.parametrize("body_bytes", [0, 50_000], ids=["many records", "many bytes"])
def test_both_ends_change_the_key_before_its_limit(monkeypatch, body_bytes):
    def exchange(sender_limit, receiver_limit):
        sender, receiver, body = Cipher(KEY), Cipher(KEY), memoryview(bytes([7]) * body_bytes)
        for _ in range(3 if body_bytes else 12):
            monkeypatch.setattr("treefold._engine.wire.frames.KEY_BYTES", sender_limit)
            frame = memoryview(sender.seal(b"hello", body))
            monkeypatch.setattr("treefold._engine.wire.frames.KEY_BYTES", receiver_limit)
            assert receiver.open(frame[:12], frame[12:33]) == b"hello"
            if body:
                receiver.open_into(frame[:12], frame[33:], out := memoryview(bytearray(body_bytes)))
                assert out == body

    exchange(70_000, 70_000)
    with pytest.raises(BadFrame):
        exchange(70_000, 1 << 36)


def receive(data, out):
    """Through a bulk connection that closes after `data`."""
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:
        receiver, _ = server.accept()
        sender.sendall(data)
    with contextlib.closing(Channel(Connection(receiver, Cipher(KEY), Cipher(KEY)))) as channel:
        message = channel.receive()
        channel.read_body(memoryview(out))
    return message


def test_a_chunk_arrives_whole_or_leaves_nothing_in_its_place():
    out = bytearray(len(BODY))
    damaged = [flipped(CHUNK, bit) for bit in range(8 * len(CHUNK))]
    for data in [*damaged, *(CHUNK[:end] for end in range(len(CHUNK)))]:
        with pytest.raises(ConnectionError):
            receive(data, out)
        assert not any(out)
    assert (receive(CHUNK, out), out) == (Chunk(7), BODY)


@pytest.mark.parametrize("held_back", [1, WAKE_BYTES - 1, WAKE_BYTES + 1, 3 * WAKE_BYTES])
def test_the_end_of_a_large_frame_and_a_small_one_after_it_wake_the_reader(held_back):
    cipher, body = Cipher(KEY), memoryview(bytes(range(256)) * (WAKE_BYTES // 64))
    large = bytes(cipher.seal(msgspec.msgpack.encode(Chunk(7)), body))
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as sender:
        channel, came = Channel(Connection(server.accept()[0], Cipher(KEY), Cipher(KEY))), queue.SimpleQueue()

        def read():  # with no timeout, which would wake it too
            came.put((channel.receive(), channel.read_body(memoryview(bytearray(len(body))))))
            came.put(channel.receive())

        with contextlib.closing(channel):
            in_background(read)
            sender.sendall(large[:-held_back])
            sender.sendall(large[-held_back:])
            assert came.get(timeout=60) == (Chunk(7), body)
            sender.sendall(cipher.seal(msgspec.msgpack.encode(Chunk(8))))
            assert came.get(timeout=60) == Chunk(8)
