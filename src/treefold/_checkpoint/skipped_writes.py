"""A resumed item does not write its outputs again. If they have changed, it resumes only where nobody can tell.

So the script must not read them, and what they now hold must not come from an earlier point of the script, unless a
later point replaces it. A later call is compared with what the item left, and is refused if it has to read them.
"""

import errno
import math
import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

from treefold._checkpoint import files, outputs
from treefold._checkpoint.contents import StatesOnNodes
from treefold._checkpoint.outputs import (
    CUT,
    LOST,
    MOVED,
    READ,
    REFUSED,
    REPLACED,
    SHORT,
    Fates,
    Outdated,
    Output,
    version,
)
from treefold._checkpoint.script import script
from treefold._evidence import (
    APPENDED,
    LEFT,
    MADE,
    MISSING,
    OF_SHARED_FILES,
    OUT_OF_REACH,
    REWRITTEN,
    SPECIAL,
    UPDATED,
    Use,
    is_of_a_file,
    real_path_of,
    size_in,
    state_of,
)
from treefold._own_writes import has_changed, is_a_log

_States = dict[str, set[str]]
"""By real path."""
_LOCK = re.compile(r"[./_-]lock(file)?$", re.IGNORECASE)
_KEEP_THE_ROWS = "To resume, start that file only if it is missing, or if it is a log, end its name with .log"


