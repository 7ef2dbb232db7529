"""`output`: a file that appears whole, or not at all.

Each attempt writes in a folder of its own, within a hidden one beside the file. It holds a lock meanwhile, so a later
attempt can tell what a killed one has left.
"""

import contextlib
import errno
import hashlib
import os
import shutil
import stat
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol, overload

from treefold._system import durable_files, platform
from treefold._system.durable_files import STAGING

_LOCK = ".lock"


class Guard(Protocol):
    def unnoticed(self) -> contextlib.AbstractContextManager[object]: ...
    def note_staging(self, folder: str) -> None: ...
    def before_changing(self, path: str) -> None: ...


class InAWorker:
    guard: Guard | None = None


@overload
def output(path: str) -> contextlib.AbstractContextManager[str]: ...
@overload
def output(path: os.PathLike[str]) -> contextlib.AbstractContextManager[Path]: ...
def output(path: str | os.PathLike[str]) -> contextlib.AbstractContextManager[str | Path]:
    """Give a temporary path for any program to write. That file becomes `path` only if the block succeeds.

    The temporary path has the same name in another folder, and is a `str` if `path` is, and otherwise a `Path`.
    Once the block has ended, the file is on disk. An attempt that fails, is killed or has been replaced leaves `path`
    as it was.
    """
    if sys.platform == "win32":
        platform.refuse()
    if not isinstance(name := os.fspath(path), str):
        raise TypeError(f"output takes a str or a Path, not {type(path).__name__}")
    return _output(name, str if isinstance(path, str) else Path)


@contextlib.contextmanager
def _output(name: str, kind: type[str] | type[Path]) -> Iterator[str | Path]:
    guard = InAWorker.guard
    unnoticed = guard.unnoticed if guard else contextlib.nullcontext
    with unnoticed():
        folder, last = os.path.split(path := os.path.realpath(name))
        old = durable_files.status_of(path)
        if name.endswith("/") or (old and not stat.S_ISREG(old.st_mode)):
            raise ValueError(f"output writes one plain file, and {name!r} names a folder or a special file")
        staging = f"{folder}/{STAGING}{hashlib.sha256(os.fsencode(last)).hexdigest()[:16]}"
        if guard:
            guard.before_changing(path)
        lock, own = _begin(staging, name)
    try:
        with unnoticed():
            if guard:
                guard.note_staging(staging)
            sweep(staging)
        os.mkdir(own)
        yield kind(draft := os.path.join(own, os.path.basename(name)))
        with unnoticed():
            _finish(draft, name, old)
        if guard:
            guard.before_changing(path)
        os.replace(draft, path)
        with unnoticed():
            durable_files.sync_folder(folder)
    finally:
        shutil.rmtree(own, ignore_errors=True)
        with unnoticed():
            _end(lock, own)
            sweep(staging)


def _begin(staging: str, name: str) -> tuple[int, str]:
    """Gives a locked descriptor, and the name of a folder that goes with it. Others may be sweeping meanwhile."""
    while True:
        try:
            os.mkdir(staging)
        except FileExistsError:
            pass
        except OSError as error:
            raise OSError(error.errno, error.strerror, name) from None
        own = f"{staging}/{os.urandom(8).hex()}"
        try:
            lock = os.open(own + _LOCK, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666)
        except FileNotFoundError:
            if os.path.islink(staging):
                raise
            continue
        if _locks(lock) and os.fstat(lock).st_nlink:
            return lock, own
        os.close(lock)


def _finish(draft: str, name: str, old: os.stat_result | None) -> None:
    folder, last = os.path.split(draft)
    if others := sorted(each for each in os.listdir(folder) if each != last and not each.startswith(".nfs")):
        raise ValueError(f"output({name!r}) keeps one file, but its block has left {others[0]!r} in that folder")
    if not (status := durable_files.status_of(draft, follow=False)):
        raise ValueError(f"output({name!r}) has no file to keep, since its block has not written the temporary path")
    if not stat.S_ISREG(status.st_mode):
        raise ValueError(f"output({name!r}) keeps one plain file, and its block has made a folder or a link")
    descriptor = os.open(draft, os.O_RDONLY)
    if old:
        with contextlib.suppress(OSError):  # Some file systems keep no modes.
            os.fchmod(descriptor, old.st_mode & 0o777)
    durable_files.sync_and_close(descriptor)


def sweep(staging: str) -> None:
    """Removes what attempts that have ended left there, and the folder itself if no other is under way."""
    with contextlib.suppress(OSError):
        for name in (each for each in os.listdir(staging) if each.endswith(_LOCK)):
            with contextlib.suppress(OSError):
                lock = os.open(path := f"{staging}/{name}", os.O_RDWR)
                if _locks(lock):
                    shutil.rmtree(own := path.removesuffix(_LOCK), ignore_errors=True)
                    _end(lock, own)
                else:
                    os.close(lock)
        os.rmdir(staging)


def _end(lock: int, own: str) -> None:
    """If the folder could not be removed, its lock's file stays to tell the next attempt."""
    with contextlib.suppress(OSError):
        if not durable_files.exists(own):
            os.unlink(own + _LOCK)
    os.close(lock)


def _locks(descriptor: int) -> bool:
    """Where there are no locks, the later of two attempts at once makes the earlier one fail."""
    import fcntl  # Windows has none, and loads this module.

    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return error.errno != errno.EWOULDBLOCK
    return True
