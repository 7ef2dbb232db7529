"""One job's saves: what an entry is, whether it lies in a folder or in an object store."""

import contextlib
import io
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from typing import Annotated, Any

import msgspec

from treefold._engine.core.tree import Span
from treefold._guards.evidence import states
from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.durable import FindClass, decode
from treefold._stores.checkpoint.files import Content, Damaged, Foreign, NewerFormat, Place, Unreadable
from treefold._system.durable_files import UNFINISHED
from treefold._system.machine import core_versions
from treefold._values.arrays import copying_arrays

GIVEN_UP_S = 14 * 24 * 3600
"""However many unfinished entries there are, a younger one may be waiting in a queue."""
IN_USE_S = 24 * 3600  # Without locks, an entry that has changed since then may be in use.
INDEX, NAMED = re.compile(r"(\d+)\.index"), re.compile(r"([0-9a-f]{32})(?:\.(\d+))?\.(?:value|files|output)")
ENDED, EXITED = "ended", "exited"
"""The script will not ask again, or has called `sys.exit`, and so may. That file has a digest of its command."""
FORMAT = "format"
OURS = re.compile(
    rf"({INDEX.pattern}|{NAMED.pattern}|{FORMAT}|outputs|{ENDED}|{EXITED})(\.[0-9a-f]{{8}}\{UNFINISHED})?"
)
VOID, RETURNED, NEEDED_BY, RUNNING = "void", "returned", "needed-by-", "running-"
FLAG = re.compile(rf"{VOID}|{RETURNED}|({NEEDED_BY}|{RUNNING}).+")
"""An empty file that outlasts saves. No name but these and `OURS` is ever removed."""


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
    sum: str = ""
    preview: Part | None = None

    @property
    def is_finished(self) -> bool:
        return self.total is not None and self.total.span == (0, self.count)

    def named_files(self) -> set[str]:
        values = (*self.parts, *self.untried, self.total, self.preview)
        return {*self.files, *self.output, *(part.file for part in values if part)}


