"""A node turns away whatever is not a driver with the key, and a job that is running does not notice."""

import contextlib
import operator
import pickle
import random
import socket
import ssl

import msgspec
import pytest

from tests.memory.gauge import WatchedNode, wait_until
from tests.sharing.gates import Gates
from tests.wire.test_frames import flipped, header
from treefold._engine.core.messages import Ping
from treefold._engine.wire.addresses import split_address
from treefold._engine.wire.frames import HEADER_BYTES, TAG_BYTES, MessageReader
from treefold._engine.wire.handshake import credentials, dial
from treefold._engine.wire.protocol import Busy, PullPiece

either_role = pytest.mark.parametrize("role", ["control", "pull"])


class Tripwire:
    """Unpickling it creates a file."""

    def __init__(self, path):
        self.path = path

    def __reduce__(self):
        return open, (str(self.path), "w")


@pytest.fixture
def node(tmp_path):
    """It has a job in progress, which has to finish undisturbed after the test."""
    gates = Gates(tmp_path)
    with WatchedNode(workers=2) as node:
        job = node.cluster.submit(gates.enter, operator.add, range(6))
        wait_until(gates.arrived)
        yield node
        gates.open_all()
        assert job.result(timeout=100) == 15
        assert [(entry.outcome, entry.items_mapped) for entry in job.report.nodes] == [("ok", 6)]


@pytest.fixture
def tripwire(tmp_path):
    yield pickle.dumps(Tripwire(tmp_path / "unpickled"))
    assert not (tmp_path / "unpickled").exists()


def stranger(node):
    return socket.create_connection(split_address(node.address))


def insider(node, role):
    return dial(node.address, credentials(node.key), role, 100, driver="insider")[0]


def answer_before_hanging_up(connection, data=b"", *, then_close=False):
    """Returns only once the node has closed the connection."""
    answer = b""
    with connection, contextlib.suppress(OSError):
        connection.sendall(data)
        if then_close:
            connection.shutdown(socket.SHUT_WR)
        while more := connection.recv(4096):
            answer += more
    return answer


def answer_to_an_insider(connection, data, **how):
    """Less what a node says unasked when its loop runs late."""
    answer = answer_before_hanging_up(connection.socket, data, **how)
    for message in MessageReader(connection.receiving).feed(answer):
        assert msgspec.msgpack.decode(message, type=Busy)
        answer = answer[HEADER_BYTES + len(message) + TAG_BYTES :]
    return answer


def test_garbage_gets_at_most_a_tls_alert(node, tripwire):
    noise = random.Random(0)
    samples = [tripwire, b"GET / HTTP/1.1\r\n\r\n", header(100, 0), b"\x16\x03\x01\xff\xff" + bytes(70_000)]
    for data in [*samples, *(noise.randbytes(size) for size in (1, 4, 5, 100, 10**6))]:
        assert len(answer_before_hanging_up(stranger(node), data, then_close=True)) <= 7


@pytest.mark.parametrize("key", [None, "another key " * 4], ids=["no key", "wrong key"])
def test_a_client_without_the_key_is_told_nothing_even_if_it_trusts_the_node(node, tripwire, key):
    context = credentials.__wrapped__(key).client if key else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with context.wrap_socket(stranger(node)) as tls, pytest.raises(ssl.SSLError, match="ALERT"):
        tls.recv(1)
    assert answer_before_hanging_up(context.wrap_socket(stranger(node)), tripwire) == b""


def test_clients_that_say_nothing_keep_nobody_out_and_are_dropped(node):
    descriptors = node.descriptors()
    silent = [stranger(node) for _ in range(1200)]
    with node.connect() as newcomer:
        assert len(newcomer.status()[0]["jobs"]) == 1
    assert {answer_before_hanging_up(connection) for connection in silent} == {b""}
    wait_until(lambda: node.descriptors() <= descriptors + 10)


@either_role
def test_oversized_damaged_and_truncated_frames_end_their_own_connection(node, tripwire, role):
    def attempt(make_data, **how):
        connection = insider(node, role)
        return answer_to_an_insider(connection, make_data(connection.sending), **how)

    ping = msgspec.msgpack.encode(Ping([]))
    assert attempt(lambda cipher: header(2**32 - 1, 0)) == b""
    assert attempt(lambda cipher: tripwire) == b""
    assert attempt(lambda cipher: cipher.seal(tripwire)) == b""
    assert attempt(lambda cipher: flipped(cipher.seal(ping), 100)) == b""
    assert attempt(lambda cipher: cipher.seal(ping)[:-1], then_close=True) == b""


@either_role
def test_a_sealed_message_that_does_not_decode_ends_its_own_connection(node, role):
    message = msgspec.msgpack.encode(Ping(["job"]) if role == "control" else PullPiece("job", (0, 1)))
    nested = bytes([message[0] + 1]) + message[1:] + b"\x91" * 10**6  # one more field, of lists in lists
    for data in (message.replace(b"job", b"\xff\xfe\xfd"), message[:-1], message + b"\0", nested, b""):
        connection = insider(node, role)
        assert answer_to_an_insider(connection, connection.sending.seal(data)) == b""
