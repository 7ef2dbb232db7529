"""A worker that is traced for its lease has no filter, so its tracer learns of a call only once that is cut short."""

import ctypes
import fcntl
import operator
import os
import signal
import socket
import struct
import zlib

import treefold
from tests.checkpoints.test_traced_calls import DATA, beside, x86_only
from tests.faults.test_leases import is_traced, until
from tests.usercode.test_upgrades import start_node  # noqa: F401


def many_messages(call, end, messages):
    """Gives its result, and each message's length and bytes."""
    buffers = [[ctypes.create_string_buffer(part, len(part)) for part in parts] for parts in messages]
    tables = [b"".join(struct.pack("QQ", ctypes.addressof(part), len(part)) for part in parts) for parts in buffers]
    tables = [ctypes.create_string_buffer(each, len(each)) for each in tables]
    headers = b"".join(struct.pack("16xQQ32x", ctypes.addressof(each), len(each) // 16) for each in tables)
    headers = ctypes.create_string_buffer(headers, len(headers))
    count = getattr(ctypes.CDLL(None), call)(end.fileno(), headers, len(messages), 0, None)
    lengths = [length for (length,) in struct.iter_unpack("56xI4x", headers)]
    return count, lengths, b"".join(part.raw for parts in buffers for part in parts)


def by_splice(sink):
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 20)
    os.write(writer, DATA)
    return os.splice(reader, sink.fileno(), 2 * len(DATA))  # It does not wait for the pipe to fill again.


def by_sendmmsg(sink):
    return many_messages("sendmmsg", sink, [[DATA[:7]], [DATA[7:400_000], DATA[400_000:600_000]], [DATA[600_000:]]])[:2]


def sent(send, number):
    def take():
        sink.close()
        got.extend(part := source.recv(50_000))
        return part or not source.send(b"%d" % zlib.crc32(got))

    (source, sink), got = socket.socketpair(), bytearray()
    with source, sink, beside(take, number):
        result = send(sink)
        sink.shutdown(socket.SHUT_WR)
        return result, int(sink.recv(20))


def received(number):
    (source, sink), parts = socket.socketpair(type=socket.SOCK_DGRAM), iter([b"%d" % each for each in range(10)])
    with source, sink, beside(lambda: (part := next(parts, b"")) and sink.send(part), number):
        result = many_messages("recvmmsg", source, [[b"-"]] * 10)
        return result, source.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


@x86_only
def test_an_ignored_signal_cuts_short_no_splice_and_no_batch_of_messages(start_node, tmp_path):  # noqa: F811
    def fn(_):
        until(is_traced)
        return [(sent(by_splice, each), sent(by_sendmmsg, each), received(each)) for each in signals]

    signals, checksum = (signal.SIGCHLD, signal.SIGCONT), zlib.crc32(DATA)
    expected = (len(DATA), checksum), ((3, [7, 599_993, 300_000]), checksum), ((10, [1] * 10, b"0123456789"), 0)
    with treefold.Cluster(start_node(tmp_path / "site").address) as cluster:
        assert cluster.map_reduce(fn, operator.add, range(1)) == [expected] * 2
