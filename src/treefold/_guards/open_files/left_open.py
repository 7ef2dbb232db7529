"""Finishes the files that a job's tasks have left open, and tells which could lose output if the worker were killed."""

import contextlib
import ctypes
import io
import os
import stat
import time
from collections import Counter
from collections.abc import Iterator
from typing import Any

from treefold._errors import JobError
from treefold._guards.open_files import exit_handlers, files
from treefold._guards.open_files.descriptors import Descriptors, Handle, descriptors, is_new, new_handles, without_maps
from treefold._guards.open_files.exit_handlers import has_a_librarys_close
from treefold._guards.open_files.fed_programs import Pipeline, pipelines_fed_by
from treefold._guards.open_files.held_back import (
    FLUSHED,
    HeldBack,
    held_back_among,
    holders_of,
    outputs_among,
    writing_finalizers,
)
from treefold._libraries import fortran, mpi
from treefold._libraries.sqlite_tables import databases
from treefold._libraries.writers import parquet_writers_class
from treefold._python import collector, finalizers
from treefold._python.contexts import around_users_code
from treefold._shipping.loading.guard import Guard, Task
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._system.libc import descriptors_of_c_streams
from treefold._system.lifetimes import Lifetime, State


class _Outcome(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.lost = ""
        """Output that this worker has failed to finish. It then ends."""
        self.written_anew = Counter[str]()
        """For the next `Unfinished`."""


outcome = _Outcome()


class LeftOpen(Guard):
    """Those that one job's tasks have left. A library may write to one, or free its lock, only as it closes it."""

    lifetime = Lifetime.JOB

    def __init__(self, ignored: IgnoredFiles) -> None:
        self._ignored = ignored
        self._files: list[Handle] = []
        self._writable: list[Handle] = []
        """With sockets, and the files of memory maps."""
        self.new_outputs: list[Handle] = []
        """Those that the last task has left."""
        self._buffered: dict[Handle, HeldBack] = {}
        """Those whose output may be incomplete until they are closed."""
        self._pipelines: list[Pipeline] = []
        self._holder_count = 0
        self._is_held_by_a_task = self._has_an_exit_handler = False
        self._fortran_runtimes: list[ctypes.CDLL] = []
        self._fortrans_units: set[Handle] = set()

    def __bool__(self) -> bool:
        self._files = [each for each in self._files if each.is_open()]
        self._pipelines = [each for each in self._pipelines if each.is_pending()]
        return bool(self._files or self._pipelines or (self._has_an_exit_handler and exit_handlers.guard.to_try))

    def has_a_way_out(self) -> bool:
        """Whether items can write where the kernel counts nothing for now: to a buffer, a map or a server."""
        self._writable = [each for each in self._writable if each.is_open()]
        return bool(self._writable)

    def outputs(self) -> list[str]:
        """The files that are open for writing, but for logs."""
        paths = (each.path() for each in self._files if each.is_open() and not (each.only_reads() or each.is_a_log()))
        return [path for path in paths if not self._ignored.matches(path)]

    def unfinished(self) -> str:
        """An output that may lack what finished items have written to it, or nothing."""
        fed = [each.output for each in self._pipelines if each.is_open() and each.may_have_output()]
        return outcome.lost or next(iter(self._unfinished_files() + fed), "")

    def unfinished_files(self) -> dict[str, bool]:
        """With each path: whether it is known to take one writer at a time, as an archive or a compressor's does."""
        paths = self._unfinished_files()
        fed = {path: how for each in self._pipelines for path, how in each.files().items()}
        fed = {path: how for path, how in fed.items() if not self._ignored.matches(path)}
        return fed | {held.path: bool(held.layers) for held in self._buffered.values() if held.path in paths}

    def unused_files(self) -> set[str]:
        """Those that hold only what a compressor begins with."""
        return {held.path for held in self._buffered.values() if not held.has_output()}

    def _unfinished_files(self) -> list[str]:
        self._buffered = {each: held for each, held in self._buffered.items() if each.is_open()}
        streams = _flushed_streams() if self._buffered else ()
        return [
            held.path
            for each, held in self._buffered.items()
            if not (held.is_bare and (each.fd in streams or each in self._fortrans_units))
            and not self._ignored.matches(held.path)
            and held.has_output()
        ]

    @around_users_code
    def during_a_task(self, task: Task) -> Iterator[None]:
        before, now = descriptors(but=task.workers_own), {}
        try:
            yield
        finally:
            with contextlib.suppress(OSError):  # fn may have used up the descriptors.
                mpi.unlink_segments()
                self._note(before, now := descriptors(but=task.workers_own))
        self._flush_fortrans_units()
        exit_handlers.refuse_writers(now, self._ignored)
        if task.has_checkpoint:
            self._refuse_a_checkpoint()

    def has_output(self, file: Handle) -> bool:
        if file in self._buffered:
            return self._buffered[file].has_output()
        files.flush_all()
        return os.fstat(file.fd).st_size > 0

    def _refuse_a_checkpoint(self) -> None:
        """A run that resumed after a kill would not write the lost output again."""
        if what := self.unfinished():
            raise JobError(
                f"fn left {what} open for writing, and treefold cannot flush it, so the checkpoint could save nothing. "
                "Close each file in the item that writes it, open it read-only, or list it in ignore_files=."
            )

    def _note(self, before: Descriptors, now: Descriptors) -> None:
        self._has_an_exit_handler |= bool(exit_handlers.guard.of_the_task)
        exit_handlers.guard.of_the_task.clear()
        handles = new_handles(before, now)
        self._writable += [each for each in handles if not each.only_reads()]
        self._files += (new := [each for each in without_maps(handles) if each.is_a_file()])
        pipes = {fd for fd, status in now.items() if stat.S_ISFIFO(status.st_mode) and is_new(fd, status, before)}
        self._pipelines += pipelines_fed_by(pipes, self._ignored) if pipes else []
        if not all(each.only_reads() for each in new):
            collector.collect()  # One that the task has dropped may be in a cycle, and the worker may be killed.
            self._fortran_runtimes = fortran.runtimes()
        count, self._holder_count = self._holder_count, files.count_holders()
        outputs = outputs_among(new if count == self._holder_count else self._files)
        self.new_outputs = [each for each in outputs if each in new]
        ignored = [each for each in outputs if self._ignored.matches(each.path())]
        for group in filter(None, (ignored, [each for each in outputs if each not in ignored])):
            self._buffered |= held_back_among(group)

    def _flush_fortrans_units(self) -> None:
        """Only after a task that has returned. One that was left in mid-statement holds its unit's lock for ever."""
        for runtime in self._fortran_runtimes:
            for each in self._files:
                if not each.only_reads() and each.is_open() and fortran.flush(runtime, each.fd):
                    self._fortrans_units.add(each)

    def before_unloading(self) -> None:
        """A `__del__` needs its globals, and so does an exit handler."""
        for name in exit_handlers.users_that_write(self._ignored, is_last=True) if self._has_an_exit_handler else ():
            outcome.lost = f"the output of `{name}`, which was to run at exit,"
        if outputs := [each for each in self._buffered if each.is_open()]:
            for each in writing_finalizers(outputs, holders_of(outputs, with_libraries=False)):
                finalizers.finalize(each)

    def give_up(self, *, is_in_a_task: bool) -> None:
        """The node no longer wants the task. While that or its error lives, so do the job's objects."""
        self._is_held_by_a_task = is_in_a_task
        for each in self._pipelines:
            each.end_forks()

    def after_unloading(self) -> bool:
        """False if something else has kept one."""
        if self:
            collector.collect()
        released, closed_at = [self._close_files(), *map(Pipeline.close, self._pipelines)], time.monotonic()
        for each in self._pipelines:
            outcome.lost = each.wait_for_loss(closed_at) or outcome.lost
        self._pipelines, self._buffered = [], {}
        return all(released) and not outcome.lost

    def _close_files(self) -> bool:
        written = [each for each in self._files if not each.only_reads() and each.is_open()]
        if not written:
            return not any(each.is_open() for each in self._files)
        holders = holders_of(written)
        flushed = {each.fileno() for each in holders if type(each) is io.FileIO} | _flushed_streams()
        is_compiled = any(each.fd not in flushed for each in outputs_among(written))
        wrappers = (each for each in holders if isinstance(each, io.IOBase))
        are_logs = all(each.is_a_log() for each in self._files if each.is_open())
        is_plain = all(type(each) in FLUSHED for each in wrappers) and all(
            each.is_bare for each in self._buffered.values()
        )
        if are_logs and is_plain and not is_compiled:
            return True
        paths = self._unfinished_files()
        for close in [
            *reversed(exit_handlers.guard.closers),
            *(
                each.close
                for each in (*holders, *_parquet_writers(), *databases(collector.instances_of, in_transaction=False))
                if has_a_librarys_close(each)
            ),
        ]:
            try:
                close()
            except OSError:  # as when the disk is full
                outcome.lost = next(iter(paths), outcome.lost)
            except Exception:  # It has been closed by another.
                continue
        if is_compiled:
            exit_handlers.run_those_of_compiled_code()
        bare = {held.path for held in self._buffered.values() if held.is_bare}
        if (left := bare.intersection(self._unfinished_files())) and self._may_python_yet_close_one():
            outcome.lost = min(left)
        return False

    def _may_python_yet_close_one(self) -> bool:
        """As a script's end would, with code that a worker never runs."""
        objects = collector.instances_that(finalizers.has_users_finalizer)
        return self._is_held_by_a_task or self._has_an_exit_handler or not all(map(finalizers.is_finalized, objects))


def _flushed_streams() -> set[int]:
    return descriptors_of_c_streams() | {1, 2}


def _parquet_writers() -> list[Any]:
    kind = parquet_writers_class()
    return [each for each in collector.instances_of(kind) if getattr(each, "is_open", False)] if kind else []
