"""A driver's persisted values: a chain of `persist` calls, each of which releases the one before."""

import functools
import time
from typing import Any

import treefold
from soak import features, jobs, work
from soak.attempts import attempt
from soak.history import describe_error
from soak.record import Recorder, fingerprint

LINK_S = 0.4  # of work in each


class Chain:
    def __init__(self, cluster: treefold.Cluster, record: Recorder, folder: str | None, is_live: bool = False) -> None:
        self._cluster, self._record, self._folder, self._is_live = cluster, record, folder, is_live
        self.recipe: jobs.Spec | None = None
        self._indices = self._values = self._model = self._stations = None
        self.stations = [*map(work.Station, range(jobs.STATIONS))]

    def items(self) -> Any:
        return self._indices.zip(self._values)

    def items_with_stations(self) -> Any:
        return self._indices.zip(self._values, self._stations)

    def grow_to(self, goal: jobs.Spec) -> None:
        """A link that fails ends the chain."""
        for link in range(self.recipe["links"] + 1 if self.recipe else 0, goal["links"] + 1):
            recipe, start = goal | {"links": link}, time.time()
            try:
                self._add_link(recipe)
                indices = [(goal["seed"] + link) % len(self._values)] if link % 3 == 2 else []
                fetched = [(index, fingerprint(self._values[index])) for index in indices]
            except Exception as error:
                self._record("link", chain=recipe, start=start, error=describe_error(error))
                return self.release()
            self._record("link", chain=recipe, start=start, fetched=fetched)
            self.recipe = recipe

    def release(self) -> None:
        """By dropping the handles."""
        self.recipe = self._indices = self._values = self._stations = None
        self._record("chain", is_held=False)

    def _add_link(self, recipe: jobs.Spec) -> None:
        seed, (count, length) = recipe["seed"], recipe["shape"]
        if not recipe["links"]:
            self._record("chain", is_held=True)
            self._model = work.words(seed, features.CHAIN_MODEL_WORDS)
            index = (
                functools.partial(features.live_index, self._model, int(self._model.sum())) if self._is_live else int
            )
            self._indices = self._cluster.persist(index, range(count), name=features.LINK_NAME, live=self._is_live)
            self._stations = self._cluster.persist(list, [self.stations] * count, name=features.LINK_NAME)
            self._values = self._persist(recipe, functools.partial(features.first_link, seed, length), self._indices)
            return
        salts = features.link_salts(recipe, recipe["links"])
        with self._values as earlier:
            fn = functools.partial(features.next_link, self._model)
            self._values = self._persist(recipe, fn, self._indices.zip(earlier, salts))
        jobs.edit(self._model, salts[0])

    def _persist(self, recipe: jobs.Spec, fn: Any, items: Any) -> treefold.Persisted[Any]:
        pace = {"count": len(items), "item_s": LINK_S / len(items), "slow_factor": 1, "straggler": None}
        fn = functools.partial(attempt, self._folder, pace | {"seed": recipe["seed"]}, fn)
        return self._cluster.persist(fn, items, name=features.LINK_NAME)
