"""The keys of a group's cluster, and the handshake in which a connection proves its account to a root node.

The nodes' key is a certificate authority. An account's key is a private key, its certificate from that authority, and
the authority's own certificate. Only that last one passes for a node.
"""

import base64
import re
import socket
import ssl
from collections.abc import Callable
from dataclasses import dataclass

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID

from treefold._engine.wire.certificates import context, named, stretched, unsigned
from treefold._engine.wire.frames import BadFrame
from treefold._engine.wire.keys import ACCOUNTS_KEY, NODES_KEY
from treefold._errors import AuthenticationFailed

_DER = serialization.Encoding.DER
_NODES = named("treefold: nodes")  # No account's name has a colon.
_LONGEST_REFUSAL = 1024


class AccountRefused(ConnectionError):
    """The node knows whose key it is, and runs nothing for that account."""


@dataclass(frozen=True)
class Identity:
    """What one end proves before the usual handshake."""

    client: ssl.SSLContext
    nodes: x509.Certificate
    shared_key: str
    """For the usual handshake. An account shares it with its own nodes, and root nodes with each other."""

    def prove(self, plain: socket.socket) -> socket.socket:
        with plain, self.client.wrap_socket(plain) as tls:
            if _certificate_of(tls) != self.nodes:
                raise ssl.SSLCertVerificationError("the peer is no node")
            with tls.makefile("rb") as stream:
                verdict = stream.readline(_LONGEST_REFUSAL)
            if not verdict:
                raise BadFrame("the connection ended before the node had accepted the account")
            if refusal := verdict.decode(errors="replace").strip():
                raise AccountRefused(refusal)
            return socket.socket(fileno=tls.unwrap().detach())


class Authority:
    def __init__(self, nodes_key: str) -> None:
        self._secret = stretched(nodes_key.removeprefix(NODES_KEY), b"treefold nodes' key")
        self._private = private = Ed25519PrivateKey.from_private_bytes(self._derive("authority"))
        signs_only_leaves = x509.BasicConstraints(ca=True, path_length=0)
        self._own = own = unsigned(_NODES, _NODES, private).add_extension(signs_only_leaves, True).sign(private, None)
        self._server = context(private, own, own, is_server=True)
        self.identity = Identity(context(private, own, own, is_server=False), own, self._derive("nodes").hex())

    def key_for(self, account: str) -> str:
        if not re.fullmatch(r"[^\s:]+", account) or not account.isprintable() or len(account.encode()) > 64:
            raise ValueError(f"{account!r} is no name of an account")
        seed = self._derive(f"account:{account}")
        certificate = (
            unsigned(_NODES, named(account), Ed25519PrivateKey.from_private_bytes(seed))
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), True)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH]), True)
            .sign(self._private, None)
        )
        parts = seed, certificate.public_bytes(_DER), self._own.public_bytes(_DER)
        return ACCOUNTS_KEY + ":".join([account, *(base64.urlsafe_b64encode(part).decode() for part in parts)])

    def screen(self, plain: socket.socket, prepare: Callable[[str], str]) -> tuple[socket.socket, str | None]:
        """Gives the account that the peer has proved, or None for a node. `prepare` gives any refusal of an account."""
        with plain, self._server.wrap_socket(plain, server_side=True) as tls:
            certificate = _certificate_of(tls)
            (name,) = certificate.subject
            account = None if certificate == self._own else str(name.value)
            refusal = "" if account is None else " ".join(prepare(account).split())
            tls.sendall(refusal.encode(errors="replace")[: _LONGEST_REFUSAL - 1] + b"\n")
            if refusal:
                raise AccountRefused(refusal)
            return socket.socket(fileno=tls.unwrap().detach()), account

    def _derive(self, purpose: str) -> bytes:
        return HKDF(hashes.SHA256(), 32, None, purpose.encode()).derive(self._secret)


def identity_in(key: str) -> Identity | None:
    """None for a key that all share."""
    if key.startswith(NODES_KEY):
        return Authority(key).identity
    if not key.startswith(ACCOUNTS_KEY):
        return None
    try:  # The name is there for people. Nodes go by the certificate.
        seed, *certificates = map(base64.urlsafe_b64decode, key.removeprefix(ACCOUNTS_KEY).split(":")[1:])
        own, nodes = map(x509.load_der_x509_certificate, certificates)
        return Identity(
            context(Ed25519PrivateKey.from_private_bytes(seed), own, nodes, is_server=False), nodes, seed.hex()
        )
    except (ValueError, ssl.SSLError):
        raise AuthenticationFailed("the account's key is damaged: copy all that `treefold key` printed") from None


def _certificate_of(tls: ssl.SSLSocket) -> x509.Certificate:
    return x509.load_der_x509_certificate(tls.getpeercert(binary_form=True) or b"")
