"""Has `_engine/core/whereabouts` send each item back to the worker that has its live or loaded value."""

import functools
import threading
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from treefold._driver.call import Call
from treefold._driver.job import Job
from treefold._driver.purpose import Launch
from treefold._engine.core.whereabouts import MOST_ITEMS, Whereabouts
from treefold._shipping.call.packed_job import PackedJob


class Placing:
    def __init__(self) -> None:
        self._lock, self._whereabouts = threading.RLock(), Whereabouts()
        self._lessons: dict[Job[Any], Callable[[], None]] = {}

    def place(self, call: Call, launch: Launch[PackedJob]) -> None:
        """In the caller's thread."""
        job, admit = call.job, launch.admit
        if admit.count > MOST_ITEMS or not admit.live:
            return
        series, kind, only_builds = next(iter(admit.live)), (admit.kind, True), admit.builds
        keys = [(series, admit.values_an_item * at, None) for at in range(admit.count)]
        with self._lock:
            for ended in [each for each in [*self._lessons] if each.done()]:  # Its callback may be yet to run.
                self._learn(ended)
            admit.has_state, placement = True, self._whereabouts.place(kind, keys)

        def learn() -> None:
            if placement.mapped:
                self._whereabouts.learn(kind, keys, placement, only_builds=only_builds)

        homes = placement.homes if placement.homes and launch.policy.rebalance else launch.policy.homes
        launch.policy = replace(launch.policy, placement=placement, homes=homes)
        self._lessons[job] = learn
        job.add_done_callback(self._learn)
        call.let_go = functools.partial(self._learn_and_let_go, job, call.let_go)

    def _learn_and_let_go(self, job: Job[Any], let_go: Callable[[], None]) -> None:
        """Nothing may hold the items once a call has returned, and the job's callback may be yet to run."""
        if job.done():
            self._learn(job)
        let_go()

    def _learn(self, job: Any) -> None:
        with self._lock:
            self._lessons.pop(job, lambda: None)()
