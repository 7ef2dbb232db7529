"""The user's modules and classes in a worker, which hold the values of one job at a time.

After its import a module is emptied, so that no global can quietly have the import's value. A job puts in the globals
that its code mentions, and fetches any other from its driver when it is first used.
"""

import builtins
import contextlib
import enum
import itertools
import sys
import threading
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, ClassVar, Protocol

import numpy as np

from treefold._errors import NotSerializable
from treefold._libraries.hints import RESOLVE_HINTS
from treefold._libraries.table import TABLE
from treefold._libraries.tqdm import only_redraws_bars
from treefold._python.frames import callers, callers_globals, running_code, running_globals
from treefold._python.mentions import collected_in, counted_in, mentions, nested_code
from treefold._python.objects import ATOMS, walk
from treefold._python.reached import reach_of
from treefold._shipping.pack.identity import Space, globals_of
from treefold._shipping.pack.members import is_users_member
from treefold._shipping.pack.packages import SCRIPT, SCRIPT_NAMES, is_library_module, is_user_module
from treefold._shipping.pack.reach import MADE_BY_IMPORT, Setting, can_be_emptied, class_variables, label
from treefold._shipping.pack.variables import Variables
from treefold._system.lifetimes import Lifetime, State
from treefold._values.sameness import are_same

ABSENT: Any = object()
_MOST_LOOKED_AT = 64
_WANT_NO_VALUES = (
    "dataclasses.",
    "inspect.findsource",
    *(f"{name}." for name, row in TABLE.items() if row.only_peeks_at_modules),
)
"""They ask for a module's `__dict__` only as a home for the functions that they make, or to find its file."""


