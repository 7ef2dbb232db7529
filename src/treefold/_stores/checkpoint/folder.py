"""A checkpoint folder has an *entry* for each job. Only the process that holds an entry's lock changes it."""

import contextlib
import errno
import fcntl
import io
import os
import re
import secrets
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from treefold._engine.core.tree import Span
from treefold._guards.evidence import states
from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.durable import FindClass, decode
from treefold._stores.checkpoint.files import Content, Damaged, Foreign, NewerFormat, Unreadable
from treefold._system.durable_files import UNFINISHED, exists, remove, sync_folder
from treefold._system.file_stamps import boot_id, locks_reach_all_users, server_of
from treefold._system.machine import core_versions
from treefold._values.arrays import copying_arrays

MOST_FINISHED, MOST_UNFINISHED = 4, 16
"""Entries. The work in an unfinished one has reached nobody, so more of those are kept."""
GIVEN_UP_S = 14 * 24 * 3600
"""However many there are, a younger unfinished one may be waiting in a queue."""
_ENTRY, _INDEX = re.compile(r"job-[0-9a-f]{16}"), re.compile(r"(\d+)\.index")
_NAMED = re.compile(r"([0-9a-f]{32})\.(value|files|output)")
ENDED, EXITED = "ended", "exited"
"""The script will not ask again, or has called `sys.exit`, and so may. That file has a digest of its command."""
_FORMAT, _LOCK, _MOST_TRIES = "format", "lock", 100
_HOLDER = re.compile(r"held-by-[0-9a-f-]{36}")
"""With a boot id. It stands for a lock that other machines may not see."""
_OURS = re.compile(
    rf"({_INDEX.pattern}|{_NAMED.pattern}|{_FORMAT}|outputs|{ENDED}|{EXITED})(\.[0-9a-f]{{8}}\{UNFINISHED})?"
)
VOID, RETURNED, NEEDED_BY, RUNNING = "void", "returned", "needed-by-", "running-"
_FLAG = re.compile(rf"{VOID}|{RETURNED}|({NEEDED_BY}|{RUNNING}).+")
"""An empty file that outlasts saves. No name but these and `_OURS` is ever removed."""
_AS_A_FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW
_IN_USE_S = 24 * 3600  # Without locks, an entry that has changed since then may be in use.


def this_build() -> str:
    return f"{core_versions()['treefold']} {states.VERSION}"


class Part(msgspec.Struct, frozen=True):
    span: Span
    file: str


class Index(msgspec.Struct):
    """What one save has stored. `docs/checkpoint-format.md` describes the fields."""

    saved_at: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    count: int
    parts: Annotated[list[Part], msgspec.Meta(min_length=1)]
    total: Part | None
    facts: dict[str, str]
    items: list[tuple[int, int, str]]
    files: list[str]
    processor: str
    repeat: int
    bad_items: list[tuple[int, str]]
    all_items: str = ""
    build: str = ""
    output: list[str] = []
    untried: list[Part] = []

    @property
    def is_finished(self) -> bool:
        return self.total is not None and self.total.span == (0, self.count)

    def named_files(self) -> set[str]:
        return {*self.files, *self.output, *(part.file for part in (*self.parts, *self.untried, self.total) if part)}


