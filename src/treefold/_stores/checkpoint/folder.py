"""What `checkpoint=` names: a folder, on a disk or in an object store, with an *entry* for each job."""

import contextlib
import errno
import os
import re
import secrets
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.bucket_entry import ROLL, BucketEntry
from treefold._stores.checkpoint.entry import ENDED, EXITED, FORMAT, GIVEN_UP_S, NEEDED_BY, Entry, Index, this_build
from treefold._stores.checkpoint.files import Content, Damaged, NewerFormat, Place, Unreadable
from treefold._stores.checkpoint.folder_entry import FolderEntry
from treefold._stores.places.bucket import Bucket, OddKey
from treefold._stores.places.opening import open_store
from treefold._system.durable_files import exists, sync_folder

MOST_FINISHED, MOST_UNFINISHED = 4, 16
"""Entries. The work in an unfinished one has reached nobody, so more of those are kept."""
_ENTRY, _MOST_TRIES = re.compile(r"job-[0-9a-f]{16}"), 100


def entry_at(place: Place) -> Entry:
    return BucketEntry(place) if isinstance(place, Bucket) else FolderEntry(place)


class CheckpointFolder:
    def __init__(self, place: str | os.PathLike[str] | Bucket) -> None:
        """It changes nothing, and raises if a newer release has written there."""
        store = place if isinstance(place, Bucket) else open_store(place)
        self.path: Place = store if isinstance(store, Bucket) else store.path
        self._is_written = False
        if isinstance(self.path, Bucket):
            with contextlib.suppress(FileNotFoundError):
                files.check_version(self.path.get(FORMAT), self.path)
        else:
            with contextlib.suppress(OSError), files.reader(self.path / FORMAT) as file:
                files.check_version(file.readline(100), self.path)

    def entries(self) -> list[Entry]:
        try:
            names = self.path.list().folders if isinstance(self.path, Bucket) else sorted(os.listdir(self.path))
        except (FileNotFoundError, NotADirectoryError):
            return []
        except OddKey:
            assert isinstance(self.path, Bucket)
            if not ((names := [*(self.path / ROLL).list().files]) or self._is_written):
                raise  # An earlier release may have saved there.
        return [entry_at(self.path / name) for name in names if _ENTRY.fullmatch(name)]

    def abandoned(self) -> Iterator[tuple[Entry, set[str], set[str]]]:
        """The entries that nobody holds, with the jobs whose callers have died, and those that a copy has brought."""
        for entry in self.entries() if isinstance(self.path, Path) else ():  # Only a lock shows a death.
            dead, copied = set[str](), set[str]()
            with _releasing(entry):
                if entry.jobs() and entry.claim():
                    dead = entry.jobs(under_this_lock=True)
                    copied = entry.jobs() - dead
            if dead or copied:
                yield entry, dead, copied

    def first_entry(self) -> Entry:
        """For a call that begins. On a full disk it is not in place, so each save tries to make another."""
        try:
            return self.new_entry()
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                return entry_at(self.path / _new_name())
            raise OSError(
                error.errno, f"checkpoint= needs a folder that it can write to: {error.strerror}", str(self.path)
            ) from None

    def new_entry(self) -> Entry:
        """An empty one, which is claimed. It raises `OSError` if the folder cannot be written."""
        self._is_written = True
        return _new_in_a_bucket(self.path) if isinstance(self.path, Bucket) else _new_on_a_disk(self.path)

    def prune(self, compacted: set[Place] | None = None) -> None:
        """Remove the entries that hold nothing, and the oldest of the others, if nobody is using them.

        A script that is run again repeats all its calls, so those stay until it has ended. The entries that are
        `compacted` are not read, and more are added.
        """
        unfinished, finished, ended = list[_Save](), list[_Save](), list[_Save]()
        compacted = set() if compacted is None else compacted
        with contextlib.suppress(OSError):
            for entry in (each for each in self.entries() if each.path not in compacted):
                with _releasing(entry):
                    if save := _last_save(entry):
                        (finished if save.content.is_finished else unfinished).append(save)
                        ended += [save] * (save.content.is_finished and save.entry.has_ended())
                    elif entry.is_litter() and entry.claim() and entry.is_litter():
                        entry.remove()
        given_up = [each for each in _oldest(unfinished, MOST_UNFINISHED) if _age_s(each) > GIVEN_UP_S]
        for save in given_up + _oldest(ended, MOST_FINISHED):
            with _releasing(save.entry):
                if _lock(save) and not _is_needed(save):
                    save.entry.remove()
        for save in _oldest(finished, MOST_FINISHED):
            with _releasing(save.entry):
                _keep_one_value(*save)
                compacted.add(save.entry.path)


def _new_name() -> str:
    return f"job-{secrets.token_hex(8)}"


def _new_in_a_bucket(bucket: Bucket) -> Entry:
    entry = BucketEntry.new(bucket / _new_name())
    if not bucket.stat(FORMAT):
        bucket.put(FORMAT, files.FIRST_LINE)
    return entry


def _new_on_a_disk(path: Path) -> Entry:
    missing = [each for each in (path, *path.parents) if not exists(each)]
    path.mkdir(parents=True, exist_ok=True)
    if not exists(path / FORMAT, follow=False):
        files.write_whole(path / FORMAT, [files.FIRST_LINE])
    for _ in range(_MOST_TRIES):  # Another job may take it for litter before it is locked.
        entry = FolderEntry(path / _new_name())
        entry.path.mkdir(0o755)
        if entry.claim(is_idle=True):
            break
    else:
        raise OSError(errno.ENOLCK, "no lock can be made there")
    try:
        entry.write(FORMAT, Content(None))  # A full disk may still have room for names.
        for each in (path, *(each.parent for each in missing)):
            sync_folder(each)
    except BaseException:
        entry.remove()
        raise
    return entry


class _Save(NamedTuple):
    entry: Entry
    name: str
    content: Index


def _last_save(entry: Entry) -> _Save | None:
    """None also if a later one may only be out of reach."""
    damage: list[Damaged] = []
    newest = next(entry.indexes(damage), None)
    return _Save(entry, *newest) if newest and not any(isinstance(each, Unreadable) for each in damage) else None


def _is_needed(save: _Save) -> bool:
    return save.content.is_finished and (bool(save.entry.flags(NEEDED_BY)) or not save.entry.has_ended())


def _age_s(save: _Save) -> float:
    return time.time() - save.content.saved_at


def _oldest(saves: list[_Save], spared: int) -> list[_Save]:
    return sorted(saves, key=lambda save: -save.content.saved_at)[spared:]


@contextlib.contextmanager
def _releasing(entry: Entry) -> Iterator[None]:
    """Pruning is never worth an error."""
    try:
        with contextlib.suppress(OSError, NewerFormat, Damaged):
            yield
    finally:
        entry.release()


def _lock(save: _Save) -> bool:
    """False if it is in use, or has been since it was read."""
    return save.entry.claim(is_idle=save.content.is_finished) and _last_save(save.entry) == save


def _keep_one_value(entry: Entry, name: str, index: Index) -> None:
    """The parts serve only a longer job. Another build may keep things in its entry of which this one knows nothing."""
    assert index.total
    if index.build != this_build():
        return
    if sum(each.endswith(".value") for each in entry.names()) > 1 and _lock(_Save(entry, name, index)):
        entry.load(index.total.file)
        entry.pinned = {ENDED, EXITED}
        entry.commit(msgspec.structs.replace(index, parts=[index.total]))
