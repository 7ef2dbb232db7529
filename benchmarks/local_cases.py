"""The jobs for one machine. Every sum is exact, so every system must give the serial call's answer."""

from __future__ import annotations

import functools
import math
import operator
import random
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from benchmarks.job import MB

WORDS = [f"word{k}" for k in range(1000)]


@dataclass(frozen=True)
class Case:
    fn: Callable[[Any], Any]
    make_items: Callable[[], Sequence[Any]]
    op: Callable[[Any, Any], Any] = operator.add
    in_place_op: Callable[[Any, Any], Any] = operator.iadd  # for accumulation by hand
    with_peers: bool = False  # by default; the other cases are measured against the serial call
    calls: int = 1  # in one run, whose time is their median


def filled(size_bytes, i):
    return np.full(size_bytes // 4, i, dtype=np.float32)


def digit_sum(i):
    return sum(map(int, str(i)))


def count_words(i):
    return Counter(random.Random(i).choices(WORDS, k=2000))


def misfit_and_gradient(i):
    residual = np.random.default_rng(i).integers(-100, 100, (50, 1000)).astype(np.float64)
    return float(np.square(residual).sum()), residual.sum(axis=0)


def add_pairs(a, b):
    return a[0] + b[0], a[1] + b[1]


def make_traces():
    return [np.random.default_rng(i).random(MB // 2) for i in range(256)]


def rank_of_first(trace):
    return int(np.argsort(trace, kind="stable").argmin())


def long_loop(i):
    return sum(math.isqrt(k) for k in range(i, i + 8_000_000))


CASES = {
    "40mb": Case(functools.partial(filled, 40 * MB), lambda: range(256), with_peers=True),
    "400mb": Case(functools.partial(filled, 400 * MB), lambda: range(32), with_peers=True),
    "microseconds": Case(digit_sum, lambda: range(8_000_000)),
    "counters": Case(count_words, lambda: range(16_000)),
    "tuples": Case(misfit_and_gradient, lambda: range(24_000), add_pairs, add_pairs),
    "large-items": Case(rank_of_first, make_traces),
    "long-items": Case(long_loop, lambda: range(16)),
    "tiny": Case(abs, lambda: range(8), with_peers=True, calls=50),
}
