"""The names and objects that a function's code can reach."""

import functools
import sys
import sysconfig
import types
from typing import Any

from treefold._python.mentions import mentions
from treefold._python.objects import referents


def _is_users(path: object) -> bool:
    """Whether it is Python source, and no library's."""
    text = str(path)
    return not (text.startswith(sysconfig.get_path("stdlib")) or "-packages/" in text or text.endswith(".so"))


def reach_of(function: Any, *arguments: Any, with_unnamed: bool = False) -> tuple[set[str], list[Any]]:
    """Its name if it is a library's, and the names and objects that its code reaches. Constructors do not count."""
    inner = function.func if isinstance(function, functools.partial) else function
    given = [*arguments, *getattr(function, "args", ()), getattr(inner, "__self__", None)]
    own = (
        []
        if _names_users_module(getattr(inner, "__module__", None) or "builtins")
        else [getattr(inner, "__name__", "")]
    )
    names, objects = _mentioned([function, *given], with_unnamed=with_unnamed)
    return names.union(own), objects


def _mentioned(pending: list[Any], *, with_unnamed: bool) -> tuple[set[str], list[Any]]:
    """The names in the user's code that these reach, and the objects on the way.

    `with_unnamed` takes in the methods that only a `getattr` could lead to.
    """
    names: set[str] = set()
    seen: dict[int, Any] = {}
    members: list[tuple[str, Any]] = []
    strings: set[str] = set()

    def named_members() -> list[Any]:
        is_any = with_unnamed and not names.isdisjoint(("getattr", "methodcaller", "attrgetter"))
        return [each for name, each in members if id(each) not in seen and (is_any or name in names or name in strings)]

    while pending or (pending := named_members()):
        if id(each := pending.pop()) in seen:
            continue
        seen[id(each)] = each
        if isinstance(each, types.FunctionType) and _is_users(each.__code__.co_filename):
            found = mentions(each.__code__)
            names |= found.names
            strings |= found.strings
            used = [each.__globals__.get(name) for name in found.globals] + referents(*each.__closure__ or ())
            modules = [module for module in used if isinstance(module, types.ModuleType) and _is_users_module(module)]
            pending += [*used, *(vars(module).get(name) for module in modules for name in found.names)]
        elif isinstance(each, functools.partial | types.MethodType | staticmethod | classmethod):
            pending.append(each.func if isinstance(each, functools.partial) else each.__func__)
        elif isinstance(each, type) and _names_users_module(each.__module__):
            members += vars(each).items()
            pending += each.__bases__
        elif not isinstance(each, type | types.ModuleType | types.FunctionType | types.BuiltinFunctionType):
            pending.append(type(each))
    return names, [*seen.values()]


def _names_users_module(name: str) -> bool:
    return _is_users_module(sys.modules.get(name))


def _is_users_module(module: types.ModuleType | None) -> bool:
    """A script, or a module that a worker has from its caller, may have no file."""
    if module is None or module.__name__ == "__main__":
        return True
    return module.__name__.partition(".")[0] not in sys.stdlib_module_names and _is_users(vars(module).get("__file__"))
