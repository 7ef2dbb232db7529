"""A list of plain objects of one class travels as their dicts, which pickle writes five times as quickly."""

import copyreg
from collections.abc import Sequence
from typing import Any

from treefold._python.objects import is_transparent
from treefold._python.reductions import reducer_of_subclass
from treefold._shipping.pack.hooks import has_hooks
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.pickling import DeferredCall
from treefold._shipping.pack.variables import is_plain_user_class

_NEW_ARGUMENTS = ("__getnewargs__", "__getnewargs_ex__")
_SPECIAL_METHODS = {"__call__", "__getattr__", "__getattribute__", "__setstate__"}


def is_only_its_dict(kind: Any) -> bool:
    is_plain = is_plain_user_class(kind) and is_transparent(kind) and kind not in copyreg.dispatch_table
    others = (base for base in kind.__mro__[:-1] if is_library_module(base.__module__) or "__slots__" in vars(base))
    return is_plain and not any(others) and not any(hasattr(kind, name) for name in _NEW_ARGUMENTS)


def as_dicts(objects: Sequence[Any]) -> DeferredCall | None:
    """What loads as a list of them, if loading one runs no code. Nothing else in the pickle may hold any."""
    kind: Any = type(objects[0])
    if not is_only_its_dict(kind) or has_hooks(kind) or reducer_of_subclass(kind):
        return None
    if any(vars(base).keys() & _SPECIAL_METHODS for base in kind.__mro__[:-1]) or {*map(type, objects)} != {kind}:
        return None
    return DeferredCall(_load, kind, [*map(vars, objects)])


def _load(kind: type, dicts: list[dict[str, Any]]) -> list[Any]:
    objects: list[Any] = [object.__new__(kind) for _ in dicts]
    for each, fields in zip(objects, dicts, strict=True):
        object.__setattr__(each, "__dict__", fields)
    return objects
