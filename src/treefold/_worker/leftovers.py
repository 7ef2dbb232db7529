"""What the user's imports leave in a worker. One that holds their handles or threads ends with its job."""

import contextlib
import fcntl
import os
import pickle
import signal
import stat
import sys
import threading
from collections.abc import Iterator

from treefold._libraries.open_files import mappings
from treefold._machine import THREAD_VARIABLES
from treefold._pack.settings import Settings, apply_settings, capture_settings, swap_variables
from treefold._report.output import leave_files_to_the_caller
from treefold._worker import import_guard
from treefold._worker.environ import give_to_programs, reads

_TIMERS = {signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF}
"""Only the user's code raises these in a worker, and no job brings their handlers."""
_handles: dict[int, os.stat_result] = {}
has_changed_settings = False
"""Whether an import has, for good. Its changes stand for the job that made it, and no other."""


def outlive_a_job() -> bool:
    now = _descriptors() if _handles else {}
    has_a_handle = any(fd in now and os.path.samestat(now[fd], then) for fd, then in _handles.items())
    return has_changed_settings or has_a_handle or any(each.is_alive() for each in import_guard.started)


def _descriptors() -> dict[int, os.stat_result]:
    found = {}
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # The listing's own is closed by now.
            found[fd] = os.fstat(fd)
    return found


@contextlib.contextmanager
def noting_handles() -> Iterator[None]:
    """A reader's lock is dropped. It would last a moment longer than the call, and keep the caller from writing."""
    before = _descriptors()
    try:
        yield
    finally:
        new = {
            fd: now for fd, now in _descriptors().items() if not (fd in before and os.path.samestat(before[fd], now))
        }
        mapped = {path for _, _, path in mappings()} if new else ()
        for fd, status in new.items():
            with contextlib.suppress(OSError):
                flags, path = fcntl.fcntl(fd, fcntl.F_GETFL), os.readlink(f"/proc/self/fd/{fd}")
                is_a_file = stat.S_ISREG(status.st_mode) and status.st_nlink and not path.startswith(_NOT_DATA)
                if is_a_file and flags & os.O_ACCMODE == os.O_RDONLY:
                    fcntl.flock(fd, fcntl.LOCK_UN)
                # A log and a memory map keep no other process from anything, and cannot go stale.
                if stat.S_ISSOCK(status.st_mode) or (is_a_file and not flags & os.O_APPEND and path not in mapped):
                    _handles[fd] = status


_NOT_DATA = ("/proc/", "/sys/", "/dev/", f"{sys.prefix}/lib/")


class _ProcessState:
    def __init__(self, jobs: Settings) -> None:
        """A library that has yet to be imported will start with the job's settings."""
        self._settings, self._variables = jobs | capture_settings(), dict(os.environ)
        self._had_come, self._settled = set(reads.callers), set(reads.settled)

    def changed_settings(self) -> list[str]:
        now = capture_settings()
        return [name for name in now if name in self._settings and _differ(now[name], self._settings[name])]

    def changed_variables(self) -> dict[str, str | None]:
        """One that has come from the caller meanwhile is no change."""
        before = self._variables | {name: reads.callers[name] for name in reads.callers.keys() - self._had_come}
        return {name: before.get(name) for name in {*os.environ, *before} if os.environ.get(name) != before.get(name)}

    def restore(self) -> None:
        global has_changed_settings
        changed = self.changed_variables()
        # No job brings these, and the module may have chosen them for fn.
        standing = {name for name in changed if name == "TMPDIR" or name.endswith("_VISIBLE_DEVICES")}
        counts = {name: os.environ[name] for name in THREAD_VARIABLES if name in changed and name in os.environ}
        give_to_programs(counts)
        has_changed_settings |= bool(standing or counts)
        swap_variables({name: value for name, value in changed.items() if name not in standing})
        reads.set_by_imports |= {*changed, *(reads.settled - self._settled - reads.callers.keys())}
        reads.settled &= self._settled | reads.callers.keys()
        reads.fetch_those_set_by_imports()
        apply_settings(self._settings, self.changed_settings())


def _differ(one: bytes, other: bytes) -> bool:
    """Equal values may have different pickles."""
    return one != other and repr(pickle.loads(one)) != repr(pickle.loads(other))


@contextlib.contextmanager
def undoing_changes(jobs: Settings) -> Iterator[None]:
    """For a module that the caller has imported. What still holds of its changes there has come with the job."""
    signals = signal.valid_signals() - _TIMERS
    before, handlers = _ProcessState(jobs), {each: signal.getsignal(each) for each in signals}
    streams = sys.stdout, sys.stderr
    try:
        yield
    finally:
        before.restore()
        sys.stdout, sys.stderr = streams
        leave_files_to_the_caller()
        for number, handler in handlers.items() if threading.current_thread() is threading.main_thread() else ():
            if handler is not None and signal.getsignal(number) is not handler:
                signal.signal(number, handler)


@contextlib.contextmanager
def noting_changes(jobs: Settings) -> Iterator[None]:
    """For a module that only workers import."""
    global has_changed_settings
    before = _ProcessState(jobs)
    try:
        yield
    finally:
        has_changed_settings |= bool(before.changed_settings() or before.changed_variables())
