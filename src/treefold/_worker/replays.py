"""Maps items again on new copies of a job's state."""

import secrets
from collections.abc import Callable
from typing import Any, NamedTuple, Self

from treefold._ops.trial import is_all_zeros
from treefold._values.compare import Summary, differences, summarize
from treefold._worker import generators
from treefold._worker.loaded import LoadedJob

Replay = Callable[[LoadedJob], Any]


class Outcome(NamedTuple):
    """What is needed of a value, which may be too large to keep."""

    summary: Summary
    is_zeros: bool

    @classmethod
    def of(cls, value: Any) -> Self:
        return cls(summarize(value), is_all_zeros(value))


class ReplayRaised(Exception):
    """The user's code raised when it was run again, which proves nothing either way."""


class Replayer:
    def __init__(self, load: Callable[..., LoadedJob], discard: Callable[[LoadedJob], None]) -> None:
        self.load, self.discard = load, discard

    def run(self, replay: Replay) -> Outcome:
        """Its value on a new copy of the caller's state."""
        job = self.load(check_op=False)
        try:
            generators.seed_all(0)
            return Outcome.of(replay(job))
        except MemoryError:  # The task is tried again, as after any other fault.
            raise
        except Exception:
            pass
        finally:
            generators.seed_all(secrets.randbits(32))
            self.discard(job)
        raise ReplayRaised  # It is raised outside the handler, whose traceback holds the copy.

    def differs(self, actual: Outcome, replay: Replay) -> bool:
        """What also differs between two equal runs, such as a timing, does not count."""
        paths = differences(actual.summary, again := self.run(replay).summary)
        return bool(paths and paths - differences(again, self.run(replay).summary))
