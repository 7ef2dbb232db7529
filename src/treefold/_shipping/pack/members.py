"""A module's class is the worker's import's. The user's members are laid over it, and the rest must be the caller's."""

import abc
import collections
import enum
import sys
import types
from collections.abc import Collection, Iterator
from typing import Any

import numpy as np

from treefold._errors import NotSerializable
from treefold._python.objects import ATOMS, is_immutable
from treefold._shipping.pack.field_details import limits_of
from treefold._shipping.pack.model_defaults import plain_defaults
from treefold._shipping.pack.packages import is_importable, is_library_module, is_user_module
from treefold._shipping.pack.pickling import receive

_MOST_DECORATORS = 20
_SET_BY_PYTHON = ("__module__", "__doc__", "__firstlineno__", "__hash__", "__slots__")
_WRAPPED = ("fget", "func", "__func__", "__wrapped__")
_TABLES = (dict, list, set, tuple, np.ndarray, collections.OrderedDict, collections.defaultdict)
_PYTHONS_TABLES = ("abstract", "annot", "attrs", "dataclass", "match", "orig", "parameters", "slot", "static", "type")
_PLAIN_BASES = ("builtins", "abc")
_WORDS = dict.fromkeys(("__match_args__", "__slots__", "_fields_", "__pydantic_fields__"), "fields")
_WORDS |= {"_member_map_": "members", "__dataclass_params__": "options"}
"""What Python and libraries note of how a class was defined."""


def is_users_member(kind: type, name: str, value: Any) -> bool:
    """False for what Python or a library made when the class was defined."""
    inner = value
    for _ in range(_MOST_DECORATORS):
        wrapped = (getattr(inner, each, None) for each in _WRAPPED if hasattr(type(inner), "__get__"))
        if (found := next(filter(callable, wrapped), None)) is None:
            break
        inner = found
    if type(inner) is types.FunctionType:
        is_generated = is_library_module(inner.__globals__.get("__name__")) or inner.__code__.co_filename[:1] == "<"
        # A record's defaults are those of its fields.
        has_defaults = name in ("__init__", "__new__") and (inner.__defaults__ or inner.__kwdefaults__)
        return not (name.startswith("__annotate") or (is_generated and name.startswith("_") and not has_defaults))
    if is_special(name):
        is_plain = type(value) in ATOMS and name not in _SET_BY_PYTHON and not issubclass(kind, enum.Enum)
        return is_plain or (type(value) in _TABLES and _no_library_owns(kind, name))
    if hasattr(type(value), "__get__") and is_library_module(type(value).__module__):
        return type(value) in (staticmethod, classmethod, property)
    return name != "_abc_impl" and not (issubclass(kind, enum.Enum) and name in kind.__members__)


def is_special(name: str) -> bool:
    return name.startswith("_") and name.endswith("_")


def _no_library_owns(kind: type, name: str) -> bool:
    makers = (each.__module__ for each in (*kind.__mro__, *type(kind).__mro__))
    is_all_users = all(each in _PLAIN_BASES or not is_library_module(each) for each in makers)
    return is_all_users and not name.lstrip("_").startswith(_PYTHONS_TABLES)


def shape_of(kind: type, left: Collection[str]) -> dict[str, str]:
    """What cannot be laid over a class. `left` are the members that do not travel."""
    shape = {"bases": ", ".join(each.__qualname__ for each in kind.__mro__[1:]), "metaclass": type(kind).__name__}
    for name in left:
        if name in _WORDS:
            held, sent = vars(kind).get(name), plain_defaults(kind) if name == "__pydantic_fields__" else {}
            shape[name] = _outline(vars(kind)[name] | dict.fromkeys(sent, "optional") if sent else held)
        elif not name.startswith("_"):
            shape[name] = type(vars(kind).get(name)).__name__
    return shape | limits_of(kind)


def _outline(value: Any) -> str:
    """Its plain parts, which are the same text in every process."""
    if issubclass(type(value), enum.Enum):
        return _outline(value._value_) if is_immutable(value._value_) else ""  # Any other travels.
    if type(value) is dict:
        return "{" + ", ".join(f"{_outline(key)}: {_outline(each)}" for key, each in value.items()) + "}"
    if issubclass(type(value), tuple | list):
        return "(" + ", ".join(map(_outline, value)) + ")"
    if type(value) in ATOMS or type(value).__name__ == "_DataclassParams":
        return repr(value)
    if issubclass(type(value), type):
        return str(value.__name__)
    return _outline(value.default) if type(value).__name__ == "FieldInfo" else type(value).__name__


def check_shape(kind: type, left: Collection[str], callers: dict[str, str]) -> None:
    for part, here in shape_of(kind, left).items():
        if here != callers.get(part, here):
            raise NotSerializable(
                f"the class `{kind.__module__}.{kind.__qualname__}` has other {_WORDS.get(part, part)} in a worker's "
                f"import, {here[:200]}, than in the caller, {callers[part][:200]}. If its file was edited, reload the "
                "module. If it depends on the time, a set's order or what was set before the import, build it in a "
                "function."
            )


def has_a_reloaded_base(kind: type) -> bool:
    """An import would give it the new one."""
    for base in kind.__mro__[1:]:
        if is_user_module(base.__module__) and not is_importable(base):
            now = getattr(sys.modules[base.__module__], base.__qualname__, None)
            if isinstance(now, type) and base not in now.__mro__:
                return True
    return False


def base_of(kind: type, index: int) -> type:
    """One that has no name, as in `class Point(namedtuple(...))`."""
    return kind.__bases__[index]


def virtual_subclasses(kind: type) -> Iterator[type]:
    if isinstance(kind, abc.ABCMeta):
        yield from filter(None, (each() for each in vars(abc)["_get_dump"](kind)[0]))


def order_subclasses(kind: type, callers: list[type]) -> None:
    """A worker has them in the order in which its jobs happened to import them, and may have those of other jobs."""
    loaded: list[type] = type.__subclasses__(kind)
    if loaded != callers:

        def subclasses(cls: type) -> list[type]:
            now: list[type] = type.__subclasses__(cls)
            return [*callers, *(each for each in now if each not in loaded)] if cls is kind else now

        receive("assign", [(kind, "__subclasses__", classmethod(subclasses))])
