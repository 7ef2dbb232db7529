"""Which of a worker's open files may hold output that treefold cannot flush. Any does, unless it is known not to."""

import contextlib
import io
import sys
import weakref
from typing import Any, NamedTuple

from treefold._guards.open_files import files
from treefold._guards.open_files.descriptors import Handle
from treefold._guards.tracing.write_guard import cache_places
from treefold._libraries.cache_folders import cache_starts, is_in_a_cache
from treefold._libraries.writers import descriptor_of_a_tar_stream, is_buffering, passes_writes_on
from treefold._python import collector, finalizers
from treefold._python.appended_files import Appended, AppendedAndRead
from treefold._shipping.pack.left_behind import reopener_for
from treefold._shipping.pack.packages import is_library_module

FLUSHED = (io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper, Appended, AppendedAndRead)
"""These need no closing."""
_MOST_TOLD_APART = 8  # Each takes a look at the whole heap.


class HeldBack(NamedTuple):
    path: str
    layers: tuple["weakref.ref[Any]", ...] = ()
    """The objects that hold its output back, if they can tell whether they have any."""
    is_bare: bool = False
    """Whether no object of Python's is known to hold it. It may yet prove to be C's stream or Fortran's unit."""

    def has_output(self) -> bool:
        layers = [each for layer in self.layers if (each := layer()) is not None]
        writers = [each for each in layers if _is_buffering(each)]
        for outer in layers if not any(map(_has_output, writers)) else ():
            with contextlib.suppress(OSError, ValueError):
                if type(outer) in FLUSHED:  # It does not tell what it holds.
                    outer.flush()
        return not self.layers or any(map(_has_output, writers))


def outputs_among(handles: list[Handle]) -> list[Handle]:
    """Libraries can make their caches again."""
    if not (written := [each for each in handles if not each.only_reads() and each.is_open()]):
        return []
    caches = (*cache_starts(*cache_places()),)
    return [each for each in written if not is_in_a_cache(each.path(), caches)]


def held_back_among(outputs: list[Handle]) -> dict[Handle, HeldBack]:
    holders = holders_of(outputs, with_libraries=False)
    plain, layers = [each for each in holders if type(each) in FLUSHED], [*filter(_is_buffering, holders)]
    is_opaque = bool(writing_finalizers(outputs, holders)) or any(map(_is_an_unknown_writer, holders))
    is_opaque = is_opaque or (bool(plain) and _has_a_writer_without_close(plain))
    if (layers or is_opaque) and 1 < len(outputs) <= _MOST_TOLD_APART:
        return {handle: held for each in outputs for handle, held in held_back_among([each]).items()}
    files.flush_from_now_on(plain)
    if is_opaque:
        return {each: HeldBack(each.path()) for each in outputs}
    pythons = {each.fileno() for each in plain if type(each) is io.FileIO}
    pythons |= {each.fd for each in outputs if files.is_from_mkstemp(each.fd, each.status)}
    found = {each: HeldBack(each.path(), (*map(weakref.ref, plain + layers),)) for each in outputs if layers}
    return found | {each: HeldBack(each.path(), is_bare=True) for each in outputs if each.fd not in pythons}


def holders_of(handles: list[Handle], *, with_libraries: bool = True) -> list[Any]:
    fds = {each.fd for each in handles}
    return collector.closable(
        lambda each: (
            (type(each) is io.FileIO and not each.closed and each.fileno() in fds)
            or descriptor_of_a_tar_stream(each) in fds
            or (with_libraries and reopener_for(type(each)))
        )
    )


def writing_finalizers(handles: list[Handle], holders: list[Any]) -> list[Any]:
    """The user's objects that hold one of those files, and whose `__del__` may do more than close it."""
    fds, layers = {each.fd for each in handles}, {*map(id, holders)}
    return [
        each
        for each in collector.instances_that(finalizers.has_users_finalizer)
        if any(id(part) in layers or (type(part) is int and part in fds) for part in collector.fields(each))
        and not finalizers.only_closes(each, FLUSHED)
    ]


def _is_an_unknown_writer(holder: Any) -> bool:
    """A library's object around a file may write to it as it is closed."""
    if type(holder) in FLUSHED:
        return False
    modules = [str(kind.__module__) for kind in type(holder).__mro__ if "close" in vars(kind)]
    return not _is_buffering(holder) and any(is_library_module(each) and not passes_writes_on(each) for each in modules)


def _has_a_writer_without_close(plain: list[Any]) -> bool:
    """A library's object that holds one of these files or a method of it, and can flush or has a `__del__`.

    Or anything that hides from the collector: it still counts among the references.
    """
    ids = {*map(id, plain)}
    methods = collector.compiled_methods_of(plain)
    ids.update(map(id, methods))
    writers = collector.instances_that(_may_write_without_close)
    if any(id(part) in ids for each in writers for part in collector.fields(each)):
        return True
    return collector.is_held_unseen(plain + methods, also_seen=vars(sys))


def _may_write_without_close(kind: type) -> bool:
    modules = [str(each.__module__) for each in kind.__mro__ if {"__del__", "flush"} & vars(each).keys()]
    is_a_writer = any(is_library_module(each) and not passes_writes_on(each) for each in modules)
    return is_a_writer and not any("close" in vars(each) for each in kind.__mro__)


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
