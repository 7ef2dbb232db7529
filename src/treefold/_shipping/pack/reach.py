"""What a job's code mentions in the user's modules. That travels with the job, and the rest only if a worker asks."""

import abc
import builtins
import copy
import enum
import itertools
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

from treefold._libraries.table import extensions_in_use
from treefold._python.mentions import mentions
from treefold._python.objects import ATOMS, CONSTANTS, is_immutable, is_larger, reachable, referents
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.field_details import details_of, set_details
from treefold._shipping.pack.identity import Space, globals_of, module_space
from treefold._shipping.pack.left_behind import Unavailable
from treefold._shipping.pack.members import check_shape, is_users_member, order_subclasses, shape_of, virtual_subclasses
from treefold._shipping.pack.model_defaults import classes_in_schema, plain_defaults, set_defaults
from treefold._shipping.pack.modules import catalogue
from treefold._shipping.pack.packages import SCRIPT, is_importable, is_library_module, is_user_module
from treefold._shipping.pack.pickling import DeferredCall, receive
from treefold._shipping.pack.variables import Variables, leaves
from treefold._values.arrays import Array

MADE_BY_IMPORT = frozenset(
    f"__{name}__" for name in ("name", "doc", "file", "cached", "package", "path", "spec", "loader", "builtins")
)

Owner = Space | type
Setting = tuple[Owner | enum.Enum | None, str, Any]
"""A global or an attribute, with its value. Without an owner, the value only has to be loaded."""

_LAZY_IMPORT = getattr(types, "LazyImportType", None)
_MADE_WITH_A_MEMBER = ("__objclass__", "_sort_order_", "_inverted_")
_LONGEST_NAME = 64