class SkippedWrites:
    """It knows those of the process's earlier calls."""

    def __init__(
        self, states_on_nodes: StatesOnNodes, with_other_bytes: Callable[[Collection[Use], _States], _States]
    ) -> None:
        self._states_on_nodes, self._with_other_bytes = states_on_nodes, with_other_bytes
        script.calls += 1
        self._files: dict[str, Outdated] = script.outdated.copy()
        gone = (path for path, each in self._files.items() if each.found == {MISSING})
        self._folders = {os.path.dirname(it): it for it in gone if not self._files[it].fates.was_removed_by_now(it)}
        self._misread, self._short = "", {*script.shortened}
        written = (path for path in self._short if path in script.written and path not in self._files)
        self._removed = {path for path in written if not os.path.lexists(path)}
        """Short tables that this run has written and then removed, as an uninterrupted one would have."""
        self._fates, self._left = Fates(), defaultdict[str, set[str]](set)
        self._outdated: dict[str, Outdated] = {}
        self._cut: dict[str, Outdated] = {}
        self._gone: dict[str, list[Fates]] = {}
        """Files that its saved items had added to, with the calls whose rows a new one would lack."""
        self.cut_logs: list[str] = []
        self.verifies_since_ns: int | None = None
        """The caller maps some items itself, before the call resumes."""

    # Resuming

    def without_replaced(self, uses: Iterable[Use], entry: Path) -> Iterable[Use]:
        """What a later round replaces is no cache. A kill may have kept it from telling of some such names."""
        (fates := Fates()).load(entry)
        names = {_without_numbers(path) for fate, path in fates.known if fate == REPLACED}
        return (use for use in uses if not (use.how == MADE and _without_numbers(real_path_of(use)) in names))

    def first_needed(self, uses: Collection[Use], entry: Path, *, is_finished: bool) -> str:
        """Of a save's outputs, one that has to be written again."""
        (fates := Fates()).load(entry)
        left = _left_by(uses)
        if cut := self._first_with_lost_rows(left, fates, is_finished=is_finished):
            fates.add(CUT, [cut], 0)
            _mark_as_short(cut, _calls_that_miss_rows(cut))
            return f"{cut}, which has lost the rows that saved items appended. {_KEEP_THE_ROWS}"
        if kept_open := _first_overwritten_of_the_open(left, fates, script.saved_at.get(entry, -math.inf)):
            fates.add(CUT, [kept_open], 0)
            return kept_open
        # Further lines show if the script reads the log, or if they follow the last of an item's own.
        logs = (path for path, then in left.items() if APPENDED in then)
        exact = {it for it in logs if (READ, it) in fates.known or _is_an_earlier_calls_log(it, left[it])}
        changed = {path: now for path, now in self._changed(uses, exact).items() if not self._is_verifys(path)}
        if changed and fates.known.get((REFUSED, "")):
            fates.add(REFUSED, [""], 0)
            script.skips_no_writes = True
        needed = [path for path in changed if (MOVED, path) in fates.known] if fates.will_be_moved_again() else []
        for path, now in changed.items():
            is_lost = now == {MISSING} and fates.is_used(path)
            is_a_status = APPENDED not in left[path] and now != {MISSING}
            is_kept_up = _is_shared(left[path]) and UPDATED not in left[path] and (is_a_status or is_a_log(path))
            is_written_again = is_kept_up and not is_finished
            is_wrong = fates.is_final(path) and _is_from_earlier(path, now) and not is_written_again
            needed += [path] * (is_lost or is_wrong or script.skips_no_writes or (READ, path) in fates.known)
        for path in (it for it in needed if _is_shorter(left[it], changed[it])):
            _mark_as_short(path, _calls_that_miss_rows(path))
        fates.add(READ, needed, 0)  # Or a later run would prefer this save to the one that is now made.
        return next(iter(needed), "")

    def _first_with_lost_rows(self, left: _States, fates: Fates, *, is_finished: bool) -> str:
        tables = [it for it in left if APPENDED in left[it] and fates.is_final(it) and not is_a_log(it)]
        short = (path for path in left if (SHORT, path) in fates.known)
        if known := next((path for path in (*tables, *short) if (CUT, path) in fates.known), ""):
            return known
        for path, now in self._now([it for it in tables if _is_shorter(left[it], {state_of(LEFT, it)})]).items():
            # Once its call has finished, a program may sort it or thin it out.
            is_cut_by_another = not is_finished and os.path.exists(path) and _has_only_grown(left[path])
            is_cut = is_cut_by_another or _is_from_earlier(path, {*map(version, now)})
            if is_cut and _is_shorter(left[path], now) and not self._is_verifys(path):
                return path
        return ""

    def adopt(self, uses: Collection[Use], entry: Path, *, is_finished: bool) -> list[Use]:
        """It gives what the call itself has written since the save."""
        self._fates.load(entry)
        left, own = _left_by(uses), list[Use]()
        rewritten = {use.name for use in uses if use.how == REWRITTEN}
        made = {real_path_of(use) for use in self.without_replaced(uses, entry) if use.how == MADE} - rewritten
        changed = self._changed(uses)
        self._note_losses(left, changed, is_finished=is_finished)
        for path, now in changed.items():
            is_shared = len(left[path]) > 1 and now != {MISSING}
            if not is_finished and APPENDED in left[path]:
                if _is_from_earlier(path, now):
                    self._cut[path] = Outdated(left[path], now, self._fates, is_cut=True)
                self.cut_logs += [path] * (path in self._cut or (now != {MISSING} and _is_shorter(left[path], now)))
            if self._is_verifys(path) or (is_shared and not is_finished):
                own += (Use(LEFT, path, state) for state in now - {MISSING})
            elif path not in made or now == {MISSING}:  # Else it has been compared.
                self._outdated[path] = Outdated(left[path], now, self._fates)
        if not is_finished:
            gone = (path for path, each in self._outdated.items() if each.found == {MISSING})
            self._fates.add(LOST, gone, 0)
        self._wrote([*uses, *own])
        return own

    def _note_losses(self, left: _States, changed: _States, *, is_finished: bool) -> None:
        """Of tables and volumes. What other items add to those does not bring back what the saved ones had put there.

        A finished call's may have been thinned out or moved on purpose, so it takes an unfinished one to tell.
        """
        for path, then in left.items():
            now = changed.get(path, set())
            if (SHORT, path) not in self._fates.known:
                is_filled = now and not then.isdisjoint((APPENDED, UPDATED)) and _largest(then) and not is_a_log(path)
                if not is_filled or not self._fates.is_final(path) or self._is_verifys(path):
                    continue
                if now == {MISSING} and not is_finished:
                    self._gone[path] = [*_calls_that_miss_rows(path), self._fates]
                elif not is_finished and _has_only_zeros(path):
                    _mark_as_short(path, [*_calls_that_miss_rows(path), self._fates])
                elif not (is_finished and (_is_shorter(then, now) or _has_only_zeros(path))):
                    continue
            script.shortened.setdefault(path, []).append(Outdated(then, now, self._fates))

    def verdicts(self, uses: Iterable[Use]) -> dict[Use, bool]:
        """For a save's uses of such files: whether they found what an uninterrupted run would find now."""
        paths = {use: path for use in uses if self._files and (path := real_path_of(use)) in self._files}
        now = self._now({*paths.values()})
        still = {path for path in now if {*map(version, now[path])} <= self._files[path].found}
        return {use: version(use.state) in self._files[path].left for use, path in paths.items() if path in still}

    def _changed(self, uses: Collection[Use], exact: Collection[str] = ()) -> _States:
        """The logs in `exact` may not have grown."""
        left = _left_by(uses)
        for path in exact:
            left[path].discard(APPENDED)
        now = self._now([path for path, then in left.items() if not _is_as_left(then, {state_of(LEFT, path)})])
        changed = self._with_other_bytes(
            uses, {path: it for path, it in now.items() if not _is_as_left(left[path], it)}
        )
        return {path: {*map(version, states)} for path, states in changed.items()}

    def _is_verifys(self, path: str) -> bool:
        since = self.verifies_since_ns
        return since is not None and os.path.exists(path) and os.stat(path).st_ctime_ns >= since

    def _now(self, paths: Collection[str]) -> _States:
        return dict(zip(paths, self._states_on_nodes([(LEFT, path) for path in paths]) if paths else (), strict=True))

    # Going on

    def note(self, uses: list[Use]) -> None:
        """What workers have just used."""
        for use in uses if self._files or self._short else ():
            file = self._files.get(path := real_path_of(use))
            if use.how == "read" and path in self._short and outputs.is_read_short(path):
                self._misread = self._misread or path
            elif use.how == "read" and file and file.is_wrong_as(use.state) and not file.is_rightly_gone(path):
                self._refuse(path)
            elif use.how == "listed" and (gone := self._folders.get(path)) and not os.path.lexists(gone):
                self._refuse(gone)
        for use in uses:
            if use.how == LEFT:
                self._outdated.pop(use.name, None)
                _mark_as_short(use.name, self._gone.pop(use.name, ()))
                script.written.add(use.name)
        self._wrote(uses)
        outputs.note_uses(real_path_of(use) for use in uses if use.how == "read")

    def _refuse(self, path: str) -> None:
        """At once, since the item may fail for what it has found."""
        if not self._misread:
            self._misread = path
            self._files[path].fates.add(REFUSED, [""], 1)
            outputs.skip_nothing_next_time()

    def _wrote(self, uses: list[Use]) -> None:
        left = _left_by(uses)
        for path, states in left.items():
            self._left[path] |= states
        outputs.end((path for path in left if self._left[path].isdisjoint(OF_SHARED_FILES)), REPLACED)

    def check(self) -> None:
        if self._misread:
            raise outputs.refusal("this job", self._misread)

    def finish(self, entry: Path) -> None:
        self._fates.entries.add(entry)
        for path, left in self._left.copy().items():
            script.outputs[path] = Output(left, self._fates)
            script.outputs_in.setdefault(os.path.dirname(path), set()).add(path)
            if not ((file := script.outdated.get(path)) and file.is_cut and APPENDED in left):
                script.outdated.pop(path, None)
            if path in self._removed and os.path.exists(path):  # Made anew, it owes nothing to earlier calls.
                script.shortened[path] = [it for it in script.shortened.get(path, ()) if it.fates is self._fates]
            outputs.watch_the_script()
        script.outdated |= self._outdated | self._cut


