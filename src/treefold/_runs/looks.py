"""Each look of a submitted script gets the answer that earlier attempts got at that place in its course."""

import os
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NoReturn

from treefold._runs.notebook import Notebook
from treefold._runs.trails import Notes

MIGHT_DIFFER = "A restart might give another answer"
_Key = tuple[str, int, int]
"""A name, and two counts of the script's own changes that bear on it."""


class Looks:
    """A note holds until the next for its key, so a script may ask the same in each iteration at no cost."""

    def __init__(
        self, notebook: Notebook, earlier: Iterable[Notes], began_at: float, stop: Callable[[str], NoReturn]
    ) -> None:
        self._notebook, self._began_at, self._stop = notebook, began_at, stop
        self._seen, self._furthest = defaultdict[_Key, dict[int, set[str]]](dict), (0, 0)
        """By earlier attempts, and by epoch."""
        for notes in earlier:
            self._furthest = max(self._furthest, notes.progress)
            for name, (epoch, *counts), answer in notes.looks:
                self._seen[os.fsdecode(name), counts[0], counts[1]].setdefault(epoch, set()).add(os.fsdecode(answer))
        self._names = {name for name, _, _ in self._seen}
        self._noted: dict[_Key, tuple[int, set[str]]] = {}

    @property
    def is_beyond(self) -> bool:
        """Looks are stored before each change and call, so nothing has depended on an earlier attempt's later ones."""
        return (self._notebook.epoch, self._notebook.changes) >= self._furthest

    def missed(self) -> set[str]:
        return {key[0] for key, seen in self._seen.items() if seen[min(seen)] == {""}}

    def compare(self, key: _Key, answer: str, words: int, found: list[str] | None, *, is_foreign: bool = False) -> None:
        """So many words of the answer count. It comes from the paths `found`, or else from the attempt's own changes.

        Threads may shift the epochs, so a first look at what the run never changes is compared in any case.
        """

        def reduced(text: str) -> tuple[object, ...]:
            return *text.partition("\0")[0].split()[:words], text.partition("\0")[2]

        name, epoch, seen = key[0], self._notebook.epoch, self._seen.get(key)
        is_first = is_foreign and key not in self._noted
        if seen and (is_first or not self.is_beyond):
            then = seen[max((each for each in seen if each <= epoch and not is_first), default=min(seen))]
            if reduced(answer) not in map(reduced, then):
                was, now = (each.replace("\0", " at ") or "missing" for each in (min(then), answer))
                self._stop(f"{name} is not as an earlier attempt found it (then {was}, now {now}). {MIGHT_DIFFER}")
        elif not (self.is_beyond or found is None or (name not in self._names and all(map(self._is_old, found)))):
            self._stop(
                f"no earlier attempt has looked at {name} at this point, and it may have changed. {MIGHT_DIFFER}"
            )
        noted_at, answers = self._noted.get(key, (-1, set()))
        if answer not in answers or (noted_at != epoch and len(answers) > 1):
            self._noted[key] = epoch, {answer, *(answers if noted_at == epoch else ())}
            self._notebook.news.looks.append((os.fsencode(name), (epoch, key[1], key[2]), os.fsencode(answer)))

    def _is_old(self, path: str) -> bool:
        """A name that is missing may be a new draw, as of a temporary file."""
        try:
            return os.lstat(path).st_ctime < self._began_at
        except OSError:
            return True