class Entry(ABC):
    """Only the process that has claimed it changes its saves."""

    path: Place

    def __init__(self) -> None:
        self._kept: set[str] = set()
        """The files of the last save, which are what a damaged next one falls back to."""
        self.pinned: set[str] = set()
        """Further files that are to stay."""
        self._sound: set[str] = set()
        """The files that this process has written, or has read and found sound."""

    # Reading

    def indexes(self, damage: list[Damaged], *, of_anybody: bool = False) -> Iterator[tuple[str, Index]]:
        """Each with its file's name, newest first. What is wrong with the others is added to `damage`."""
        try:
            names, newer = self._saves(), 0
            for name in names:
                try:
                    # It has the checksums of all else, so it alone need be this user's.
                    if not ((loaded := self._read(name)).is_ours or of_anybody):
                        raise Foreign(self.path.name)
                    yield name, msgspec.convert(loaded.data, Index)
                except Damaged as error:
                    damage.append(error)
                except msgspec.ValidationError:
                    damage.append(Damaged(f"{self.path / name} is damaged"))
                except NewerFormat:
                    # No checksum covers the version, so one file does not speak for the others.
                    if (newer := newer + 1) == len(names) and self._is_ours():
                        raise
                    damage.append(Unreadable(f"{self.path / name} is damaged, or in a newer format"))
        except (FileNotFoundError, NotADirectoryError):
            pass
        except OSError as error:
            damage.append(files.failure(self.path, error))

    def _read(self, name: str, file: io.BufferedReader | None = None) -> files.Loaded:
        try:
            with contextlib.nullcontext(file) if file else self.open(name) as source:
                return files.read(source, self.path / name)
        except OSError as error:
            raise files.failure(self.path / name, error) from None

    def load(self, name: str, file: io.BufferedReader | None = None) -> files.Loaded:
        """One of the files that an index names, which may be open already."""
        try:
            if not ((named := NAMED.fullmatch(name)) and (loaded := self._read(name, file)).checksum[:32] == named[1]):
                raise Damaged(f"{self.path / name} is not the file that was saved")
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
            is_trusted = loaded.is_ours or bool(file)
            find_class = find_class if is_trusted else lambda module, name: None
            with copying_arrays(len(loaded.arrays)):
                return decode(loaded.data, loaded.arrays, find_class, stand_ins=stand_ins, is_trusted=is_trusted)
        except Exception as error:  # Anybody can make a checksum.
            raise Unreadable(f"{self.path / part.file} cannot be loaded: {error}") from None

    @abstractmethod
    def _saves(self) -> list[str]:
        """The names of the indexes that count, newest first."""

    @abstractmethod
    def _is_ours(self) -> bool: ...

    @abstractmethod
    def open(self, name: str) -> io.BufferedReader: ...

    @abstractmethod
    def names(self) -> list[str]: ...

    @abstractmethod
    def exists(self) -> bool: ...

    @abstractmethod
    def is_litter(self) -> bool:
        """Whether it has no save, and nothing that is not treefold's."""

    # Who may write

    @abstractmethod
    def claim(self, *, is_idle: bool = False) -> bool:
        """False if it may be in use. Where that is in doubt, it is enough that it `is_idle`: new, or finished."""

    @abstractmethod
    def take_over(self) -> bool:
        """Claim it for a later run of the very same job."""

    @abstractmethod
    def release(self) -> None: ...

    @abstractmethod
    def is_in_place(self) -> bool:
        """Whether a later run would find it, and the claim stands. It raises `OSError` if that is not known."""

    @abstractmethod
    def may_be_held_by_the_dead(self) -> bool:
        """Whether a machine that has lost its power keeps it for a while."""

    # Flags

    @abstractmethod
    def has_flag(self, name: str) -> bool: ...

    @abstractmethod
    def set_flag(self, name: str) -> None:
        """It takes no claim and hardly any room, and outlasts a power cut."""

    @abstractmethod
    def clear_flags(self, *names: str) -> None: ...

    @abstractmethod
    def mark(self, how: str, command: bytes = b"") -> None:
        """How the script that it is for has ended, or "" if that has not."""

    @abstractmethod
    def was_left_long_ago_by(self, command: bytes) -> bool: ...

    @abstractmethod
    def needed_by(self) -> dict[str, float]:
        """The runs of scripts that have used it and have not ended, each with when it first did."""

    @abstractmethod
    def _claims_number(self) -> int:
        """A copy of the entry has another."""

    def has_ended(self) -> bool:
        """Whether its script will not ask for it again."""
        return self.has_flag(ENDED)

    def flags(self, kind: str) -> list[str]:
        """What follows that in their names."""
        return [name.removeprefix(kind) for name in self.names() if name.startswith(kind)]

    def note_job(self, job_id: str) -> None:
        self.set_flag(f"{RUNNING}{job_id}.{self._claims_number()}")

    def jobs(self, *, under_this_lock: bool = False) -> set[str]:
        """The ids of those that nodes may be running."""
        ending = f".{self._claims_number()}" if under_this_lock else ""
        return {each.rsplit(".", 1)[0] for each in self.flags(RUNNING) if each.endswith(ending)}

    def forget_jobs(self, *ids: str) -> None:
        with contextlib.suppress(OSError):
            self.clear_flags(*(RUNNING + each for each in self.flags(RUNNING) if each.rsplit(".", 1)[0] in ids))

    # Saving

    @abstractmethod
    def has(self, name: str) -> bool:
        """Whether it is there, and this process knows it to be sound."""

    @abstractmethod
    def write(self, name: str, content: Content) -> None: ...

    @abstractmethod
    def _write_index(self, index: Index) -> str:
        """As the next one. It gives the name."""

    @abstractmethod
    def _keep_only(self, wanted: set[str]) -> None: ...

    @abstractmethod
    def remove(self) -> None:
        """If it is claimed."""

    def _stem(self, content: Content) -> str:
        return content.checksum[:32]

    def continue_from(self, *saves: tuple[str, Index]) -> None:
        self._kept = {each for name, index in saves for each in (name, *index.named_files())}

    def distrust(self, name: str) -> None:
        """If the same value is stored again, it is written again."""
        self._sound.discard(name)

    def store(self, content: Content, kind: str) -> str:
        """Write a file for the next index to name, and give its name."""
        if not self.has(name := f"{self._stem(content)}.{kind}"):
            self.write(name, content)
            self._sound.add(name)
        return name

    def commit(self, index: Index) -> None:
        """Once this returns, the save outlasts a power cut."""
        name, earlier = self._write_index(index), self._kept
        self.continue_from((name, index))
        self._keep_only(earlier | self._kept | self.pinned)

    def make_room(self) -> None:
        """Keep only the last good save."""
        self._keep_only(self._kept | self.pinned)


def serials(names: Iterable[str]) -> list[tuple[int, str]]:
    """Those of the indexes, highest first."""
    return sorted(((int(each[1]), each[0]) for each in map(INDEX.fullmatch, names) if each), reverse=True)
