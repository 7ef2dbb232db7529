"""A copy that has only gained cached values stands for its object, which then gains them too, as it would in a loop."""

import functools
from typing import Any

from treefold._python.reductions import Reduced, reduction_of, set_attributes
from treefold._shipping.pack.lazy_fields import cached_properties, may_be_lazy
from treefold._shipping.pack.packages import is_library_module
from treefold._values.lost_fields import with_all_fields_in_its_state
from treefold._values.sameness import are_same, have_same_parts

Place = tuple[int, str]
"""An object's id, and a field's name."""


class FilledFields:
    """For one load of a value."""

    def __init__(self, given: set[Place] | None) -> None:
        """An object may have those that earlier loads have `given` it, and its copy lack them. None allows any."""
        self._given = given
        self._fills: dict[Place, tuple[Any, Any]] = {}

    def explain(self, obj: Any, own: Reduced, copys: Reduced, *, is_a_key: bool) -> bool:
        """`own` and `copys` are the parts of the two. A key cannot be a copy, so its first value of a field stands."""
        found: dict[Place, tuple[Any, Any]] = {}

        def take_apart(original: Any, copy: Any) -> tuple[Any, Any]:
            first, second = reduction_of(original), reduction_of(copy)
            return self._without_fills(original, first, second, found) if first and second else (first, second)

        if not have_same_parts(*self._without_fills(obj, own, copys, found), take_apart):
            return False
        if not (is_a_key or all(are_same(self._fills.get(at, each)[1], each[1]) for at, each in found.items())):
            return False
        self._fills.update({at: each for at, each in found.items() if at not in self._fills})
        return True

    def give(self) -> None:
        for (_, name), (obj, value) in self._fills.items():
            set_attributes(obj, {name: value})
        if self._given is not None:
            self._given.update(self._fills)

    def _without_fills(self, obj: Any, own: Reduced, copys: Reduced, found: dict[Place, Any]) -> tuple[Any, Any]:
        kind: Any = type(obj)
        own, copys = map(with_all_fields_in_its_state, (own, copys))
        had, has = _fields_in(own), _fields_in(copys)
        if had is None or has is None:
            return own, copys
        lazy = [name for name in had | has if _is_lazy(kind, name)]
        is_a_librarys = is_library_module(kind.__module__)
        for name in lazy:
            was_unset, is_unset = (name not in each or (is_a_librarys and each[name] is None) for each in (had, has))
            if was_unset and not is_unset:
                found[id(obj), name] = obj, has[name]
            elif not (is_unset and (self._given is None or (id(obj), name) in self._given)):
                continue
            had.pop(name, None), has.pop(name, None)
        in_order = {name: has[name] for name in had | has if name in has}  # A `__getstate__` may go through a set.
        return own._replace(state=had), copys._replace(state=in_order)


def _fields_in(reduction: Reduced) -> dict[Any, Any] | None:
    """A state may be a pair: the object's dict, and its slots."""
    parts = reduction.state if type(reduction.state) is tuple and len(reduction.state) == 2 else [reduction.state]
    if not all(each is None or type(each) is dict for each in parts):
        return None
    return {name: value for each in parts for name, value in (each or {}).items()}


@functools.lru_cache(maxsize=4096)
def _is_lazy(kind: Any, name: Any) -> bool:
    """A library's `__setstate__` may make anything of a state's entry."""
    if name in cached_properties(kind):
        return True
    is_plain = type(name) is str and not hasattr(kind, "__setstate__")
    return is_plain and is_library_module(kind.__module__) and may_be_lazy(kind, name)