class _UsersModules(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.imported: dict[Space, dict[str, Any]] = {}
        """What the import of each module gave."""
        self.emptied: dict[str, tuple[types.ModuleType, dict[str, Any]]] = {}
        """The modules that jobs fill, with what each holds between jobs."""
        self.workers_own: dict[str, types.ModuleType] = {}
        """The user's modules that the caller has not imported, and so has no values for."""
        self.librarys_own: dict[str, set[str]] = {}
        """The names that each library's module had when a job first held it."""
        self.lock = threading.RLock()
        self.importing: dict[str, int] = {}
        """The caller's modules whose imports are under way, each with its thread."""
        self.replaced: set[str] = set()
        """Those that have left another object in `sys.modules`. It serves the imports under way, and no job."""
        self.fetches = 0
        """How often code has looked for a global that the job had not brought."""


users_modules = _UsersModules()


class _Module(types.ModuleType):
    __slots__ = ()

    def __getattr__(self, name: str) -> Any:
        if (value := _missing(self, name)) is not ABSENT:
            return value
        if not name.startswith("__") and (fallback := _missing(self, "__getattr__")) is not ABSENT:
            return fallback(name)
        raise AttributeError(f"module {self.__name__!r} has no attribute {name!r}")

    @property
    def __dict__(self) -> dict[str, Any]:  # type: ignore[override]
        held = globals_of(self)
        if (
            _import_keeps_its_own()
            and held.get("__name__") in users_modules.imported.keys() - users_modules.importing.keys()
        ):
            return (
                users_modules.imported[held["__name__"]] | held
            )  # For `import *`, which would fetch what is yet to be made.
        if (asker := ".".join(next(callers()))).startswith(RESOLVE_HINTS):
            with users_modules.lock:
                job = Namespaces.current
                for name in job.fetcher.hinted_names(job.space_of(self)) if job and not job.is_loading else ():
                    if name not in held:
                        _missing(self, name)
        elif not asker.startswith(_WANT_NO_VALUES):
            _missing(self, None)
        return held


class _Builtins(dict[str, Any]):
    """Python looks here for a global that a module lacks. That is slow, so only code that may need it gets these."""

    def __init__(self, module: types.ModuleType) -> None:
        super().__init__(vars(builtins), globals=self._globals)
        self._module = module

    def __missing__(self, name: str) -> Any:
        value = _missing(self._module, name)
        globals_of(self._module)["__builtins__"] = self  # They serve any function that this code goes on to define.
        return vars(builtins)[name] if value is ABSENT else value

    def _globals(self) -> dict[str, Any]:
        _missing(self._module, None)
        return callers_globals()


def _missing(module: types.ModuleType, name: str | None) -> Any:
    """The value of a global that the module does not hold. None asks for all of them."""
    with users_modules.lock:
        held, job = globals_of(module), Namespaces.current
        space = job.space_of(module) if job else held["__name__"]
        as_imported = users_modules.imported.get(space, {})
        is_sent = not (name or "").startswith("__") or name in as_imported
        is_the_imports = name in as_imported and _import_keeps_its_own(name, as_imported[name or ""])
        if job and not job.is_loading and is_sent and not is_the_imports:
            users_modules.fetches += 1
            if (copy := job.fetcher.fetch_global(space, name)) is not ABSENT:
                return copy
            as_imported = {}
        elif (
            job
            and not users_modules.importing
            and name
            and name not in held
            and _is_data(name, as_imported.get(name, _missing))
        ):
            job.read_early[space, name] = as_imported[name]
        value = held.get(name or "", as_imported.get(name or "", sys.modules.get(f"{space}.{name}", ABSENT)))
        return value.resolve() if type(value).__name__ == "lazy_import" else value


def fetch_for_callers(names: Iterable[str]) -> None:
    """For a library that is about to look these up in their frames, where no miss can be noticed."""
    if (job := Namespaces.current) and not job.is_loading and not users_modules.importing:
        running = {*map(id, running_globals())}
        for module, name in itertools.product(
            (each for each in job.modules() if id(globals_of(each)) in running), names
        ):
            if name not in globals_of(module):
                _missing(module, name)


def fetch_into(held: dict[str, Any], name: str) -> bool:
    """Whether those globals lacked the name, and now have it."""
    if name in held or not (job := Namespaces.current):
        return False
    for module in [each for each in job.modules() if globals_of(each) is held]:
        _missing(module, name)
    return name in held


def _is_data(name: str, value: Any) -> bool:
    is_plain = type(value) in (*ATOMS, dict, list, tuple, set, np.ndarray, types.SimpleNamespace)
    return not (name.startswith("__") or callable(value)) and (
        is_plain or not is_library_module(type(value).__module__)
    )


def adopt_script() -> None:
    sys.modules.update(dict.fromkeys(SCRIPT_NAMES, script := _Module(SCRIPT)))
    globals_of(script)["__builtins__"] = vars(builtins)
    users_modules.emptied[SCRIPT] = script, dict(globals_of(script))


@contextlib.contextmanager
def importing(module: types.ModuleType) -> Iterator[None]:
    """Meanwhile, the caller's modules are as their imports left them, unless other threads of `fn` may need them.

    Then the job keeps the globals that it holds, and the import finds its own values of the rest.
    """
    with (
        users_modules.lock
    ):  # The lock is not held during the import, since the module may wait for a thread of its own.
        job = Namespaces.current
        if is_alone := not users_modules.importing and bool(job and not (job.has_loaded and _has_other_threads())):
            assert job
            job.leave()
            for name, (other, _) in users_modules.emptied.items():
                globals_of(other).update(users_modules.imported.get(name, {}))
        users_modules.importing[module.__name__] = threading.get_ident()
    vars(module)["__builtins__"] = fallback = _Builtins(module)
    try:
        yield
        for name in vars(module).keys() & fallback.keys() - MADE_BY_IMPORT:  # A global hides the builtin.
            del fallback[name]
        if is_user_module(name := module.__name__):
            users_modules.emptied[name] = sys.modules[name], {}
            if Namespaces.current:
                _empty(name)
        elif not hasattr(module, "__path__"):
            users_modules.replaced.add(name)
            if len(users_modules.importing) == 1:
                raise NotSerializable(f"`{name}` replaces itself in sys.modules, so name it in an import statement")
    finally:
        with users_modules.lock:
            users_modules.importing.pop(module.__name__, None)
            while users_modules.replaced and not users_modules.importing:
                sys.modules.pop(users_modules.replaced.pop(), None)
            if job and is_alone:
                for name in users_modules.emptied:
                    _empty(name)
                job.enter()


def is_in_an_import() -> bool:
    return threading.get_ident() in users_modules.importing.values()


def _import_keeps_its_own(name: str | None = None, value: Any = ABSENT) -> bool:
    """Whether this thread is importing beside the job, and is to find its own value of a global.

    Not so in a function of the job's, whose cache would keep it, nor in one that would set the global on first use.
    """
    if not (job := Namespaces.current) or not is_in_an_import():
        return False
    calls = itertools.takewhile(lambda code: code.co_name != "<module>", (code for _, code in running_code()))
    is_unset = value is None or value is False
    return not any(code in job.codes or (is_unset and name in mentions(code).filled) for code in calls)


def _has_other_threads() -> bool:
    """Any may be about to run the job's code, but for treefold's own and the one that redraws tqdm's bars."""
    others = (each for each in threading.enumerate() if each is not threading.current_thread())
    return any(not (each.name.startswith("treefold-") or only_redraws_bars(each)) for each in others)


def _empty(name: str) -> None:
    module, rest = users_modules.emptied[name]
    held = globals_of(module)
    if name != SCRIPT:
        users_modules.imported[name] = dict(held)
        if can_be_emptied(module):
            module.__class__ = _Module
        rest |= {key: held[key] for key in held if key in MADE_BY_IMPORT or type(module) is not _Module}
    held.clear()
    held.update(rest)


def note_workers_own(module: types.ModuleType) -> Variables:
    """Gives its variables, which are watched from now on."""
    users_modules.workers_own[module.__name__] = module
    variables = [*_variables_of(module.__name__, module), *_members_in([module])]
    if job := Namespaces.current:
        job.on_new_variables(variables)
    return variables


class _Fetcher(Protocol):
    def fetch_global(self, space: Space, name: str | None) -> Any: ...
    def hinted_names(self, space: Space) -> list[str | None]: ...


class Namespaces(State):
    """One job's values."""

    lifetime = Lifetime.LOAD
    current: ClassVar["Namespaces | None"] = None

    def __init__(self, fetcher: _Fetcher, on_new_variables: Callable[[Variables], None]) -> None:
        self.fetcher, self.on_new_variables = fetcher, on_new_variables
        self.is_loading = self.has_loaded = False
        self.codes: set[types.CodeType] = set()
        """Of its functions."""
        self._unnamed: dict[int, types.ModuleType] = {}
        self._globals: dict[str, dict[str, Any]] = {}
        self._members: dict[int, tuple[Any, dict[str, Any]]] = {}
        """The job's while it is out, and those that they replaced while it is in."""
        self._own_modules: dict[str, types.ModuleType] = {}
        self._quick: list[dict[str, Any]] = []
        self._any_name: set[int] = set()
        self._homes: set[tuple[object, str]] = set()
        self.listed: set[Space] = set()
        """Those whose code calls `globals()`."""
        self._provisional: set[tuple[Space, str]] = set()
        """The globals that have the import's value until the job's own has loaded."""
        self.read_early: dict[tuple[Space, str], Any] = {}
        """The import's values that code has looked up by a computed name while the job was loading."""
        self._libraries: dict[str, types.ModuleType] = {}
        self._counted: set[str] = set()
        self._collected: set[str] = set()
        """Of libraries' globals, it watches numbers that the job counts in, and new containers that it adds to."""

    def enter(self) -> None:
        if Namespaces.current is not self:
            if Namespaces.current:
                Namespaces.current.leave()
            for name, held in self._globals.items():
                globals_of(users_modules.emptied[name][0]).update(held)
            sys.modules.update(self._own_modules)
            self._swap_members()
            Namespaces.current = self

    def leave(self) -> None:
        if Namespaces.current is self:
            Namespaces.current = None
            for name, (module, rest) in users_modules.emptied.items():
                self._globals[name] = dict(held := globals_of(module))
                held.clear()
                held.update(rest)
            for name in self._own_modules:
                sys.modules.pop(name, None)
            self._swap_members()

    @contextlib.contextmanager
    def loading(self) -> Iterator[None]:
        """Meanwhile, a global that has yet to be set has the import's value."""
        was_loading, self.is_loading = self.is_loading, True
        try:
            yield
        finally:
            self.is_loading = was_loading
            self.has_loaded |= not was_loading
            while self._quick and not was_loading:
                if id(held := self._quick.pop()) not in self._any_name:
                    held["__builtins__"] = vars(builtins)
            while self._provisional and not was_loading:  # The caller has deleted it.
                space, name = self._provisional.pop()
                globals_of(self.module(space)).pop(name, None)
        while self.read_early and not was_loading:
            (space, name), read = self.read_early.popitem()
            if not are_same(read, getattr(self.module(space), name, ABSENT)):
                raise NotSerializable(
                    f"`{label(space, name)}` was read while the job was loading, as by a `__setstate__`, and the "
                    "caller's value was not there yet. Name it in that method, or keep it in the object's state."
                )

    def module(self, space: Space) -> types.ModuleType:
        if isinstance(space, str):
            module = sys.modules.get(space) or __import__(space, fromlist=["__name__"])
            if self.is_loading and is_library_module(space):
                self._libraries[space] = module
                if space not in users_modules.librarys_own:
                    users_modules.librarys_own[space] = {*globals_of(module)}
            return module
        if space not in self._unnamed:
            self._unnamed[space] = _Module("<unnamed>")
            globals_of(self._unnamed[space])["__builtins__"] = vars(builtins)
        return self._unnamed[space]

    def modules(self) -> Iterator[types.ModuleType]:
        return itertools.chain((each for each, _ in users_modules.emptied.values()), self._unnamed.values())

    def homes_left_empty(self) -> list[tuple[Space, str]]:
        """Where pickle would look for the functions and classes that the job has by `from module import name`."""
        found = []
        for space, (module, _) in [*users_modules.emptied.items()]:
            for name in users_modules.imported.get(space, {}).keys() - globals_of(module).keys():
                if id(users_modules.imported[space][name]) in self._members or (space, name) in self._homes:
                    found.append((space, name))
        return [*sorted(found)]

    def space_of(self, module: types.ModuleType) -> Space:
        named = (name for name, (each, _) in users_modules.emptied.items() if each is module)
        return next(named, None) or next((token for token, each in self._unnamed.items() if each is module), 0)

    def function(self, code: types.CodeType, held: dict[str, Any], closure: Any) -> types.FunctionType:
        """One of the job's. It and those that it defines get Python's own builtins, unless it calls `eval` or such."""
        self.codes.add(code)
        self._homes.add((held.get("__name__"), code.co_qualname))
        as_imported = users_modules.imported.get(space := held.get("__name__", ""), {})
        if self.is_loading and as_imported and globals_of(self.module(space)) is held:  # A `__reduce__` may name it.
            for name in (as_imported.keys() & mentions(code).globals) - held.keys():
                held[name] = as_imported[name]
                self._provisional.add((space, name))
        if self.is_loading:
            self._counted |= counted_in(code)
            self._collected |= collected_in(code) & mentions(code).names  # No item reads one that is only a text.
        modules = self.modules()
        if mentions(code).reads_globals_by_name and (home := next((m for m in modules if globals_of(m) is held), None)):
            held["__builtins__"] = _Builtins(home)
            self._any_name.add(id(held))
            self.listed |= {self.space_of(home)} if "globals" in mentions(code).globals else set()
        elif type(slow := held.get("__builtins__")) is _Builtins:
            held["__builtins__"] = vars(builtins)
            function, held["__builtins__"] = types.FunctionType(code, held, closure=closure), slow
            self._quick += [held] if nested_code(code) else []
            return function
        return types.FunctionType(code, held, closure=closure)

    def keep_only(self, kind: type, names: list[str]) -> None:
        """Remove what the caller has deleted from a class."""
        extra = [name for name, value in vars(kind).items() if name not in names and is_users_member(kind, name, value)]
        self.assign([(kind, name, ABSENT) for name in extra])

    def assign(self, settings: list[Setting]) -> None:
        for owner, name, value in settings:
            if isinstance(owner, type | enum.Enum):
                self._members.setdefault(id(owner), (owner, dict(vars(owner))))
                _set_member(owner, name, value)
            elif owner is not None:
                held = globals_of(self.module(owner))
                if (owner, name) in self._provisional and _has_read_the_imports(name, value, held):
                    raise NotSerializable(
                        f"a `__setstate__` reads `{label(owner, name)}`, which holds its object, so it gets the "
                        "import's value and not yours. Keep what it reads in the object's state."
                    )
                held[name] = value
                self._provisional.discard((owner, name))

    def put_module(self, name: str, replacement: Any) -> None:
        sys.modules[name] = self._own_modules[name] = replacement

    def variables(self) -> Variables:
        modules: dict[Any, Any] = {
            name: module for name, (module, _) in users_modules.emptied.items() if type(module) is _Module
        }
        for space, module in (modules | users_modules.workers_own | self._own_modules | self._unnamed).items():
            yield from _variables_of(space, module)
        yield from _members_in(
            each for each in (users_modules.workers_own | self._own_modules).values() if type(each) is types.ModuleType
        )
        yield from class_variables(owner for owner, _ in self._members.values() if isinstance(owner, type))
        for (space, module), name in itertools.product(self._libraries.items(), self._counted):
            if type(count := globals_of(module).get(name)) in (int, float):
                yield label(space, name), count
        for space, module in self._libraries.items():
            for name in self._collected - users_modules.librarys_own[space]:
                if type(held := globals_of(module).get(name)) in (list, dict, set) and held:
                    yield label(space, name), held

    def _swap_members(self) -> None:
        for kind, wanted in self._members.values():
            self._members[id(kind)] = kind, (now := dict(vars(kind)))
            for name in now.keys() | wanted.keys():
                _set_member(kind, name, wanted.get(name, ABSENT))


def _has_read_the_imports(name: str, value: Any, held: dict[str, Any]) -> bool:
    """Whether an object in a global's new value has read the old one as it loaded, and that differs."""
    hooks = (getattr(type(each), "__setstate__", None) for each in walk([value], most=_MOST_LOOKED_AT))
    own = {each for each in hooks if type(each) is types.FunctionType and each.__globals__ is held}
    return any(name in reach_of(each)[0] for each in own) and not are_same(held.get(name), value)


def _variables_of(space: Space, module: types.ModuleType) -> Variables:
    held = list(globals_of(module).items())
    return ((label(space, name), value) for name, value in held if not name.startswith("__"))


def _members_in(modules: Iterable[types.ModuleType]) -> Variables:
    """Of their classes, under the module's name."""
    for module in modules:
        classes = [each for each in globals_of(module).values() if issubclass(type(each), type)]
        for name, value in class_variables(each for each in classes if each.__module__ == module.__name__):
            yield label(module.__name__, name), value


def _set_member(kind: Any, name: str, value: Any) -> None:
    """A metaclass of the user's may forbid this, but one that is compiled must be gone through."""
    if vars(kind).get(name, ABSENT) is not value:
        setter = next(
            base for base in type(kind).__mro__ if type(vars(base).get("__setattr__")) is types.WrapperDescriptorType
        )
        if value is ABSENT:
            with contextlib.suppress(AttributeError, TypeError):
                vars(setter)["__delattr__"](kind, name)
        else:
            vars(setter)["__setattr__"](kind, name, value)
