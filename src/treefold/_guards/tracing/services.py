"""The sockets of a machine's own services, which give a job no data."""

import re

_OF_A_SERVICE = re.compile(
    r"""
    (/var)?/run/(nscd|nslcd|samba|systemd|dbus|munge|nvidia-[^/]*)/.* | /var/lib/sss/.* | /dev/log | /run/user/\d+/bus
    | @?/tmp/(\.X11-unix|nvidia-mps)/.*
    """,
    re.VERBOSE,
)


def is_a_machines_socket(address: str) -> bool:
    return bool(_OF_A_SERVICE.fullmatch(address))
