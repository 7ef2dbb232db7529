"""A stream of stripes keeps little in the network, unless the link is long, and leaves its socket as it found it."""

import contextlib
import socket

import pytest

from treefold._engine.wire.in_flight import _SO_BUF_LOCK, InFlightLimit


@pytest.fixture
def sender():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as near:
        try:
            near.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
        except OSError:
            pytest.skip("needs Linux 5.14")
        with server.accept()[0]:
            near.setblocking(False)
            yield near


def is_limited(sender):
    return bool(sender.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK))


def test_little_is_in_flight_and_afterwards_the_kernel_tunes_the_buffer_again(sender):
    taken = 0
    with InFlightLimit(sender, 64 << 10, 1e-5), contextlib.suppress(BlockingIOError):
        assert is_limited(sender)
        while True:
            taken += sender.send(bytes(1 << 16))
    assert taken < 600_000  # with what the receiver's kernel holds
    assert not is_limited(sender)


def test_it_grows_with_the_rate_and_ends_where_the_system_allows_no_more(sender):
    with InFlightLimit(sender, 64 << 10, 1e-4) as limit:
        assert is_limited(sender)
        limit.sent(1 << 60)
        assert not is_limited(sender)