class Reach:
    def __init__(self) -> None:
        self.modules: set[str] = set()
        self.loaded_modules: set[str] = set()
        """Those that loading the job imports. An import inside a function may never run."""
        self.names: set[str] = set()
        """Any of these may be read from a module that is used as an object."""
        self.strings: set[str] = set()
        self.spaces: dict[Space, dict[str, Any]] = {}
        self.classes: dict[type, None] = {}
        self.unnamed_bases: dict[type, tuple[type, int]] = {}
        """Of classes that a worker imports. It finds each by its subclass."""
        self.with_reducers: set[type] = set()
        """The classes whose entries in `copyreg` have been looked at."""
        self._ordered: set[type] = set()
        self._handed_over: set[type] = set()
        self.sent: dict[tuple[Owner, str], None] = {}
        self.originals: dict[int, Any] = {}
        self.pending: list[Setting] = []
        self.read: Callable[[Owner, Any], Any] = lambda owner, live: live
        """Gives a namespace's or a class's values, or a cache's entries, as they were at submit."""
        self.locate: Callable[[Array], tuple[DeferredCall, int] | None] = lambda array: None
        """See `MappedFiles.locate`."""
        self.as_objects: dict[Space, None] = {}
        self.visited: set[tuple[Space, types.CodeType]] = set()

    def copy(self) -> "Reach":
        other = copy.copy(self)
        vars(other).update({name: copy.copy(value) for name, value in vars(self).items()})
        return other

    def add_module(self, name: str, *, is_loaded: bool = True) -> None:
        if is_loaded:
            self.loaded_modules.add(name)
        while name and name not in self.modules:
            self.modules.add(name)
            # A worker cannot tell what such a module uses.
            if is_user_module(name) and not can_be_emptied(sys.modules[name]):
                held = globals_of(sys.modules[name])
                data = [key for key, value in held.items() if not (key.startswith("__") or callable(value))]
                self.pending += self.unsent(self.add_space(held), data)
            elif catalogue.is_replaced(name):
                self.pending.append((None, "", DeferredCall(receive, "put_module", name, sys.modules[name])))
            self.pending += [(None, "", each) for each in catalogue.registered_classes(name)]
            name = name.rpartition(".")[0]

    def add_space(self, namespace: dict[str, Any], *, as_object: bool = False) -> Space:
        space = module_space(namespace) or id(namespace)
        if space not in self.spaces:
            self.spaces[space] = namespace
            if isinstance(space, str) and space != SCRIPT:
                self.add_module(space)
            else:  # No import gives these.
                self.pending += self.unsent(space, ("__name__", "__package__"))
        if as_object:
            self.as_objects[space] = None
        return space

    def add_code(self, function: types.FunctionType) -> tuple[Space, list[Setting]]:
        """The function's namespace, and the globals that it names and that have yet to be sent."""
        space = self.add_space(function.__globals__)
        if (space, code := function.__code__) in self.visited or is_library_module(space):
            return space, []
        self.visited.add((space, code))
        facts = mentions(code)
        self.names |= facts.names | facts.strings
        self.strings |= facts.strings
        if "getattr" in facts.names:
            self.names |= _likely_names(function)
        for name in facts.absolute_imports(function.__globals__.get("__package__")):
            self.add_module(name, is_loaded=False)
            while name:
                if name in sys.modules and (name == SCRIPT or is_user_module(name)):
                    self.pending.append((None, "", sys.modules[name]))  # It is then imported before `fn` runs.
                name = name.rpartition(".")[0]
        if facts.imports_by_name and is_user_module(space):
            catalogue.read_neighbours(sys.modules[str(space)])
        by_name = (
            sorted(facts.strings | (function.__globals__.keys() & vars(builtins)))
            if facts.reads_globals_by_name
            else ()
        )
        return space, self.unsent(space, (*facts.globals, *by_name))

    def add_class(self, kind: type) -> None:
        """One that a worker imports."""
        self.add_module(kind.__module__)
        if kind not in self.classes and is_user_module(kind.__module__):
            self.classes[kind] = None
            space = self.add_space(globals_of(sys.modules[kind.__module__]))
            self.pending += self.unsent(space, kind.__qualname__.split(".")[:1])
            for index, base in enumerate(kind.__bases__):
                if not is_importable(base) and base not in self.classes:
                    self.unnamed_bases.setdefault(base, (kind, index))
            members = self.read(kind, vars(kind))
            wanted = [
                name for name, each in members.items() if is_users_member(kind, name, each) or _holds_copied(each)
            ]
            left = [name for name in members if name not in wanted]
            self.pending.append((None, "", DeferredCall(check_shape, kind, left, shape_of(kind, left))))
            if defaults := plain_defaults(kind):
                self.pending.append((None, "", DeferredCall(set_defaults, kind, defaults)))
            if details := details_of(kind):
                self.pending.append((None, "", DeferredCall(set_details, kind, details)))
            self.pending += [(None, "", each) for each in classes_in_schema(kind)]
            self.pending += [(None, "", each) for each in (*kind.__bases__, *{type(kind)} - {type(kind.__base__)})]
            self.pending += self.unsent(kind, wanted)
            self.pending.append((None, "", DeferredCall(receive, "keep_only", kind, list(members))))
            for each in sorted(virtual_subclasses(kind), key=lambda each: (each.__module__, each.__qualname__)):
                self.pending.append((None, "", DeferredCall(abc.ABCMeta.register, kind, each)))
            self.add_enum(kind)

    def add_enum(self, kind: type) -> None:
        """A worker makes an enum's members once, so each job brings what they hold."""
        members = kind.__members__.values() if issubclass(kind, enum.Enum) else ()
        for member in {id(each): each for each in members}.values():  # One may have aliases, and need have no hash.
            is_fixed = is_immutable(member._value_) and not _holds_copied([member._value_])
            skipped = _MADE_WITH_A_MEMBER + ("_value_",) * is_fixed
            self.pending += [(member, name, value) for name, value in vars(member).items() if name not in skipped]
            self.pending += self.unsent(kind, ["_value2member_map_"] * (not is_fixed))

    def unsent(self, owner: Owner, names: Any) -> list[Setting]:
        """Those of the names that exist, and have not been asked for before."""
        held = self.read(owner, vars(owner) if isinstance(owner, type) else self.spaces[owner])
        skipped = MADE_BY_IMPORT if is_user_module(owner) else ("__builtins__", "__loader__")
        names = [name for name in names if name in held and name not in skipped and (owner, name) not in self.sent]
        self.sent |= {(owner, name): None for name in names}
        return [(owner, name, _resolved(held[name])) for name in names]

    def value_of(self, space: Space, name: str) -> Any:
        return _resolved(self.read(space, self.spaces[space])[name])

    def take_pending(self) -> list[Setting]:
        """What is known to be needed. Pickling it can bring more into reach."""
        if not self.pending:
            self.pending += self._mentioned()
        pending, self.pending = self.pending, []
        return pending

    def _mentioned(self) -> Iterator[Setting]:
        for space in list(self.as_objects):
            held = self.spaces[space]
            names = sorted(self.names.intersection(held))
            if is_library_module(space):  # `import scipy.linalg` in the script makes `scipy.linalg` work in fn.
                submodules = [name for name in names if sys.modules.get(f"{space}.{name}", self) is held[name]]
                yield from ((None, name, value) for _, name, value in self.unsent(space, submodules))
            elif not is_user_module(space) or can_be_emptied(sys.modules[str(space)]):
                yield from self.unsent(space, names)
        for name in extensions_in_use(self.names, self.modules):
            if name not in self.loaded_modules and name != SCRIPT and name in sys.modules:
                self.add_module(name)
                yield None, "", sys.modules[name]
        if "__subclasses__" in self.names:
            yield from ((None, "", each) for each in self._subclasses_of_libraries())
        for kind in list(self.classes) if "__subclasses__" in self.names else ():
            if kind not in self._ordered and not issubclass(kind, type):
                self._ordered.add(kind)
                yield None, "", DeferredCall(order_subclasses, kind, type.__subclasses__(kind))

    def _subclasses_of_libraries(self) -> Iterator[type]:
        """Those in the job's modules that have a library's base which its code names."""
        for module in filter(is_user_module, sorted(self.loaded_modules)):
            for kind in list(globals_of(sys.modules[module]).values()):
                if issubclass(type(kind), type) and kind.__module__ == module and kind not in self._handed_over:
                    bases = (each for each in kind.__mro__ if each.__module__ != "builtins")
                    if any(each.__name__ in self.names and is_library_module(each.__module__) for each in bases):
                        self._handed_over.add(kind)
                        yield kind

    def variables(self) -> Variables:
        """The current values of the globals and class attributes in reach."""
        for owner, name in self.sent:
            if not isinstance(owner, type) and not is_library_module(owner):
                yield label(owner, name), self.spaces[owner].get(name)
        yield from class_variables(self.classes)


