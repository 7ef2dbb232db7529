"""The programs that set-ups leave running to be fed. One may open its output much later, even as the job ends."""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field

from treefold._guards.tracing import tracing
from treefold._system.file_changes import Runs, SetUpCall
from treefold._system.file_stamps import place_of


@dataclass
class _Left:
    call: SetUpCall
    earlier_calls: tuple[float, float]
    """From when to when the earlier calls ran in which a loop would have used the same programs."""
    emptied: dict[str, float] = field(default_factory=dict)
    """With each file: when it had last been written."""


class SetUpsPrograms:
    def __init__(self) -> None:
        self._left: dict[bytes, _Left] = {}
        """By the key of the set-up's guard."""

    def add(self, key: bytes, call: SetUpCall, runs: Runs) -> None:
        now = time.time()
        self._left[key] = _Left(call, (now - runs.first_age_s, now - runs.age_s))

    def take_opened(self, unfinished: Collection[str]) -> Iterator[tuple[SetUpCall, list[str], str]]:
        """For each set-up: those of the files that its programs have emptied, and one that they were kept from."""
        for key, left in self._left.items():
            refused, opened = self._ask(key, is_last=False), [*left.emptied.keys() & unfinished]
            for path in opened:
                del left.emptied[path]
            yield left.call, opened, refused

    @contextlib.contextmanager
    def ending(self, is_output: Callable[[str, SetUpCall], bool]) -> Iterator[Counter[str]]:
        """It counts what they write anew meanwhile: twice if an earlier call had. Each is a place, a NUL and a path."""
        for key, left in self._left.items():
            self._ask(key, is_last=False)
            left.emptied.clear()
        yield (counts := Counter[str]())
        for key, left in self._left.items():
            refused = self._ask(key, is_last=True)
            for path, written_at in [*left.emptied.items(), *[(refused, 0.0)] * bool(refused)]:
                with contextlib.suppress(OSError):
                    # An empty one counts too, since another worker's program may just have emptied it.
                    if is_output(path, left.call) and not _is_a_programs_own(path):
                        is_again = path == refused or left.earlier_calls[0] < written_at < left.earlier_calls[1]
                        counts[f"{place_of(os.stat(os.path.dirname(path)))}\0{path}"] += 1 + is_again
        self._left = {}

    def _ask(self, key: bytes, *, is_last: bool) -> str:
        emptied, refused = tracing.ask("take_emptied", key, is_last)
        self._left[key].emptied = emptied | self._left[key].emptied
        return str(refused)


def _is_a_programs_own(path: str) -> bool:
    """Such as its history."""
    return path.startswith(os.path.realpath(tracing.variable("HOME")) + "/.")
