"""Tells the guard of imports about the libraries that open files in compiled code, where Python sees nothing."""

import contextlib
import functools
import importlib
import os
from collections.abc import Callable
from typing import Any

from treefold._libraries.row import FileGuard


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


def guard_netcdf(netcdf: Any, guard: FileGuard) -> None:
    """Its class is compiled, and cannot be changed. The one that takes its name makes and recognises its objects."""
    real = netcdf.Dataset

    class Like(type):
        def __call__(cls, *arguments: Any, **options: Any) -> Any:
            if arguments:
                path, *rest = arguments
                arguments = path, _guarded_mode(guard, path, rest[0] if rest else options.pop("mode", "r")), *rest[1:]
            return real(*arguments, **options) if cls is stand_in else super().__call__(*arguments, **options)

        def __instancecheck__(cls, instance: Any) -> bool:
            return isinstance(instance, real) if cls is stand_in else super().__instancecheck__(instance)

    stand_in = netcdf.Dataset = Like("Dataset", (real,), {"__module__": netcdf.__name__})


def guard_sqlite(sqlite3: Any, guard: FileGuard) -> None:
    def connect(original: Any, *arguments: Any, **options: Any) -> Any:
        connection = original(*arguments, **options)
        if guard.is_importing():
            path = connection.execute("PRAGMA database_list").fetchone()[2]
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
