"""Notices draws from the global random generators that an item did not seed."""

import ctypes
import functools
import pickle
import random
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._libraries.row import GlobalGenerator
from treefold._pack.variables import is_a_generator

UNLIKE_SEEDS = (15106, 39583)
"""In `random` and in numpy the first draw is near 0 with one and near 1 with the other, so even a coin toss differs."""
GLOBAL = "the global generator of "
_MERSENNE_TWISTER_BYTES = 625 * 4


def _numpy_state() -> bytes:
    bits = np.random.get_bit_generator()  # type: ignore[attr-defined]
    if type(bits) is np.random.MT19937:  # Its `state` is built word by word, which a tiny job would feel.
        return ctypes.string_at(bits.ctypes.state_address, _MERSENNE_TWISTER_BYTES)
    return pickle.dumps(bits.state)


class _Generator:
    def __init__(self, modules: list[Any], function: str, read: Callable[[], object]) -> None:
        self.seed, self.read = getattr(modules[0], function), read
        self.seedings, self.state, self.drew_first = 0, read(), False

        @functools.wraps(self.seed)
        def seed_and_count(*arguments: Any, **keywords: Any) -> Any:
            self.drew_first |= not self.seedings and read() != self.state
            self.seedings += any(each is not None for each in (*arguments, *keywords.values()))
            return self.seed(*arguments, **keywords)

        for module in modules:
            setattr(module, function, seed_and_count)


_generators: dict[str, _Generator] = {}


def install() -> None:
    _generators["random"] = _Generator([random], "seed", random.getstate)
    _generators["numpy.random"] = _Generator([np.random], "seed", _numpy_state)


def add(library: str, generator: GlobalGenerator) -> None:
    _generators[library] = _Generator(*generator)


def begin_span() -> None:
    for each in _generators.values():
        each.seedings, each.state, each.drew_first = 0, each.read(), False


def unseeded_draws(items: int) -> list[str]:
    """The generators that have had any since `begin_span`, in which so many items were mapped."""
    return [
        f"{GLOBAL}`{name}`"
        for name, each in _generators.items()
        if each.drew_first or (each.seedings < items and each.read() != each.state)
    ]


def seed_all(seed: int, captured: Iterable[Any] = ()) -> None:
    """The global generators, and any among `captured`."""
    for each in _generators.values():
        each.seed(seed)
    for generator in (each for each in captured if is_a_generator(type(each))):
        if isinstance(bits := getattr(generator, "bit_generator", generator), np.random.BitGenerator):
            bits.state = type(bits)(seed).state
        else:
            getattr(generator, "manual_seed", generator.seed)(seed)
