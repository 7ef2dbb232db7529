"""Files under `ignore_files=` that are not as a resumed call left them.

A later call's save is compared with what the resumed one had left. If that call has to read them, it is refused.
"""

from collections.abc import Iterable

from treefold._errors import InputChanged
from treefold._guards.evidence.states import ADDED, LEFT, LOGGED, Use, is_of_a_file, real_path_of, size_in
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._stores.checkpoint.contents import StatesOnNodes
from treefold._stores.checkpoint.files import Place
from treefold._stores.checkpoint.left_files import left_files
from treefold._stores.checkpoint.script import SkippedWrite, script
from treefold._system.file_stamps import with_any_ctime

_WRITES = (LEFT, ADDED, LOGGED)


class SkippedWrites:
    def __init__(self, states_on_nodes: StatesOnNodes, ignored: IgnoredFiles) -> None:
        self._states_on_nodes, self._ignored = states_on_nodes, ignored
        self._own: dict[str, SkippedWrite] = {}
        self._superseded: set[str] = set()
        """Those of earlier calls that this one's items wrote too."""
        self._misread: list[tuple[str, SkippedWrite]] = []

    def ignored_among(self, uses: Iterable[Use]) -> set[str]:
        """The patterns cover only files into which items have put something. One that they only read stays an input."""
        filled = {it.name for it in uses if it.how in (LEFT, ADDED) and is_of_a_file(it.state) and size_in(it.state)}
        return {*filter(self._ignored.matches, filled)}

    def adopt(self, uses: list[Use], entry: Place) -> None:
        self._superseded |= {use.name for use in uses if use.how in _WRITES} & script.skipped_writes.keys()
        ignored = self.ignored_among(uses)
        files = [*left_files(use for use in uses if use.name in ignored)]
        now = self._now(ignored)
        for path, states, _ in files:
            if now[path] not in (left := tuple(map(_version, states))):
                self._own[path] = SkippedWrite(left, now[path], entry)

    def verdicts(self, uses: Iterable[Use]) -> dict[Use, bool]:
        """For a save's uses of such files: whether they found what an uninterrupted run would find now."""
        skipped = script.skipped_writes
        paths = {use: path for use in uses if skipped and (path := real_path_of(use)) in skipped}
        still = {path for path, now in self._now({*paths.values()}).items() if now == skipped[path].found}
        return {use: _version(use.state) in skipped[path].left for use, path in paths.items() if path in still}

    def note(self, uses: list[Use]) -> None:
        """What a task has just used."""
        skipped = script.skipped_writes
        reads = ((real_path_of(use), use.state) for use in uses if skipped and use.how == "read")
        if stale := {path for path, state in reads if path in skipped and _version(state) == skipped[path].found}:
            self._misread += [(path, skipped[path]) for path in stale - self.ignored_among(uses)]

    def check(self) -> None:
        if self._misread:
            path, (_, _, entry) = self._misread[0]
            raise InputChanged(
                f"this job reads {path}, which is not as an earlier call left it. That call has resumed, since the "
                f"file is in its ignore_files=. Remove {entry}, and it will write it again."
            )

    def finish(self) -> None:
        earlier = {path: each for path, each in script.skipped_writes.items() if path not in self._superseded}
        script.skipped_writes = earlier | self._own  # Another call's threads may be reading the old table.

    def _now(self, paths: set[str]) -> dict[str, str]:
        states = self._states_on_nodes([(LEFT, path) for path in paths], 1) if paths else []
        return {path: _version(max(each)) for path, each in zip(paths, states, strict=True)}


def _version(state: str) -> str:
    return with_any_ctime(state.partition(" -> ")[0])
