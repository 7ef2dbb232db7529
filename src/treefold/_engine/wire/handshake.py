"""Both ends prove the cluster key in mutual TLS 1.3, and agree inside it on the keys for the frames that follow."""

import contextlib
import functools
import os
import socket
import ssl
import struct
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Literal, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from treefold._engine.core.timings import HANDSHAKE_S
from treefold._engine.wire.account_keys import Identity, identity_in
from treefold._engine.wire.addresses import split_address
from treefold._engine.wire.certificates import context, named, stretched, unsigned
from treefold._engine.wire.frames import HEADER_BYTES, MOST_MESSAGE_BYTES, BadFrame, Cipher, decode, read_header
from treefold._engine.wire.keys import bare_key
from treefold._engine.wire.protocol import VERSION, Forwarded, Hello, Welcome

FORWARDING_ROUND_TRIPS = 4  # TCP, TLS, the greetings, and the answer
RESEND_US = (20_000, 10_000)
"""A lost packet with none behind it waits for TCP's timer, which is otherwise 200 ms or more.

A kernel that ticks 100 times a second takes only the first of these.
"""
_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US = 45, 46
_PREFIX = struct.Struct("!II")
Greeting = TypeVar("Greeting", Hello, Welcome)


class OtherVersion(ConnectionError):
    """The peer holds the key but speaks another version of the protocol."""


class NotForwarded(ConnectionError):
    """A head has not led to the node, which says nothing of that node."""


@dataclass(frozen=True)
class Credentials:
    client: ssl.SSLContext
    server: ssl.SSLContext
    identity: Identity | None
    """In a group's cluster, whoever dials proves this first."""


@dataclass(frozen=True)
class Connection:
    socket: socket.socket
    sending: Cipher
    receiving: Cipher
    unseen_round_trip_s: float = 0.0


@functools.lru_cache(maxsize=8)
def credentials(key: str) -> Credentials:
    """Everyone who holds the key derives the same certificate, and trusts no other."""
    identity = identity_in(key := bare_key(key))
    seed = stretched(identity.shared_key if identity else key, b"treefold cluster key")
    private, name = Ed25519PrivateKey.from_private_bytes(seed), named("treefold")
    own = unsigned(name, name, private).sign(private, None)
    return Credentials(
        context(private, own, own, is_server=False), context(private, own, own, is_server=True), identity
    )


def dial(
    address: str,
    keys: Credentials,
    role: Literal["control", "pull", "serve"],
    timeout_s: float,
    driver: str = "",
    owner: str = "",
    folders: Sequence[bytes] = (),
    greeting_s: float = 0.0,
    gateway: str = "",
) -> tuple[Connection, Welcome]:
    """Once the peer's kernel has accepted, the time-out is `greeting_s` if that is longer."""
    hello = Hello(os.urandom(32), role, driver, owner, [*folders])
    began = time.monotonic()
    plain = _connect_through(gateway, address, keys, timeout_s) if gateway else connect(address, timeout_s)
    hello.unseen_round_trip_s = (time.monotonic() - began) / FORWARDING_ROUND_TRIPS if gateway else 0.0
    return _greet(plain, keys, hello, max(timeout_s, greeting_s))


def connect(address: str, timeout_s: float) -> socket.socket:
    return _tune(socket.create_connection(split_address(address), timeout_s))


def _greet(plain: socket.socket, keys: Credentials, hello: Hello, timeout_s: float) -> tuple[Connection, Welcome]:
    plain.settimeout(timeout_s)
    if keys.identity:
        (plain := keys.identity.prove(plain)).settimeout(timeout_s)
    with plain, keys.client.wrap_socket(plain) as tls:
        _send(tls, hello)
        welcome = _receive(tls, Welcome)
        return _leave_tls(tls, hello.secret, welcome.secret), welcome


def _connect_through(gateway: str, address: str, keys: Credentials, timeout_s: float) -> socket.socket:
    hello = Hello(os.urandom(32), "forward", target=address)
    with contextlib.ExitStack() as undo:
        try:
            head, _ = _greet(connect(gateway, timeout_s), keys, hello, HANDSHAKE_S)
            undo.enter_context(head.socket).settimeout(HANDSHAKE_S)
            with head.socket.makefile("rb") as stream:  # The target says nothing before it is greeted.
                if len(header := stream.read(HEADER_BYTES)) < HEADER_BYTES:
                    raise BadFrame("the connection ended before its answer")
                answer = head.receiving.open(header, stream.read(read_header(header)[0]))
            outcome = decode(msgspec.msgpack.Decoder(Forwarded), answer)
        except OSError as error:
            outcome = Forwarded(str(error))
        if outcome.error:
            kind = ConnectionRefusedError if outcome.is_refused else NotForwarded
            raise kind(f"through the head at {gateway}: {outcome.error}")
        undo.pop_all()
    return head.socket


def answer(
    plain: socket.socket, keys: Credentials, greet: Callable[[Hello, bytes], Welcome]
) -> tuple[Connection, Hello]:
    plain.settimeout(HANDSHAKE_S)
    with plain, keys.server.wrap_socket(_tune(plain), server_side=True) as tls:
        try:
            hello = _receive(tls, Hello)
        except OtherVersion:
            tls.sendall(_PREFIX.pack(VERSION, 0))
            raise
        welcome = greet(hello, os.urandom(32))
        _send(tls, welcome)
        connection = _leave_tls(tls, welcome.secret, hello.secret)
        return replace(connection, unseen_round_trip_s=hello.unseen_round_trip_s), hello


def _tune(plain: socket.socket) -> socket.socket:
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    with contextlib.suppress(OSError):  # before Linux 6.15
        for microseconds in RESEND_US:
            for option in (_TCP_RTO_MIN_US, _TCP_DELACK_MAX_US):
                plain.setsockopt(socket.IPPROTO_TCP, option, microseconds)
    return plain


def _send(tls: ssl.SSLSocket, greeting: Hello | Welcome) -> None:
    data = msgspec.msgpack.encode(greeting)
    tls.sendall(_PREFIX.pack(VERSION, len(data)) + data)


def _receive(tls: ssl.SSLSocket, kind: type[Greeting]) -> Greeting:
    with tls.makefile("rb") as stream:
        if len(prefix := stream.read(_PREFIX.size)) < _PREFIX.size:
            raise BadFrame("the connection ended before its greeting")
        version, nbytes = _PREFIX.unpack(prefix)
        if version != VERSION:
            raise OtherVersion(f"it speaks version {version} of treefold's protocol, and this is version {VERSION}")
        greeting = decode(msgspec.msgpack.Decoder(kind), stream.read(min(nbytes, MOST_MESSAGE_BYTES)))
    if len(greeting.secret) != 32:
        raise BadFrame("a bad greeting: its key has the wrong length")
    return greeting


def _leave_tls(tls: ssl.SSLSocket, own_secret: bytes, other_secret: bytes) -> Connection:
    plain = socket.socket(fileno=tls.unwrap().detach())
    plain.setblocking(True)
    return Connection(plain, Cipher(own_secret), Cipher(other_secret))
