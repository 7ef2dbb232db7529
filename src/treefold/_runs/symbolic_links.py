"""The symbolic links that a submitted script makes. They hold no data, so a restart puts back what was there."""

import contextlib
import os
from collections.abc import Callable, Iterator
from typing import NamedTuple


class Link(NamedTuple):
    path: bytes
    before: bytes
    """Where the link led that was there before the run, if one was."""
    target: bytes


class Links:
    def __init__(self, note: Callable[[Link], None]) -> None:
        self._keep = note
        self._before: dict[str, bytes] = {}
        self._targets: dict[str, set[bytes]] = {}

    def recall(self, links: list[Link]) -> None:
        for path, before, target in links:
            self._before.setdefault(os.fsdecode(path), before)
            self._targets.setdefault(os.fsdecode(path), set()).add(target)

    def take_back(self, before_changing: Callable[[str], None]) -> Iterator[tuple[str, bool]]:
        """Gives each path that is as it was, and whether that is a link. One that another has changed stays."""
        for path, targets in self._targets.items():
            before, now = self._before[path], _target_of(path)
            with contextlib.suppress(OSError):
                if now != before and now in targets:
                    before_changing(f"removing the link {path}, to {os.fsdecode(now)}, until the script makes it again")
                    os.unlink(path)
                if before and not os.path.lexists(path):
                    os.symlink(before, os.fsencode(path))
            if _target_of(path) == before and os.path.lexists(path) == bool(before):
                yield path, bool(before)

    def note_removal(self, path: str) -> None:
        if target := _target_of(path):
            self._before.setdefault(path, target)

    def note_link(self, path: str, target: bytes) -> None:
        """Before the call."""
        self.note_removal(path)
        self._targets.setdefault(path, set()).add(target)
        self._keep(Link(os.fsencode(path), self._before.setdefault(path, b""), target))

    def note_move(self, source: str, path: str) -> None:
        if (target := _target_of(source)) in self._targets.get(source, ()):
            self.note_link(path, target)


def _target_of(path: str) -> bytes:
    with contextlib.suppress(OSError):
        return os.readlink(os.fsencode(path))
    return b""
