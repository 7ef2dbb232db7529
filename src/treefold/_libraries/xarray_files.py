"""The files that xarray has open. It pickles only their paths, which may have come to mean other files."""

import contextlib
import functools
import os
import sys
from typing import Any

from treefold._errors import NotSerializable
from treefold._libraries.netcdf_handles import descriptor_of
from treefold._system.descriptors import is_open_as, open_paths

_KEEP_A_DESCRIPTOR = ("netCDF4", "h5netcdf")


def close_xarrays_files(_: Any) -> None:
    """xarray would keep them open, and so locked against the caller."""
    if manager := sys.modules.get("xarray.backends.file_manager"):
        while manager.FILE_CACHE:
            manager.FILE_CACHE.popitem()[1].close()


def reduce_file_manager(manager: Any) -> Any:
    """A replaced file is refused only when it is read, since the values may have been loaded."""
    if not _has_a_replaced_file_open(manager):
        return NotImplemented
    _, *rest = manager.__getstate__()
    return object.__new__, (type(manager),), (_refuse, *rest)


def essence_of_file_manager(manager: Any) -> Any:
    """Without its random id. A worker opens the file, and so it counts as any file does."""
    return _has_a_replaced_file_open(manager), manager._opener, manager._args, manager._mode, manager._kwargs


def _refuse(path: Any, *_: Any, **__: Any) -> None:
    raise NotSerializable(
        f"{path} has been replaced or removed while xarray had it open, so a worker cannot read the same file. "
        "Call `load()` on the dataset before the job, or close it so that it reads the new file."
    )


def _has_a_replaced_file_open(manager: Any) -> bool:
    if manager._key not in manager._cache or not (path := _path_in(manager._key)) or not os.path.isdir("/proc/self/fd"):
        return False
    if (descriptor := _descriptor_of(manager)) is not None:
        return not _is_at(path, descriptor)
    return _seems_replaced(manager, path)


def _descriptor_of(manager: Any) -> int | None:
    """Each of xarray's own engines can be asked."""
    with contextlib.suppress(KeyError, AttributeError, OSError, ValueError):
        file = manager._cache[manager._key]
        engine = {kind.__module__.partition(".")[0] for kind in type(file).__mro__}
        if "netCDF4" in engine and not manager._kwargs.get("diskless"):
            with sys.modules["xarray.backends.locks"].HDF5_LOCK:
                return descriptor_of(file)
        if "h5netcdf" in engine and file._h5file.driver == "sec2":
            return int(file._h5file.id.get_vfd_handle())
        if "scipy" in engine:
            return int(file.fp.fileno())
    return None


def _seems_replaced(manager: Any, path: str) -> bool:
    """By all of this process's descriptors."""
    links = open_paths()
    has_the_old = f"{path} (deleted)" in links.values()
    if path not in links.values():
        is_on_disk = os.path.isfile(path) and not manager._kwargs.get("diskless")
        keeps_one = str(getattr(manager._opener, "__module__", "")).startswith(_KEEP_A_DESCRIPTOR)
        return has_the_old or (is_on_disk and keeps_one and not any(map(functools.partial(_is_at, path), links)))
    # The old file and the new are both open. Only the latest handle is sure to have the new one.
    in_order = list(manager._ref_counter._counts) if has_the_old else []
    return [key for key in in_order if key in manager._cache and _path_in(key) == path][-1:] not in ([], [manager._key])


def _path_in(key: Any) -> str:
    source = next(iter(key[1]), None)
    return os.path.realpath(source) if isinstance(source, str | os.PathLike) else ""


def _is_at(path: str, descriptor: int) -> bool:
    """It may have been opened by another hard link."""
    with contextlib.suppress(OSError):
        return is_open_as(descriptor, os.stat(path))
    return False
