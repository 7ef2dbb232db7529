"""An entry in an object store, which has no locks. Whoever creates the next numbered index has it.

A claim is an empty index, so its last holder's next save finds the name taken. That holder may only be paused, and
wake in the middle of tidying up. So a file's name has the number of the claim under which it was written, and nobody
deletes one of a later claim.
"""

import contextlib
import errno
import io
import time
from typing import Self

import msgspec

from treefold._stores.checkpoint.entry import (
    ENDED,
    EXITED,
    FLAG,
    GIVEN_UP_S,
    IN_USE_S,
    INDEX,
    NAMED,
    NEEDED_BY,
    OURS,
    VOID,
    Entry,
    Index,
    serials,
)
from treefold._stores.checkpoint.files import Content, Distant
from treefold._stores.places.bucket import PIECE_BYTES, Bucket
from treefold._stores.places.store import Stat

_BUFFER_BYTES, _MOST_CLAIMS = 1 << 20, 4
ROLL = "treefold-entries"
"""It has an empty file for each entry with a save, since another program's key can spoil a listing of their folder."""


class BucketEntry(Entry):
    path: Bucket

    def __init__(self, path: Bucket) -> None:
        super().__init__()
        self.path = path
        self._claim = self._serial = 0
        """The numbers of the first index that this process has created here, and of the last. 0 without a claim."""
        self._seen: dict[str, Stat] = {}
        """The last listing, with what this process has written since."""

    @classmethod
    def new(cls, path: Bucket) -> Self:
        if not (entry := cls(path))._claim_at(1):
            raise OSError(errno.EEXIST, "another job has that entry", str(path))
        return entry

    # Reading

    def names(self) -> list[str]:
        self._seen = self.path.list().files
        return [*self._seen]

    def _saves(self) -> list[str]:
        names = self.names()
        return [] if VOID in names else [name for _, name in serials(names) if self._seen[name].nbytes]

    def _is_ours(self) -> bool:
        return True

    def open(self, name: str) -> io.BufferedReader:
        """A large file is fetched as it is read, so it does not outlast its removal."""
        if NAMED.fullmatch(name) and (stat := self._seen.get(name) or self.path.stat(name)):
            file = Distant(stat.nbytes, lambda at, stop: self.path.get_range(name, at, min(stop, at + PIECE_BYTES)))
        elif data := memoryview(self.path.get(name)):  # in one request, since an index may be emptied meanwhile
            file = Distant(len(data), lambda at, stop: data[at:stop])
        else:
            raise OSError(errno.ENOENT, "a later save has replaced it")
        return io.BufferedReader(file, _BUFFER_BYTES)

    def exists(self) -> bool:
        return bool(self.names())

    def is_litter(self) -> bool:
        return not self._saves() and all(OURS.fullmatch(name) or FLAG.fullmatch(name) for name in self._seen)

    # Who may write

    def claim(self, *, is_idle: bool = False) -> bool:
        with contextlib.suppress(OSError):
            for _ in range(_MOST_CLAIMS):  # Its holder may save just then.
                names = self.names()
                changed_at = max((each.written_at for each in self._seen.values()), default=0)
                if not (names and (is_idle or VOID in names or time.time() - changed_at > IN_USE_S)):
                    break
                if self._claim_at(self._highest() + 1):
                    return True
        return False

    def _claim_at(self, serial: int) -> bool:
        if is_taken := self.path.create(_index_name(serial), b""):
            self._claim = self._serial = serial
        return is_taken

    def _highest(self) -> int:
        return max(serials(self._seen), default=(0, ""))[0]

    def take_over(self) -> bool:
        return self.claim(is_idle=True)

    def release(self) -> None:
        self._claim = self._serial = 0

    def is_in_place(self) -> bool:
        return self._is_held() and VOID not in self._seen

    def _is_held(self) -> bool:
        return bool(self._claim) and _index_name(self._claim) in self.names() and self._highest() == self._serial

    def may_be_held_by_the_dead(self) -> bool:
        return True

    # Flags

    def has_flag(self, name: str) -> bool:
        return bool(self.path.stat(name))

    def set_flag(self, name: str) -> None:
        if name not in self._seen:
            self._put(name, [])

    def clear_flags(self, *names: str) -> None:
        with contextlib.suppress(OSError):
            for name in names:
                self._delete(name)

    def mark(self, how: str, command: bytes = b"") -> None:
        self.clear_flags(*({ENDED, EXITED} - {how}) & self._seen.keys())
        if how:
            with contextlib.suppress(OSError):
                self._put(how, [command] * (how == EXITED))

    def was_left_long_ago_by(self, command: bytes) -> bool:
        with contextlib.suppress(OSError):
            if (stat := self.path.stat(EXITED)) and time.time() - stat.written_at > GIVEN_UP_S:
                return self.path.get(EXITED) == command
        return False

    def needed_by(self) -> dict[str, float]:
        return {run: self._seen[NEEDED_BY + run].written_at for run in self.flags(NEEDED_BY)}

    def _claims_number(self) -> int:
        return self._claim

    # Saving

    def _stem(self, content: Content) -> str:
        return f"{super()._stem(content)}.{self._claim}"

    def has(self, name: str) -> bool:
        return name in self._sound and name in self._seen

    def write(self, name: str, content: Content) -> None:
        self._put(name, content.pieces)

    def _put(self, name: str, pieces: list[bytes]) -> None:
        self.path.put_pieces(name, pieces)
        self._seen[name] = Stat(sum(map(len, pieces)), time.time())

    def _delete(self, name: str) -> None:
        self._seen.pop(name, None)
        self.path.delete(name)

    def _write_index(self, index: Index) -> str:
        if self._serial == self._claim:
            (self.path.parent / ROLL).put(self.path.name, b"")
        name, data = _index_name(self._serial + 1), b"".join(Content(msgspec.to_builtins(index)).pieces)
        claim, self._claim = self._claim, 0  # A write that fails may land yet, so nothing that it names may be deleted.
        if not (claim and self.path.create(name, data)):
            raise OSError(errno.EBUSY, "another run of this job has taken its entry over")
        if not {_index_name(claim), *index.named_files()} <= {*self.names()}:
            self._put(name, [])
            raise OSError(errno.ENOENT, "its entry was removed meanwhile")
        self._claim, self._serial = claim, self._serial + 1
        return name

    def _keep_only(self, wanted: set[str]) -> None:
        """An old index is emptied and not deleted, since a free name would be no fence."""
        self._sound &= wanted
        with contextlib.suppress(OSError):
            for serial, name in reversed(serials(self._seen.keys() - wanted)):
                if self._claim and serial <= self._serial and self._seen[name].nbytes:
                    self._put(name, [])
            for name in sorted(self._seen.keys() - wanted):
                if (named := NAMED.fullmatch(name)) and int(named[2] or 0) <= self._claim and self._claim:
                    self._delete(name)

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            if self._is_held():
                # If this is cut short, no save names a missing file or outlasts `VOID`, and the newest goes last.
                for name in sorted(self._seen, key=self._turn_to_go):
                    if OURS.fullmatch(name) or FLAG.fullmatch(name):
                        self._delete(name)
                if self._serial > 1:
                    (self.path.parent / ROLL).delete(self.path.name)
        self.release()

    def _turn_to_go(self, name: str) -> tuple[int, str]:
        return (1 if not INDEX.fullmatch(name) else 0 if self._seen[name].nbytes else 2), name


def _index_name(serial: int) -> str:
    return f"{serial:06}.index"
