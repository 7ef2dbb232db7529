"""Ed25519 certificates that come out the same wherever they are derived, and TLS 1.3 contexts that demand one."""

import datetime
import hashlib
import ssl

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from treefold._errors import AuthenticationFailed
from treefold._system.libc import memfd_create

LEAST_KEY_LENGTH = 32
_PEM = serialization.Encoding.PEM


def stretched(key: str, salt: bytes) -> bytes:
    if len(key) < LEAST_KEY_LENGTH:
        raise AuthenticationFailed(f"the cluster key has {len(key)} characters and needs {LEAST_KEY_LENGTH} or more")
    return hashlib.scrypt(key.encode(), salt=salt, n=1 << 14, r=8, p=1, dklen=32)


def named(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])


def unsigned(issuer: x509.Name, subject: x509.Name, private: Ed25519PrivateKey) -> x509.CertificateBuilder:
    forever = datetime.datetime(1970, 1, 1), datetime.datetime(9999, 1, 1)
    return x509.CertificateBuilder(issuer, subject, private.public_key(), 1, *forever)


def context(
    private: Ed25519PrivateKey, own: x509.Certificate, trusted: x509.Certificate, *, is_server: bool
) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    tls.minimum_version, tls.check_hostname, tls.verify_mode = ssl.TLSVersion.TLSv1_3, False, ssl.CERT_REQUIRED
    tls.load_verify_locations(cadata=trusted.public_bytes(_PEM).decode())
    with open(memfd_create("treefold-key"), "wb", buffering=0) as file:  # ssl reads keys only from files
        secret = private.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        file.write(own.public_bytes(_PEM) + secret)
        tls.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    if is_server:
        tls.num_tickets = 0
    return tls
