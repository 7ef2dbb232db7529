"""The caller's side of the check of `fn`. Only it can tell what else holds an item's objects."""

import collections
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any

from treefold._engine.core.tree import Span
from treefold._errors import ImpureFunction
from treefold._python.references import held_only_through
from treefold._shipping.pack.contents import Containers
from treefold._shipping.pack.variables import is_a_generator

_PACKAGING = (list, tuple, dict, Iterator)


class SharedContainers:
    """Those in the items that several items hold, or `fn` too, and that are not `exempt`."""

    def __init__(self, items: Sequence[Any], left_out: set[int], captured: list[Any], exempt: list[Any]) -> None:
        self._items, self._left_out = items, left_out
        everything = Containers(items, left_out)
        self._ids = everything.ids & Containers(captured).ids
        if everything.has_repeats or everything.recurring(left_out):
            holders = collections.Counter(key for item in items for key in Containers([item], left_out).all_ids)
            self._ids |= {key for key, count in holders.items() if count > 1}
        self._ids -= Containers(exempt).all_ids

    def refuse_changes(self, span: Span, places: Collection[int]) -> None:
        """`places` are among the containers of that span's items, or the complements of those among the opaque."""
        held = Containers(self._items[span[0] : span[1]] if self._ids else (), self._left_out)
        parts = (*enumerate(held), *((~place, each) for place, each in enumerate(held.opaque)))
        changed = self._ids.intersection(id(each) for place, each in parts if place in places)
        for index in range(*span) if changed else ():
            if not changed.isdisjoint(Containers([self._items[index]], self._left_out).all_ids):
                raise ImpureFunction(
                    f"fn changed an object of item {index} that other items share, or that fn holds too. Workers have "
                    "copies, so the others would not see the change. Return the value instead, or work on a copy."
                )


def holds_a_generator(originals: dict[int, Any], packaging: list[Any], exempt: Iterable[Any]) -> bool:
    """Whether the caller can still reach a random generator among the items' objects, and so expects it to advance.

    `packaging` is what only this call uses: its own list of the items, and an iterator that it has read.
    """
    kinds = {kind for kind in {*map(type, originals.values())} if is_a_generator(kind)}
    if not kinds:
        return False
    ours = held_only_through(
        [originals, *packaging, *exempt], exempt, lambda each: isinstance(each, _PACKAGING) or type(each) not in kinds
    )
    return next(id(each) for each in originals.values() if type(each) in kinds) not in ours
