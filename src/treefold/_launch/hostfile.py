"""Host files, as written for Open MPI, MPICH, PBS or by hand."""

import re
from dataclasses import dataclass
from pathlib import Path

# No name starts with "-", which ssh would read as an option, or holds a character that means something to a shell.
_HOST = re.compile(
    r"(?:(?P<user>\w[\w.@-]*)@)?(?:(?P<name>\w[\w.-]*)(?::(?P<slots>\d+))?"
    r"|\[?(?P<ipv6>[\da-fA-F]*:[\da-fA-F]*:[\da-fA-F:.]*)\]?)",
    re.ASCII,
)
_SETTINGS = ("slots", "max_slots", "port")
_SSH_PORT = 22
_MOST_LIKELY_SLOTS = 1024


@dataclass(frozen=True)
class Host:
    name: str
    user: str | None = None
    port: int | None = None


def read_host_file(path: Path) -> dict[Host, int | None]:
    """Each host with its slots, or None for all its cores. A host on several lines has a slot for each, as in MPI."""
    hosts: dict[Host, int | None] = {}
    for number, line in enumerate(path.read_text(encoding="utf-8-sig", errors="replace").splitlines(), start=1):
        if text := line.partition("#")[0].strip():
            try:
                host, slots = _parse_line(text)
            except ValueError as error:
                raise ValueError(f"{path}, line {number}: {error}") from None
            hosts[host] = (hosts[host] or 1) + (slots or 1) if host in hosts else slots
    if not hosts:
        raise ValueError(f"{path} names no host")
    return hosts


def _parse_line(text: str) -> tuple[Host, int | None]:
    first, *rest = re.sub(r"\s*=\s*", "=", text).split()
    match = _HOST.fullmatch(first)
    if match is None:
        raise ValueError(f"{first!r} is not a host: write HOST or USER@HOST")
    if count := match["slots"]:
        if int(count) == _SSH_PORT or int(count) > _MOST_LIKELY_SLOTS:
            raise ValueError(
                f"HOST:N means N slots, but {count} looks like a port: write port={count} or slots={count}"
            )
        rest.insert(0, f"slots={count}")
    settings = {}
    for word in rest:
        name, _, value = word.partition("=")
        name = name.replace("-", "_")
        if name not in _SETTINGS:
            raise ValueError(f"unexpected {word!r}: a line is one host, then any of slots=N, max_slots=N and port=N")
        if not value.isdecimal() or int(value) < 1:
            raise ValueError(f"{name} must be a whole number above 0, not {value!r}")
        settings[name] = int(value)
    host = Host(match["name"] or match["ipv6"], match["user"], settings.get("port"))
    return host, settings.get("slots", settings.get("max_slots"))
