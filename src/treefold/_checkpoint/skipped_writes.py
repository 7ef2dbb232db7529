"""Files that are not as a resumed call left them: those that have grown, and those under `ignore_files=`.

A later call's save is compared with what the resumed one had left. If that call has to read them, it is refused.
"""

import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

from treefold._checkpoint.contents import StatesOnNodes
from treefold._checkpoint.later_rows import refusal_of
from treefold._checkpoint.left_files import left_files
from treefold._checkpoint.script import SkippedWrite, script
from treefold._errors import InputChanged
from treefold._evidence.states import ADDED, LEFT, LOGGED, Use, is_of_a_file, real_path_of, size_in
from treefold._pack.ignored_files import IgnoredFiles
from treefold._system.file_stamps import times_at, with_any_ctime

_WRITES = (LEFT, ADDED, LOGGED)


class SkippedWrites:
    def __init__(self, states_on_nodes: StatesOnNodes, ignored: IgnoredFiles) -> None:
        self._states_on_nodes, self._ignored = states_on_nodes, ignored
        self._own: dict[str, SkippedWrite] = {}
        self._superseded: set[str] = set()
        """Those of earlier calls that this one's items wrote too."""
        self._misread: list[tuple[str, SkippedWrite]] = []
        self._added_to: set[str] = set()
        """By this run's items."""
        self.is_over: Callable[[], bool] = lambda: False
        """Whether its call is. One that has failed lives on for as long as its error does."""
        _under_way[self] = None

    def ignored_among(self, uses: Iterable[Use]) -> set[str]:
        """The patterns cover only files into which items have put something. One that they only read stays an input."""
        filled = {it.name for it in uses if it.how in (LEFT, ADDED) and is_of_a_file(it.state) and size_in(it.state)}
        return {*filter(self._ignored.matches, filled)}

    def adopt(self, uses: list[Use], entry: Path) -> None:
        self._superseded |= {use.name for use in uses if use.how in _WRITES} & script.skipped_writes.keys()
        ignored = self.ignored_among(uses)
        files = [*left_files(use for use in uses if use.name in ignored)]
        now = self._now(ignored)
        for path, states, _ in files:
            if now[path] not in (left := tuple(map(_version, states))):
                self._own[path] = SkippedWrite(left, now[path], entry)
        self._own |= self._grown(uses, entry)

    def _grown(self, uses: list[Use], entry: Path) -> dict[str, SkippedWrite]:
        """Each node may append to a file of its own under the one name, and the script can read only this machine's."""
        ways = {it.name: it.how for it in uses if it.how in (ADDED, LOGGED) and not self._ignored.matches(it.name)}
        states = defaultdict[str, list[str]](list)
        for use in uses:
            if use.name in ways and use.how in _WRITES and is_of_a_file(use.state):
                states[use.name].append(" ".join(use.state.split()[:3]))
        return {
            path: SkippedWrite((_version(last),), _version(now), entry, how)
            for path, how in ways.items()
            if (now := times_at(path)) and size_in(now) > size_in(last := max(states[path], key=size_in))
        }

    def verdicts(self, uses: Iterable[Use]) -> dict[Use, bool]:
        """For a save's uses of such files: whether they found what an uninterrupted run would find now."""
        skipped = script.skipped_writes
        paths = {use: path for use in uses if skipped and (path := real_path_of(use)) in skipped}
        still = {path for path, now in self._now({*paths.values()}).items() if _is_still(skipped[path], now)}
        return {use: _version(use.state) in skipped[path].left for use, path in paths.items() if path in still}

    def note(self, uses: list[Use]) -> None:
        """What a task has just used."""
        skipped = script.skipped_writes
        self._added_to.update(use.name for use in uses if use.how in _WRITES and (skipped or self._own))
        reads = ((real_path_of(use), use.state) for use in uses if skipped and use.how == "read")
        if stale := {path for path, state in reads if path in skipped and _is_still(skipped[path], _version(state))}:
            self._misread += [(path, skipped[path]) for path in stale - self.ignored_among(uses)]

    def check(self) -> None:
        if self._misread:
            path, (_, _, entry, grown) = self._misread[0]
            if grown:
                raise refusal_of(path, entry)
            raise InputChanged(
                f"this job reads {path}, which is not as an earlier call left it. That call has resumed, since the "
                f"file is in its ignore_files=. Remove {entry}, and it will write it again."
            )

    def finish(self) -> None:
        """Once items have been mapped that add to a file, that has what a loop would: their rows, and older ones."""
        if self._added_to:  # The call was unfinished, so it was its own unsaved items that had added more.
            self._own = {path: each for path, each in self._own.items() if not each.grown}
        earlier = {path: each for path, each in script.skipped_writes.items() if path not in self._superseded}
        both = (earlier | self._own).items()  # Another call's threads may be reading the old table.
        script.skipped_writes = {path: each for path, each in both if not (each.grown and path in self._added_to)}
        grown = {path: each for path, each in script.skipped_writes.items() if each.grown}
        _under_way.pop(self, None)
        # `tail -f` reads the caller's log whenever that gets a line, and another call's tracers read what it adds to.
        is_alone = all(other.is_over() for each in _under_way.keyrefs() if (other := each()))
        read_anyway = {path for path, each in grown.items() if each.grown == LOGGED or not is_alone}
        script.later_rows.watch({path: each.entry for path, each in grown.items()}, read_anyway)

    def _now(self, paths: set[str]) -> dict[str, str]:
        states = self._states_on_nodes([(LEFT, path) for path in paths], 1) if paths else []
        return {path: _version(max(each)) for path, each in zip(paths, states, strict=True)}


_under_way = weakref.WeakKeyDictionary[SkippedWrites, None]()
"""Unlike a `WeakSet`, it can be listed while another thread adds to it."""


def _is_still(skipped: SkippedWrite, now: str) -> bool:
    return now == skipped.found or bool(skipped.grown and is_of_a_file(now) and size_in(now) >= size_in(skipped.found))


def _version(state: str) -> str:
    return with_any_ctime(state.partition(" -> ")[0])
