"""The job that every system runs on the test bed: broadcast a model, map, and sum arrays."""

from __future__ import annotations

import functools
import hashlib
import math
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from benchmarks import models

MB = 10**6
SLICES = 16  # items read this many different slices, which together cover the model
TOLERANCE = 1e-5  # of the terms' sizes, on every element; one dropped item is off by about 1 / items
CHECKED_AT_ONCE = 500_000  # elements, which stay in the cache
CLUSTERS = 32  # runs of neighbouring items with like costs, in a skewed job


def make_model(kind: str, size_bytes: int, seed: int) -> np.ndarray:
    return models.make_model(kind, size_bytes, seed).ravel()[: size_bytes // 4]


@functools.cache
def _scales(length: int) -> np.ndarray:
    """Of any sign and size, so that partials are noise whatever the model. They repeat too seldom for a codec."""
    return models.make_model("noise", 1, 0).ravel()[: math.gcd(length, 125_000)] * np.float32(2**32)


def model_slice(model: np.ndarray, length: int, i: int) -> np.ndarray:
    start = (len(model) - length) * (i % SLICES) // (SLICES - 1)
    return model[start : start + length]


def weight(i: int) -> np.float32:
    return np.float32(1 + i / 257)


def digest(array: np.ndarray) -> str:
    return hashlib.sha256(np.ascontiguousarray(array)).hexdigest()[:16]


def add(first: np.ndarray, *rest: np.ndarray) -> np.ndarray:
    """The reduce, as a user would write it. Leaves its inputs alone, as they may be shared or read-only."""
    if not rest:
        return first
    total = first + rest[0]
    for partial in rest[1:]:
        total += partial
    return total


@functools.cache
def _skewed_costs(items: int) -> np.ndarray:
    """Costs with a mean of one: log-normal for each cluster of neighbours, times log-normal for each item."""
    random = np.random.default_rng(0)
    by_cluster = random.lognormal(sigma=1.5, size=CLUSTERS)[np.arange(items) * CLUSTERS // items]
    costs = by_cluster * random.lognormal(sigma=0.5, size=items)
    return costs / costs.mean()


@dataclass(frozen=True)
class Job:
    model_bytes: int
    result_bytes: int
    items: int
    seconds: float  # an item's mean sleep
    skewed: bool
    log: str  # each map call appends its start and end times here
    kind: str = "noise"  # of model

    def cost(self, i: int) -> float:
        return self.seconds * (float(_skewed_costs(self.items)[i]) if self.skewed else 1)

    def ideal_seconds(self, workers: int) -> float:
        return max(self.items * self.seconds / workers, *map(self.cost, range(self.items)))

    def map(self, model: np.ndarray, i: int) -> np.ndarray:
        start = time.monotonic()
        time.sleep(self.cost(i))
        partial = self._partial(model, i)
        with open(self.log, "a") as log:
            log.write(f"{start} {time.monotonic()}\n")
        return partial

    def accumulate(self, model: np.ndarray, items: Iterable[int]) -> np.ndarray:
        """One worker's partial: the sum of map over `items`, added in place."""
        first, *rest = items
        total = self.map(model, first)
        for i in rest:
            total += self.map(model, i)
        return total

    def block(self, worker: int, workers: int) -> range:
        return range(self.items * worker // workers, self.items * (worker + 1) // workers)

    def is_close(self, model: np.ndarray, result: np.ndarray) -> bool:
        """Whether every element agrees with the sum in float64."""
        length = self.result_bytes // 4
        scales = np.resize(_scales(length), length)

        def block_is_close(start: int) -> bool:
            cut = slice(start, start + CHECKED_AT_ONCE)
            exact, sizes = np.zeros((2, len(scales[cut])))
            for first in range(SLICES):
                scale = sum(float(weight(i)) for i in range(first, self.items, SLICES))
                partial = self._slice(model, first)[cut] * (scales[cut] * weight(first))
                exact += (terms := partial * np.float64(scale / float(weight(first))))
                sizes += np.abs(terms)
            return bool(np.all(np.abs(result[cut] - exact) <= TOLERANCE * sizes))

        with ThreadPoolExecutor(8) as pool:
            alike = result.dtype == np.float32 and result.shape == (length,)
            return alike and all(pool.map(block_is_close, range(0, length, CHECKED_AT_ONCE)))

    def has_tree_bits(self, model: np.ndarray, result: np.ndarray) -> bool:
        """Whether every 1009th element has the bits of treefold's documented tree."""

        scales = np.resize(_scales(len(result)), len(result))[::1009]

        def tree(start: int, count: int) -> np.ndarray:
            if count == 1:
                return self._slice(model, start)[::1009] * (scales * weight(start))
            left = 1 << (count - 1).bit_length() - 1
            return tree(start, left) + tree(start + left, count - left)

        return np.array_equal(tree(0, self.items), result[::1009])

    def _partial(self, model: np.ndarray, i: int) -> np.ndarray:
        scales = _scales(self.result_bytes // 4)
        return (self._slice(model, i).reshape(-1, len(scales)) * (scales * weight(i))).ravel()

    def _slice(self, model: np.ndarray, i: int) -> np.ndarray:
        return model_slice(model, self.result_bytes // 4, i)
