"""Pickles type hints. From Python 3.14 they are code that runs on demand, and may name what is never imported."""

import functools
import sys
import types
import typing
from collections.abc import Callable
from typing import Any

_VALUE = 1
"""`annotationlib.Format.VALUE`"""


def evaluate(annotate: Any) -> dict[str, Any]:
    """The hints that an `__annotate__` function gives. If one cannot be evaluated, they are all text."""
    try:
        return dict(annotate(_VALUE))
    except Exception:
        library = __import__("annotationlib")
        return dict(library.call_annotate_function(annotate, library.Format.STRING))


def annotator(hints: dict[str, Any]) -> Callable[[int], dict[str, Any]]:
    return functools.partial(_give, hints)


def _give(hints: dict[str, Any], format: int) -> dict[str, Any]:
    return dict(hints)


def of_function(function: types.FunctionType) -> dict[str, Any]:
    annotate = getattr(function, "__annotate__", None)
    return {"__annotations__": evaluate(annotate) if annotate else function.__annotations__}


def with_evaluated_hints(kind: type, members: dict[str, Any]) -> dict[str, Any]:
    if annotate := vars(kind).get("__annotate_func__"):
        members["__annotations_cache__"] = evaluate(annotate)
    return members


def _reduce_alias(alias: Any) -> Any:
    """An alias that refers to itself cannot be made by a call, so one whose value holds another alias becomes text."""
    try:
        value = alias.__value__
    except Exception:
        value = alias.__name__
    return _alias, (alias.__name__, _without_aliases(value), alias.__type_params__, alias.__module__)


def _without_aliases(hint: Any) -> Any:
    def holds_one(part: Any) -> bool:
        parts = part if type(part) is list else [*filter(None, [typing.get_origin(part)]), *typing.get_args(part)]
        return type(part) in _ALIASES or any(map(holds_one, parts))

    return str(hint) if holds_one(hint) else hint


def _alias(name: str, value: Any, parameters: Any, module: str) -> Any:
    """An alias takes its module from the code that makes it."""
    make = types.FunctionType((lambda kind, *parts, **options: kind(*parts, **options)).__code__, {"__name__": module})
    return make(_ALIASES[0], name, value, type_params=parameters)


def _reduce_type_variable(variable: Any) -> Any:
    try:
        _ = variable.__bound__, variable.__constraints__
    except NameError:
        return typing.TypeVar, (variable.__name__,)
    return NotImplemented


_ALIASES: list[Any] = [vars(typing)["TypeAliasType"]] if sys.version_info >= (3, 12) else []

REDUCERS: dict[type, Callable[[Any], Any]] = {
    typing.ForwardRef: lambda hint: (typing.ForwardRef, (hint.__forward_arg__,)),
    typing.TypeVar: _reduce_type_variable,
    typing.ParamSpec: lambda hint: (typing.ParamSpec, (hint.__name__,)),
    typing.TypeVarTuple: lambda hint: (typing.TypeVarTuple, (hint.__name__,)),
    **dict.fromkeys(_ALIASES, _reduce_alias),
}