class Entry:
    """Others may write to the folder, so it works through a descriptor, and follows no link."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._claim: tuple[int, int] | None = None
        """The descriptors of the entry and of its lock."""
        self._kept: set[str] = set()
        """The files of the last save, which are what a damaged next one falls back to."""
        self.pinned: set[str] = set()
        """Further files that are to stay."""
        self._sound: set[str] = set()
        """The files that this process has written, or has read and found sound."""

    @contextlib.contextmanager
    def _opened(self) -> Iterator[int]:
        folder = self._claim[0] if self._claim else None
        descriptor = os.open(self.path if folder is None else ".", _AS_A_FOLDER, dir_fd=folder)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    # Reading

    def indexes(self, damage: list[Damaged], *, of_anybody: bool = False) -> Iterator[tuple[str, Index]]:
        """Each with its file's name, newest first. What is wrong with the others is added to `damage`."""
        try:
            with self._opened() as folder:
                serials, newer = [] if exists(VOID, folder, follow=False) else _serials(folder), 0
                for _, name in serials:
                    try:
                        # It has the checksums of all else, so it alone need be this user's.
                        if not ((loaded := files.load(self.path / name, folder)).is_ours or of_anybody):
                            raise Foreign(self.path.name)
                        yield name, msgspec.convert(loaded.data, Index)
                    except Damaged as error:
                        damage.append(error)
                    except msgspec.ValidationError:
                        damage.append(Damaged(f"{self.path / name} is damaged"))
                    except NewerFormat:
                        # No checksum covers the version, so one file does not speak for the others.
                        if (newer := newer + 1) == len(serials) and os.fstat(folder).st_uid == os.geteuid():
                            raise
                        damage.append(Unreadable(f"{self.path / name} is damaged, or in a newer format"))
        except (FileNotFoundError, NotADirectoryError):
            pass
        except OSError as error:
            damage.append(files.failure(self.path, error))

    def open(self, name: str) -> io.BufferedReader:
        with self._opened() as folder:
            return files.reader(self.path / name, folder)

    def load(self, name: str, file: io.BufferedReader | None = None) -> files.Loaded:
        """One of the files that an index names, which may be open already."""
        if not (named := _NAMED.fullmatch(name)):
            raise Damaged(f"{self.path / name} is not the file that was saved")
        try:
            with contextlib.nullcontext(file) if file else self.open(name) as source:
                if not (loaded := files.read(source, self.path / name)).checksum.startswith(named[1]):
                    raise Damaged(f"{self.path / name} is not the file that was saved")
        except OSError as error:
            raise files.failure(self.path / name, error) from None
        except NewerFormat:
            raise Unreadable(f"{self.path / name} is damaged, or in a newer format") from None
        self._sound.add(name)
        return loaded

    def value(
        self, part: Part, find_class: FindClass, *, stand_ins: bool, file: io.BufferedReader | None = None
    ) -> Any:
        """With `file`, this process has had the value before, and the checksum in its name shows it to be the same."""
        loaded = self.load(part.file, file)
        try:
            # To make an object of a class is to choose code that will run, if only its `__del__`.
            find_class = find_class if loaded.is_ours or file else lambda module, name: None
            with copying_arrays(len(loaded.arrays)):
                return decode(loaded.data, loaded.arrays, find_class, stand_ins=stand_ins)
        except Exception as error:  # Anybody can make a checksum.
            raise Unreadable(f"{self.path / part.file} cannot be loaded: {error}") from None

    def names(self) -> list[str]:
        with self._opened() as folder:
            return os.listdir(folder)

    # Writing

    def claim(self, *, is_idle: bool = False) -> bool:
        """Take its lock, which ends with the process. False if it may be in use, or is not this user's to write.

        Lustre and NFS may be mounted without locks, or with locks that only one machine sees. If that leaves it in
        doubt, it is enough that it `is_idle`: new, or finished.
        """
        with contextlib.suppress(OSError):
            self._take_lock(is_idle)
        return self._claim is not None

    def _take_lock(self, is_idle: bool) -> None:
        with contextlib.ExitStack() as undo:
            undo.callback(os.close, folder := os.open(self.path, _AS_A_FOLDER))
            status = os.fstat(folder)
            is_idle |= time.time() - status.st_mtime > _IN_USE_S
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
        """Whether a later run would find it, and find it locked. It raises `OSError` if that is not known."""
        try:
            held = zip((self.path, self.path / _LOCK), self._claim or (), strict=False)
            is_held = all(os.path.samestat(os.lstat(path), os.fstat(each)) for path, each in held)
            return bool(self._claim) and is_held and not self.has_flag(VOID)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ESTALE):
                raise
        return False

    def remove(self) -> None:
        """If its lock is held."""
        if self._claim:
            self._keep_only(set())
            with contextlib.suppress(OSError):
                if _serials(self._claim[0]):
                    return self.release()
                if flags := [*filter(_FLAG.fullmatch, self.names())]:
                    sync_folder(".", self._claim[0])  # No index may outlast `VOID`.
                    self.clear_flags(*flags)
                os.unlink(_LOCK, dir_fd=self._claim[0])
            self.release()  # NFS keeps a removed file for as long as it is open.
            with contextlib.suppress(OSError):
                os.rmdir(self.path)

    def continue_from(self, *saves: tuple[str, Index]) -> None:
        self._kept = {each for name, index in saves for each in (name, *index.named_files())}

    def mark(self, how: str, command: bytes = b"") -> None:
        """How the script that it is for has ended, or "" if that has not."""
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

    def has_ended(self) -> bool:
        """Whether its script will not ask for it again."""
        return self.has_flag(ENDED)

    def has_flag(self, name: str) -> bool:
        return exists(self.path / name, follow=False)

    def flags(self, kind: str) -> list[str]:
        """What follows that in their names."""
        return [name.removeprefix(kind) for name in self.names() if name.startswith(kind)]

    def set_flag(self, name: str) -> None:
        """It takes no lock and hardly any room, and outlasts a power cut."""
        with self._opened() as folder:
            if not exists(name, folder, follow=False):
                os.close(files.open_plain(self.path / name, os.O_WRONLY | os.O_CREAT, folder))
                sync_folder(".", folder)

    def clear_flags(self, *names: str) -> None:
        with contextlib.suppress(OSError), self._opened() as folder:
            for name in names:
                remove(name, folder)

    def note_job(self, job_id: str) -> None:
        """With the inode of the lock that shows its caller to be alive. A copy of the entry has another."""
        self.set_flag(f"{RUNNING}{job_id}.{self._locks_inode()}")

    def _locks_inode(self) -> int:
        with self._opened() as folder:
            return os.lstat(_LOCK, dir_fd=folder).st_ino

    def jobs(self, *, under_this_lock: bool = False) -> set[str]:
        """The ids of those that nodes may be running."""
        ending = f".{self._locks_inode()}" if under_this_lock else ""
        return {each.rsplit(".", 1)[0] for each in self.flags(RUNNING) if each.endswith(ending)}

    def forget_jobs(self, *ids: str) -> None:
        with contextlib.suppress(OSError):
            self.clear_flags(*(RUNNING + each for each in self.flags(RUNNING) if each.rsplit(".", 1)[0] in ids))

    def needed_by(self) -> dict[str, float]:
        """The runs of scripts that have used it and have not ended, each with when it first did."""
        return {run: os.lstat(self.path / (NEEDED_BY + run)).st_mtime for run in self.flags(NEEDED_BY)}

    def may_be_held_by_the_dead(self) -> bool:
        """Whether a machine that has lost its power keeps it for a while."""
        return bool(server_of(status := os.lstat(self.path))) or not locks_reach_all_users(status)

    def has(self, name: str) -> bool:
        with self._opened() as folder:
            return name in self._sound and exists(name, folder)

    def distrust(self, name: str) -> None:
        """If the same value is stored again, it is written again."""
        self._sound.discard(name)

    def write(self, name: str, content: Content) -> None:
        with self._opened() as folder:
            content.write(self.path / name, folder)

    def store(self, content: Content, kind: str) -> str:
        """Write a file for the next index to name, and give its name."""
        if not self.has(name := f"{content.checksum[:32]}.{kind}"):
            self.write(name, content)
            self._sound.add(name)
        return name

    def commit(self, index: Index) -> None:
        """Once this returns, the save outlasts a power cut."""
        with self._opened() as folder:
            name = f"{max(_serials(folder), default=(0, ''))[0] + 1:06}.index"
            sync_folder(".", folder)
            self.write(name, Content(msgspec.to_builtins(index)))
            sync_folder(".", folder)
        earlier = self._kept
        self.continue_from((name, index))
        self._keep_only(earlier | self._kept | self.pinned)

    def make_room(self) -> None:
        """Keep only the last good save."""
        self._keep_only(self._kept | self.pinned)

    def _keep_only(self, wanted: set[str]) -> None:
        self._sound &= wanted
        with contextlib.suppress(OSError):
            # If this is cut short, no index names a missing file, and the newest is the last to go.
            for name in sorted({*self.names()} - wanted, key=lambda name: (not _INDEX.fullmatch(name), name)):
                if self._claim and _OURS.fullmatch(name):
                    with contextlib.suppress(OSError):
                        os.unlink(name, dir_fd=self._claim[0])


