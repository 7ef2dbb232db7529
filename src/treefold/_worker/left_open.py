"""Finishes the files that a job's tasks have left open, and tells which would lose output if the worker were killed.

That costs a job or its checkpoint, so it takes a writer that is known to hold output back.
"""

import contextlib
import ctypes
import io
import os
import re
import stat
import tempfile
import time
import weakref
from typing import Any, ClassVar, NamedTuple

from treefold._libc import descriptors_of_c_streams
from treefold._libraries import fortran
from treefold._libraries.open_files import mappings
from treefold._libraries.writers import (
    NATIVE_BUFFERING,
    SIGNATURES,
    descriptor_of_a_tar_stream,
    is_a_reader,
    is_buffering,
    parquet_writers_class,
)
from treefold._ops.file_writes import reach_of
from treefold._pack.left_behind import reopener_for
from treefold._pack.packages import top_of
from treefold._python import collector, finalizers
from treefold._python.frames import Call, calls_of_all_threads
from treefold._worker import exit_handlers, files
from treefold._worker.batches import Batch
from treefold._worker.descriptors import Descriptors, Handle, is_new, new_handles
from treefold._worker.exit_handlers import has_a_librarys_close, is_the_users
from treefold._worker.fed_programs import Pipeline, pipelines_fed_by

_FLUSHED = (io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper)
"""These need no closing."""
_MOST_TOLD_APART = 8  # Each takes a look at the whole heap.
_NO_OUTPUT = re.compile(r"[./_-]lock$|/lock\.mdb$|-(shm|wal|journal)$|/\.(cache|nv)/", re.IGNORECASE)


class _Buffer(NamedTuple):
    path: str
    layers: list["weakref.ref[Any]"]
    """The objects that hold its output back, if they can tell whether they have any."""
    names: frozenset[str] = frozenset()
    """The attributes of the user's objects that write to it in their `__del__`."""
    batches: tuple[Batch, ...] = ()
    """One for each of those objects."""

    def has_output(self) -> bool:
        layers = [each for layer in self.layers if (each := layer()) is not None]
        writers = [each for each in layers if _is_buffering(each)]
        for outer in layers if not any(map(_has_output, writers)) else ():
            with contextlib.suppress(OSError, ValueError):
                if type(outer) in _FLUSHED:  # It does not tell what it holds.
                    outer.flush()
        return not self.layers or any(map(_has_output, writers))


