"""Finds what the program has put into a library. A worker's import of that library does not have it."""

import contextlib
import functools
import itertools
import sys
import types
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from treefold._libraries.tqdm import TQDM
from treefold._native.kernels import have_values
from treefold._python.frames import running_code
from treefold._python.mentions import attributes_set_in, mentions, owners_of
from treefold._python.objects import HEAP_TYPE, referents
from treefold._shipping.pack.identity import globals_of, module_space
from treefold._shipping.pack.packages import SCRIPT, is_library_module, is_user_module, top_of
from treefold._shipping.pack.reach import Reach

USERS = "your "
"""The description of the user's own code begins so."""
_ONLY_REPORT = frozenset(("treefold", "builtins", "sys", "warnings", "logging", "threading", "traceback", TQDM))
"""What programs put into these changes how things are shown."""
_ROUTINES = (types.FunctionType, types.BuiltinFunctionType, type(np.sum), np.ufunc, functools.partial)
_WRAPPERS = {
    **dict.fromkeys((staticmethod, classmethod, types.MethodType), "__func__"),
    **dict.fromkeys((functools.partial, functools.partialmethod, functools.cached_property), "func"),
    type(functools.cache(len)): "__wrapped__",
    property: "fget",
}


class Patch(NamedTuple):
    """It is none after all if a worker's value has the same description."""

    module: str
    kind: str
    """The name of a class in that module, or empty."""
    name: str
    description: str
    is_named: bool = False
    """Whether the job's code names it, and does not assign it."""


def describe(value: Any, module: str) -> str:
    """What another process can compare of that module's value. It is empty for data that may be a machine's own."""
    if users := _users_code_in(value):
        return USERS + users
    if issubclass(type(value), float):
        return repr(float(value))
    if top_of(str(type(value).__module__)) == "treefold":  # A worker has wrapped it, as it does `open`.
        value = getattr(value, "__wrapped__", None)
    if type(value) not in _ROUTINES:
        return ""
    name, home = str(getattr(value, "__name__", "a partial")), getattr(value, "__module__", None) or module
    is_anothers = _library_of(home) != _library_of(module) and _is_public(value)
    return f"{_library_of(home)}'s {name}" if is_anothers else name


def _is_public(routine: Any) -> bool:
    """Libraries patch each other with private or nested functions, as torch does `inspect.getfile`."""
    name = str(getattr(routine, "__qualname__", None) or getattr(routine, "__name__", "_"))
    return "<" not in name and not name.rpartition(".")[2].startswith("_")


def _library_of(module: object) -> str:
    return "Python" if (top := top_of(str(module))) in sys.stdlib_module_names else top


def _users_code_in(value: Any) -> str:
    while part := _WRAPPERS.get(type(value)) if type(type(value)) is type else None:
        value = getattr(value, part, None)
    if type(value) is types.FunctionType:
        is_users = _is_users(value.__globals__.get("__name__")) and module_space(value.__globals__)
        return value.__code__.co_qualname if is_users else ""
    kind = value if issubclass(type(value), type) else type(value)
    module = _module_of(kind)
    is_a_mock = module == "unittest.mock" and kind is not value and kind.__name__.endswith("Mock")
    return kind.__qualname__ if callable(value) and (is_a_mock or _is_users(module)) else ""


def _module_of(kind: type) -> object:
    return vars(kind).get("__module__")


def _is_users(module: object) -> bool:
    return module == SCRIPT or is_user_module(module)


