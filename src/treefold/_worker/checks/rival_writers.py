"""Refuses a write that is safe in a loop only because one process makes it.

Two workers that empty a file and keep it open write over each other. So do two that each write a part of one Zarr
chunk, since zarr stores the whole, and two that update a file with an index or add to its end. The caller knows who
came first.
"""

import contextlib
import os
import secrets
from collections.abc import Callable, Iterator
from typing import Any, ClassVar, NoReturn

from treefold._core.position import NO_ITEM
from treefold._errors import ImpureFunction
from treefold._pack.manifest import Manifest
from treefold._python.contexts import around_users_code
from treefold._system.descriptors import open_paths
from treefold._system.file_stamps import digest_of_part, opened, place_of
from treefold._worker.open_files.descriptors import Handle

_LARGEST_COMPARED_BYTES = 32 << 20  # Each task reads such a file twice.
_KEPT_OPEN = (
    'opens it with "w" and keeps it open. A cached function and setup run again in each worker and call, so each would '
    'wipe out the others\' output. Open it with "a", write a file for each item, or list it in ignore_files=.'
)


class RivalWriters:
    current: ClassVar["RivalWriters | None"] = None
    """That of the task that is running."""

    def __init__(self, manifest: Manifest, ask: Any, position: memoryview) -> None:
        self._manifest, self._ask, self._position = manifest, ask, position
        self._worker = secrets.token_hex(8)
        self._emptied_by: dict[str, int] = {}
        self._kept: dict[Handle, tuple[str, int]] = {}
        """The path and item of each file that was emptied and left open, until something is written to it."""
        self._sizes: dict[str, tuple[int, int]] = {}
        """Of each file that this task has opened with "r+", as it then was, and the item."""
        self._contents: dict[str, tuple[int, str, int]] = {}
        """Of each file that this task has opened without a lock: where its data begin, their digest, and the item."""
        self._updated: set[str] = set()
        self._refusal: ImpureFunction | None = None

    @around_users_code
    def checking(self) -> Iterator[None]:
        RivalWriters.current, self._emptied_by, self._sizes, self._refusal = self, {}, {}, None
        try:
            yield
        finally:
            RivalWriters.current = None
            self._compare_contents()
        if self._refusal:  # fn or on_error has caught it.
            raise self._refusal

    def before_emptying(self, path: str) -> None:
        if self._manifest.ignored_files.matches(path):
            return
        self._emptied_by[path] = self._position[0]
        with contextlib.suppress(OSError):
            if path in self._manifest.kept_outputs and os.path.getsize(path):
                self._refuse(f"{path} has the output of an earlier call, which {_KEPT_OPEN} Or remove it first.")

    def after_a_task(self, left_open: list[Handle], has_output: Callable[[Handle], bool]) -> None:
        for path, item in self._emptied_by.items() if left_open else ():
            with contextlib.suppress(FileNotFoundError):
                status = os.stat(path)
                self._kept |= {each: (path, item) for each in left_open if os.path.samestat(status, each.status)}
        self._kept = {each: how for each, how in self._kept.items() if each.is_open()}
        for each in [*filter(has_output, self._kept)]:
            path, item = self._kept.pop(each)
            if self._has_a_rival("first_to_keep_open", path, place_of(each.status), item):
                self._refuse(f"two workers have emptied {path}, since the job {_KEPT_OPEN}")
        for path, (size, item) in self._sizes.items():
            with contextlib.suppress(FileNotFoundError):
                if os.path.getsize(path) != size:  # Items may fill their own slots in a file that keeps its size.
                    self.before_updating_a_file(path, item)

    def note_size(self, path: str, size: int) -> None:
        self._sizes.setdefault(path, (size, self._position[0]))

    def after_opening_unlocked(self, path: str, start: int) -> None:
        """Workers may share it while none changes it. Even a reader cuts it to the size that it knows as it closes."""
        if path not in self._contents and not self._is_settled(path):
            self._contents[path] = start, (digest := _digest(path, start)), self._position[0]
            self._share(path, self._position[0], is_changed=not digest)

    def _compare_contents(self) -> None:
        """One that is still open may have changes in memory."""
        while self._contents:
            path, (start, digest, item) = self._contents.popitem()
            if path in open_paths().values() or _digest(path, start) != digest:
                self.before_updating_a_file(path, item)

    def before_updating_a_file(self, path: str, item: int | None = None) -> None:
        """It may not exist yet."""
        if not self._is_settled(path := os.path.realpath(path)) and os.path.isdir(os.path.dirname(path)):
            self._share(path, self._position[0] if item is None else item, is_changed=True)

    def _is_settled(self, path: str) -> bool:
        return path in self._updated or self._manifest.ignored_files.matches(path)

    def _share(self, path: str, item: int, *, is_changed: bool) -> None:
        """A file may have rivals or be changed, whichever the caller hears first."""
        place = place_of(os.stat(os.path.dirname(path)))
        has_a_rival = self._has_a_rival("first_to_write", path, place, item)
        for news in ["has rivals"] * has_a_rival + ["is changed"] * is_changed:
            if self._ask("first_to_write", path, f"news of {place}", news)[0] != news:
                self._refuse(
                    f"items in two workers update {path}, so they could undo each other's writes. Only read it, "
                    "return the values and write them after the job. If your own lock guards it, use ignore_files=."
                )
        if is_changed:
            self._updated.add(path)

    def before_updating_a_chunk(self, chunk: str, place: str) -> None:
        if self._has_a_rival("first_to_write", chunk, place, self._position[0]):
            self._refuse(
                f"two items write to parts of the Zarr chunk {chunk}. zarr stores a whole chunk at a time, so "
                "workers would undo each other's writes. Give the array chunks, and shards, that no two items share."
            )

    def _has_a_rival(self, question: str, path: str, place: str, item: int) -> bool:
        """An item that is tried again is no rival of its own, and one worker's items take turns."""
        first_worker, first_item = self._ask(question, path, place, (self._worker, item))[0]
        return bool(first_worker != self._worker and (first_item != item or item == NO_ITEM))

    def _refuse(self, text: str) -> NoReturn:
        self._refusal = ImpureFunction(text)
        raise self._refusal


def _digest(path: str, start: int) -> str:
    """Empty if the file is large, or has gone."""
    with contextlib.suppress(OSError), opened(os.fsencode(path)) as file:
        if (size := os.fstat(file).st_size) <= _LARGEST_COMPARED_BYTES:
            return digest_of_part(file, start, size)
    return ""


os.register_at_fork(after_in_child=lambda: setattr(RivalWriters, "current", None))  # A fork cannot ask.


def before_emptying(path: Any) -> None:
    if RivalWriters.current and not isinstance(path, int):
        RivalWriters.current.before_emptying(os.path.abspath(os.fsdecode(path)))


def before_updating_a_file(path: Any) -> None:
    if RivalWriters.current:
        RivalWriters.current.before_updating_a_file(os.fsdecode(path))


def after_opening_unlocked(path: bytes, start: int) -> None:
    """Its bytes before `start` change whenever it is opened."""
    if RivalWriters.current:
        RivalWriters.current.after_opening_unlocked(os.path.realpath(os.fsdecode(path)), start)


def after_opening_to_update(path: Any, fd: int) -> None:
    if RivalWriters.current and not isinstance(path, int):
        RivalWriters.current.note_size(os.path.abspath(os.fsdecode(path)), os.fstat(fd).st_size)


def before_updating_a_chunk(chunk: str, place: str) -> None:
    if RivalWriters.current:
        RivalWriters.current.before_updating_a_chunk(chunk, place)