def _first_overwritten_of_the_open(left: _States, fates: Fates, saved_at: float) -> str:
    """Nobody knows what the saved items have left in a file that stayed open, only what has become of it."""
    for path in (it for it in left if SPECIAL in left[it] and not (is_a_log(it) or _LOCK.search(it))):
        if fates.is_final(path):
            is_needed = APPENDED not in left[path] and has_changed(path, saved_at)
        else:
            is_needed = (READ, path) in fates.known
        if is_needed or (CUT, path) in fates.known:
            return path
    return ""


def _calls_that_miss_rows(path: str) -> list[Fates]:
    """Those that have resumed with less in it than they left, if nothing has written it since."""
    return [each.fates for each in script.shortened.get(path, ()) if each.is_wrong_as(state_of(LEFT, path))]


def _mark_as_short(path: str, calls: Iterable[Fates]) -> None:
    for fates in calls:
        fates.add(SHORT, [path], 0)


def _has_only_zeros(path: str) -> bool:
    """Nothing else tells a volume that was made anew from one in which a killed run's items have written on."""
    zeros = bytes(1 << 16)
    try:
        with files.reader(Path(path)) as file:
            file.seek(0, os.SEEK_DATA)
            return all(zeros.startswith(block) for block in iter(lambda: file.read(len(zeros)), b""))
    except OSError as error:
        return error.errno == errno.ENXIO  # It is one hole.


def _left_by(uses: Iterable[Use]) -> _States:
    left = defaultdict[str, set[str]](set)
    for use in uses:
        if use.how == LEFT:
            left[use.name].add(version(use.state))
    return left


def _is_as_left(left: set[str], now: set[str]) -> bool:
    """A log may have grown."""
    if SPECIAL in left or not left.isdisjoint(map(version, now)):
        return True
    return not any(map(is_of_a_file, left)) or (APPENDED in left and _largest(now) > _largest(left))


def _largest(states: set[str]) -> int:
    return max(map(size_in, filter(is_of_a_file, states)), default=0)


def _is_shorter(left: set[str], now: set[str]) -> bool:
    return OUT_OF_REACH not in now and _largest(now) < _largest(left)


def _has_only_grown(left: set[str]) -> bool:
    """Unlike a work file, which each item empties and then adds to. A task can see another's write half done."""
    by_time = sorted((int(state.split()[1]), size_in(state)) for state in filter(is_of_a_file, left))
    sizes = [size for _, size in by_time]
    return sizes == sorted(sizes) and len({*sizes}) > max(1, 0.75 * len(sizes))


def _is_shared(left: set[str]) -> bool:
    """Whether several tasks have written it, as with a status file."""
    return sum(map(is_of_a_file, left - {*OF_SHARED_FILES})) > 1


def _is_from_earlier(path: str, now: set[str]) -> bool:
    """Whether an earlier call or the script has changed it. Times cannot tell, since a killed run's items write on."""
    return _is_from_a_call(path, now) or has_changed(path)


def _is_from_a_call(path: str, now: set[str]) -> bool:
    return path in script.written or bool((earlier := script.outputs.get(path)) and earlier.left & now)


def _is_an_earlier_calls_log(path: str, left: set[str]) -> bool:
    return not _is_shared(left) and _is_from_a_call(path, {version(state_of(LEFT, path))})


def _without_numbers(path: str) -> str:
    return re.sub(r"\d+", "0", path)
