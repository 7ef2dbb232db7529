"""File steps for data that must last. None takes an error for an answer, as `os.path.exists` and its kin do.

`folder` is a descriptor of the folder that a relative path starts from.
"""

import contextlib
import ctypes
import errno
import os
import stat
from collections.abc import Iterable
from typing import Any

UNFINISHED = ".unfinished"
STAGING = ".treefold-output-"
"""Begins the name of a folder in which attempts write what `treefold.output` will rename."""
_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
AnyPath = str | bytes | os.PathLike[str]


def status_of(path: AnyPath, folder: int | None = None, *, follow: bool = True) -> os.stat_result | None:
    """None only if the file system says that nothing has that name."""
    try:
        return os.stat(path, dir_fd=folder, follow_symlinks=follow)
    except (FileNotFoundError, NotADirectoryError):
        return None


def exists(path: AnyPath, folder: int | None = None, *, follow: bool = True) -> bool:
    return status_of(path, folder, follow=follow) is not None


def is_file(path: AnyPath, *, follow: bool = True) -> bool:
    return _kind_of(path, follow) == stat.S_IFREG


def is_folder(path: AnyPath, *, follow: bool = True) -> bool:
    return _kind_of(path, follow) == stat.S_IFDIR


def is_link(path: AnyPath) -> bool:
    return _kind_of(path, False) == stat.S_IFLNK


def _kind_of(path: AnyPath, follow: bool) -> int:
    return stat.S_IFMT(status.st_mode) if (status := status_of(path, follow=follow)) else 0


def remove(path: AnyPath, folder: int | None = None) -> None:
    """If it is there."""
    with contextlib.suppress(FileNotFoundError):
        os.unlink(path, dir_fd=folder)


def write_new(path: AnyPath, pieces: Iterable[Any], folder: int | None = None, mode: int = 0o666) -> int:
    """Gives a descriptor for `sync_and_close`. It follows no link, since the name must be free."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode, dir_fd=folder)
    try:
        with open(descriptor, "wb", closefd=False) as file:
            file.writelines(pieces)
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def sync_and_close(descriptor: int) -> None:
    """After a failure the data must be written again: Linux reports one only once, and drops the pages."""
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_whole(path: AnyPath, pieces: Iterable[Any], folder: int | None = None, mode: int = 0o666) -> None:
    """It appears whole or not at all. Its name lasts through a power cut only once its folder is synced."""
    draft = f"{os.fsdecode(path)}.{os.urandom(4).hex()}{UNFINISHED}"
    try:
        sync_and_close(write_new(draft, pieces, folder, mode))
        os.rename(draft, path, src_dir_fd=folder, dst_dir_fd=folder)
    except BaseException:
        with contextlib.suppress(OSError):
            remove(draft, folder)
        raise


def exchange(one: str, other: str) -> None:
    """Swaps two files in one step. Some file systems cannot, such as NFS."""
    rename = getattr(ctypes.CDLL(None, use_errno=True), "renameat2", None)
    if not rename or rename(_AT_FDCWD, os.fsencode(one), _AT_FDCWD, os.fsencode(other), _RENAME_EXCHANGE):
        number = ctypes.get_errno() if rename else errno.ENOSYS
        raise OSError(number, os.strerror(number), other)


def sync_folder(path: AnyPath, folder: int | None = None) -> None:
    sync_and_close_folder(open_folder(path, folder))


def open_folder(path: AnyPath, folder: int | None = None) -> int:
    return os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=folder)


def sync_and_close_folder(descriptor: int) -> None:
    try:
        sync_and_close(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # which is the answer where a folder needs no sync
            raise
