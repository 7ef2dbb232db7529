"""Sealed frames, with no socket in sight.

A frame is a header (two lengths and their CRC), a sealed message and, if the second length is not 0, a sealed body.
Each is AES-GCM under a key of this connection and direction, with a counter as nonce and the header as associated data.
Both ends count what a key has sealed, and derive the next key at the same point.
"""

import struct
import zlib
from collections.abc import Iterator
from typing import TypeVar

import msgspec
import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from treefold._errors import NotSerializable

_LENGTHS = struct.Struct("!II")
HEADER_BYTES = _LENGTHS.size + 4
TAG_BYTES = 16
MOST_MESSAGE_BYTES = 16 << 20
MOST_BODY_BYTES = 8 << 20
KEPT_SCRATCH_BYTES = 320 << 10  # by an idle connection; it takes a frame of 256 KiB
KEY_BYTES = 1 << 36
"""What one key seals. TLS 1.3 allows AES-GCM 2 ** 24.5 records of 16 KiB (RFC 8446, section 5.5), or 5.7 times this."""
LEAST_RECORD_BYTES = 16 << 10  # a smaller one counts as this, which limits their number too
Decoded = TypeVar("Decoded")


class BadFrame(ConnectionError):
    """The peer sent something that is not a frame of ours, or it was damaged on the way."""


def decode(decoder: msgspec.msgpack.Decoder[Decoded], message: bytes) -> Decoded:
    try:
        return decoder.decode(message)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadFrame(f"a malformed message: {error}") from None


def _header(message_bytes: int, body_bytes: int) -> bytes:
    # Without the CRC, a damaged length would be noticed only once that many bytes had come.
    lengths = _LENGTHS.pack(message_bytes, body_bytes)
    return lengths + zlib.crc32(lengths).to_bytes(4)


def _excess(message_bytes: int, body_bytes: int) -> str:
    if message_bytes > MOST_MESSAGE_BYTES or body_bytes > MOST_BODY_BYTES:
        return f"a frame of {message_bytes} + {body_bytes} bytes is over the limit"
    return ""


def read_header(header: bytes) -> tuple[int, int]:
    """The sealed sizes of the message and of the body."""
    message_bytes, body_bytes = _LENGTHS.unpack_from(header)
    if header != _header(message_bytes, body_bytes):
        raise BadFrame("a frame's header is damaged")
    if excess := _excess(message_bytes, body_bytes):
        raise BadFrame(excess)
    return message_bytes + TAG_BYTES, body_bytes and body_bytes + TAG_BYTES


class Cipher:
    """One direction of one connection."""

    def __init__(self, key: bytes) -> None:
        self._key, self._aes = key, AESGCM(key)
        self._uses = self._key_bytes = 0
        self._buffer = memoryview(bytearray())

    def seal(self, message: bytes, body: memoryview | None = None) -> bytes | memoryview:
        """The frame. One with a body is valid until the next call."""
        body_bytes = len(body) if body else 0
        if excess := _excess(len(message), body_bytes):  # not a ConnectionError, since trying again cannot help
            raise NotSerializable(f"{excess}, so it cannot be sent")
        header = _header(len(message), body_bytes)
        start = header + self._aes_for(len(message)).encrypt(self._nonce(), message, header)
        if not body:
            return start
        frame = self.scratch(len(start) + len(body) + TAG_BYTES)
        frame[: len(start)] = start
        self._aes_for(len(body)).encrypt_into(self._nonce(), body, header, frame[len(start) :])
        return frame

    def open(self, header: bytes, sealed: memoryview | bytes) -> bytes:
        try:
            return self._aes_for(len(sealed) - TAG_BYTES).decrypt(self._nonce(), sealed, header)
        except InvalidTag:
            raise BadFrame("a message is damaged") from None

    def open_into(self, header: bytes, sealed: memoryview, out: memoryview) -> None:
        """Leaves zeros in `out` if the body is damaged."""
        try:
            self._aes_for(len(out)).decrypt_into(self._nonce(), sealed, header, out)
        except InvalidTag:
            out[:] = bytes(len(out))
            raise BadFrame("a chunk is damaged") from None

    def scratch(self, nbytes: int) -> memoryview:
        if len(self._buffer) < nbytes:
            self._buffer = np.empty(nbytes + 256, np.uint8).data  # a bytearray would be zeroed, with the GIL held
        return self._buffer[:nbytes]

    def drop_scratch(self) -> None:
        if len(self._buffer) > KEPT_SCRATCH_BYTES:
            self._buffer = memoryview(bytearray())

    def _aes_for(self, nbytes: int) -> AESGCM:
        if self._key_bytes >= KEY_BYTES:
            self._key = blake3(self._key, derive_key_context="treefold next frame key").digest()
            self._aes, self._key_bytes = AESGCM(self._key), 0
        self._key_bytes += max(nbytes, LEAST_RECORD_BYTES)
        return self._aes

    def _nonce(self) -> bytes:
        self._uses += 1
        return self._uses.to_bytes(12)


class MessageReader:
    """Takes a stream of frames that have no bodies, in any pieces."""

    def __init__(self, cipher: Cipher) -> None:
        self._cipher = cipher
        self._pending = bytearray()

    def feed(self, data: bytes) -> Iterator[bytes]:
        self._pending += data
        while len(self._pending) >= HEADER_BYTES:
            header = bytes(self._pending[:HEADER_BYTES])
            message_bytes, body_bytes = read_header(header)
            if body_bytes:
                raise BadFrame("a control message has a body")
            if len(self._pending) < (end := HEADER_BYTES + message_bytes):
                return
            sealed = bytes(self._pending[HEADER_BYTES:end])
            del self._pending[:end]
            yield self._cipher.open(header, sealed)