class OpenFiles:
    """Those that one job's tasks have left. A library may write to one, or free its lock, only as it closes it."""

    lost: ClassVar[str] = ""
    """Output that this worker has failed to finish. It then ends."""

    def __init__(self) -> None:
        self._files: list[Handle] = []
        self._buffered: dict[Handle, _Buffer] = {}
        """Those whose output is incomplete until they are closed."""
        self._pipelines: list[Pipeline] = []
        self._holder_count = 0
        self._fortran_runtimes: list[ctypes.CDLL] = []

    def __bool__(self) -> bool:
        self._files = [each for each in self._files if each.is_open()]
        self._pipelines = [each for each in self._pipelines if each.is_open()]
        return bool(self._files or self._pipelines)

    def unfinished(self) -> str:
        """Some output that finished items have written and that is not in its file, or nothing."""
        self._buffered = {each: buffer for each, buffer in self._buffered.items() if each.is_open()}
        paths = [each.path for each in self._buffered.values() if each.has_output()]
        fed = [each.output for each in self._pipelines if each.is_open() and each.is_fed()]
        return self.lost or next(iter(paths + fed), "")

    def note(self, before: Descriptors, now: Descriptors) -> None:
        """After a task."""
        self._files += (new := [each for each in new_handles(before, now) if each.is_a_file()])
        pipes = {fd for fd, status in now.items() if stat.S_ISFIFO(status.st_mode) and is_new(fd, status, before)}
        self._pipelines += pipelines_fed_by(pipes) if pipes else []
        if not all(each.only_reads() for each in new):
            collector.collect()  # One that the task has dropped may be in a cycle, and the worker may be killed.
            self._fortran_runtimes = fortran.runtimes()
        count, self._holder_count = self._holder_count, files.count_holders()
        if outputs := _outputs_among(new if count == self._holder_count else self._files):
            self._buffered |= _buffers_of(outputs)
        if batches := self.batches():
            files.flush_all()
            for batch in batches:
                batch.mark()

    def batches(self) -> set[Batch]:
        return {batch for each in self._buffered.values() for batch in each.batches}

    def flush_fortrans_units(self) -> None:
        """Only after a task that has returned. One that was left in mid-statement holds its unit's lock for ever."""
        for runtime in self._fortran_runtimes:
            for each in self._files:
                if not each.only_reads() and each.is_open():
                    fortran.flush(runtime, each.fd)

    def finalizers_names(self) -> set[str]:
        return {name for each in self._buffered.values() for name in each.names}

    def finalize_writers(self) -> None:
        """Before the job is unloaded, since a `__del__` needs its globals."""
        if outputs := [each for each in self._buffered if each.is_open()]:
            for each in _writing_finalizers(outputs, _holders(outputs, with_libraries=False)):
                finalizers.finalize(each)

    def close(self, *, ends_forks: bool = False) -> bool:
        """Once the job is unloaded. False if the worker has to end, since something else has kept one."""
        if self:
            collector.collect()
        released, closed_at = [self._close_files(), *map(Pipeline.close, self._pipelines)], time.monotonic()
        for each in self._pipelines if ends_forks else ():
            each.end_forks()
        for each in self._pipelines:
            if each.is_cut_short(closed_at):
                OpenFiles.lost = each.output
        self._pipelines, self._buffered = [], {}
        exit_handlers.in_doubt.clear()
        return all(released) and not self.lost

    def _close_files(self) -> bool:
        written = [each for each in self._files if not each.only_reads() and each.is_open()]
        if not written:
            return not any(each.is_open() for each in self._files)
        holders = _holders(written)
        wrappers = (each for each in holders if isinstance(each, io.IOBase))
        is_plain = all(each.is_a_log() for each in self._files if each.is_open()) and not self._buffered
        if is_plain and all(type(each) in _FLUSHED for each in wrappers) and not _of_compiled_code(written, holders):
            return True
        paths = [each.path for each in self._buffered.values() if each.has_output()]
        for close in [
            *reversed(exit_handlers.closers),
            *(each.close for each in (*holders, *_parquet_writers()) if has_a_librarys_close(each)),
        ]:
            try:
                close()
            except OSError:  # as when the disk is full
                OpenFiles.lost = next(iter(paths), self.lost)
            except Exception:  # It has been closed by another.
                continue
        if any(not _start_of(each).startswith(b"SQLite") for each in _of_compiled_code(written, holders)):
            exit_handlers.run_those_of_compiled_code()
        return False


def is_in_mid_write(left: list[OpenFiles]) -> bool:
    """For a signal's handler: whether to close the files now might break one, or miss rows that are on their way."""
    own, *others = threads = calls_of_all_threads()
    if any(call.module == __name__ for call in own) or any(map(_is_in_a_writer, threads)):
        return True
    if any(is_the_users(call.module) for calls in others for call in calls):  # It would go on as they are closed.
        return True
    names = {name for each in left for name in each.finalizers_names()}
    if any(is_the_users(call.module) and not names.isdisjoint(call.names) for call in own):
        return True
    return any(batch.is_on_its_way() for each in left for batch in each.batches())


def _is_in_a_writer(calls: list[Call]) -> bool:
    outermost = next((call for call in calls if is_buffering(call.module)), None)
    is_native = any(top_of(call.module) in NATIVE_BUFFERING for call in calls)
    return is_native or bool(outermost and not is_a_reader(outermost.owner()))


