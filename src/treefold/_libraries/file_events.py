"""h5py and segyio open files in compiled code. In a worker they raise Python's audit event too.

A file that they open for updating is left out, since it is nearly always an output. Where a library keeps a part of
such a file in memory, writes that back and takes no lock, the worker is told.
"""

import contextlib
import functools
import importlib
import os
import sys
import types
from collections.abc import Callable
from typing import Any

from treefold._libraries.row import WorkerFacts
from treefold._system.file_stamps import opened

_CREATES = os.O_RDWR | os.O_TRUNC


def adapt_h5py(h5py: Any, worker: WorkerFacts) -> None:
    _audit(
        worker,
        h5py.h5f,
        "open",
        lambda flags=h5py.h5f.ACC_RDWR, *_, **__: None if flags & h5py.h5f.ACC_RDWR else os.O_RDONLY,
    )
    _audit(worker, h5py.h5f, "create", lambda *_, **__: _CREATES)
    open_file, open_object = h5py.h5f.open, h5py.h5o.open

    @functools.wraps(open_file, updated=())
    def checked(*args: Any, **options: Any) -> Any:
        """HDF5 keeps other processes out, unless its locks are turned off or the file system has none."""
        file = open_file(*args, **options)
        if file.get_intent() & h5py.h5f.ACC_RDWR and os.path.isfile(file.name) and not _is_locked(file.name):
            worker.after_opening_unlocked(file.name)
        return file

    @functools.wraps(open_object, updated=())
    def audited(*args: Any, **options: Any) -> Any:
        """An object may lie in another file than its parent, behind an external link."""
        found = open_object(*args, **options)
        file = h5py.h5i.get_file_id(found)
        if not file.get_intent() & h5py.h5f.ACC_RDWR and os.path.isfile(file.name):
            sys.audit("open", file.name, None, os.O_RDONLY)
        return found

    h5py.h5f.open, h5py.h5o.open = checked, audited


def _is_locked(path: bytes) -> bool:
    import fcntl  # Other systems lack it.

    with contextlib.suppress(OSError), opened(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(file, fcntl.LOCK_UN)
    return False


def adapt_dumb_dbm(dumb: Any, worker: WorkerFacts) -> None:
    """Of the modules behind `shelve`, only this and the next take no lock. Readers open it for updating too."""

    def checked(change: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(change)
        def check_and_change(database: Any, *args: Any) -> None:
            worker.before_updating_a_file(database._datfile.removesuffix(b".dat"))
            change(database, *args)

        return check_and_change

    for name in ("__setitem__", "__delitem__"):
        setattr(dumb._Database, name, checked(getattr(dumb._Database, name)))


def adapt_ndbm(ndbm: Any, worker: WorkerFacts) -> None:
    """Its class is compiled, so only the opening shows."""
    open_it = ndbm.open

    @functools.wraps(open_it)
    def checked(file: Any, flags: str = "r", *args: Any) -> Any:
        if flags != "r":
            worker.before_updating_a_file(file)
        return open_it(file, flags, *args)

    ndbm.open = checked


def adapt_netcdf(netcdf: Any, worker: WorkerFacts) -> None:
    """`Dataset` is compiled and cannot be changed. It asks whether a file exists only when it is to update it."""

    def exists(path: Any) -> bool:
        worker.before_updating_a_file(path)
        return os.path.exists(path)

    paths = types.SimpleNamespace(**vars(os.path) | {"exists": exists})
    netcdf._netCDF4.os = types.SimpleNamespace(**vars(os) | {"path": paths})


def adapt_segyio(_: Any, worker: WorkerFacts) -> None:
    modes = {"r": os.O_RDONLY, "rb": os.O_RDONLY, "w+": _CREATES}
    _audit(worker, importlib.import_module("segyio._segyio"), "segyiofd", lambda mode=None, *_, **__: modes.get(mode))


def _audit(worker: WorkerFacts, module: Any, name: str, flags_for: Callable[..., int | None]) -> None:
    """The function takes a path first, and `flags_for` its other arguments. A release that lacks it is left alone."""
    if not (original := getattr(module, name, None)):
        return

    @functools.wraps(original, updated=())
    def audited(*args: Any, **options: Any) -> Any:
        if args and isinstance(args[0], str | bytes) and (flags := flags_for(*args[1:], **options)) is not None:
            sys.audit("open", args[0], None, flags)
            if flags == _CREATES:
                worker.before_emptying(args[0])
        return original(*args, **options)

    setattr(module, name, audited)
