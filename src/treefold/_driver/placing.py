"""Knows items by their content, so that `_engine/core/whereabouts` can send each back to where its state is."""

import functools
import threading
from collections.abc import Callable, Hashable, Sequence
from dataclasses import replace
from pathlib import PurePath
from typing import Any

import numpy as np

from treefold._driver.call import Call
from treefold._driver.job import Job
from treefold._driver.purpose import Launch
from treefold._engine.core.whereabouts import MOST_ITEMS, Placement, Whereabouts
from treefold._python.containers import attributes
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.pack.variables import is_plain_user_class

_MOST_PARTS, _SAMPLED_NUMBERS = 16, 16


class Placing:
    def __init__(self) -> None:
        self._lock, self._whereabouts = threading.RLock(), Whereabouts()
        self._lessons: dict[Job[Any], Callable[[], None]] = {}

    def place(self, call: Call, launch: Launch[PackedJob]) -> None:
        """In the caller's thread. A call whose items have built nothing pays for no look at them."""
        job, admit, items = call.job, launch.admit, launch.source.inputs.items
        if admit.count > MOST_ITEMS:
            return
        series = [*admit.live, *admit.reads][:1]
        kind, only_builds, step = (admit.kind, bool(admit.live)), admit.builds, admit.values_an_item

        def find_keys() -> Sequence[Hashable]:
            return [(series[0], step * at, None) for at in range(admit.count)] if series else keys_of(items)

        with self._lock:
            for ended in [each for each in [*self._lessons] if each.done()]:  # Its callback may be yet to run.
                self._learn(ended)
            admit.has_state = bool(admit.live) or self._whereabouts.has_state(kind)
            keys = find_keys() if admit.has_state else None
            placement = self._whereabouts.place(kind, keys) if keys else Placement()

        def learn() -> None:
            if placement.mapped:
                self._whereabouts.learn(kind, keys or find_keys(), placement, only_builds=only_builds)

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


def keys_of(items: Sequence[Any]) -> Sequence[Hashable]:
    """One call may have `shot` and the next `(shot, residual)`. So the first part is enough, if it differs in all."""
    if isinstance(items, range):
        return items
    if type(items) not in (list, tuple, np.ndarray):  # To index any other would run the user's code.
        return range(len(items))
    labels = [[*filter(lambda label: label is not None, map(_label, _parts(item)))] for item in items]
    firsts = [each[0] if each else None for each in labels]
    if len({*firsts}) == len(firsts):
        return firsts
    return wholes if len({*(wholes := [*map(tuple, labels)])}) > 1 else range(len(items))


def _parts(item: Any) -> Sequence[Any]:
    """Arrays come last, since those are likely to be data that changes."""
    if type(item) is dict or is_plain_user_class(type(item)):  # type: ignore[arg-type]
        item = [*(item if type(item) is dict else attributes(item)).values()]
    parts = [*tuple.__iter__(item)] if issubclass(type(item), tuple) else item if type(item) is list else [item]
    plain = [part for part in parts[:_MOST_PARTS] if type(part) is not np.ndarray]
    return plain or parts[:_MOST_PARTS]


def _label(part: Any) -> Hashable:
    if (kind := type(part)) in (int, float, str, bytes, range):
        return hash(part) if kind in (str, bytes) else part
    if issubclass(kind, np.number):
        return part.item()  # type: ignore[no-any-return]
    if issubclass(kind, PurePath):
        return hash(str(part))
    if kind is np.ndarray and not part.dtype.hasobject:
        return hash(part.flat[:: max(part.size // _SAMPLED_NUMBERS, 1)].tobytes())
    return (
        tuple(each for each in part[:_MOST_PARTS] if type(each) in (int, float, str)) or None if kind is tuple else None
    )
