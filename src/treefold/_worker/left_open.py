"""Finishes the files that a job's tasks have left open, and tells which would lose output if the worker were killed."""

import contextlib
import io
import os
import re
import stat
import subprocess
import tempfile
from typing import Any, ClassVar

from treefold._core.timings import CLOSING_S
from treefold._libc import descriptors_of_c_streams
from treefold._ops.file_writes import names_reached
from treefold._pack.left_behind import reopener_for
from treefold._pack.packages import top_of
from treefold._python import collector, finalizers
from treefold._worker import exit_handlers, files
from treefold._worker.descriptors import Descriptors, Handle, is_new, new_handles
from treefold._worker.exit_handlers import has_a_librarys_close

_FLUSHED = (io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
"""These need no closing."""
_WRITE_THROUGH = ("codecs", "contextlib", "encodings", "logging", "loguru", "tempfile", "tqdm")
_MOST_TOLD_APART = 8  # Each takes a look at the whole heap.
_NO_OUTPUT = re.compile(r"[./_-]lock$|/lock\.mdb$|-(shm|wal|journal)$|/\.(cache|nv)/", re.IGNORECASE)


class OpenFiles:
    """Those that one job's tasks have left. A library may write to one, or free its lock, only as it closes it."""

    lost: ClassVar[str] = ""
    """Output that this worker has failed to finish. It then ends."""

    def __init__(self) -> None:
        self._files: list[Handle] = []
        self._buffered: dict[Handle, str] = {}
        """Those whose output may be incomplete until they are closed, with their paths."""
        self._programs: list[subprocess.Popen[Any]] = []
        """Those that tasks feed by a pipe, and that answer by none, as `gzip` does."""

    def __bool__(self) -> bool:
        self._files = [each for each in self._files if each.is_open()]
        self._programs = [each for each in self._programs if each.stdin and not each.stdin.closed]
        return bool(self._files or self._programs)

    def unfinished(self) -> str:
        """Some output that finished items may have written and that is not in its file, or nothing."""
        self._buffered = {each: path for each, path in self._buffered.items() if each.is_open()}
        programs = map(_output_of, self._programs if self else ())
        return self.lost or next(iter([*self._buffered.values(), *programs]), "")

    def note(self, before: Descriptors, now: Descriptors) -> None:
        """After a task."""
        self._files += (new := [each for each in new_handles(before, now) if each.is_a_file()])
        pipes = {fd for fd, status in now.items() if stat.S_ISFIFO(status.st_mode) and is_new(fd, status, before)}
        for each in collector.instances_of(subprocess.Popen) if pipes else ():
            if each.stdin and not (each.stdin.closed or each.stdout) and each.stdin.fileno() in pipes:
                self._programs.append(each)
        if not all(each.only_reads() for each in new):
            collector.collect()  # One that the task has dropped may be in a cycle, and the worker may be killed.
            outputs = {each: _path_of(each) for each in new if not each.only_reads() and each.is_open()}
            if outputs := {each: path for each, path in outputs.items() if _may_be_an_output(path)}:
                self._buffered |= {each: outputs[each] for each in _with_a_buffer([*outputs])}

    def finalize_writers(self) -> None:
        """Before the job is unloaded, since a `__del__` needs its globals."""
        if self.unfinished():
            for each in _writing_finalizers([*self._buffered]):
                finalizers.finalize(each)

    def close(self) -> bool:
        """Once the job is unloaded. False if the worker has to end, since something else has kept one."""
        if self:
            collector.collect()
        is_released = self._close_files()
        for each in self._programs:
            self._end(each)
        self._programs, self._buffered = [], {}
        exit_handlers.skipped.clear()
        return is_released and not self.lost

    def _close_files(self) -> bool:
        written = [each for each in self._files if not each.only_reads() and each.is_open()]
        if not written:
            return not any(each.is_open() for each in self._files)
        holders = _holders(written)
        wrappers = (each for each in holders if isinstance(each, io.IOBase))
        is_plain = all(each.is_a_log() for each in self._files if each.is_open()) and not self._buffered
        if is_plain and all(type(each) in _FLUSHED for each in wrappers):
            return True
        names = [*self._buffered.values()]
        for close in [
            *reversed(exit_handlers.closers),
            *(each.close for each in holders if has_a_librarys_close(each)),
        ]:
            try:
                close()
            except OSError:  # as when the disk is full
                OpenFiles.lost = next(iter(names), self.lost)
            except Exception:  # It has been closed by another.
                continue
        if any(each.is_open() for each in self._buffered):
            exit_handlers.run_those_of_compiled_code()
        if not exit_handlers.closers and any("close" in each for each in exit_handlers.skipped):
            OpenFiles.lost = self.lost or next((path for each, path in self._buffered.items() if each.is_open()), "")
        return False

    def _end(self, program: "subprocess.Popen[Any]") -> None:
        assert program.stdin
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            program.stdin.close()
            program.wait(CLOSING_S / 2)
        if program.poll() != 0:
            OpenFiles.lost = _output_of(program)


def _output_of(program: "subprocess.Popen[Any]") -> str:
    return f"the output of {program.args!r}"[:200]


def _path_of(handle: Handle) -> str:
    return os.readlink(f"/proc/self/fd/{handle.fd}")


def _may_be_an_output(path: str) -> bool:
    """A worker's temporary files are work space."""
    return not (_NO_OUTPUT.search(path) or path.startswith(f"{tempfile.gettempdir()}/"))


def _is_a_database(handle: Handle) -> bool:
    """It has on disk all that was committed. Ask it last, since a checkpoint takes a file that is read for an input."""
    try:  # To close another descriptor of a database would give up its locks.
        return os.pread(handle.fd, 6, 0) == b"SQLite"
    except OSError:
        return False


def _with_a_buffer(handles: list[Handle]) -> list[Handle]:
    """Python's and C's own buffers are flushed after each task. Other code may have one that nothing shows."""
    holders = _holders(handles, with_libraries=False)
    if any(map(_holds_back, holders)) or _writing_finalizers(handles):
        is_worth_a_look = 1 < len(handles) <= _MOST_TOLD_APART
        return [each for each in handles if not is_worth_a_look or _with_a_buffer([each])]
    flushed = descriptors_of_c_streams() | {each.fileno() for each in holders if type(each) is io.FileIO}
    plain = (each for each in handles if files.is_bare(each.fd, each.status))
    flushed |= set() if exit_handlers.closers else {each.fd for each in plain}
    return [each for each in handles if each.fd not in flushed and not _is_a_database(each)]


def _holds_back(holder: Any) -> bool:
    is_plain = type(holder) in _FLUSHED or any(
        top_of(each.__module__) in _WRITE_THROUGH for each in type(holder).__mro__
    )
    return not is_plain and has_a_librarys_close(holder)


def _holders(handles: list[Handle], *, with_libraries: bool = True) -> list[Any]:
    fds = {each.fd for each in handles}
    return collector.closable(
        lambda each: (
            (type(each) is io.FileIO and not each.closed and each.fileno() in fds)
            or (with_libraries and reopener_for(type(each)))
        )
    )


def _writing_finalizers(handles: list[Handle]) -> list[Any]:
    """The user's objects that hold one of those files, and write in their `__del__`."""
    fds, layers = {each.fd for each in handles}, {*map(id, _holders(handles, with_libraries=False))}
    return [
        each
        for each in collector.instances_that(finalizers.has_users_finalizer)
        if any(id(part) in layers or (type(part) is int and part in fds) for part in collector.fields(each))
        and exit_handlers.may_write(names_reached(each.__del__))
    ]
