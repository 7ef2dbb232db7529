"""Tells the guard of imports about the libraries that open files in compiled code, where Python sees nothing."""

import contextlib
import ctypes
import functools
import importlib
import os
from collections.abc import Callable, Iterator
from typing import Any

from treefold._libraries.row import FileGuard

_TP_FLAGS, _IMMUTABLE = object.__basicsize__ + 19 * ctypes.sizeof(ctypes.c_void_p), 1 << 8
"""The place of `tp_flags` in a `PyTypeObject`, and `Py_TPFLAGS_IMMUTABLETYPE`."""


def _wrap(owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
    """`wrapper` takes the original first. A release that lacks it is left alone."""
    if original := getattr(owner, name, None):
        setattr(owner, name, functools.wraps(original, updated=())(lambda *a, **k: wrapper(original, *a, **k)))


def guard_h5py(h5py: Any, guard: FileGuard) -> None:
    def create(original: Any, name: Any, flags: int = h5py.h5f.ACC_TRUNC, *rest: Any, **options: Any) -> Any:
        if flags & h5py.h5f.ACC_TRUNC or not os.path.exists(name):
            guard.before_emptying(name)
        return original(name, flags, *rest, **options)

    def open_(original: Any, name: Any, flags: int = h5py.h5f.ACC_RDWR, *rest: Any, **options: Any) -> Any:
        flags = h5py.h5f.ACC_RDONLY if flags & h5py.h5f.ACC_RDWR and guard.must_only_read(name) else flags
        return original(name, flags, *rest, **options)

    _wrap(h5py.h5f, "create", create)
    _wrap(h5py.h5f, "open", open_)


def _guarded_mode(guard: FileGuard, path: Any, mode: str) -> str:
    if mode.startswith("w"):
        guard.before_emptying(path)
    return "r" if mode.startswith(("a", "r+")) and guard.must_only_read(path) else mode


def guard_segyio(_: Any, guard: FileGuard) -> None:
    def open_(original: Any, path: Any, mode: str, *rest: Any) -> Any:
        return original(path, _guarded_mode(guard, path, mode), *rest)

    _wrap(importlib.import_module("segyio._segyio"), "segyiofd", open_)


def guard_pytables(tables: Any, guard: FileGuard) -> None:
    def open_(original: Any, filename: Any, mode: str = "r", *rest: Any, **options: Any) -> Any:
        return original(filename, _guarded_mode(guard, filename, mode), *rest, **options)

    _wrap(tables, "open_file", open_)
    tables.file.open_file = tables.open_file


def guard_netcdf(netcdf: Any, guard: FileGuard) -> None:
    """The class itself is changed, since `type(file) is Dataset` would be false of any that took its name."""

    def init(original: Any, file: Any, filename: Any, mode: str = "r", *rest: Any, **options: Any) -> None:
        original(file, filename, _guarded_mode(guard, filename, mode), *rest, **options)

    with _mutable(netcdf.Dataset):
        _wrap(netcdf.Dataset, "__init__", init)


@contextlib.contextmanager
def _mutable(kind: type) -> Iterator[None]:
    """Only a flag keeps Python from setting the attributes of a compiled class."""
    flags, before = ctypes.c_ulong.from_address(id(kind) + _TP_FLAGS), kind.__flags__
    is_locked = flags.value == before and before & _IMMUTABLE
    if is_locked:
        flags.value &= ~_IMMUTABLE
    try:
        yield
    finally:
        if is_locked:
            flags.value |= _IMMUTABLE


def guard_sqlite(sqlite3: Any, guard: FileGuard) -> None:
    def connect(original: Any, *arguments: Any, **options: Any) -> Any:
        connection = original(*arguments, **options)
        if guard.is_importing():
            path = connection.execute("PRAGMA database_list").fetchone()[2]
            guard.spare(*(path + suffix for suffix in ("", "-wal", "-journal") if path))
            if path and os.path.exists(path) and os.path.getsize(path) and guard.must_only_read(path):
                connection.execute("PRAGMA query_only = ON")
                guard.after_the_import(functools.partial(let_write, connection))
        return connection

    def let_write(connection: Any) -> None:
        with contextlib.suppress(sqlite3.ProgrammingError):  # It has been closed.
            connection.execute("PRAGMA query_only = OFF")

    _wrap(sqlite3, "connect", connect)
    sqlite3.dbapi2.connect = sqlite3.connect


def guard_polars(polars: Any, guard: FileGuard) -> None:
    def write(original: Any, frame: Any, *arguments: Any, **options: Any) -> Any:
        guard.before_emptying(arguments[0] if arguments else options.get("file", options.get("path")))
        return original(frame, *arguments, **options)

    for form in ("csv", "parquet", "ipc", "json", "ndjson", "avro"):
        _wrap(polars.DataFrame, f"write_{form}", write)
        _wrap(polars.LazyFrame, f"sink_{form}", write)