class CheckpointFolder:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        """It changes nothing, and raises if a newer release has written there."""
        self.path = Path(os.fsdecode(path)).absolute()
        with contextlib.suppress(OSError), files.reader(self.path / _FORMAT) as file:
            files.check_version(file.readline(100), self.path)

    def entries(self) -> list[Entry]:
        try:
            return [Entry(self.path / name) for name in sorted(os.listdir(self.path)) if _ENTRY.fullmatch(name)]
        except (FileNotFoundError, NotADirectoryError):
            return []

    def abandoned(self) -> Iterator[tuple[Entry, set[str], set[str]]]:
        """The entries that nobody holds, with the jobs whose callers have died, and those that a copy has brought."""
        for entry in self.entries():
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
                return self._unmade_entry()
            raise OSError(
                error.errno, f"checkpoint= needs a folder that it can write to: {error.strerror}", str(self.path)
            ) from None

    def _unmade_entry(self) -> Entry:
        return Entry(self.path / f"job-{secrets.token_hex(8)}")

    def new_entry(self) -> Entry:
        """An empty one, with its lock held. It raises `OSError` if the folder cannot be written."""
        missing = [each for each in (self.path, *self.path.parents) if not exists(each)]
        self.path.mkdir(parents=True, exist_ok=True)
        if not exists(self.path / _FORMAT, follow=False):
            files.write_whole(self.path / _FORMAT, [files.FIRST_LINE])
        for _ in range(_MOST_TRIES):  # Another job may take it for litter before it is locked.
            entry = self._unmade_entry()
            entry.path.mkdir(0o755)
            if entry.claim(is_idle=True):
                break
        else:
            raise OSError(errno.ENOLCK, "no lock can be made there")
        try:
            entry.write(_FORMAT, Content(None))  # A full disk may still have room for names.
            for each in (self.path, *(each.parent for each in missing)):
                sync_folder(each)
        except BaseException:
            entry.remove()
            raise
        return entry

    def prune(self, compacted: set[Path] | None = None) -> None:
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
                    elif _is_litter(entry) and entry.claim() and _is_litter(entry):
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


def _is_litter(entry: Entry) -> bool:
    names = (name for name in entry.names() if not (name == _LOCK or _HOLDER.fullmatch(name) or _FLAG.fullmatch(name)))
    return entry.has_flag(VOID) or all(_OURS.fullmatch(name) and not _INDEX.fullmatch(name) for name in names)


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


def _serials(folder: int) -> list[tuple[int, str]]:
    found = map(_INDEX.fullmatch, os.listdir(folder))
    return sorted(((int(each[1]), each[0]) for each in found if each), reverse=True)
