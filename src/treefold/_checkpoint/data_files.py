"""What a job's workers have used outside the job, and whether it is all as it was. See `_evidence`."""

import os
import queue
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Sequence

from treefold._evidence import FOLDER, MISSING, OUT_OF_REACH, SPECIAL, Use, is_of_a_file, state_of

FileList = dict[str, list[list[str]]]
"""Pairs of a name and its state, by how it was used."""
StatesOnNodes = Callable[[Sequence[tuple[str, str]]], list[set[str]]]
"""For each way and name, the states on the nodes that answer."""

_LEAST_SEALED = 10_000  # A job may have a file for each of a million items, so a long list is not written again.
_WORDS = {
    "read": "the file {}",
    "link": "the link {}",
    "listed": "the names in {}",
    "searched": "the modules in {}",
    "variable": "${}",
    "library": "the version of {}",
}
_VOUCHED_FOR = Use("unwatched", "the run that saved had same_inputs=True", SPECIAL)


class DataFiles:
    def __init__(self, states_on_nodes: StatesOnNodes, working_folder: str, *, is_vouched_for: bool) -> None:
        self._states_on_nodes, self._is_vouched_for = states_on_nodes, is_vouched_for
        self.news: queue.SimpleQueue[tuple[list[Use], int | None]] = queue.SimpleQueue()
        """What workers have used, with the item if its attempt failed. Any thread may add to it."""
        self._of_failures = defaultdict[int, list[Use]](list)
        self._known = {Use("read", working_folder, FOLDER)}  # Every worker looks for it, and few jobs need it.
        self._sealed: list[FileList] = []
        self._open = _empty()
        self._add([_VOUCHED_FOR] * is_vouched_for)

    def lists(self, bad_items: Container[int], sources: Container[str]) -> list[FileList]:
        """All so far. Only the last may differ the next time. The job's facts cover the Python files in `sources`."""
        uses: list[Use] = []
        while not self.news.empty():
            new, failed_item = self.news.get()
            (uses if failed_item is None else self._of_failures[failed_item]).extend(new)
        for item in [item for item in self._of_failures if item in bad_items]:
            uses += self._of_failures.pop(item)
        needed = (use for use in uses if not (use.how == "source" and use.name in sources))
        self._add(use._replace(how="read") if use.how == "source" else use for use in needed)
        if sum(map(len, self._open.values())) >= _LEAST_SEALED:
            self._sealed, self._open = [*self._sealed, self._open], _empty()
        return [*self._sealed, {how: [*pairs] for how, pairs in self._open.items()}]

    def adopt(self, lists: list[FileList]) -> None:
        self._add(_uses_in(lists))

    def first_changed(self, lists: list[FileList]) -> str:
        """The words for it. Each node may have a copy of its own of a file, and this machine none."""
        if self._is_vouched_for:
            return ""
        states = defaultdict[tuple[str, str], set[str]](set)
        for how, name, state in _uses_in(lists):
            if how not in _WORDS:
                return f"inputs that nobody watched ({name}). If those are the same, pass same_inputs=True"
            states[how, name].add(state)
        # A job may have a million files. If the nodes see one as this machine does, it speaks for its neighbours.
        samples = {os.path.dirname(use[1]): use for use, then in states.items() if _is_here(*use, then)}
        answers = zip(samples.items(), self._states_on_nodes([*samples.values()]), strict=True)
        shared = {folder for (folder, use), now in answers if now == states[use]}
        doubted = [use for use in states if not (os.path.dirname(use[1]) in shared and _is_here(*use, states[use]))]
        for (how, name), now in zip(doubted, self._states_on_nodes(doubted), strict=True):
            then = states[how, name]
            # Some nodes may lack what was there, as they may in any run.
            if then != now and (how == "variable" or then != now - {MISSING, OUT_OF_REACH}):
                return _WORDS[how].format(name)
        return ""

    def _add(self, uses: Iterable[Use]) -> None:
        for use in uses:
            if use not in self._known:
                self._known.add(use)
                self._open.setdefault(use.how, []).append([use.name, use.state])


def _empty() -> FileList:
    return {"read": [], "named": [], "unwatched": []}


def _uses_in(lists: list[FileList]) -> Iterable[Use]:
    for each in lists:
        if "unwatched" not in each:
            yield Use("unwatched", "an earlier release saved it", SPECIAL)
        yield from (Use(how, name, state) for how, pairs in each.items() if how != "named" for name, state in pairs)


def _is_here(how: str, name: str, states: set[str]) -> bool:
    """Whether this machine has the very file, unchanged."""
    return how == "read" and all(map(is_of_a_file, states)) and states == {state_of(how, name)}
