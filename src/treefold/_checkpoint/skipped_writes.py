"""A resumed item does not write its outputs again. A later call may read them, and find a later round's."""

import functools
import os
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from treefold._checkpoint.contents import StatesOnNodes
from treefold._checkpoint.script import script
from treefold._errors import InputChanged
from treefold._evidence import LEFT, MADE, MISSING, REWRITTEN, SPECIAL, Use, real_path_of, state_of
from treefold._file_stamps import with_any_ctime
from treefold._python.frames import callers


class Outdated(NamedTuple):
    left: set[str]
    found: set[str]
    """Its states as the call resumed. Once it has others, this run has written it."""
    entry: Path
    is_a_cache: bool
    """It was made because it was missing, and is gone, so a later call may make it again."""


class SkippedWrites:
    """It knows those of the process's earlier calls."""

    def __init__(self, states_on_nodes: StatesOnNodes) -> None:
        self._states_on_nodes = states_on_nodes
        self._files: dict[str, Outdated] = script.outdated.copy()
        self._folders = {os.path.dirname(path): path for path, each in self._files.items() if each.found == {MISSING}}
        self._misread = ""

    def adopt(self, uses: list[Use], entry: Path) -> None:
        made = {real_path_of(use) for use in uses if use.how == MADE} - {
            use.name for use in uses if use.how == REWRITTEN
        }
        left = defaultdict[str, set[str]](set)
        for use in uses:
            if use.how == LEFT:
                left[use.name].add(_version(use.state))
                script.outdated.pop(use.name, None)
        doubted = [path for path, then in left.items() if then.isdisjoint((SPECIAL, _version(state_of(LEFT, path))))]
        for path, now in zip(doubted, self._now(doubted), strict=True):
            if left[path].isdisjoint(now) and (path not in made or now == {MISSING}):  # Else it has been compared.
                script.outdated[path] = Outdated(left[path], now, entry, path in made)
                _watch_the_script()

    def verdicts(self, uses: Iterable[Use]) -> dict[Use, bool]:
        """For a save's uses of such files: whether they found what an uninterrupted run would find now."""
        paths = {use: path for use in uses if self._files and (path := real_path_of(use)) in self._files}
        asked = [*{*paths.values()}]
        still = {path for path, now in zip(asked, self._now(asked), strict=True) if now <= self._files[path].found}
        return {use: _version(use.state) in self._files[path].left for use, path in paths.items() if path in still}

    def note(self, uses: Iterable[Use]) -> None:
        """What workers have just used."""
        for use in uses if self._files else ():
            file = self._files.get(path := real_path_of(use))
            if use.how == "read" and file and not file.is_a_cache and _version(use.state) in file.found:
                self._misread = path
            elif use.how == "listed" and (gone := self._folders.get(path)) and not os.path.lexists(gone):
                self._misread = gone

    def check(self) -> None:
        if self._misread:
            raise _refusal("this job", self._misread, self._files[self._misread])

    def _now(self, paths: list[str]) -> list[set[str]]:
        return (
            [{*map(_version, now)} for now in self._states_on_nodes([(LEFT, path) for path in paths])] if paths else []
        )


@functools.cache
def _watch_the_script() -> None:
    sys.addaudithook(_check_an_open)


def _check_an_open(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" or not script.outdated or isinstance(arguments[0], int):
        return
    if arguments[2] & (os.O_WRONLY | os.O_TRUNC | os.O_EXCL | os.O_APPEND | os.O_PATH):
        return
    file = script.outdated.get(path := os.path.realpath(os.fsdecode(arguments[0])))
    is_outdated = file and (state := state_of(LEFT, path)) != MISSING and _version(state) in file.found
    if file and is_outdated and not next(callers(), ("",))[0].startswith("treefold."):
        raise _refusal("your script", path, file)


def _refusal(reader: str, path: str, file: Outdated) -> InputChanged:
    return InputChanged(
        f"{reader} reads {path}, which an earlier call would have written. That call has resumed from its checkpoint "
        f"instead, and the file has changed since. Remove {file.entry} and run the script again, and give each "
        "round's files names of their own. If the file is right as it is, pass same_inputs=True to that call."
    )


def _version(state: str) -> str:
    return with_any_ctime(state.partition(" -> ")[0])
