"""numba's ufuncs compile a loop for the first types that they meet, and cast later arguments to the loops they have.

So workers must get their loops in one order, unless neither they nor a serial run would cast anything.
"""

import itertools
from typing import NamedTuple

import numpy as np

from treefold._shipping.pack.cache_refusals import LOOPS, Cached


def may_serve(loop: str, arguments: str) -> bool:
    """Each has a character for each input's type. numpy may give a Python float to a narrower loop."""
    return all(np.can_cast(given, taken, "same_kind") for given, taken in zip(arguments, loop, strict=False))


class LoopOrder(NamedTuple):
    """What one worker has done with one ufunc so far."""

    name: str
    ufunc: object
    loops: tuple[str, ...]
    first_items: tuple[int, ...]
    """For each loop, the lowest index of an item that used it."""
    may_have_cast: bool


def refuse_different_orders(orders: list[LoopOrder]) -> None:
    """They are of one ufunc."""
    longest = max((each.loops for each in orders), key=len)
    pairs = (pair for each in orders for pair in zip(longest, each.loops, strict=False) if pair[0] != pair[1])
    if pair := next(pairs, None):
        uses = (zip(each.first_items, itertools.count(), each.loops, strict=False) for each in orders)
        serial = dict.fromkeys(loop for *_, loop in sorted(itertools.chain(*uses)))
        would_cast = any(itertools.starmap(may_serve, itertools.combinations(serial, 2)))
        if would_cast or any(each.may_have_cast for each in orders):
            raise Cached(orders[0].name, LOOPS).differs_between_workers(repr(pair[0]), repr(pair[1]))
