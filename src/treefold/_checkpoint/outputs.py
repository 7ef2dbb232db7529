"""What becomes of a finished call's outputs. Its entry keeps that, so a later run knows which writes it may skip."""

import contextlib
import functools
import json
import os
import re
import sys
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from treefold._checkpoint.folder import Entry
from treefold._checkpoint.script import script
from treefold._errors import InputChanged
from treefold._evidence import LEFT, MISSING, state_of
from treefold._file_stamps import with_any_ctime
from treefold._own_writes import entry_at, is_a_log
from treefold._python.frames import callers, glob_under_way
from treefold._python.places import Place, running_places

READ, REPLACED, REMOVED = "read", "replaced", "removed"
"""The first is by the script, and the others also by a later call."""
USED = "used"
"""A later call has read it."""
LISTED = "listed"
"""The script has found it in its folder."""
MOVED = "moved"
"""With its folder, by a rename that a later run leaves out. Written again, it would join a later round's files."""
MOVED_TO = "moved to"
"""With the new name of that folder."""
LOST = "lost"
"""It was gone before its call had finished, so the script's own clearing up is not the reason."""
CUT = "cut"
"""It has lost what the saved items had added to it. Another run's writes do not make that good."""
SHORT = "short"
"""Likewise, but that matters only once it is read."""
REFUSED = "refused"
"""With no path. It is 1 from a refusal until the next run has heeded that."""
_TAKEN_BACK, _MOST_LISTINGS = -1, 8
_LISTINGS, _FOLDERS_REMOVALS = ("os.listdir", "os.scandir"), ("os.rmdir", "shutil.rmtree")
_EVENTS = frozenset(("open", "os.remove", "os.rename", *_LISTINGS, *_FOLDERS_REMOVALS))
_LIST_FOR_OTHERS, _LIST_MODULES = re.compile(r"(glob|os|pathlib)\b"), re.compile(r"treefold\b|(_frozen_)?importlib")
_REMOVAL, _LINES_TO_A_REMOVAL = re.compile(r"\b(remove|unlink|rm)\b"), 5
_IF_MISSING = re.compile(r"\s*if not .*(exists|is_?dir)\(.*\) *:")


class Fates:
    """Of one call's outputs."""

    def __init__(self) -> None:
        self.entries: set[Path] = set()
        """The one that it has resumed from, and the one in which it has saved."""
        self.known: dict[tuple[str, str], int] = {}
        """By fate and path. The number of a removal or a move is how many calls had begun since this one."""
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

    @property
    def age(self) -> int:
        return script.calls - self.call

    def is_listed(self, path: str) -> bool:
        return self.known.get((LISTED, path), _TAKEN_BACK) != _TAKEN_BACK

    def is_used(self, path: str) -> bool:
        """Whether it would be missed."""
        return self.is_listed(path) or ((USED, path) in self.known and self.is_final(path))

    def will_be_moved_again(self) -> bool:
        return any(fate == MOVED_TO and not os.path.exists(path) for fate, path in self.known)

    def is_missed_by_a_move(self, path: str) -> bool:
        """If it is gone, and its folder is renamed now."""
        return (LOST, path) in self.known or self.known.get((MOVED, path)) == self.age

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
    """It has lost what the saved items added, or a listing that found it lacked their files. No write mends that."""

    def is_wrong_as(self, state: str) -> bool:
        return self.is_cut or version(state) in self.found

    def is_rightly_gone(self, path: str) -> bool:
        return self.found == {MISSING} and self.fates.was_removed_by_now(path)


class _Listing(NamedTuple):
    calls: int
    paths: dict[str, Output]
    new: dict[str, Output]
    """Those that it was the first to find."""
    places: list[Place]
    doubted: set[str]
    """Those that must not be read, since it lacks others."""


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
        script.shortened.pop(path, None)
    _add(fate, ended)


def _add(fate: str, outputs: Mapping[str, Output | None], number: int = 0) -> None:
    paths = defaultdict[Fates, list[str]](list)
    for path, output in outputs.items():
        if output:
            paths[output.fates].append(path)
    for fates, its_paths in paths.items():
        fates.add(fate, its_paths, fates.age if fate in (REMOVED, MOVED) else number)


def skip_nothing_next_time() -> None:
    for fates in {each.fates for each in script.outdated.copy().values()}:
        fates.add(REFUSED, [""], 1)


def is_read_short(path: str) -> bool:
    """Whether it lacks what some calls' saved items had put there. If so, the next run maps those again."""
    lacking = [each.fates for each in script.shortened.get(path, ()) if (SHORT, path) in each.fates.known]
    for fates in lacking:
        fates.add(CUT, [path], 0)
    return bool(lacking)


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


def _note_an_event(
    event: str, arguments: tuple[Any, ...], events: frozenset[str] = _EVENTS, is_ending: Any = sys.is_finalizing
) -> None:
    """In the interpreter's last clean-up this module's globals have gone."""
    if event not in events or is_ending() or not script.outputs or isinstance(arguments[0], int):
        return
    if next(callers(), ("",))[0].startswith("treefold."):
        return
    with contextlib.suppress(OSError, ValueError, TypeError):  # The call itself will say what is wrong with a path.
        if event == "os.remove":
            if arguments[1] < 0:  # `rmtree` gives a folder's descriptor, and needs no listing of the script's.
                _take_back_the_listing_of(entry_at(*arguments))
            _note_a_removal(entry_at(*arguments))
        elif event == "os.rename":
            _note_reads(_moved_with(entry_at(arguments[0], arguments[2]), entry_at(arguments[1], arguments[3])))
            end([entry_at(arguments[1], arguments[3])], REPLACED)
        elif event in _LISTINGS:
            _note_a_listing(os.path.realpath(os.fsdecode(arguments[0] or ".")))
        elif event in _FOLDERS_REMOVALS:
            _put_back(os.path.realpath(entry_at(arguments[0], arguments[1] or -1)))
        elif arguments[2] & os.O_TRUNC:
            end([os.path.realpath(os.fsdecode(arguments[0]))], REPLACED)
        elif not arguments[2] & (os.O_WRONLY | os.O_EXCL | os.O_PATH):
            _note_reads([os.path.realpath(os.fsdecode(arguments[0]))])


