"""What a job's code mentions in the user's modules. That travels with the job, and the rest raises when used."""

import copy
import sys
import types
from typing import Any

from treefold._ship.bytecode import mentions
from treefold._ship.identity import Space, globals_of, module_space
from treefold._ship.packages import is_library_module, is_user_module, travels_by_value

Setting = tuple[Space | None, str, Any]
"""A global, with its value. Without a namespace, the value only has to be loaded."""

_ALWAYS_SENT = ("__name__", "__package__", "__file__", "__path__", "__all__", "__getattr__")
_NEVER_SENT = ("__builtins__", "__loader__", "__spec__")
_LOOKUPS = frozenset({"getattr", "hasattr", "vars", "dir", "__dict__", "format", "attrgetter"})
"""If the code names one of these, the modules that it uses as objects travel whole."""
_LAZY_IMPORT = getattr(types, "LazyImportType", None)


class Reach:
    def __init__(self) -> None:
        self.modules: set[str] = set()
        self.names: set[str] = set()
        """Any of these may be read from a module that is used as an object, or from the environment."""
        self.strings: set[str] = set()
        self.spaces: dict[Space, dict[str, Any]] = {}
        self.as_objects: dict[Space, None] = {}
        self.classes: dict[type, None] = {}
        self.sent: dict[tuple[Space, str], None] = {}
        self.originals: dict[int, Any] = {}
        self.pending: list[Setting] = []

    def copy(self) -> "Reach":
        other = copy.copy(self)
        vars(other).update({name: copy.copy(value) for name, value in vars(self).items()})
        return other

    def add_space(self, namespace: dict[str, Any], *, as_object: bool = False) -> Space:
        space = module_space(namespace) or id(namespace)
        if space not in self.spaces:
            self.spaces[space] = namespace
            self.modules.add(str(namespace.get("__name__")) if isinstance(space, str) else "")
            if travels_by_value(space):
                self.pending += [*self.unsent(space, _ALWAYS_SENT), (space, "__callers_names__", list(namespace))]
        if as_object:
            self.as_objects[space] = None
        return space

    def add_code(self, function: types.FunctionType) -> tuple[Space, list[Setting]]:
        """The function's namespace, and the globals that it names and that have yet to be sent."""
        space, facts = self.add_space(function.__globals__), mentions(function.__code__)
        if is_library_module(space):
            return space, []
        self.names |= facts.names | facts.strings
        self.strings |= facts.strings
        for name in sorted(facts.absolute_imports(function.__globals__.get("__package__"))):
            self.modules.add(name)
            if is_user_module(name):
                self.add_space(globals_of(sys.modules[name]), as_object=True)
        if not {"globals", "eval", "exec"}.isdisjoint(facts.globals):
            self.pending += self.unsent(space, [name for name in function.__globals__ if name not in facts.globals])
        if {"pickle", "loads"} & facts.names:  # a pickle may name any of its classes
            self.pending += self.unsent(space, [k for k, each in function.__globals__.items() if type(each) is type])
        return space, self.unsent(space, facts.globals)

    def unsent(self, space: Space, names: Any) -> list[Setting]:
        """Those of the names that exist, and have not been asked for before."""
        held = self.spaces[space]
        names = [name for name in names if name in held and name not in _NEVER_SENT and (space, name) not in self.sent]
        self.sent |= {(space, name): None for name in names}
        return [(space, k, held[k].resolve() if type(held[k]) is _LAZY_IMPORT else held[k]) for k in names]

    def take_pending(self) -> list[Setting]:
        """What is known to be needed. Pickling it can bring more into reach."""
        for space in self.as_objects:
            names = sorted(self.names.intersection(held := self.spaces[space]))
            if travels_by_value(space):
                self.pending += self.unsent(space, names if self.names.isdisjoint(_LOOKUPS) else list(held))
            else:  # `import scipy.linalg` in the script makes `scipy.linalg` work in fn
                submodules = [name for name in names if sys.modules.get(f"{space}.{name}", self) is held[name]]
                self.pending += ((None, name, value) for _, name, value in self.unsent(space, submodules))
        for kind in self.classes if "__subclasses__" in self.names else ():
            subclasses: list[type] = type.__subclasses__(kind)
            self.pending += ((None, "", each) for each in subclasses if each not in self.classes)
        pending, self.pending = self.pending, []
        return pending
