"""A store in a folder, which may be shared. Only its owner can read what it writes."""

import contextlib
import os
import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from treefold._stores.places.store import Listing, Stat, Store
from treefold._system import durable_files
from treefold._system.durable_files import UNFINISHED, is_folder, remove, status_of, sync_folder

_FILE_MODE, _FOLDER_MODE = 0o600, 0o700


@dataclass(frozen=True)
class Directory(Store):
    path: Path

    def __str__(self) -> str:
        return str(self.path)

    def __truediv__(self, name: str) -> Self:
        return type(self)(self.path / name)

    def get(self, name: str) -> bytes:
        return (self.path / name).read_bytes()

    def stat(self, name: str) -> Stat | None:
        return Stat(status.st_size, status.st_mtime) if (status := status_of(self.path / name)) else None

    def put(self, name: str, data: bytes) -> None:
        _make((path := self.path / name).parent)
        durable_files.write_whole(path, [data], mode=_FILE_MODE)
        sync_folder(path.parent)

    def create(self, name: str, data: bytes) -> bool:
        _make((path := self.path / name).parent)
        draft = f"{path}.{os.urandom(8).hex()}{UNFINISHED}"
        try:
            durable_files.sync_and_close(durable_files.write_new(draft, [data], mode=_FILE_MODE))
            try:
                os.link(draft, path)
            except FileExistsError:  # NFS says so also when it has lost its reply, and sent the request again.
                if os.stat(draft).st_nlink == 1:
                    return False
        finally:
            remove(draft)
        sync_folder(path.parent)
        return True

    def list(self) -> Listing:
        found = Listing({}, [])
        with contextlib.suppress(FileNotFoundError), os.scandir(self.path) as entries:
            for entry in sorted(entries, key=lambda entry: entry.name):
                if entry.is_dir(follow_symlinks=False):
                    found.folders.append(entry.name)
                elif not entry.name.endswith(UNFINISHED) and (stat := self.stat(entry.name)):
                    found.files[entry.name] = stat
        return found

    def delete(self, name: str) -> None:
        remove(self.path / name)

    def clear(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.path)


def _make(folder: Path) -> None:
    if not is_folder(folder):
        _make(folder.parent)
        folder.mkdir(_FOLDER_MODE, exist_ok=True)
        sync_folder(folder.parent)
