"""In a tracer: stops a trial's writes, and tells of its files and servers. See `open_files/exit_trial`."""

import contextlib
from collections.abc import Sequence

from treefold._guards.tracing.any_write import AnyWrite
from treefold._guards.tracing.damage import HOLDS_NO_DATA, WRITES, descriptor_in
from treefold._guards.tracing.system_calls import path_of, peer_of

_NAMING_CALLS = ("open", "creat", "truncate", "rename", "link")
_MOST_PEERS = 8
CONNECTED = "/dev/full"
"""It takes the place of a connection to a server in a trial, and takes no bytes."""


class NewOutput(AnyWrite):
    _peers: tuple[str, ...] = ()

    def refusals(self) -> list[tuple[str, bool]]:
        """With each: whether it is a file."""
        return super().refusals() + [(each, False) for each in self._peers]

    def refuses(self, thread: int, call: str, arguments: Sequence[int]) -> bool:
        if call.startswith(("unlink", "rmdir", "mkdir", "symlink")):  # The trial only pretends to make those.
            return False
        if call in ("connect", "sendto", *WRITES) and (peer := _peer_of(thread, call, arguments)):
            self._peers = (*dict.fromkeys((*self._peers, peer)),)[:_MOST_PEERS]
        paths = self.changed_by(thread, call, arguments)
        is_output = call.startswith(_NAMING_CALLS) and not all(map(HOLDS_NO_DATA.search, paths))
        self._first_refused = self._first_refused or (paths[-1] if is_output else "")
        return bool(paths)


def _peer_of(thread: int, call: str, arguments: Sequence[int]) -> str:
    with contextlib.suppress(OSError):
        if path_of(thread, descriptor_in(call, arguments)) == CONNECTED:
            return "a connection"
        return "" if call in WRITES else peer_of(thread, call, arguments)
    return ""
