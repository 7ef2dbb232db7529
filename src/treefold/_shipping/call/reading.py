"""Whether the job's code may read a variable that the iterator has changed. It goes by the names in the code."""

import inspect
import operator
import re
import types
from collections.abc import Collection, Iterable
from typing import Any

from treefold._python.iterators import is_a_generators
from treefold._python.mentions import mentions
from treefold._python.objects import referents
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import Reach
from treefold._shipping.pack.variables import nearest_objects

_BUILDING = ("__init__", "__new__", "__post_init__")
_ITERATING = ("__iter__", "__next__")
_READ_ANY = {"getattr", "attrgetter", "methodcaller"}
_READ_ALL = {"vars", "__dict__", "asdict", "astuple"}
_BUILD_ANY = {"type", "__class__"}
_MOST_LOOKED_AT = 64


class NamesInUse:
    """Code that builds objects or draws items is the iterator's, unless other code may call it."""

    def __init__(
        self,
        reach: Reach,
        leaves: Iterable[tuple[str, Any]],
        iterators: Collection[types.CodeType],
        items: Collection[Any],
    ) -> None:
        """`leaves` are those of the job's variables, `iterators` is the iterator's code, and `items` the items'."""
        waiting = {code for _, code in reach.visited if _is_drawing(code)}
        self.mapping = _names_in(code for _, code in reach.visited if code not in waiting)
        self._drawing = _names_in(waiting)
        self._named_anywhere = self.mapping | self._drawing | _names_in(iterators)
        self._classes, self._originals, self._iterators, self._items = reach.classes, reach.originals, iterators, items
        self._renamed = {
            kind for name, leaf in leaves for kind in _classes_in(leaf) if name.rpartition(".")[2] != kind.__name__
        }
        assigned = {name.removesuffix("[") for code in iterators for name in mentions(code).assigned}
        while called := {*filter(self._may_be_called, waiting)}:
            waiting -= called
            for code in called:
                # The constructor of an item may count its calls. That is no setting of the iterator's.
                is_an_items = any(kind in items for kind in self._built_by(code))
                read = _names_in([code]) - (mentions(code).assigned - mentions(code).filled)
                self.mapping |= read & assigned if is_an_items else read

    def is_only_the_iterators(self, name: str) -> bool:
        return name in self._drawing and name not in self.mapping and self.mapping.isdisjoint(_READ_ALL)

    def items_may_read(self, variable: str, fns_names: set[str], fns_leaves: Iterable[Any]) -> bool:
        """False if only the iterator calls the methods that name it, such as those that read an item from its file."""
        named, waiting = {*fns_names}, dict[types.FunctionType, set[str]]()
        for_libraries = set[types.FunctionType]()
        for part in fns_leaves:
            if type(part) in (operator.attrgetter, operator.methodcaller):
                named.update(re.findall(r"\w+", repr(part))[2:])
        for kind in self._classes:
            for name, member in (each for base in kind.__mro__ if base in self._classes for each in vars(base).items()):
                if type(member := getattr(member, "__func__", member)) is types.FunctionType:
                    waiting.setdefault(member, set()).update([name, kind.__name__] if name in _BUILDING else [name])
                    for_libraries.update([member] * any(map(_is_a_librarys, kind.__mro__)))
        # What a class keeps for itself, such as a count of its objects, is no setting.
        built = _names_in(each.__code__ for each, names in waiting.items() if not names.isdisjoint(_BUILDING))
        if (last := variable.rpartition(".")[2]) in _names_in(self._iterators):
            for_libraries = {*waiting}
        elif last in built:
            for_libraries = set()
        called = [each for each in self._originals.values() if type(each) is types.FunctionType and each not in waiting]
        called += (
            each
            for each, names in waiting.items()
            if self._is_called_unnamed(each.__code__, names, each in for_libraries)
        )
        while True:
            codes = [each.__code__ for each in called]
            named |= _names_in(codes).union(*(code.co_varnames for code in codes))
            if not (called := [each for each, names in waiting.items() if not named.isdisjoint(names)]):
                return not named.isdisjoint([*variable.split("."), *_READ_ANY])
            waiting = {each: names for each, names in waiting.items() if each not in called}

    def _is_called_unnamed(self, method: types.CodeType, names: set[str], is_for_libraries: bool) -> bool:
        """By Python, by whoever gets it as an item, or, if no code of the user's names it, by a library."""
        if method in self._iterators or not names.isdisjoint(_BUILDING):
            return False
        is_special = any(name.startswith("__") and name.endswith("__") for name in names)
        return is_special or method in self._items or (is_for_libraries and names.isdisjoint(self._named_anywhere))

    def _may_be_called(self, code: types.CodeType) -> bool:
        if code.co_name == "__init__":
            return any(
                kind in self._renamed or not self.mapping.isdisjoint({kind.__name__, *_BUILD_ANY})
                for kind in self._built_by(code)
            )
        if code.co_name in _ITERATING:
            return _class_name(code) not in map(_class_name, self._iterators)
        return code.co_name in self.mapping or not (_class_name(code) or code.co_name in self._drawing)

    def _built_by(self, code: types.CodeType) -> list[type]:
        builders = ((kind, vars(base).get("__init__")) for kind in self._classes for base in kind.__mro__)
        return [kind for kind, each in builders if each and getattr(inspect.unwrap(each), "__code__", None) is code]


def _is_a_librarys(kind: type) -> bool:
    return kind.__module__ not in ("builtins", "abc", "typing") and is_library_module(kind.__module__)


def _classes_in(value: Any) -> list[type]:
    """Itself, or those of a small table."""
    near = nearest_objects([value], _MOST_LOOKED_AT)
    tables = (each for each in near if type(each) in (dict, list, tuple) and len(each) <= _MOST_LOOKED_AT)
    return [each for each in (value, *referents(*tables)) if issubclass(type(each), type)]


def _names_in(codes: Iterable[types.CodeType]) -> set[str]:
    return {name for code in codes for name in (*mentions(code).names, *mentions(code).strings, *code.co_freevars)}


def _is_drawing(code: types.CodeType) -> bool:
    return is_a_generators(code) or code.co_name in ("__init__", *_ITERATING)


def _class_name(code: types.CodeType) -> str:
    """Empty for a function."""
    return "" if (outer := code.co_qualname.rpartition(".")[0]).endswith("<locals>") else outer
