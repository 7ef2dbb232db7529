"""How an object is taken apart and built again, to send, copy or compare it.

pickle's own ways run a class's constructor or `__setitem__` on what these have made, so some are replaced here.
"""

import collections
import contextlib
import copyreg
import functools
import types
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from treefold._libraries import table as libraries
from treefold._python.containers import attributes
from treefold._python.finalizers import has_users_finalizer, never_finalize
from treefold._python.mentions import mentions
from treefold._python.objects import HEAP_TYPE
from treefold._python.users_code import is_users_function

_ARRAY_HOOKS = ("__reduce__", "__reduce_ex__", "__setstate__")
_PICKLING_HOOKS = (*_ARRAY_HOOKS, "__getstate__", "__getnewargs_ex__")
_STATE_HOOKS = ("__getstate__", "__setstate__")
_BUILDING_HOOKS = ("__new__", "__init__", "__setitem__", "append", "extend", "__iter__", "items")
PLAIN_VALUES: dict[type, Callable[[Any], Any]] = {
    float: float.__float__,
    int: int.__int__,
    complex: complex.__complex__,
    str: str.__str__,
    bytes: bytes.__bytes__,
    tuple: lambda value: (*tuple.__iter__(value),),
    frozenset: lambda value: [*frozenset.__iter__(value)],
}
_FILLED = (collections.OrderedDict, collections.defaultdict, collections.Counter, dict, list, set)


class Reduced(NamedTuple):
    """All six parts of what `__reduce__` gives."""

    make: Callable[..., Any]
    arguments: tuple[Any, ...]
    state: Any = None
    items: Any = None
    entries: Any = None
    set_state: Callable[[Any, Any], object] | None = None

    @classmethod
    def of(cls, parts: tuple[Any, ...]) -> "Reduced":
        """With lists in the place of its iterators."""
        return cls(*parts[:3], *(each and [*each] for each in parts[3:5]), *parts[5:])


def fill(obj: Any, state: Any, items: Any, entries: Any, set_state: Callable[[Any, Any], object] | None) -> None:
    """What pickle does with the last four parts of a reduction."""
    for item in items or ():
        obj.append(item)
    for key, value in entries or ():
        obj[key] = value
    if state is None:
        return
    if set_state := set_state or getattr(type(obj), "__setstate__", None):
        set_state(obj, state)
        return
    held, slots = state if type(state) is tuple and len(state) == 2 else (state, None)
    if held:
        vars(obj).update(held)
    for name, value in (slots or {}).items():
        object.__setattr__(obj, name, value)


def reduction_of(obj: Any) -> Reduced | None:
    """None for an object that is pickled by its name."""
    kind: Any = type(obj)
    reduce = libraries.reducer_for(kind) or reducer_of_subclass(kind)
    if (parts := reduce(obj) if reduce else NotImplemented) is NotImplemented:
        parts = _pickles_own(obj)
    return None if isinstance(parts, str) else Reduced.of(parts)


def reducer_of_subclass(kind: type) -> Callable[[Any], Any] | None:
    """For a class whose objects pickle would get wrong."""
    if not kind.__flags__ & HEAP_TYPE:
        return None
    reduce = None if kind in copyreg.dispatch_table else _reducer_by_base(kind)
    return functools.partial(_reduce_unfinalized, reduce) if has_users_finalizer(kind) else reduce


def _reduce_unfinalized(reduce: Callable[[Any], Any] | None, obj: Any) -> Any:
    if (parts := reduce(obj) if reduce else NotImplemented) is NotImplemented:
        parts = _pickles_own(obj)
    return parts if isinstance(parts, str) else (_unfinalized, parts[:2], *parts[2:])


