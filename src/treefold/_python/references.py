"""Who else holds an object, going by reference counts.

An object is named by its holder and a key, because the count of a local variable depends on the interpreter's version.
"""

import collections
import gc
import operator
from collections.abc import Callable, Iterable, Sequence
from sys import getrefcount
from typing import Any
from weakref import getweakrefcount

import numpy as np
from numpy.typing import NDArray

from treefold._libraries.autograd import sent_leaves

_ONE_HOLDER = 2
"""What `getrefcount(container[key])` gives when only the container holds the value."""
count_weak_references = getweakrefcount


def other_references(container: Any, key: Any) -> int:
    """How many strong references to `container[key]` there are beside the container's."""
    return getrefcount(container[key]) - _ONE_HOLDER


sent_leaves.other_references = other_references


def other_references_to_attribute(holder: Any, name: str) -> int:
    return getrefcount(getattr(holder, name)) - _ONE_HOLDER


def total_references(objects: Iterable[Any]) -> int:
    """Only a change in it tells anything."""
    return sum(map(getrefcount, objects))


def is_private(container: Any, key: Any, known: int = 0) -> bool:
    """Whether nothing else can reach `container[key]`, not even weakly, but for so many `known` references."""
    return getrefcount(container[key]) <= _ONE_HOLDER + known and not getweakrefcount(container[key])


def is_private_attribute(holder: Any, name: str) -> bool:
    return getrefcount(getattr(holder, name)) == _ONE_HOLDER and not getweakrefcount(getattr(holder, name))


def have_other_references(containers: Sequence[Any], key: Any) -> NDArray[np.bool_]:
    """`other_references` for very many containers."""
    counts = np.fromiter(map(getrefcount, map(operator.itemgetter(key), containers)), int, len(containers))
    return counts > _ONE_HOLDER


def held_only_through(level: list[Any], known: Iterable[Any], is_opened: Callable[[Any], bool]) -> set[int]:
    """The ids of the `known` objects, and of those that only some holders lead to, found as the collector would."""
    ids, references = {*map(id, known)}, collections.Counter[int]()
    while level:
        references.update(map(id, gc.get_referents(*level)))
        found = {id(each): each for each in gc.get_referents(*level) if id(each) not in ids}
        new = [key for key in found if other_references(found, key) <= references[key]]
        ids.update(new)
        level = [found[key] for key in new if is_opened(found[key])]
        del found
    return ids
