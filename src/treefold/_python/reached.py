"""The names and objects that a function's code can reach."""

import functools
import sys
import types
from collections.abc import Callable
from typing import Any

from treefold._python.mentions import mentions
from treefold._python.objects import referents
from treefold._python.users_code import holds_users_code, is_users_function

_READ_ANY_MEMBER = ("getattr", "methodcaller", "attrgetter")


def reach_of(function: Any, *arguments: Any, with_unnamed: bool = False) -> tuple[set[str], list[Any]]:
    """Its name if it is a library's, and the names and objects that its code reaches. Constructors do not count.

    `with_unnamed` takes in the methods that only a `getattr` could lead to.
    """
    inner = function.func if isinstance(function, functools.partial) else function
    roots = [function, *arguments, getattr(inner, "__self__", None)]
    names, objects = reached_from(roots)
    if with_unnamed and not names.isdisjoint(_READ_ANY_MEMBER):
        names, objects = reached_from(roots, lambda name: True)
    if not holds_users_code(sys.modules.get(getattr(inner, "__module__", None) or "builtins")):
        names.add(getattr(inner, "__name__", ""))
    return names, objects


def reached_from(
    roots: list[Any], is_used_unnamed: Callable[[str], object] = lambda name: False
) -> tuple[set[str], list[Any]]:
    """The names in the user's code that these reach, and the objects on the way.

    A member of the user's class is reached if that code names it, or if it `is_used_unnamed`.
    """
    names, strings, seen, members = set[str](), set[str](), dict[int, Any](), list[tuple[str, Any]]()

    def used_members() -> list[Any]:
        unseen = ((name, each) for name, each in members if id(each) not in seen)
        return [each for name, each in unseen if name in names or name in strings or is_used_unnamed(str(name))]

    pending = [*roots]
    while pending or (pending := used_members()):
        if id(each := pending.pop()) in seen:
            continue
        seen[id(each)], kind = each, type(each)
        if is_users_function(each):
            found = mentions(each.__code__)
            names |= found.names
            strings |= found.strings
            pending += map(each.__globals__.get, found.globals)
            pending += *referents(*each.__closure__ or ()), *(each.__defaults__ or ())
            pending += (each.__kwdefaults__ or {}).values()
        elif issubclass(kind, functools.partial):
            pending += each.func, *each.args, *each.keywords.values()
        elif kind in (types.MethodType, staticmethod, classmethod, property):
            pending += referents(each)
        elif issubclass(kind, types.ModuleType):
            members += vars(each).items() if holds_users_code(each) else ()
        elif not issubclass(kind, type):
            pending.append(kind)
        elif holds_users_code(sys.modules.get(each.__module__)):
            members += vars(each).items()
            pending += each.__bases__
    return names, [*seen.values()]
