"""Finds changes to the arrays and libraries' objects that several items may hold. The caller knows if they do."""

from typing import Any

import numpy as np

from treefold._pack.contents import Containers
from treefold._pack.lazy_fields import LazyFields
from treefold._pack.variables import Mark, take_marks


def own_to_watch(recurring: list[Any], regions: list[memoryview]) -> dict[int, Any]:
    """By id. An array that is not in the page's `regions` came with `fn`, and the check of `fn` covers it."""
    arrays = [*map(np.asarray, regions)] if recurring else []
    return {
        id(each): each
        for each in recurring
        if not isinstance(each, np.ndarray)
        or each.dtype.hasobject
        or (each.flags.writeable and any(np.may_share_memory(each, region) for region in arrays))
    }


class SharedPartsWatch:
    def __init__(self, containers: Containers, watched: dict[int, Any]) -> None:
        self._places = [(~place, id(each)) for place, each in enumerate(containers.opaque) if id(each) in watched]
        self._parts, self._lazy = {key: watched[key] for _, key in self._places}, LazyFields()
        self._marks = self._take(is_first=True)

    def changes(self) -> list[int]:
        """The complements of their places among the opaque objects."""
        marks = self._take(is_first=False)
        return [place for place, key in self._places if marks[key] != self._marks[key]]

    def _take(self, *, is_first: bool) -> dict[int, dict[str, Mark]]:
        with self._lazy.marking(is_first):
            return {key: take_marks([("", part)], lazy=self._lazy) for key, part in self._parts.items()}
