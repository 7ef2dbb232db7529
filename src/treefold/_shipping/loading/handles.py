"""The caller's open files and C libraries, as one copy of a job has opened them again."""

import contextlib
import os
import weakref
from collections.abc import Iterator
from typing import Any

from treefold._errors import InputChanged, JobError
from treefold._libraries.c_libraries import OpenLibrary, load
from treefold._libraries.row import OpenFile
from treefold._python.contexts import around_users_code
from treefold._shipping.pack.mapped_files import TakesAnyStamp
from treefold._shipping.pack.question import Ask
from treefold._system.file_stamps import stamp_at, with_any_ctime
from treefold._system.lifetimes import Lifetime, State


class _AllHandles(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.of_all_jobs: weakref.WeakSet[Handles] = weakref.WeakSet()


_handles = _AllHandles()


class Handles:
    def __init__(self, lack_of_state: type[JobError], ask: Ask) -> None:
        self._lack_of_state, self._ask = lack_of_state, ask
        self._opened: dict[OpenFile, tuple[Any, os.stat_result]] = {}
        self._linked: dict[str, str] = {}
        self._lacking_state: set[str] = set()
        _handles.of_all_jobs.add(self)

    def open(self, file: OpenFile) -> Any:
        """A node without the file sits out for its `OSError`, if another has it."""
        if file not in self._opened:
            # HDF5 would serve this job from what it has cached for an earlier one. A new worker has nothing cached.
            cached = {path for other in _handles.of_all_jobs if other is not self for path in other._changed()}
            for path, stamp in [(file.path, file.stamp), *file.linked]:
                if stamp and (path in cached or not self._is_the_callers(path, stamp)):
                    raise OSError(
                        f"{path} is missing on this node, has changed, or is not known to be the very file that the "
                        "caller has open. To read each node's own copy, open it inside fn."
                    )
            self._linked |= {path: _version_at(path) for path, _ in file.linked}
            self._opened[file] = file.open(file.path, *file.arguments), os.stat(file.path)
        return self._opened[file][0]

    def _is_the_callers(self, path: str, stamp: str) -> bool:
        return stamp_at(os.fsencode(path)) == stamp or self._ask(TakesAnyStamp())

    def load(self, sent: OpenLibrary) -> Any:
        library, state = load(sent.path, *sent.arguments)
        self._lacking_state.update([sent.path] * (state != sent.state))
        return library

    @around_users_code
    def checking(self, *, has_setup: bool) -> Iterator[None]:
        self._check(has_setup)
        yield
        self._check(has_setup)

    def _check(self, has_setup: bool) -> None:
        if self._lacking_state and not has_setup:
            raise self._lack_of_state(
                f"the caller has changed variables inside {min(self._lacking_state)}, and they do not travel. "
                "Repeat those calls in setup=. If it is only work space, pass a setup that does nothing."
            )
        if self._opened and (changed := self._changed()):
            raise InputChanged(f"{changed[0]}, which the job has open, changed while it ran")

    def close(self) -> None:
        for opened, _ in self._opened.values():
            with contextlib.suppress(Exception):  # `fn` may have closed it.
                opened.close()
        self._opened.clear()
        self._linked.clear()

    def _changed(self) -> list[str]:
        """An open file that has been removed or replaced can still be read as it was, but not a linked one."""
        changed = [path for path, then in self._linked.items() if _version_at(path) != then]
        for file, (_, then) in self._opened.items():
            with contextlib.suppress(OSError):
                if file.stamp and os.path.samestat(now := os.stat(file.path), then):
                    changed += [file.path] * ((now.st_size, now.st_mtime_ns) != (then.st_size, then.st_mtime_ns))
        return changed


def _version_at(path: str) -> str:
    return with_any_ctime(stamp_at(os.fsencode(path)))
