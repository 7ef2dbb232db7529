"""Whether reads explain how a copy differs from its object, by the rule that the check of `fn` goes by."""

import functools
import types
from collections.abc import Iterable
from typing import Any

from treefold._pack.lazy_fields import LazyFields, may_be_given
from treefold._python.containers import attributes
from treefold._python.mentions import collected_in, mentions
from treefold._python.reductions import Reduced, reduction_of
from treefold._values.sameness import have_same_parts


class OnlyRead:
    """A copy's change would be lost here. So a new field counts if the job's code, or a setter, may have set it."""

    def __init__(self, jobs_objects: Iterable[Any]) -> None:
        self._objects = jobs_objects

    def explains(self, obj: Any, own: Reduced, copys: Reduced) -> bool:
        """`own` and `copys` are the parts of the two."""
        lazy = LazyFields(tells_of_fills=lambda kind: False)

        def what_counts(original: Any, first: Any, copy: Any, second: Any) -> tuple[Any, Any]:
            if not (first and second) or self._may_have_been_set(original, copy, second.state):
                return first, second
            with lazy.marking(is_first=True):
                first = lazy.reduction_without(original, first)
            lazy.take_for(copy, original)
            return first, lazy.reduction_without(copy, second)

        def take_apart(original: Any, copy: Any) -> tuple[Any, Any]:
            return what_counts(original, reduction_of(original), copy, reduction_of(copy))

        return have_same_parts(*what_counts(obj, own, obj, copys), take_apart)

    def _may_have_been_set(self, original: Any, copy: Any, state: Any) -> bool:
        had, has = attributes(original), state if copy is original and type(state) is dict else attributes(copy)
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
