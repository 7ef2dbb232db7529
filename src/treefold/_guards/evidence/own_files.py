"""In a tracer: the files and links that a worker has made, which a later run would make again."""

import contextlib
import os
import re
from collections.abc import Iterator

from treefold._guards.evidence.paths import is_file, is_folder, is_link
from treefold._guards.evidence.states import entry_of, look_at

_MOST_LINKS = 40


class OwnFiles:
    def __init__(self, worker: int, temporary: tuple[str, ...]) -> None:
        """All paths that it keeps are real ones. `temporary` has its paths both with links and without."""
        self._temporary = temporary
        self._has_the_pid = re.compile(rf"(?<!\d){worker}(?!\d)").search
        self._has_worked = False
        self.links: set[str] = set()
        self.of_the_task: set[str] = set()
        self._lasting: dict[str, str] = {}
        """The files that it has written whatever they held, as `setup` may, with their states when it last did."""
        self._touched: set[str] = set()
        """Those of them that this task has written."""
        self._asked_after: set[str] = set()
        """If it then writes one, that may be a cache which a later run takes as it finds it."""

    def is_news(self, how: str, real: str, state: str, *, is_sure: bool) -> bool:
        """Call it for each event. It is false of a use of what an earlier task of the worker has left."""
        if how == "emptied":  # Many writers look first. What `setup` names after the worker is its own all the same.
            self.of_the_task.add(real)
            if (is_sure and real not in self._asked_after) or (not self._has_worked and self._has_the_pid(real)):
                self._touched.add(real)
        elif real in self._touched or self._lasting.get(real) == state.partition(" -> ")[0]:
            if how in ("wrote", "updating"):
                self._touched.add(real)
            return how in ("listed", "searched", "wrote")
        elif real not in self.of_the_task:
            self._asked_after.add(real)
        return True

    def end_task(self) -> None:
        self._has_worked |= bool(self._asked_after or self.of_the_task)
        for real in self._touched:
            if is_file(real):
                self._lasting[real] = look_at(real)[0]
            else:
                self._lasting.pop(real, None)
        for each in (self._touched, self.of_the_task, self.links):
            each.clear()

    def beneath(self, old: str, new: str) -> tuple[set[str], list[str]]:
        """The names that its links and files will have once that is renamed."""
        old, new = entry_of(old.rstrip("/")), entry_of(new.rstrip("/"))
        is_a_folder = is_folder(old) and not is_link(old)

        def renamed(paths: set[str]) -> list[str]:
            return [new + each.removeprefix(old) for each in paths if f"{each}/".startswith(f"{old}/")]

        files = self.of_the_task
        if is_a_folder and old.startswith(self._temporary):  # No call is noted there.
            files = {*_files_beneath(old)}
        return {*renamed(self.links)}, renamed(files) if is_a_folder else []

    def behind_links(self, path: str) -> str:
        """Its own may be gone by the next run, as any in a temporary folder may. The user's stay in the path."""
        if not path.startswith("/") or not (self.links or path.startswith(self._temporary)):
            return path
        done, rest, followed = "", path.split("/")[::-1], 0
        while rest and followed < _MOST_LINKS:
            name = rest.pop()
            if name == ".." and is_folder(done) and not is_link(done) and not done.endswith("/.."):
                done = done.rpartition("/")[0]
            elif target := self._target_of(f"{done}/{name}") if name not in ("", ".") else "":
                done, followed = "" if target.startswith("/") else done, followed + 1
                rest += target.split("/")[::-1]
            elif name not in ("", "."):
                done = f"{done}/{name}"
        return done if done and followed and not rest else path

    def _target_of(self, path: str) -> str:
        try:
            target = os.readlink(path)
        except OSError:
            return ""
        return target if (real := entry_of(path)) in self.links or real.startswith(self._temporary) else ""


def _files_beneath(folder: str) -> Iterator[str]:
    with contextlib.suppress(FileNotFoundError, PermissionError), os.scandir(folder) as entries:
        for each in entries:
            if each.is_dir(follow_symlinks=False):
                yield from _files_beneath(each.path)
            elif not each.is_symlink():
                yield each.path
