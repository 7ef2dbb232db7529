"""What callers have told this node of their jobs, for `treefold status`."""

import time
from collections import deque
from typing import Any

import msgspec

from treefold._engine.core.messages import LOST_ITS_CALLER, Admit, DriverId
from treefold._engine.core.timings import PING_S
from treefold._engine.wire.protocol import AskOverview, JobEnded, JobSoFar, Testimony

MOST_ENDED, LONGEST_KEPT_S = 200, 86400.0
MOST_REPEATS = 40  # of a loop's calls, which can still be found by their ids
MOST_LOOPS = 20  # whose calls are all listed
STALE_S = 3 * PING_S


class Chronicle:
    def __init__(self) -> None:
        self._running: dict[DriverId, tuple[float, list[JobSoFar]]] = {}
        self._ended: dict[tuple[DriverId, str, str], deque[tuple[float, dict[str, Any]]]] = {}
        """Oldest first. A loop's calls share an entry, or they would push out everyone else's."""

    def hear(self, driver: DriverId, owner: str, testimony: Testimony) -> None:
        now = time.monotonic()
        self._running[driver] = now, testimony.running
        for job in testimony.ended:
            calls = self._ended.pop(key := (driver, job.name, job.outcome), None) or deque(maxlen=MOST_REPEATS)
            count = calls[-1][1]["calls"] + 1 if calls else 1
            calls.append((now, msgspec.structs.asdict(job) | {"owner": owner, "calls": count}))
            self._ended[key] = calls
            if len(self._ended) > MOST_ENDED:
                del self._ended[next(iter(self._ended))]

    def forget(self, driver: DriverId, owner: str, abandoned: list[tuple[Admit, float]]) -> None:
        ended = [JobEnded(admit.job, admit.name, admit.count, age_s, LOST_ITS_CALLER) for admit, age_s in abandoned]
        self.hear(driver, owner, Testimony([], ended))
        del self._running[driver]

    def overview(self, question: AskOverview) -> dict[str, Any]:
        now = time.monotonic()
        fresh = (job for at, jobs in self._running.values() if now - at < STALE_S for job in jobs)
        ended = (
            each
            for age, its in zip(reversed(range(len(self._ended))), self._ended.values(), strict=True)
            for each in its
            if each is its[-1] or each[1]["id"] == question.job or (question.all_jobs and age < MOST_LOOPS)
        )
        return {
            "progress": [*map(msgspec.structs.asdict, fresh)],
            "ended": [job | {"ago_s": now - at} for at, job in ended if now - at < LONGEST_KEPT_S],
        }
