"""What becomes of a finished call's outputs. Its entry keeps that, so a later run knows which writes it may skip."""

import contextlib
import functools
import json
import os
import sys
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from treefold._checkpoint.folder import Entry
from treefold._checkpoint.script import script
from treefold._errors import InputChanged
from treefold._evidence import LEFT, MISSING, state_of
from treefold._file_stamps import with_any_ctime
from treefold._own_writes import entry_at
from treefold._python.frames import callers

READ, REPLACED, REMOVED = "read", "replaced", "removed"
"""The first is by the script, and the others also by a later call."""
USED = "used"
"""A later call has read it."""
CUT = "cut"
"""It has lost rows that the saved items had appended. Another run's rows do not make that good."""
REFUSED = "refused"
"""With no path. It is 1 from a refusal until the next run has heeded that."""


class Fates:
    """Of one call's outputs."""

    def __init__(self) -> None:
        self.entries: set[Path] = set()
        """The one that it has resumed from, and the one in which it has saved."""
        self.known: dict[tuple[str, str], int] = {}
        """By fate and path. The number of a removal is how many calls had begun since this one."""
        self.call = script.calls

    def load(self, entry: Path) -> None:
        self.entries.add(entry)
        for line in Entry(entry).fates():
            with contextlib.suppress(ValueError, TypeError):  # A kill may have cut it short.
                fate, path, number = json.loads(line)
                self.known[str(fate), str(path)] = int(number)

    def add(self, fate: str, paths: Iterable[str], number: int) -> None:
        if new := {(fate, path): number for path in paths if self.known.get((fate, path)) != number}:
            self.known |= new
            for entry in self.entries:
                Entry(entry).add_fates([json.dumps([*key, number]).encode() for key in new])

    def is_final(self, path: str) -> bool:
        return (REPLACED, path) not in self.known and (REMOVED, path) not in self.known

    def was_removed_by_now(self, path: str) -> bool:
        """In the earlier run, before the call that is now the latest."""
        return self.call + self.known.get((REMOVED, path), script.calls) < script.calls


@dataclass(slots=True)
class Output:
    left: set[str]
    fates: Fates


class Outdated(NamedTuple):
    """An output of a resumed call that is not as that left it."""

    left: set[str]
    found: set[str]
    """Its states as the call resumed. Once it has others, this run has written it."""
    fates: Fates
    is_cut: bool = False
    """Items add to it, and it has lost what the saved ones added. No further write makes that good."""

    def is_wrong_as(self, state: str) -> bool:
        return self.is_cut or version(state) in self.found

    def is_rightly_gone(self, path: str) -> bool:
        return self.found == {MISSING} and self.fates.was_removed_by_now(path)


def version(state: str) -> str:
    return with_any_ctime(state.partition(" -> ")[0])


def note_uses(paths: Iterable[str]) -> None:
    """By a task that has ended."""
    used = [path for path in paths if path in script.outputs and path not in script.outdated]
    end([path for path in used if not os.path.lexists(path)], REMOVED)
    _add(USED, {path: script.outputs.get(path) for path in used})


def end(paths: Iterable[str], fate: str) -> None:
    """They no longer hold what an earlier call has left, or would have left."""
    ended = {path: script.outputs.pop(path, None) for path in paths}
    for path in ended:
        script.outdated.pop(path, None)
    _add(fate, ended)


def _add(fate: str, outputs: dict[str, Output | None]) -> None:
    paths = defaultdict[Fates, list[str]](list)
    for path, output in outputs.items():
        if output:
            paths[output.fates].append(path)
    for fates, its_paths in paths.items():
        fates.add(fate, its_paths, script.calls - fates.call if fate == REMOVED else 0)


def skip_nothing_next_time() -> None:
    for fates in {each.fates for each in script.outdated.copy().values()}:
        fates.add(REFUSED, [""], 1)


def refusal(reader: str, path: str) -> InputChanged:
    return InputChanged(
        f"{reader} reads {path}, which an earlier call would have written. That call has resumed from its checkpoint "
        "instead, and the file has changed since. Run the script again, and that call will write it. If the file is "
        "right as it is, pass same_inputs=True to that call."
    )


@functools.cache
def watch_the_script() -> None:
    sys.addaudithook(_note_an_event)
    script.on_missing_file = skip_nothing_next_time


def _note_an_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("open", "os.remove", "os.rename") or not script.outputs or isinstance(arguments[0], int):
        return
    if next(callers(), ("",))[0].startswith("treefold."):
        return
    with contextlib.suppress(OSError, ValueError):  # The call itself will say what is wrong with a path.
        if event == "os.remove":
            _note_a_removal(entry_at(*arguments))
        elif event == "os.rename":
            _note_a_read(entry_at(arguments[0], arguments[2]))
            end([entry_at(arguments[1], arguments[3])], REPLACED)
        elif arguments[2] & os.O_TRUNC:
            end([os.path.realpath(os.fsdecode(arguments[0]))], REPLACED)
        elif not arguments[2] & (os.O_WRONLY | os.O_EXCL | os.O_PATH):
            _note_a_read(os.path.realpath(os.fsdecode(arguments[0])))


def _note_a_removal(path: str) -> None:
    is_skipped = path in script.outdated
    end([path], REMOVED)
    if is_skipped:  # An earlier run may have removed it, and an uninterrupted one would find it there.
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))


def _note_a_read(path: str) -> None:
    file = script.outdated.get(path)
    if file and file.is_rightly_gone(path):
        return
    _add(READ, {path: script.outputs.get(path)})
    if file and file.is_wrong_as(state_of(LEFT, path)):
        skip_nothing_next_time()
        raise refusal("your script", path)
