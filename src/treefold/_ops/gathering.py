"""How much of a partial an op that gathers could still combine with another's."""

from collections.abc import Callable
from itertools import repeat
from typing import Any, Literal
from zlib import crc32

import numpy as np

from treefold._engine.core.form import Joinable
from treefold._engine.core.joining import LEAST_BYTES, MOST_WASTE, SAMPLE_LEAVES
from treefold._engine.partials.plain_data import PlainData
from treefold._python.containers import summed_kind, take_apart
from treefold._python.objects import ATOMS, TEXTS, is_immutable, reachable, shows_all_its_state, sizes
from treefold._values.collect import Collect

Gathering = Literal["in order", "by key", "leaf by leaf", "end to end"]
_CONTAINERS: dict[Gathering | None, tuple[type, ...]] = {
    "in order": (list, tuple, Collect),
    "by key": (dict, set),
    "leaf by leaf": (Collect,),
    "end to end": (np.ndarray,),
}
_LEAF_BYTES = 8


def only_gathers(how: Gathering | None, value: Any) -> bool:
    """Whether `op` just puts such values' elements together, which is associative."""
    return type(value) in _CONTAINERS.get(how, ())


def joinable(how: Gathering | None, value: Any, nbytes: int, operand_bytes: int = 0) -> Joinable | None:
    """`nbytes` is its stored size. If a merge has made it from more `operand_bytes`, the next will save some too."""
    is_summed = how == "leaf by leaf" and (value is None or summed_kind(value.__class__))
    if not (is_summed or only_gathers(how, value)):
        return None
    if type(value) is Collect or how in ("in order", "end to end"):
        return Joinable()
    if nbytes < (1 - MOST_WASTE) * operand_bytes or nbytes < LEAST_BYTES // 4:
        return Joinable(waste=nbytes)
    leaves = _Leaves()
    try:
        if is_summed and not PlainData(value).is_plain:  # The caller would run the user's `+` for a key that recurs.
            return None
        if is_summed:
            leaves.walk(value, 0)
        else:
            leaves.take_items([*value], [*value.values()] if type(value) is dict else [], 0, leaves.take_leaf)
    except (RecursionError, ValueError):
        return None
    return Joinable(sample=leaves.sample(nbytes))


class _Leaves:
    """Each leaf's size, and a hash of the keys that lead to it, which is the same in every process."""

    def __init__(self) -> None:
        self._keys: list[int] = []
        self._sizes: list[int] = []
        self._opaque: list[int] = []

    def walk(self, value: Any, path: int) -> None:
        if kind := summed_kind(value.__class__):
            self.take_items(*take_apart(value, kind), path, self.walk)
        elif type(value) is not Collect:
            self.take_leaf(value, path)

    def take_items(self, keys: list[Any], children: list[Any], path: int, take: Callable[[Any, int], None]) -> None:
        if not (ATOMS.issuperset(map(type, keys)) or all(map(is_immutable, keys))):
            raise ValueError("equal keys might be written differently")
        names = [*map(str.encode, map(repr, keys))]
        paths = [*map(crc32, names, repeat(path))]
        self._keys += paths
        self._sizes += map(len, names)
        if not ATOMS.issuperset(kinds := set(map(type, children))) or not kinds.isdisjoint(TEXTS):
            for child, longer in zip(children, paths, strict=False):
                take(child, crc32(b"/", longer))

    def take_leaf(self, value: Any, path: int) -> None:
        self._keys.append(path)
        if type(value) is np.ndarray and not value.dtype.hasobject:
            self._sizes.append(value.nbytes)
        elif type(value) in ATOMS:
            self._sizes.append(len(value) if type(value) in TEXTS else 0)
        else:
            if not all(type(part) is np.ndarray or shows_all_its_state(part) for part in reachable(value)):
                self._opaque.append(len(self._sizes))
            self._sizes.append(sum(sizes(value)))

    def sample(self, nbytes: int) -> tuple[tuple[int, int], ...]:
        keys, weights = np.array(self._keys, np.uint32), np.array(self._sizes, np.int64) + _LEAF_BYTES
        for _ in range(2):  # The checksums of similar keys are not evenly spread.
            keys = (keys ^ keys >> 16) * np.uint32(0x45D9F3B)
        if self._opaque:
            weights[self._opaque] += max(nbytes - int(weights.sum()), 0) // len(self._opaque)
        ranks = (keys + 1.0) / weights
        best = np.argpartition(ranks, SAMPLE_LEAVES)[:SAMPLE_LEAVES] if len(ranks) > SAMPLE_LEAVES else slice(None)
        return tuple(zip(keys[best].tolist(), weights[best].tolist(), strict=True))
