"""Spares a look the pickling of a library's many small objects, such as the responses in a stream of ObsPy's.

While all that a value reaches holds the very same objects, it has its last mark. Otherwise it is marked anew, since a
library may fill some fields.
"""

import copyreg
import functools
import types
from collections.abc import Callable, Sequence
from typing import Any

from treefold._libraries.table import essence_for, lazy_for, reducer_for, row_of
from treefold._python.objects import CONSTANTS, HEAP_TYPE
from treefold._shipping.pack.contents import Contents, all_containers, hide_nothing
from treefold._shipping.pack.lazy_fields import PICKLING_HOOKS
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.variables import Mark, is_a_generator
from treefold._values.arrays import Array

_MANY = 1024
_HOOKS = {*PICKLING_HOOKS, "__getnewargs__", "__getnewargs_ex__", "__getattribute__", "__call__", "__next__"}
_COMPILED = {types.BuiltinFunctionType, types.MethodDescriptorType, types.WrapperDescriptorType}


class _WithClasses(Contents):
    """`Contents` does not see the class of an object that has slots."""

    def _read_outline(self) -> list[Any]:
        slotted = (group for kind, group in self._groups if hasattr(kind, "__slots__"))
        return [*super()._read_outline(), *({*map(id, map(type, group))} for group in slotted)]


class KeptMarks:
    def __init__(self, digests: Callable[[list[Array]], object]) -> None:
        self._digests = digests
        self._kept: dict[int, tuple[Contents, Mark]] = {}
        self._passed_over: set[int] = set()
        """An address that is used again only costs time."""

    def recall(self, exempt: Sequence[Any], is_first: bool, value: Any, take: Callable[[], Mark]) -> Mark:
        """A first mark is always taken, since it teaches which fields each object has."""
        if (kept := self._kept.get(key := id(value))) and not is_first and kept[0].is_unchanged():
            return kept[1]
        self._kept.pop(key, None)
        if key in self._passed_over or not _may_pay(value):
            return take()
        if len(containers := all_containers(value, _show_everything, {*map(id, exempt)})) < _MANY:
            self._passed_over.add(key)
            return take()
        contents = _WithClasses(containers, self._digests)  # Before the mark, so that no write falls between them.
        self._kept[key] = contents, (mark := take())
        return mark


def _may_pay(value: Any) -> bool:
    """Built-in values pickle as quickly as they are compared."""
    if type(value) in (list, tuple, dict):
        value = next(iter(value.values() if type(value) is dict else value), None)
    kind: Any = type(value)
    return _is_only_its_fields(kind)


def _show_everything(kind: Any, group: list[Any]) -> bool:
    return _is_only_its_fields(kind) or hide_nothing(kind, group)


@functools.lru_cache(maxsize=1024)
def _is_only_its_fields(kind: Any) -> bool:
    """Whether a library's object has nothing that can change but its fields, and its pickle reads nothing else."""
    own = [each for each in kind.__mro__ if each not in (object, float, complex)]
    is_pythons = bool(own) and all(map(_adds_only_fields, own))
    if not (is_pythons and is_library_module(kind.__module__)) or issubclass(kind, CONSTANTS) or is_a_generator(kind):
        return False
    return not (kind in copyreg.dispatch_table or reducer_for(kind) or essence_for(kind) or lazy_for(kind))


def _adds_only_fields(kind: type) -> bool:
    members = vars(kind)
    signs = _COMPILED if "__slots__" in members else {*_COMPILED, types.MemberDescriptorType}
    is_compiled = not (kind.__flags__ & HEAP_TYPE and signs.isdisjoint(map(type, members.values())))
    harmless = {"__getstate__"} if kind.__name__ in row_of(kind.__module__).picks_from_its_fields else set()
    is_a_proxy = type(members.get("__dict__")) not in (type(None), types.GetSetDescriptorType)
    return not (is_compiled or is_a_proxy or members.keys() & _HOOKS - harmless)
