"""A program runs in a watched worker as it would in any other."""

import contextlib
import ctypes
import operator
import os
import platform
import select
import signal
import socket
import subprocess
import tempfile
import threading
import time
import zlib

import pytest

x86_only = pytest.mark.skipif(platform.machine() != "x86_64", reason="the tracer goes on with calls only there")
DATA = b"".join(b"%09d" % each for each in range(100_000))
PARTS = [DATA[:7], DATA[7:400_000], b"", DATA[400_000:]]


@contextlib.contextmanager
def beside(step, number=signal.SIGCHLD):
    """Another process takes steps until one is false, and signals this one after each."""
    worker, before = os.getpid(), signal.signal(signal.SIGHUP, signal.SIG_IGN)
    if not (child := os.fork()):
        while step():
            os.kill(worker, number)
            time.sleep(0.005)
        os._exit(0)
    try:
        yield
    except BaseException:
        os.kill(child, signal.SIGKILL)
        raise
    finally:
        os.waitpid(child, 0)
        signal.signal(signal.SIGHUP, before)


def by_sendfile(sink):
    with tempfile.TemporaryFile(buffering=0) as file:
        return os.sendfile(sink.fileno(), file.fileno(), 0, file.write(DATA))


@x86_only
@pytest.mark.parametrize("number", [signal.SIGCHLD, signal.SIGHUP, signal.SIGCONT])
@pytest.mark.parametrize(
    "send", [lambda sink: os.writev(sink.fileno(), PARTS), lambda sink: sink.sendmsg(PARTS), by_sendfile]
)
def test_an_ignored_signal_cuts_no_sending_short(cluster, tmp_path, send, number):
    def fn(_):
        def take():
            sink.close()
            got.extend(part := source.recv(50_000))
            return part or not source.send(b"%d" % zlib.crc32(got))

        (source, sink), got = socket.socketpair(), bytearray()
        with source, sink, beside(take, number):
            sent = send(sink)
            sink.shutdown(socket.SHUT_WR)
            return {(sent, int(sink.recv(20)))}

    assert cluster.map_reduce(fn, operator.or_, range(2), checkpoint=tmp_path) == {(len(DATA), zlib.crc32(DATA))}


def over_tcp():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


@x86_only
@pytest.mark.parametrize("pair", [socket.socketpair, over_tcp])
@pytest.mark.parametrize("method", ["recv", "recvmsg", "ancillary"])
def test_an_ignored_signal_cuts_no_receiving_short(cluster, tmp_path, pair, method):
    def fn(_):
        (source, sink), parts = pair(), (DATA[at : at + 90] for at in range(0, 900, 90))
        with source, sink, beside(lambda: sink.send(next(parts, b""))):
            if method == "recv":
                return {source.recv(900, socket.MSG_WAITALL)}
            return {source.recvmsg(900, 64 * (method == "ancillary"), socket.MSG_WAITALL)[0]}

    assert cluster.map_reduce(fn, operator.or_, range(2), checkpoint=tmp_path) == {DATA[:900]}


@x86_only
@pytest.mark.parametrize("files", [[], [1]])
def test_a_sigcont_cuts_short_no_message_that_may_bring_files(cluster, tmp_path, files):
    def fn(_):
        def send():
            part = next(parts, b"")
            return socket.send_fds(sink, [part], files) if part == DATA[810:900] else sink.send(part)

        (source, sink), parts = socket.socketpair(), (DATA[at : at + 90] for at in range(0, 900, 90))
        with source, sink, beside(send, signal.SIGCONT):
            buffers = bytearray(200), bytearray(700)
            nbytes, ancillary, *_ = source.recvmsg_into(buffers, 64, socket.MSG_WAITALL)
        for *_, numbers in ancillary:
            os.close(memoryview(numbers).cast("i")[0])
        return {(nbytes, b"".join(buffers), len(ancillary))}

    assert cluster.map_reduce(fn, operator.or_, range(2), checkpoint=tmp_path) == {(900, DATA[:900], len(files))}


@x86_only
def test_nor_does_an_ignored_signal_that_has_waited_for_a_sigcont(cluster, tmp_path):
    def fn(_):
        def send():
            for number in (signal.SIGWINCH, signal.SIGCONT):  # The higher is delivered last.
                ctypes.CDLL(None).tgkill(*thread, number)
            return sink.send(next(parts, b""))

        thread = os.getpid(), threading.get_native_id()
        (source, sink), parts = socket.socketpair(), (DATA[at : at + 9] for at in range(0, 900, 9))
        with source, sink, beside(send):
            return {source.recv(900, socket.MSG_WAITALL)}

    assert cluster.map_reduce(fn, operator.or_, range(2), checkpoint=tmp_path) == {DATA[:900]}


@x86_only
@pytest.mark.parametrize("is_handled", [False, True])
def test_only_a_handled_signal_ends_a_wait_before_its_time(cluster, tmp_path, is_handled):
    def fn(_):
        source, sink = socket.socketpair()
        before = signal.signal(signal.SIGWINCH, (lambda *_: None) if is_handled else signal.SIG_DFL)
        signalling = beside(lambda: not select.select([source], [], [], 0)[0], signal.SIGWINCH)
        with source, sink, select.epoll() as poll, signalling:
            events = ctypes.create_string_buffer(64)
            result = ctypes.CDLL(None).epoll_wait(poll.fileno(), events, 1, -1 if is_handled else 200)
            sink.send(b"stop")
        signal.signal(signal.SIGWINCH, before)
        return {(result, *signal.pthread_sigmask(signal.SIG_BLOCK, []))}

    assert cluster.map_reduce(fn, operator.or_, range(2), checkpoint=tmp_path) == {(-1 if is_handled else 0,)}


def test_a_program_that_was_built_with_a_sanitizer_runs(cluster, tmp_path):
    solver, source = tmp_path / "solver", '#include <stdio.h>\nint main() { puts("3"); }'
    if subprocess.run(["cc", "-fsanitize=address", "-xc", "-", "-o", solver], input=source, text=True).returncode:
        pytest.skip("needs AddressSanitizer")
    saved = tmp_path / "saved"
    assert (
        cluster.map_reduce(lambda _: int(subprocess.check_output(solver)), operator.add, range(4), checkpoint=saved)
        == 12
    )