def _unfinalized(make: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
    never_finalize(obj := make(*arguments))
    return obj


def _pickles_own(obj: Any) -> Any:
    return copyreg.dispatch_table[type(obj)](obj) if type(obj) in copyreg.dispatch_table else obj.__reduce_ex__(4)


def _reducer_by_base(kind: Any) -> Callable[[Any], Any] | None:
    """For a subclass of an array, an exception or a built-in value, unless it has its own way to be pickled."""
    if issubclass(kind, np.ndarray):
        return _reduce_array
    base: type
    reduce: Callable[[Any, Any], Any]
    if issubclass(kind, BaseException):
        base = next(each for each in kind.__mro__ if issubclass(each, BaseException) and _is_built_in(each))
        reduce = _reduce_exception
    elif issubclass(kind, (*_FILLED, *PLAIN_VALUES)):
        base = next(each for each in (*_FILLED, *PLAIN_VALUES) if issubclass(kind, each))
        reduce = _reduce_container if base in _FILLED else _reduce_value
    else:
        return _reducer_of_object(kind)
    has_own_arguments = _overrides(kind, base, ["__getnewargs__"]) and not hasattr(kind, "_fields")
    if has_own_arguments or _overrides(kind, base, _PICKLING_HOOKS):
        return None
    is_named_tuple = kind.__bases__ == (tuple,) and hasattr(kind, "_fields")
    own = (getattr(kind, name) for name in _BUILDING_HOOKS if _overrides(kind, base, [name]))
    return functools.partial(reduce, base) if not is_named_tuple and types.FunctionType in map(type, own) else None


def _reducer_of_object(kind: Any) -> Callable[[Any], Any] | None:
    if _sets_its_dict(kind) and not _overrides(kind, object, _STATE_HOOKS):
        return _reduce_with_its_dict
    if _is_a_factory(kind):
        return _reduce_from_a_factory if _overrides(kind, object, _STATE_HOOKS) else _reduce_delegate
    return _reduce_delegate if _delegates(kind) else None


def _is_made_by_pickle(kind: Any) -> bool:
    hooks = ("__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__")
    makers = (vars(base).get("__new__") for base in kind.__mro__[:-1])
    is_compiled = any(type(each) is types.BuiltinFunctionType for each in makers)
    is_callable = any("__call__" in vars(base) for base in kind.__mro__)
    return not (is_compiled or is_callable or _overrides(kind, object, hooks))


def _is_a_factory(kind: Any) -> bool:
    """pickle calls `__new__` with no arguments, for which `scipy.stats.Normal` gives a `StandardNormal`.

    jinja2's `Template` needs one.
    """
    if type(new := kind.__new__) is not types.FunctionType or not _is_made_by_pickle(kind):
        return False
    code = new.__code__
    names_a_subclass = any(each.__name__ in code.co_names for each in type.__subclasses__(kind))
    needs_more = code.co_argcount - len(new.__defaults__ or ()) > 1
    return names_a_subclass or needs_more or (is_users_function(new) and code.co_argcount + code.co_kwonlyargcount > 1)


def _reduce_from_a_factory(obj: Any) -> Any:
    return _new_of_exactly, (type(obj),), *obj.__reduce_ex__(4)[2:]


def _new_of_exactly(kind: Any) -> Any:
    """The class's own hooks may count on what its `__new__` sets up, so that is tried first."""
    with contextlib.suppress(Exception):
        obj, another = kind.__new__(kind), kind.__new__(kind)
        if type(obj) is kind and obj is not another:  # It may be interned.
            return obj
    return object.__new__(kind)


@functools.lru_cache(maxsize=1024)
def _sets_its_dict(kind: Any) -> bool:
    """Objects may then share one, which pickle would copy for each."""
    members = (each for base in kind.__mro__ for each in vars(base).values())
    functions = (each.__func__ if type(each) in (staticmethod, classmethod) else each for each in members)
    facts = [mentions(each.__code__) for each in functions if is_users_function(each)]
    is_set = any(
        "__dict__" in each.assigned or {"__dict__", "__setattr__"} <= each.strings | each.names for each in facts
    )
    return is_set and bool(kind.__dictoffset__) and _is_made_by_pickle(kind)


def name_of_its_dict(obj: Any) -> str:
    """The attribute of its class that is its `__dict__`, as for a Borg, or "" if there is none."""
    kind: Any = type(obj)
    if not (kind.__flags__ & HEAP_TYPE and _sets_its_dict(kind)):
        return ""
    held = object.__getattribute__(obj, "__dict__")
    return next((name for base in kind.__mro__ for name, each in vars(base).items() if each is held), "")


def _reduce_with_its_dict(obj: Any) -> Any:
    held = object.__getattribute__(obj, "__dict__")
    slots = {name: each for name, each in attributes(obj).items() if name not in held}
    return object.__new__, (type(obj),), (held, slots), None, None, _set_dict


def _set_dict(obj: Any, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    object.__setattr__(obj, "__dict__", state[0])
    set_attributes(obj, state[1])


def _delegates(kind: Any) -> bool:
    """pickle would ask the empty object for `__setstate__`, and its `__getattr__` would recurse."""
    members = (vars(base) for base in kind.__mro__)
    hooks = ("__new__", "__getnewargs__", *_PICKLING_HOOKS)
    is_plain = is_users_function(getattr(kind, "__getattr__", None)) and not _overrides(kind, object, hooks)
    return is_plain and not any("__call__" in each for each in members)


def _reduce_delegate(obj: Any) -> Any:
    return object.__new__, (type(obj),), attributes(obj) or None, None, None, set_attributes


def _is_built_in(kind: type) -> bool:
    return not kind.__flags__ & HEAP_TYPE


def _overrides(kind: type, base: type, names: Any) -> bool:
    return any(getattr(kind, name, None) is not getattr(base, name, None) for name in names)


def _reduce_array(array: Any) -> Any:
    """As a plain array and its attributes."""
    kind = type(array)
    known = (getattr(module, row.array_class, np.ndarray) for module, row in libraries.imported() if row.array_class)
    usual = next(base for base in (np.ma.MaskedArray, *known, np.ndarray) if issubclass(kind, base))
    if _overrides(kind, usual, _ARRAY_HOOKS):
        return NotImplemented
    slots = (each for base in kind.__mro__ for each in vars(base).values() if type(each) is types.MemberDescriptorType)
    held = {slot.__name__: getattr(array, slot.__name__) for slot in slots if hasattr(array, slot.__name__)}
    held |= getattr(array, "__dict__", {})
    held = held | {"_mmap": None} if "_mmap" in held else held
    return np.ndarray.view, (np.ndarray.view(array, np.ndarray), kind), held or None, None, None, set_attributes


def set_attributes(obj: Any, held: dict[str, Any]) -> None:
    """No code of its class runs."""
    for name, value in held.items():
        if type(slot := getattr(type(obj), name, None)) is types.MemberDescriptorType:
            slot.__set__(obj, value)
        else:
            vars(obj)[name] = value


def _reduce_exception(base: Any, error: Any) -> Any:
    _, arguments, *held = error.__reduce__()
    slots = (each for kind in type(error).__mro__ if not _is_built_in(kind) for each in vars(kind).values())
    names = (each.__name__ for each in slots if type(each) is types.MemberDescriptorType)
    state = {name: getattr(error, name) for name in names if hasattr(error, name)} | (held[0] if held else {})
    return _new_exception, (base, type(error), arguments), state or None, None, None, set_attributes


def _new_exception(base: Any, kind: type, arguments: tuple[Any, ...]) -> Any:
    base.__init__(error := base.__new__(kind, *arguments), *arguments)
    return error


def _reduce_value(base: type, value: Any) -> Any:
    return _new, (base, type(value), PLAIN_VALUES[base](value)), attributes(value) or None, None, None, set_attributes


def _new(base: Any, kind: type, *value: Any) -> Any:
    return base.__new__(kind, *value)


def _reduce_container(base: Any, container: Any) -> Any:
    base = dict if base is collections.Counter else base
    content = [*base.items(container)] if issubclass(base, dict) else [*base.__iter__(container)]
    if getattr(container, "__dict__", None) is container:  # Its keys are its attributes.
        return _new_attribute_dict, (base, type(container)), (base, content, {}), None, None, _fill_container
    held = attributes(container)
    held |= {"default_factory": container.default_factory} if base is collections.defaultdict else {}
    return _new, (base, type(container)), (base, content, held), None, None, _fill_container


def _new_attribute_dict(base: Any, kind: type) -> Any:
    object.__setattr__(container := base.__new__(kind), "__dict__", container)
    return container


def _fill_container(container: Any, state: tuple[Any, list[Any], dict[str, Any]]) -> None:
    base, content, held = state
    if issubclass(base, dict):
        for key, value in content:
            base.__setitem__(container, key, value)
    else:
        base.__init__(container, content)
    set_attributes(container, held)
