"""What the user's imports leave in a worker. One that holds their handles or threads ends with its job."""

import contextlib
import fcntl
import os
import pickle
import re
import signal
import sys
import threading
from collections.abc import Iterator

from treefold._guards.checks import import_guard
from treefold._guards.open_files.descriptors import Handle, descriptors, new_handles, without_maps
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.environ import give_to_programs, reads
from treefold._shipping.loading.guard import NO_CHECK, Guard, Import, Task
from treefold._shipping.loading.logs import is_set_up_by_the_job, leaving_logs_to_the_caller
from treefold._shipping.pack.settings import Settings, apply_settings, capture_settings, swap_variables
from treefold._system.lifetimes import Lifetime
from treefold._system.machine import THREAD_VARIABLES

_ADDRESS = re.compile(" at 0x[0-9a-f]+")
_TIMERS = {signal.SIGALRM, signal.SIGVTALRM, signal.SIGPROF}
"""Only the user's code raises these in a worker, and no job brings their handlers."""


class Leftovers(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.handles: list[Handle] = []
        self.has_changed_settings = False
        """Whether an import has, for good. Its changes stand for the job that made it, and no other."""

    def serve_no_other_job(self) -> None:
        self.has_changed_settings = True

    def after_unloading(self) -> bool:
        has_a_handle = any(each.is_open() for each in self.handles)
        return not (
            self.has_changed_settings or has_a_handle or any(each.is_alive() for each in import_guard.imports.started)
        )

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        try:
            yield
        finally:
            if is_set_up_by_the_job():
                self.serve_no_other_job()

    def is_bound(self) -> bool:
        return self.has_changed_settings

    @contextlib.contextmanager
    def importing(self, what: Import) -> Iterator[None]:
        """An import that another leads to may set things up for that one, so only the outermost is undone."""
        outer = import_guard.of_this_thread()
        is_undone = what.is_callers and not (outer and outer.is_callers)
        with _undoing_changes(what.settings) if is_undone else NO_CHECK, NO_CHECK if outer else _noting_handles():
            if not what.is_callers:
                self.serve_no_other_job()
            yield


guard = Leftovers()


@contextlib.contextmanager
def _noting_handles() -> Iterator[None]:
    """A reader's lock is dropped, since the caller may write to the file while a submitted job runs."""
    before = descriptors()
    try:
        yield
    finally:
        for handle in without_maps(new_handles(before, descriptors())):
            with contextlib.suppress(OSError):
                if handle.is_a_file() and handle.only_reads():
                    fcntl.flock(handle.fd, fcntl.LOCK_UN)
            if not handle.is_a_log():
                guard.handles.append(handle)


class ProcessState:
    def __init__(self, jobs: Settings) -> None:
        """A library that has yet to be imported will start with the job's settings."""
        self._jobs, self._settings, self._variables = jobs, jobs | capture_settings(), dict(os.environ)
        self._had_come, self._settled = set(reads.callers), set(reads.settled)

    def _changed_settings(self) -> list[str]:
        now = capture_settings()
        return [name for name in now if name in self._settings and _differ(now[name], self._settings[name])]

    def changed_variables(self) -> dict[str, str | None]:
        """One that has come from the caller meanwhile is no change."""
        before = self._variables | {name: reads.callers[name] for name in reads.callers.keys() - self._had_come}
        return {name: before.get(name) for name in {*os.environ, *before} if os.environ.get(name) != before.get(name)}

    def replaced(self) -> dict[str, str]:
        """What the job had brought of all that has changed since. Any library's import may add a warning's filter."""
        variables = {f"os.environ[{name!r}]": repr(reads.callers.get(name)) for name in self.changed_variables()}
        names = (name for name in self._changed_settings() if name in self._jobs and name != "warnings")
        texts = {name: repr(pickle.loads(self._jobs[name])) for name in names}
        return variables | {f"a setting of {name}": _ADDRESS.sub("", text) for name, text in texts.items()}

    def restore(self) -> None:
        changed = self.changed_variables()
        # No job brings these, and the module may have chosen them for fn.
        standing = {name for name in changed if name == "TMPDIR" or name.endswith("_VISIBLE_DEVICES")}
        counts = {name: os.environ[name] for name in THREAD_VARIABLES if name in changed and name in os.environ}
        give_to_programs(counts)
        if standing or counts:
            guard.serve_no_other_job()
        swap_variables({name: value for name, value in changed.items() if name not in standing})
        reads.set_by_imports |= {*changed, *(reads.settled - self._settled - reads.callers.keys())}
        reads.settled &= self._settled | reads.callers.keys()
        reads.fetch_those_set_by_imports()
        apply_settings(self._settings, self._changed_settings())


def _differ(one: bytes, other: bytes) -> bool:
    """Equal values may have different pickles."""
    return one != other and repr(pickle.loads(one)) != repr(pickle.loads(other))


@around_users_code
def keeping_settings(jobs: Settings) -> Iterator[None]:
    """For a cached call that the caller has made."""
    before = ProcessState(jobs)
    try:
        yield
    finally:
        before.restore()


@contextlib.contextmanager
def _undoing_changes(jobs: Settings) -> Iterator[None]:
    """For a module that the caller has imported. What still holds of its changes there has come with the job."""
    signals = signal.valid_signals() - _TIMERS
    before, handlers = ProcessState(jobs), {each: signal.getsignal(each) for each in signals}
    streams = sys.stdout, sys.stderr
    try:
        with leaving_logs_to_the_caller():
            yield
    finally:
        before.restore()
        sys.stdout, sys.stderr = streams
        for number, handler in handlers.items() if threading.current_thread() is threading.main_thread() else ():
            if handler is not None and signal.getsignal(number) is not handler:
                signal.signal(number, handler)