def _beneath(folder: str) -> dict[str, Output]:
    groups = (paths for each, paths in script.outputs_in.copy().items() if f"{each}/".startswith(f"{folder}/"))
    return {path: output for paths in groups for path in paths.copy() if (output := script.outputs.get(path))}


def _moved_with(source: str, target: str) -> list[str]:
    beneath = {} if os.path.isfile(source) else _beneath(source)
    moved = {it: each for it, each in beneath.items() if os.path.lexists(it) or each.fates.is_missed_by_a_move(it)}
    if moved and _is_done_only_once([each for each in _scripts_places() if each.module != "shutil"]):
        for fates in {each.fates for each in moved.values()}:
            fates.add(MOVED_TO, [target], 0)
        _add(MOVED, moved)
        return [source, *(path for path in moved if path in script.outdated or path in script.shortened)]
    return [source, *moved]


def _is_done_only_once(places: list[Place]) -> bool:
    """In the block of `if not os.path.exists(...)`. No event tells of that look."""
    return bool(places) and any(map(_IF_MISSING.match, [*places[0].lines_at(range(1)), places[0].head_of_block()]))


def _note_a_removal(path: str) -> None:
    is_skipped = path in script.outdated
    end([path], REMOVED)
    if is_skipped:  # An earlier run may have removed it, and an uninterrupted one would find it there.
        os.makedirs(os.path.dirname(path), exist_ok=True)
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL))


def _put_back(folder: str) -> None:
    """Likewise for a folder that the script is about to remove."""
    if not os.path.lexists(folder) and any(path in script.outdated for path in _beneath(folder)):
        os.makedirs(folder)


def _note_a_listing(folder: str) -> None:
    if not (paths := script.outputs_in.get(folder)):
        return
    if (places := _scripts_places()) and _LIST_MODULES.match(places[0].module):
        return
    paths -= {path for path in paths.copy() if path not in script.outputs}
    matches = glob_under_way()
    wanted = {it: each for it in paths.copy() if matches(os.path.basename(it)) and (each := script.outputs.get(it))}
    gone = {path: each for path, each in wanted.items() if not os.path.lexists(path)}
    lost = {path: each for path, each in gone.items() if (LOST, path) in each.fates.known}
    if (missed := {it: lost[it] for it in lost if not is_a_log(it)}) and not _names_a_removal(places):
        _add(READ, missed)
        raise refusal("your script", min(missed))
    doubted = _doubt_the_others(lost, wanted)
    # An earlier run may have cleared up at this point, and left this one nothing to remove.
    if not any(each.fates.known.get((REMOVED, path)) == each.fates.age for path, each in gone.items()):
        new = {path: each for path, each in wanted.items() if path not in gone and not each.fates.is_listed(path)}
        _add(LISTED, new)
        listings = script.listings.setdefault(folder, deque(maxlen=_MOST_LISTINGS))
        if listings and (listings[0].calls, listings[0].places) == (script.calls, places):  # `**` scans it twice.
            first = listings.popleft()
            wanted, new, doubted = first.paths | wanted, first.new | new, first.doubted | doubted
        listings.appendleft(_Listing(script.calls, wanted, new, places, doubted))


def _scripts_places() -> list[Place]:
    return [each for each in running_places() if each.module != __name__ and not _LIST_FOR_OTHERS.match(each.module)]


def _names_a_removal(places: list[Place]) -> bool:
    """Nothing else tells beforehand that a listing may be for clearing up."""
    return bool(places) and any(map(_REMOVAL.search, places[0].lines_at(range(_LINES_TO_A_REMOVAL))))


def _doubt_the_others(lost: dict[str, Output], listed: dict[str, Output]) -> set[str]:
    """A listing that lacks some of a call's logs, or of its other outputs, does harm once the rest are read."""
    kinds = {(each.fates, is_a_log(path)) for path, each in lost.items()}
    others = {it for it, each in listed.items() if kinds and (each.fates, is_a_log(it)) in kinds}
    doubted = others - script.outdated.keys()
    script.outdated |= {it: Outdated(listed[it].left, set(), listed[it].fates, is_cut=True) for it in doubted}
    return doubted


def _take_back_the_listing_of(path: str) -> None:
    """One that leads to a removal is for clearing up, even of files that it spares for now."""
    last = next((each for each in [*script.listings.get(os.path.dirname(path), ())] if path in each.paths), None)
    if last and last.calls == script.calls:
        _add(LISTED, last.new.copy(), _TAKEN_BACK)
        last.new.clear()
        while last.doubted:
            script.outdated.pop(last.doubted.pop(), None)


def _note_reads(paths: list[str]) -> None:
    files = {path: script.outdated.get(path) for path in paths}
    needed = {path: file for path, file in files.items() if not (file and file.is_rightly_gone(path))}
    _add(READ, {path: script.outputs.get(path) for path in needed})
    for path, file in needed.items():
        if is_read_short(path) or (file and file.is_wrong_as(state_of(LEFT, path))):
            skip_nothing_next_time()
            raise refusal("your script", path)
