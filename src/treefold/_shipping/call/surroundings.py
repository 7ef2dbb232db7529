"""Notices if drawing the items changes anything else that the job reads. No copy of an item could mend that."""

import decimal
import pickle
import sys
import types
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from treefold._errors import InputChanged
from treefold._python.mentions import mentions, overwritten_in
from treefold._python.objects import ATOMS, HEAP_TYPE
from treefold._shipping.call.reading import NamesInUse
from treefold._shipping.call.small_containers import SmallContainers
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import label
from treefold._shipping.pack.settings import capture_settings, capture_variables
from treefold._shipping.pack.variables import Variables, changes, leaves, take_marks

PICKLING_COST = 32
"""Pickling takes about so many times as long as hashing does."""
_CHECKS_BYTES, _CHECKS_BYTES_AN_ITEM, _LEAST_CHECK_BYTES = 256 << 20, 1 << 10, 1 << 20
"""How much of what `fn` captures is read while items are drawn. It is always read after the last one."""
_CHECKS_GROWTH = 4
_FIRST_CHECKS = 32
"""The settings are slow to read, so after so many checks they are read only at those that are far apart."""
_ADVICE = "Items are all drawn before fn runs, so put the value in the item, as in `yield frequency, shot`."


class Surroundings:
    """Make it once the first item has been drawn."""

    def __init__(self, code: dict[str, Any], iterators: set[types.CodeType]) -> None:
        """`code` is `fn` and `op`, by name, and `iterators` the iterator's code."""
        self._code, self._iterators, self._shipment = code, iterators, Shipment()
        self._assigned_anywhere = {name for each in iterators for name in mentions(each).assigned}
        self._set_by_iterator = {name.removesuffix("[") for name in self._assigned_anywhere}
        self._assigned_anywhere |= {f"{name}[" for each in iterators for name in overwritten_in(each)}
        self._check_bytes, self._checks, self._check_at = _LEAST_CHECK_BYTES, 0, 0
        self._known_code: set[Any] = set()
        self._add(code)
        self._marks = take_marks(self._variables())
        self._fns_own = {*self._marks}, {*self._shipment.reach.names}
        """The variables that the code reaches without the items, and the names that it mentions."""
        self._suspected = self._suspects()
        self._small = SmallContainers([value for _, value in self._variables()])
        self._settings, self._environment = _settings(), capture_variables(())
        self._modules = len(sys.modules)

    def note_code(self, found: Iterable[Any]) -> None:
        """The classes, functions and modules in the item that was drawn last. Their globals are read too."""
        new = {getattr(each, "__code__", each): each for each in found}
        if new := {key: each for key, each in new.items() if key not in self._known_code}:
            self._known_code |= new.keys()
            if own := [*filter(_is_the_users, new.values())]:
                before = self._names()
                self._add({"items": own}, lenient=True)
                added = self._names() - before  # A new variable may have the name of one that has its mark.
                for name, mark in take_marks(self._variables(), known=self._marks.keys() - added).items():
                    if name not in self._marks or all(each in mark.parts() for each in self._marks[name].parts()):
                        self._marks[name] = mark
                self._suspected = self._suspects()

    def _names(self) -> Counter[str]:
        return Counter(name for name, _ in self._leaves())

    def after_item(self, count: int) -> None:
        if self._suspected and self._suspected != (now := self._suspects()):
            self._suspected = now
            self._check_variables()
        if self._small.may_have_changed():
            self._check_variables()
        if count >= self._check_at:
            self.check(with_settings=self._checks < _FIRST_CHECKS or count > _CHECKS_GROWTH * self._checks)
            self._checks += 1
            affordable_at = (self._checks * self._check_bytes - _CHECKS_BYTES) // _CHECKS_BYTES_AN_ITEM
            self._check_at = min(affordable_at, _CHECKS_GROWTH * count)

    def check(self, *, with_settings: bool = True) -> None:
        self._check_variables()
        strings, before, now = self._shipment.reach.strings, self._environment, capture_variables(())
        if len(sys.modules) != self._modules:  # An import may set variables of its own.
            self._modules = len(sys.modules)
            before |= {name: now[name] for name in now.keys() - before.keys() - strings}
        for name in sorted(name for name, _ in before.items() ^ now.items()):
            raise InputChanged(f"the iterator changed the environment variable {name}, which fn would see. {_ADVICE}")
        for name, value in _settings().items() if with_settings else ():
            if self._settings.setdefault(name, value) != value:
                what = "the working folder" if name == "os" else f"a setting of {name}"
                raise InputChanged(f"the iterator changed {what}, under which fn runs. {_ADVICE}")

    def _add(self, roots: dict[str, Any], *, lenient: bool = False) -> None:
        table_bytes = self._shipment.table_bytes
        frames, layout = self._shipment.add(roots, lenient=lenient)
        pickled_bytes = sum(map(len, frames)) + self._shipment.table_bytes - table_bytes
        self._check_bytes += sum(layout.sizes) + PICKLING_COST * pickled_bytes
        self._in_use = NamesInUse(self._shipment.reach, self._leaves(), self._iterators, self._known_code)
        self._assigned = {name for name in self._assigned_anywhere if name.removesuffix("[") in self._in_use.mapping}

    def _leaves(self) -> Iterator[tuple[str, Any]]:
        return (leaf for each in self._variables() for leaf in leaves(*each, ()))

    def _variables(self) -> Variables:
        """With the globals that the iterator assigns where the job's code may look up any name."""
        reach = self._shipment.reach
        by_name = [space for space, code in reach.visited if mentions(code).reads_globals_by_name]
        unnamed = (
            (label(space, name), reach.spaces[space].get(name))
            for space in dict.fromkeys([*reach.as_objects, *by_name])
            for name in sorted(self._set_by_iterator & reach.spaces[space].keys())
            if (space, name) not in reach.sent
        )
        return [*self._code.items(), *reach.variables(), *unnamed]

    def _check_variables(self) -> None:
        fns_variables, fns_names = self._fns_own
        for name in changes(self._marks, take_marks(self._variables())):
            fns_leaves = (part for each in self._code.items() for _, part in leaves(*each, ()))
            is_read = name in fns_variables or self._in_use.items_may_read(name, fns_names, fns_leaves)
            if is_read and not self._in_use.is_only_the_iterators(name.rpartition(".")[2]):
                raise InputChanged(f"the iterator changed `{name}`, which fn uses. {_ADVICE}")

    def _suspects(self) -> list[tuple[str, Any]]:
        """A mark for each variable that the iterator's code may set. These are looked at for every item."""
        assigned, parts = self._assigned, self._leaves() if self._assigned else ()
        return [
            (name, take_marks([(name, part)]) if f"{name}[" in assigned or type(part) in ATOMS else id(part))
            for name, part in ((name.rpartition(".")[2], part) for name, part in parts)
            if name in assigned or f"{name}[" in assigned
        ]


def _is_the_users(code: Any) -> bool:
    if isinstance(code, type) and not code.__flags__ & HEAP_TYPE:
        return False
    return not is_library_module(code.__name__ if isinstance(code, types.ModuleType) else code.__module__)


def _settings() -> dict[str, Any]:
    """Without what changes by itself, and changes no value."""
    settings: dict[str, Any] = capture_settings()
    (context := decimal.getcontext().copy()).clear_flags()
    filters = [each for each in pickle.loads(settings["warnings"]) if each[0] == "error"]
    return settings | {"decimal": repr(context), "warnings": filters}