def _likely_names(function: types.FunctionType) -> set[str]:
    """Those that it may compute: a string that it captures, alone or beside one of its constants."""
    facts = mentions(function.__code__)
    captured = (function, *map(function.__globals__.get, facts.globals))
    texts = {text for each in captured for _, text in leaves("", each, ()) if type(text) is str}
    pairs = itertools.product((text for text in texts if len(text) <= _LONGEST_NAME), ("", *facts.strings))
    return {name for text, constant in pairs for name in (text + constant, constant + text)}


def _resolved(value: Any) -> Any:
    """A lazy import that fails may be on a branch that `fn` never takes."""
    try:
        return value.resolve() if type(value) is _LAZY_IMPORT else value
    except ImportError as error:
        return DeferredCall(Unavailable, str(error), [], type(error))


def _holds_copied(value: Any) -> bool:
    """Whether a library keeps a function or a sentinel in it, as an enum's value or a field's default."""
    if type(value) in ATOMS or hasattr(type(value), "__get__") or is_larger(value, LARGE_BYTES):
        return False
    parts = referents(*(each for each in reachable(value) if not issubclass(type(each), CONSTANTS)))
    functions = (each for each in parts if type(each) is types.FunctionType and "." not in each.__qualname__)
    return object in map(type, parts) or not all(is_library_module(each.__module__) for each in functions)


def can_be_emptied(module: types.ModuleType) -> bool:
    """Whether a worker notices when it lacks a global."""
    return type(module) is types.ModuleType and not str(globals_of(module).get("__file__")).endswith(".so")


def label(owner: Owner | enum.Enum | None, name: str) -> str:
    if isinstance(owner, type):
        return f"{owner.__name__}.{name}"
    return f"{owner}.{name}" if isinstance(owner, str) and owner != SCRIPT else name


def class_variables(classes: Any) -> Variables:
    members = ((kind, name, value) for kind in classes for name, value in list(vars(kind).items()))
    return ((label(kind, name), value) for kind, name, value in members if is_users_member(kind, name, value))
