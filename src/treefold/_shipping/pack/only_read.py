"""Whether reads explain how a copy differs from its object, by the rule that the check of `fn` goes by."""

import functools
import types
from collections.abc import Iterable
from typing import Any

import numpy as np

from treefold._python.containers import attributes
from treefold._python.mentions import collected_in, mentions
from treefold._python.reductions import Reduced, reduction_of
from treefold._shipping.pack.lazy_fields import LazyFields, may_be_given
from treefold._shipping.pack.packages import is_library_module
from treefold._values.sameness import are_same, have_same_parts


class OnlyRead:
    """A copy's change would be lost here. So only a library's object may gain a field, and only one that cannot
    have been changed in place, nor set by the job's code or a setter.

    What the program's own class has cached always counts: worked out again later, it may come out otherwise.
    """

    def __init__(self, jobs_objects: Iterable[Any]) -> None:
        self._objects = jobs_objects

    def explains(self, obj: Any, own: Reduced, copys: Reduced) -> bool:
        """`own` and `copys` are the parts of the two."""
        lazy = LazyFields(tells_of_fills=lambda kind: False)

        def what_counts(original: Any, first: Any, copy: Any, second: Any) -> tuple[Any, Any]:
            if not (first and second and is_library_module(type(original).__module__)):
                return first, second
            has = second.state if copy is original and type(second.state) is dict else attributes(copy)
            if self._may_have_been_set(original, has):
                return first, second
            with lazy.marking(is_first=True):
                counted = lazy.reduction_without(original, first)
            lazy.take_for(copy, original)
            had, left_out = attributes(original), has.keys() - lazy.without(copy, has).keys()
            if not all(_hides_no_change(name, had.get(name), has[name]) for name in left_out):
                return first, second
            return counted, lazy.reduction_without(copy, second)

        def take_apart(original: Any, copy: Any) -> tuple[Any, Any]:
            return what_counts(original, reduction_of(original), copy, reduction_of(copy))

        return have_same_parts(*what_counts(obj, own, obj, copys), take_apart)

    def _may_have_been_set(self, original: Any, has: dict[Any, Any]) -> bool:
        had = attributes(original)
        unset = (name for name in has if type(name) is str and (had.get(name) is None or had[name] is False))
        new = [name for name in unset if has[name] is not had.get(name)]
        return any(name in self._written or may_be_given(type(original), name) for name in new)

    @functools.cached_property
    def _written(self) -> set[str]:
        names = set[str]()
        for code in [each.__code__ for each in [*self._objects] if type(each) is types.FunctionType]:
            facts = mentions(code)
            names |= {each.removesuffix("[") for each in facts.assigned} | collected_in(code)
            names |= facts.strings if "setattr" in facts.names else set()
        return names


def _hides_no_change(name: str, old: Any, new: Any) -> bool:
    """Of a field that reads fill. `fn` may have been given its value, or an entry if it is a table of such values."""
    if name == "_cache" and type(new) is dict:
        old = old if type(old) is dict else {}
        return all(_is_immutable(each) or are_same(old.get(key), each) for key, each in new.items())
    return _is_immutable(new) or are_same(old, new)


def _is_immutable(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return all(map(_is_immutable, value))
    return value is None or isinstance(value, int | float | complex | str | bytes | np.number | np.bool_ | np.dtype)
