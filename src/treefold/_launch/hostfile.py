"""Host files, as written for Open MPI, MPICH, PBS or by hand."""

import json
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from treefold._launch.host_ranges import expand_hosts

# No name starts with "-", which ssh would read as an option, or holds a character that means something to a shell.
_IPV6 = r"[\da-fA-F]*:[\da-fA-F]*:[\da-fA-F:.]*"
_HOST = re.compile(
    rf"(?:(?P<user>\w[\w.@-]*)@)?(?:(?P<name>\w[\w.-]*|\[{_IPV6}\])(?::(?P<slots>\d+))?|(?P<ipv6>{_IPV6}))", re.ASCII
)
_SETTINGS = ("slots", "max_slots", "port")
_SSH_PORT = 22
_MOST_LIKELY_SLOTS = 1024


@dataclass(frozen=True)
class Host:
    name: str
    user: str | None = None
    port: int | None = None


Hosts = Mapping[Host, int | None]
"""Each with its slots, or None for all its cores."""


def read_host_file(path: Path) -> Hosts:
    hosts: dict[Host, int | None] = {}
    data = path.read_bytes()
    # PowerShell saves UTF-16. The standard library's way to tell the UTFs apart is in `json`.
    for number, line in enumerate(data.decode(json.detect_encoding(data), errors="replace").splitlines(), start=1):
        if text := line.partition("#")[0].strip():
            try:
                first, *words = re.sub(r"\s*=\s*", "=", text).split()
                for each in expand_hosts(first):
                    add_slots(hosts, *_parse_host(each, words))
            except ValueError as error:
                raise ValueError(f"{path}, line {number}: {error}") from None
    if not hosts:
        raise ValueError(f"{path} names no host")
    return hosts


def add_slots(hosts: dict[Host, int | None], host: Host, slots: int | None) -> None:
    """A host on several lines has a slot for each, as in MPI."""
    hosts[host] = (hosts[host] or 1) + (slots or 1) if host in hosts else slots


def _parse_host(first: str, words: list[str]) -> tuple[Host, int | None]:
    match = _HOST.fullmatch(first)
    # "alpha,8" is a spreadsheet's row, and ssh would take the 8 for the address 0.0.0.8.
    if match is None or (match["name"] or "").isdecimal():
        raise ValueError(f"{first!r} is not a host: write HOST or USER@HOST, and then any slots=N")
    if count := match["slots"]:
        if int(count) == _SSH_PORT or int(count) > _MOST_LIKELY_SLOTS:
            raise ValueError(
                f"HOST:N means N slots, but {count} looks like a port: write port={count} or slots={count}"
            )
        words = [count, *words]
    settings = {}
    for word in words:
        name, _, value = (f"slots={word}" if word.isdecimal() else word).partition("=")
        name = name.lower().replace("-", "_")
        if name not in _SETTINGS:
            raise ValueError(f"unexpected {word!r}: a line is one host, then any of slots=N, max_slots=N and port=N")
        if not value.isdecimal() or int(value) < 1:
            raise ValueError(f"{name} must be a whole number above 0, not {value!r}")
        if word.isdecimal() and (name in settings or int(value) > _MOST_LIKELY_SLOTS):
            raise ValueError(f"{word} may not be a count of slots: write port={word} or slots={word}")
        settings[name] = int(value)
    host = Host((match["name"] or match["ipv6"]).strip("[]"), match["user"], settings.get("port"))
    return host, settings.get("slots", settings.get("max_slots"))