def _outputs_among(handles: list[Handle]) -> list[Handle]:
    """A worker's temporary files are work space."""
    paths = {each: _path_of(each) for each in handles if not each.only_reads() and each.is_open()}
    return [
        each
        for each, path in paths.items()
        if not (_NO_OUTPUT.search(path) or path.startswith(f"{tempfile.gettempdir()}/"))
    ]


def _path_of(handle: Handle) -> str:
    return os.readlink(f"/proc/self/fd/{handle.fd}")


def _start_of(handle: Handle) -> bytes:
    """Ask it last, since a checkpoint takes a file that is read for an input."""
    try:  # To close another descriptor of a database would give up its locks.
        return os.pread(handle.fd, 6, 0)
    except OSError:
        return b""


def _of_compiled_code(handles: list[Handle], holders: list[Any]) -> list[Handle]:
    """The outputs that are not known to be flushed after each task."""
    ours = {each.fileno() for each in holders if type(each) is io.FileIO and not each.closed}
    flushed = ours | descriptors_of_c_streams() | {1, 2}
    return [each for each in _outputs_among(handles) if each.fd not in flushed]


def _buffers_of(outputs: list[Handle]) -> dict[Handle, _Buffer]:
    holders = _holders(outputs, with_libraries=False)
    layers = [each for each in holders if _is_buffering(each)]
    finalized = _writing_finalizers(outputs, holders)
    if (layers or finalized) and 1 < len(outputs) <= _MOST_TOLD_APART:
        return {handle: buffer for each in outputs for handle, buffer in _buffers_of([each]).items()}
    outer = [each for each in holders if type(each) in _FLUSHED]
    if finalized:
        names = frozenset(name for each in finalized for name in object.__dir__(each) if not name.startswith("__"))
        batches = tuple(Batch(each, outputs) for each in finalized)
        return {each: _Buffer(_path_of(each), [], names, batches) for each in outputs}
    found = {each: _Buffer(_path_of(each), [*map(weakref.ref, outer + layers)]) for each in outputs if layers}
    if others := _of_compiled_code(outputs, holders):
        has_hdf5 = any("libhdf5" in path or "libnetcdf" in path for _, _, path in mappings())
        parquets = {os.path.realpath(str(each.where)) for each in _parquet_writers()}
        for each in others:
            if (path := _path_of(each)) in parquets or (has_hdf5 and _start_of(each).startswith(SIGNATURES)):
                found[each] = _Buffer(path, [])
    return found


def _is_buffering(holder: Any) -> bool:
    return any(is_buffering(each.__module__) for each in type(holder).__mro__)


def _has_output(writer: Any) -> bool:
    if getattr(writer, "closed", False) or getattr(writer, "fp", True) is None:
        return False
    if hasattr(writer, "filelist"):  # a `ZipFile`
        return bool(writer.filelist and writer._didModify)
    with contextlib.suppress(AttributeError, OSError, ValueError):
        return bool(writer.writable() and writer.tell())
    return True


def _parquet_writers() -> list[Any]:
    kind = parquet_writers_class()
    return [each for each in collector.instances_of(kind) if getattr(each, "is_open", False)] if kind else []


def _holders(handles: list[Handle], *, with_libraries: bool = True) -> list[Any]:
    fds = {each.fd for each in handles}
    return collector.closable(
        lambda each: (
            (type(each) is io.FileIO and not each.closed and each.fileno() in fds)
            or descriptor_of_a_tar_stream(each) in fds
            or (with_libraries and reopener_for(type(each)))
        )
    )


def _writing_finalizers(handles: list[Handle], holders: list[Any]) -> list[Any]:
    """The user's objects that hold one of those files, and write in their `__del__`."""
    fds, layers = {each.fd for each in handles}, {*map(id, holders)}
    return [
        each
        for each in collector.instances_that(finalizers.has_users_finalizer)
        if any(id(part) in layers or (type(part) is int and part in fds) for part in collector.fields(each))
        and exit_handlers.may_write(reach_of(each.__del__)[0])
    ]
