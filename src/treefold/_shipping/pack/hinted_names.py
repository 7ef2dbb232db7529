"""The globals that type hints name in text. A library that resolves hints gets those, and none of the rest."""

import ast
import contextlib
import types
import typing
import warnings
from collections.abc import Iterator
from typing import Any

from treefold._python.mentions import constants_of
from treefold._shipping.pack.hints import with_evaluated_hints
from treefold._shipping.pack.reach import Reach

_HOLD_HINTS = ("__forward_arg__", "__value__", "__supertype__", "__bound__", "__constraints__", "__default__")


def hinted_names(reach: Reach, held: dict[str, Any]) -> list[str]:
    """In the job's classes, functions and aliases, in those that its code defines, and in what these names lead to."""
    names, seen = set[str](), dict[int, Any]()
    values = *reach.classes, *reach.originals.values(), *(value for _, value in reach.variables())
    pending = [*(code for _, code in reach.visited), *filter(_may_have_hints, values)]
    while pending:
        if id(each := pending.pop()) not in seen:
            seen[id(each)] = each
            if type(each) is str:
                names |= (found := _names_in(each) & held.keys())
                pending += (value for name in found if type(value := held[name]) is str or _may_have_hints(value))
            else:
                with contextlib.suppress(Exception):  # From Python 3.14 a hint is code, which may fail.
                    pending += _parts_of(each)
    return sorted(names)


def _names_in(text: str) -> set[str]:
    with contextlib.suppress(SyntaxError, ValueError, RecursionError, MemoryError):
        with warnings.catch_warnings(action="ignore"):
            tree = ast.parse(f"({text},)", mode="eval")
        return {*_names_under(tree)}
    return set()


def _names_under(node: ast.AST) -> Iterator[str]:
    """A text inside a hint is a hint too, unless it is a `Literal`'s or an argument of a call."""
    match node:
        case ast.Name(name):
            yield name
        case ast.Constant(str(text)):
            yield from _names_in(text)
        case ast.Call() | ast.Subscript(ast.Name("Literal") | ast.Attribute(attr="Literal")):
            yield from (each.id for each in ast.walk(node) if isinstance(each, ast.Name))
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _names_under(child)


def _may_have_hints(value: Any) -> bool:
    kinds = type, types.FunctionType, types.GenericAlias, types.UnionType
    return issubclass(type(value), kinds) or str(type(value).__module__).startswith(("typing", "annotationlib"))


def _parts_of(value: Any) -> Iterator[Any]:
    if (kind := type(value)) in (tuple, list):
        yield from value
    elif kind is types.CodeType:
        yield from constants_of(value)
    elif kind is types.FunctionType:
        yield from value.__annotations__.values()
    elif issubclass(kind, type):
        yield from (*value.__bases__, *vars(value).get("__orig_bases__", ()))
        members = with_evaluated_hints(value, dict(vars(value)))  # To ask the class would add to its members.
        yield from (members.get("__annotations__") or members.get("__annotations_cache__", {})).values()
    elif _may_have_hints(value):
        yield from (typing.get_origin(value), *typing.get_args(value))
        yield from (getattr(value, name, None) for name in _HOLD_HINTS)
