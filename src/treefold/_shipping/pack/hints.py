"""Pickles type hints. From Python 3.14 they are code that runs on demand, and may name what is never imported."""

import ast
import contextlib
import functools
import sys
import types
import typing
from collections.abc import Callable
from typing import Any

from treefold._errors import NotSerializable
from treefold._python.objects import SENTINEL
from treefold._shipping.pack.packages import is_importable, is_library_module

_STARS = {typing.TypeVarTuple: "*", typing.ParamSpec: "**"}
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
    """One that is lazy, as the statement makes it, can be given its value later, and so can refer to itself."""
    names, cell = (alias.__name__, alias.__module__), dict[str, Any]()
    parameters = ", ".join(_STARS.get(type(each), "") + each.__name__ for each in alias.__type_params__)
    try:
        value = alias.__value__
    except Exception as error:
        return _lazy_alias, (*names, parameters, {"error": (type(error), str(error))})
    if not parameters:
        return _lazy_alias, (*names, "", cell), (cell, value), None, None, _fill_alias
    if not _leads_to(alias, value, set()):
        return _alias, (*names, value, alias.__type_params__)
    message = f"the value of `{alias.__name__}` does not travel, since it is generic and refers to itself"
    return _lazy_alias, (*names, parameters, {"error": (NotSerializable, message)})


def _leads_to(alias: Any, hint: Any, seen: set[int]) -> bool:
    if hint is alias or id(hint) in seen:
        return hint is alias
    parts = hint if type(hint) is list else [*filter(None, [typing.get_origin(hint)]), *typing.get_args(hint)]
    if type(hint) in _ALIASES:
        seen.add(id(hint))
        with contextlib.suppress(Exception):
            parts = [hint.__value__]
    return any(_leads_to(alias, each, seen) for each in parts)


def _lazy_alias(name: str, module: str, parameters: str, cell: dict[str, Any]) -> Any:
    def value() -> Any:
        if "error" in cell:
            raise cell["error"][0](cell["error"][1])
        return cell["value"]

    namespace, statement = {"__name__": module, "_give_value": value}, f"type Alias[{parameters}] = _give_value()"
    tree: Any = ast.parse(statement.replace("[]", ""))
    tree.body[0].name.id = name
    exec(compile(tree, "<alias>", "exec"), namespace)
    return namespace[name]


def _fill_alias(_: Any, state: tuple[dict[str, Any], Any]) -> None:
    state[0]["value"] = state[1]


def _alias(name: str, module: str, value: Any, parameters: Any) -> Any:
    """An alias takes its module from the code that makes it."""
    make = types.FunctionType((lambda kind, *parts, **options: kind(*parts, **options)).__code__, {"__name__": module})
    return make(_ALIASES[0], name, value, type_params=parameters)


def _reduce_sentinel(marker: Any) -> Any:
    """Its own pickle is only a name. Like any `object()`, a copy has its identity by a token."""
    is_a_librarys = is_library_module(marker.__module__) and hasattr(sys.modules[marker.__module__], marker.__name__)
    return NotImplemented if is_a_librarys else (_sentinel, (marker.__name__, repr(marker), marker.__module__))


def _sentinel(name: str, text: str, module: str) -> Any:
    (marker := SENTINEL(name, repr=text)).__module__ = module
    return marker


def _reduce_new_type(hint: Any) -> Any:
    """Its own pickle is only a name."""
    return NotImplemented if is_importable(hint) else (typing.NewType, (hint.__name__, None), dict(vars(hint)))


def _reduce_type_variable(variable: Any) -> Any:
    try:
        _ = variable.__bound__, variable.__constraints__
    except NameError:
        return typing.TypeVar, (variable.__name__,)
    return NotImplemented


_ALIASES: list[Any] = [vars(typing)["TypeAliasType"]] if sys.version_info >= (3, 12) else []

REDUCERS: dict[type, Callable[[Any], Any]] = {
    typing.ForwardRef: lambda hint: (typing.ForwardRef, (hint.__forward_arg__,)),
    typing.NewType: _reduce_new_type,
    typing.TypeVar: _reduce_type_variable,
    typing.ParamSpec: lambda hint: (typing.ParamSpec, (hint.__name__,)),
    typing.TypeVarTuple: lambda hint: (typing.TypeVarTuple, (hint.__name__,)),
    **dict.fromkeys(_ALIASES, _reduce_alias),
    **dict.fromkeys(filter(None, [SENTINEL]), _reduce_sentinel),
}