class _Package:
    """Its patches are searched for again only when something in it has been assigned."""

    def __init__(self) -> None:
        self.modules: list[str] = []
        self._searched: list[str] = []
        self._spaces: list[dict[str, Any]] = []
        self._values: list[Any] = []
        self._users: list[Patch] = []
        self._aliases: dict[str, list[tuple[Patch, Any]]] = {}
        """By module."""

    def patches(self, named: set[str], stored: set[str]) -> list[Patch]:
        """Libraries keep thousands of functions under other names. Those count only in the modules that are `named`.

        One that is not public must also have a name that the program has `stored` to.
        """
        if not (have_values(self._spaces, self._values) and self.modules == self._searched):
            modules = self.modules
            owners = dict(each for module in modules for each in _namespaces_of(module))
            spaces = [each if isinstance(each, dict) else referents(each)[0] for each in owners.values()]
            values = list(itertools.chain.from_iterable(map(dict.values, spaces)))
            patches = [
                (Patch(*owner, name, description), value)
                for owner, held in owners.items()
                for name, value in list(held.items())
                if type(name) is str and ((type(value) in _ROUTINES and not owner[1]) or _users_code_in(value))
                if (description := describe(value, owner[0])) != name
            ]
            users, aliases = list[Patch](), dict[str, list[tuple[Patch, Any]]]()
            for each, value in patches:
                if each.description.startswith(USERS):
                    users.append(each)
                else:
                    aliases.setdefault(each.module, []).append((each, value))
            self._users, self._aliases = users, aliases
            self._spaces, self._values, self._searched = spaces, values, modules

        def is_the_programs(alias: Patch, value: Any) -> bool:
            is_stored = alias.name in stored and alias.module.rpartition(".")[2] in named
            return is_stored or (alias.module in named and _is_public(value))

        near = (its for module, its in self._aliases.items() if module in named or module.rpartition(".")[2] in named)
        return [*self._users, *(each for its in near for each, value in its if is_the_programs(each, value))]


def _namespaces_of(name: str) -> Iterator[tuple[tuple[str, str], Mapping[str, Any]]]:
    if (module := sys.modules.get(name)) is not None and is_library_module(name):
        held = globals_of(module)
        yield (name, ""), held
        for key, value in list(held.items()):
            if issubclass(type(value), type) and value.__flags__ & HEAP_TYPE:
                home = str(_module_of(value))
                # A class may claim another module than the one that defines it, and that one may not have it.
                if home == name or (top_of(home) == top_of(name) and not _has(home, key, value)):
                    yield (name, key), vars(value)


def _has(module: str, name: str, value: Any) -> bool:
    return sys.modules.get(module) is not None and globals_of(sys.modules[module]).get(name) is value


_packages: dict[str, _Package] = {}


@functools.lru_cache(maxsize=1)
def _modules_by_package(count: int) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for name, module in sys.modules.copy().items():
        if issubclass(type(module), types.ModuleType):
            found.setdefault(top_of(name), []).append(name)
    return found


@functools.lru_cache(maxsize=1)
def _users_modules(count: int) -> list[str]:
    return [name for names in _modules_by_package(count).values() for name in names if _is_users(name)]


def _held_modules() -> set[str]:
    """Those among the globals of the user's."""
    names = set[str]()
    for module in filter(None, map(sys.modules.get, _users_modules(len(sys.modules)))):
        held = (each for each in [*globals_of(module).values()] if type(each) is types.ModuleType)
        names.update(str(globals_of(each).get("__name__")) for each in held)
    return names


def patches_in_reach(reach: Reach, dependencies: Iterable[str]) -> list[Patch]:
    """The user's code in the job's libraries, and what its code names there that may have been assigned."""
    found: dict[tuple[str, str, str], Patch] = {}
    loaded = _modules_by_package(len(sys.modules))
    running = [attributes_set_in(code) for module, code in running_code() if _is_users(module)]
    stored, named = (
        {name for each, _ in running for name in each},
        _held_modules().union(*(each for _, each in running)),
    )
    for top in sorted({*map(top_of, reach.modules), *dependencies} - _ONLY_REPORT):
        if top in loaded and is_library_module(top):
            package = _packages.setdefault(top, _Package())
            package.modules = loaded[top]
            with contextlib.suppress(RuntimeError):  # Another thread is importing a part of it.
                found |= {each[:3]: each for each in package.patches(named, stored)}
    assigned = {name for _, code in reach.visited for name in mentions(code).assigned}  # A worker repeats that.
    for space in reach.as_objects:
        if isinstance(space, str) and is_library_module(space) and top_of(space) not in _ONLY_REPORT:
            for name in sorted(reach.names.intersection(held := reach.spaces[space])):
                if (description := describe(held[name], space)) not in ("", name):
                    is_named = name not in assigned and not _is_only_other_modules(name, held[name], reach)
                    found[space, "", name] = Patch(space, "", name, description, is_named)
    return list(found.values())


def _is_only_other_modules(name: str, value: Any, reach: Reach) -> bool:
    """Whether the job's code always takes that name from a module where it is something else, as in `math.log`."""
    if name in reach.strings or "getattr" in reach.names:
        return False
    owners = (reach.spaces[space].get(each) for space, code in reach.visited for each in owners_of(code, name))
    return all(type(each) is types.ModuleType and globals_of(each).get(name, value) is not value for each in owners)
