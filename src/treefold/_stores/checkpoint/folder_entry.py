"""An entry in a folder. Its claim is a lock, which ends with the process."""

import contextlib
import errno
import fcntl
import io
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.entry import (
    ENDED,
    EXITED,
    FLAG,
    GIVEN_UP_S,
    IN_USE_S,
    INDEX,
    NEEDED_BY,
    OURS,
    VOID,
    Entry,
    Index,
    serials,
)
from treefold._stores.checkpoint.files import Content
from treefold._system.durable_files import exists, remove, sync_folder
from treefold._system.file_stamps import boot_id, locks_reach_all_users, server_of

_LOCK = "lock"
_HOLDER = re.compile(r"held-by-[0-9a-f-]{36}")
"""With a boot id. It stands for a lock that other machines may not see."""
_AS_A_FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


class FolderEntry(Entry):
    """Others may write to the folder, so it works through a descriptor, and follows no link."""

    path: Path

    def __init__(self, path: Path) -> None:
        super().__init__()
        self.path = path
        self._claim: tuple[int, int] | None = None
        """The descriptors of the entry and of its lock."""

    @contextlib.contextmanager
    def _opened(self) -> Iterator[int]:
        folder = self._claim[0] if self._claim else None
        descriptor = os.open(self.path if folder is None else ".", _AS_A_FOLDER, dir_fd=folder)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    # Reading

    def _saves(self) -> list[str]:
        with self._opened() as folder:
            return [] if exists(VOID, folder, follow=False) else [name for _, name in _serials(folder)]

    def _is_ours(self) -> bool:
        with self._opened() as folder:
            return os.fstat(folder).st_uid == os.geteuid()

    def open(self, name: str) -> io.BufferedReader:
        with self._opened() as folder:
            return files.reader(self.path / name, folder)

    def names(self) -> list[str]:
        with self._opened() as folder:
            return os.listdir(folder)

    def exists(self) -> bool:
        return exists(self.path)

    def is_litter(self) -> bool:
        names = (
            name for name in self.names() if not (name == _LOCK or _HOLDER.fullmatch(name) or FLAG.fullmatch(name))
        )
        return self.has_flag(VOID) or all(OURS.fullmatch(name) and not INDEX.fullmatch(name) for name in names)

    # Writing

    def claim(self, *, is_idle: bool = False) -> bool:
        """False also if it is not this user's. Lustre and NFS may have no locks, or ones that only one machine sees."""
        with contextlib.suppress(OSError):
            self._take_lock(is_idle)
        return self._claim is not None

    def take_over(self) -> bool:
        return self.claim()

    def _take_lock(self, is_idle: bool) -> None:
        with contextlib.ExitStack() as undo:
            undo.callback(os.close, folder := os.open(self.path, _AS_A_FOLDER))
            status = os.fstat(folder)
            is_idle |= time.time() - status.st_mtime > IN_USE_S
            if status.st_uid != os.geteuid() and os.listdir(folder):  # NFS may give a new one to another user.
                return
            undo.callback(os.close, lock := files.open_plain(self.path / _LOCK, os.O_RDWR | os.O_CREAT, folder))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_free = os.fstat(lock).st_nlink > 0  # Its last holder may have removed it.
            except OSError as error:
                is_free = is_idle and error.errno not in (errno.EAGAIN, errno.EACCES, errno.ESTALE)
            if is_free and _claim_for_this_machine(folder, is_idle):
                self._claim = folder, lock
                undo.pop_all()

    def release(self) -> None:
        if claim := self._claim:
            self._claim = None
            with contextlib.suppress(OSError):
                os.unlink(_this_holder(), dir_fd=claim[0])
            with contextlib.suppress(OSError):  # A child that was forked meanwhile would keep it.
                fcntl.flock(claim[1], fcntl.LOCK_UN)
            for descriptor in claim:
                with contextlib.suppress(OSError):
                    os.close(descriptor)

    def is_in_place(self) -> bool:
        try:
            held = zip((self.path, self.path / _LOCK), self._claim or (), strict=False)
            is_held = all(os.path.samestat(os.lstat(path), os.fstat(each)) for path, each in held)
            return bool(self._claim) and is_held and not self.has_flag(VOID)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ESTALE):
                raise
        return False

    def remove(self) -> None:
        if self._claim:
            self._keep_only(set())
            with contextlib.suppress(OSError):
                if _serials(self._claim[0]):
                    return self.release()
                if flags := [*filter(FLAG.fullmatch, self.names())]:
                    sync_folder(".", self._claim[0])  # No index may outlast `VOID`.
                    self.clear_flags(*flags)
                os.unlink(_LOCK, dir_fd=self._claim[0])
            self.release()  # NFS keeps a removed file for as long as it is open.
            with contextlib.suppress(OSError):
                os.rmdir(self.path)

    def mark(self, how: str, command: bytes = b"") -> None:
        for name in (ENDED, EXITED):
            with contextlib.suppress(OSError), self._opened() as folder:
                if name == how == EXITED:
                    files.write_whole(self.path / name, [command], folder)
                elif name == how:  # A full disk may still have room for a name.
                    os.close(files.open_plain(self.path / name, os.O_WRONLY | os.O_CREAT, folder))
                else:
                    os.unlink(name, dir_fd=folder)

    def was_left_long_ago_by(self, command: bytes) -> bool:
        with contextlib.suppress(OSError), self._opened() as folder, files.reader(self.path / EXITED, folder) as file:
            return time.time() - os.fstat(folder).st_mtime > GIVEN_UP_S and file.read(len(command)) == command
        return False

    def has_flag(self, name: str) -> bool:
        return exists(self.path / name, follow=False)

    def set_flag(self, name: str) -> None:
        with self._opened() as folder:
            if not exists(name, folder, follow=False):
                os.close(files.open_plain(self.path / name, os.O_WRONLY | os.O_CREAT, folder))
                sync_folder(".", folder)

    def clear_flags(self, *names: str) -> None:
        with contextlib.suppress(OSError), self._opened() as folder:
            for name in names:
                remove(name, folder)

    def _claims_number(self) -> int:
        """The inode of the lock that shows its caller to be alive."""
        with self._opened() as folder:
            return os.lstat(_LOCK, dir_fd=folder).st_ino

    def needed_by(self) -> dict[str, float]:
        return {run: os.lstat(self.path / (NEEDED_BY + run)).st_mtime for run in self.flags(NEEDED_BY)}

    def may_be_held_by_the_dead(self) -> bool:
        return bool(server_of(status := os.lstat(self.path))) or not locks_reach_all_users(status)

    def has(self, name: str) -> bool:
        with self._opened() as folder:
            return name in self._sound and exists(name, folder)

    def write(self, name: str, content: Content) -> None:
        with self._opened() as folder:
            content.write(self.path / name, folder)

    def _write_index(self, index: Index) -> str:
        with self._opened() as folder:
            name = f"{max(_serials(folder), default=(0, ''))[0] + 1:06}.index"
            sync_folder(".", folder)
            self.write(name, Content(msgspec.to_builtins(index)))
            sync_folder(".", folder)
        return name

    def _keep_only(self, wanted: set[str]) -> None:
        self._sound &= wanted
        with contextlib.suppress(OSError):
            # If this is cut short, no index names a missing file, and the newest is the last to go.
            for name in sorted({*self.names()} - wanted, key=lambda name: (not INDEX.fullmatch(name), name)):
                if self._claim and OURS.fullmatch(name):
                    with contextlib.suppress(OSError):
                        os.unlink(name, dir_fd=self._claim[0])


def _this_holder() -> str:
    return f"held-by-{boot_id()}"


def _claim_for_this_machine(folder: int, is_idle: bool) -> bool:
    """With the entry's lock held. Of two machines that try at once, at least one sees the other's name."""

    def others() -> set[str]:
        return {*filter(_HOLDER.fullmatch, os.listdir(folder))} - {_this_holder()}

    for name in others():
        if not is_idle:
            return False
        os.unlink(name, dir_fd=folder)
    if locks_reach_all_users(os.fstat(folder)):
        return True
    os.close(files.open_plain(Path(_this_holder()), os.O_WRONLY | os.O_CREAT, folder))
    if rivals := others():
        os.unlink(_this_holder(), dir_fd=folder)
    return not rivals


def _serials(folder: int) -> list[tuple[int, str]]:
    return serials(os.listdir(folder))
