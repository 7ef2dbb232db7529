"""HOST:PORT, as users write it, and listening there."""

import contextlib
import errno
import ipaddress
import socket

DEFAULT_PORT = 7420
_MOST_PORT = 65535
_BACKLOG = 4096


def split_address(address: str, default_port: int = DEFAULT_PORT) -> tuple[str, int]:
    """An IPv6 address has a port only if it is in brackets."""
    host, colon, port = address.strip().rpartition(":")
    if not colon or port.endswith("]") or _as_number(address.strip()):
        host, port = address.strip(), str(default_port)
    if not host or host.isdecimal() or "/" in host or not port.isdecimal() or int(port) > _MOST_PORT:
        raise ValueError(f"{address!r} is not an address: write HOST:PORT")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def port_range(text: str) -> range:
    first, dash, last = text.partition("-")
    last = last if dash else first
    if not (first.isdecimal() and last.isdecimal() and bool(dash) <= int(first) <= int(last) <= _MOST_PORT):
        raise ValueError(f"{text!r} is not a range of ports: write such as 7420-7429")
    return range(int(first), int(last) + 1)


def listen_at(address: str) -> socket.socket:
    """On the first free port of `HOST:FIRST-LAST`. With no host, on every interface, for both IPv4 and IPv6."""
    host, colon, ports = address.strip().rpartition(":")
    if not (colon and ports[:1].isdecimal()) or _as_number(address.strip()):
        host, port = split_address(address)
        ports = str(port)
    both = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both or ":" in host else socket.AF_INET
    for port in port_range(ports):
        try:
            return socket.create_server((host.strip("[]"), port), family=family, backlog=_BACKLOG, dualstack_ipv6=both)
        except OSError as error:
            if error.errno != errno.EADDRINUSE or "-" not in ports:
                raise
    raise OSError(errno.EADDRINUSE, f"every port in {ports} is in use")


def own_host(connection: socket.socket) -> str:
    """A socket for both kinds of address writes an IPv4 one as `::ffff:10.0.0.1`."""
    host: str = connection.getsockname()[0]
    return host.removeprefix("::ffff:") if "." in host else host


def own_address_towards(host: str, family: int = socket.AF_UNSPEC) -> str | None:
    """None if the name does not resolve, or has no route."""
    with contextlib.suppress(OSError, UnicodeError):
        for kind, _, _, _, target in socket.getaddrinfo(host, DEFAULT_PORT, family, socket.SOCK_DGRAM):
            with contextlib.suppress(OSError), socket.socket(kind, socket.SOCK_DGRAM) as probe:
                probe.connect(target)  # It sends nothing, but finds the route.
                return own_host(probe)
    return None


def is_own(host: str) -> bool:
    """False for an address in numbers that this machine does not have."""
    try:
        if number := _as_number(host):
            with socket.socket(socket.AF_INET if number.version == 4 else socket.AF_INET6, socket.SOCK_DGRAM) as probe:
                probe.bind((host, 0))
    except OSError as error:
        return error.errno not in (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)
    return True


def is_loopback(host: str) -> bool:
    number = _as_number(host)
    return number.is_loopback if number else host.lower().partition(".")[0] in ("localhost", "ip6-localhost")


def _as_number(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None
