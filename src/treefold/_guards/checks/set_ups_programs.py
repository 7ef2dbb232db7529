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
    emptied: set[str] = field(default_factory=set)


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
            refused, opened = self._ask(key, is_last=False), [*left.emptied.intersection(unfinished)]
            left.emptied.difference_update(opened)
            yield left.call, opened, refused

    @contextlib.contextmanager
    def ending(self, is_output: Callable[[str, SetUpCall], bool]) -> Iterator[Counter[str]]:
        """It counts what they write anew meanwhile, each as a place, a NUL and a path.

        They are kept from what an earlier call has written, and that counts twice.
        """
        for key, left in self._left.items():
            self._ask(key, is_last=False, kept=left.earlier_calls)
            left.emptied.clear()
        yield (counts := Counter[str]())
        for key, left in self._left.items():
            refused = self._ask(key, is_last=True)
            for path in [*left.emptied, *[refused] * bool(refused)]:
                with contextlib.suppress(OSError):
                    # An empty one counts too, since another worker's program may just have emptied it.
                    if is_output(path, left.call):
                        counts[f"{place_of(os.stat(os.path.dirname(path)))}\0{path}"] += 1 + (path == refused)
        self._left = {}

    def _ask(self, key: bytes, *, is_last: bool, kept: tuple[float, float] = (0.0, 0.0)) -> str:
        emptied, refused = tracing.ask("take_emptied", key, is_last, kept)
        self._left[key].emptied.update(emptied)
        return str(refused)
