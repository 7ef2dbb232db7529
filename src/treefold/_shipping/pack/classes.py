"""A class that cannot be imported travels by value: first an empty one is made, and then it gets its members.

cloudpickle's way sorts the members, drops those that a base has too, and runs the user's hooks a second time.
"""

import ctypes
import enum
import inspect
from typing import Any, NamedTuple

import numpy as np
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_ID,
    _class_getnewargs,
    _class_getstate,
    _get_or_create_tracker_id,
    _lookup_class_or_track,
    _make_skeleton_class,
)

from treefold._python.containers import attributes
from treefold._python.mentions import own_names
from treefold._python.reductions import PLAIN_VALUES, set_attributes
from treefold._shipping.pack.packages import is_library_module

_C_LAYOUT = ("_fields_", "_pack_", "_align_", "_layout_", "_anonymous_")
_HOOK = "__init_subclass__"
_MADE_WITH_AN_ENUM = ("_generate_next_value_", "_member_names_", "_member_map_", "_member_type_")


def take_apart(kind: Any) -> tuple[Any, tuple[Any, ...], dict[str, Any]]:
    """A function and its arguments, which make the empty class, and the members."""
    if hasattr(kind, "__struct_config__"):
        raise TypeError("a Struct class of msgspec's cannot be made again. Define it at the top level of a module.")
    members = _members_of(kind)
    if issubclass(kind, enum.Enum):
        made = {*_MADE_WITH_AN_ENUM, *kind.__members__}
        members = {name: each for name, each in members.items() if name not in made}
        by_value = kind._value2member_map_.items()
        members["_value2member_map_"] = {value: each for value, each in by_value if each.name in kind.__members__}
        built_in = next(base for base in kind.__mro__ if inspect.isbuiltin(vars(base).get("__new__")))
        parts = {name: _parts_of(each, built_in) for name, each in kind.__members__.items()}
        names = {"__module__": kind.__module__, "__qualname__": kind.__qualname__}
        token = _get_or_create_tracker_id(kind)
        return _empty_enum, (kind.__name__, kind.__bases__, names, built_in, parts, token), members
    meta, name, bases, first, *rest = _class_getnewargs(kind)
    first["__qualname__"] = kind.__qualname__
    if meta.__name__ == "_TypedDictMeta":  # It adds `dict` itself, and refuses to be given it.
        bases = tuple(base for base in bases if base is not dict)
    # Slots would have no effect if they were set later. A named tuple sets its own.
    if "__slots__" in vars(kind) and NamedTuple not in vars(kind).get("__orig_bases__", ()):
        first["__slots__"] = members.get("__slots__", ())
    if issubclass(kind, ctypes.Structure | ctypes.Union):  # Its layout makes its fields, and is then final.
        meta = type
        first.update({name: members.pop(name) for name in _C_LAYOUT if name in members})
        members = {name: each for name, each in members.items() if type(each).__name__ != "CField"}
    elif _is_spent_metaclass(meta):
        meta = _WithoutUsersCode(meta, next(each for each in meta.__mro__ if is_library_module(each.__module__)))
    return _empty_class, ([*filter(_has_a_spent_hook, kind.__mro__[1:])], meta, name, bases, first, *rest), members


def _members_of(kind: type) -> dict[str, Any]:
    members: dict[str, Any] = _class_getstate(kind)[0]

    def is_shadowing(name: str, value: Any) -> bool:
        is_in_a_base = any(name in vars(base) and vars(base)[name] is value for base in kind.__bases__)
        return is_in_a_base and name != "__slots__" and not (issubclass(kind, enum.Enum) and name[:2] == "__")

    # A name that is the very string of some attribute would make the pickle's bytes depend on that.
    own = {"".join(name): value for name, value in vars(kind).items() if name in members or is_shadowing(name, value)}
    return own | members


def _tells_a_library(function: Any) -> bool:
    return any("register_" in name for name in own_names(function))


def _has_a_spent_hook(base: type) -> bool:
    """What a user's `__init_subclass__` did travels, unless it told a library. A class's keywords are lost."""
    if not inspect.isfunction(hook := getattr(vars(base).get(_HOOK), "__func__", None)):
        return False
    _, *parameters = inspect.signature(hook).parameters.values()
    needs_a_keyword = any(each.default is each.empty and str(each)[0] != "*" for each in parameters)
    return needs_a_keyword or not (is_library_module(base.__module__) or _tells_a_library(hook))


def _is_spent_metaclass(meta: type) -> bool:
    """Likewise."""
    users = (vars(each) for each in meta.__mro__ if not is_library_module(each.__module__))
    hooks = [inspect.unwrap(held[name]) for held in users for name in ("__new__", "__init__") if name in held]
    return bool(hooks) and all(inspect.isfunction(hook) and not _tells_a_library(hook) for hook in hooks)


class _WithoutUsersCode(NamedTuple):
    meta: Any
    librarys: Any

    def __call__(self, *arguments: Any) -> Any:
        self.librarys.__init__(kind := self.librarys.__new__(self.meta, *arguments), *arguments)
        return kind


def _empty_class(spent: list[type], *arguments: Any) -> Any:
    hooks = {base: vars(base)[_HOOK] for base in spent if _HOOK in vars(base)}
    try:
        for base in hooks:
            type.__delattr__(base, _HOOK)
        return _DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[4]) or _make_skeleton_class(*arguments)
    finally:
        for base, hook in hooks.items():
            type.__setattr__(base, _HOOK, hook)


def _parts_of(member: Any, built_in: Any) -> tuple[Any, tuple[Any, ...], dict[str, Any]]:
    """Its value, what makes it the number, text or date that it is, and its slots. The first two may differ."""
    arguments: tuple[Any, ...]
    if plain := next((base for base in PLAIN_VALUES if issubclass(built_in, base)), None):
        arguments = (PLAIN_VALUES[plain](member),)
    elif issubclass(built_in, np.generic):
        arguments = (member.item(),)
    else:
        arguments = () if built_in is object else built_in.__reduce__(member)[1]
    slots = {name: each for name, each in attributes(member).items() if name not in vars(member)}
    return member._value_, arguments, slots


def _empty_enum(
    name: str, bases: tuple[type, ...], names: dict[str, str], built_in: Any, parts: dict[str, Any], token: str
) -> Any:
    in_order = iter(parts.values())

    def new_member(kind: type, *_: Any) -> Any:
        value, arguments, slots = next(in_order)
        set_attributes(member := built_in.__new__(kind, *arguments), slots | {"_value_": value})
        return member

    if (known := _DYNAMIC_CLASS_TRACKER_BY_ID.get(token)) is not None:
        return known
    meta: Any = type(bases[-1])
    body = meta.__prepare__(name, bases)
    for key, each in (names | {"__new__": new_member, "__init__": lambda *_: None}).items():
        body[key] = each
    for key, (value, *_) in parts.items():
        body[key] = value if type(value) is int else 0  # A Flag's metaclass looks at these.
    kind = enum.EnumType.__new__(meta, name, bases, body) if _is_spent_metaclass(meta) else meta(name, bases, body)
    type.__delattr__(kind, "__init__")
    return _lookup_class_or_track(token, kind)
