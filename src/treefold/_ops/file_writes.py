"""The trial runs `op` on copies of values, and a copy of a value is no copy of a file. So it may not write any."""

import functools
import itertools
import os
import sys
import sysconfig
import threading
import types
from collections.abc import Iterable, Iterator
from typing import Any

from treefold._errors import NotAssociative
from treefold._libraries.writers import BY_WRITE, CACHING, ONLY_BY_NAME, OPENERS, READING, WRITERS
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._python.mentions import mentions
from treefold._python.objects import reachable, referents

_PATHS_LOOKED_FOR, _ENTRIES_LOOKED_AT = 16, 64
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_CHANGES = {f"os.{name}" for name in ("remove", "rename", "truncate", "rmdir", "link", "symlink")} | {"sqlite3.connect"}
_PROGRAMS = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"}
_NO_FILES = ("/dev/null", "/dev/std", "/dev/tty", ":memory:")
_OWN_WRITES = ("importlib", "_frozen_importlib", "logging", CACHING)
_FUNCTIONS = (types.FunctionType, functools._lru_cache_wrapper)
_trial = threading.local()


class _Stopped(BaseException):
    """It passes any `except Exception` of the user's."""


@around_users_code
def refusing_writes(op: Any, value: Any) -> Iterator[None]:
    """Python's own writes are stopped before they happen. Those of compiled code have to be foreseen."""
    if culprit := _compiled_writer(op, value):
        raise _refusal(f"it uses {culprit}")
    _install()
    _trial.writes = writes = list[str]()
    try:
        yield
    except BaseException:
        if not writes:
            raise
    finally:
        _trial.writes = None
    if writes:
        raise _refusal(f"it was about to {writes[0]}")


def _refusal(evidence: str) -> NotAssociative:
    return NotAssociative(
        f"op may write files ({evidence}), so it cannot be tried on copies of its values. "
        "If its result does not depend on how the values are grouped, pass check_op=False."
    )


@functools.cache
def _install() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" and event not in _CHANGES and event not in _PROGRAMS:
        return
    if (writes := getattr(_trial, "writes", None)) is None or (event == "open" and not arguments[2] & _WRITING):
        return
    target = arguments[0]
    modules = [*itertools.takewhile("treefold._ops.trial".__ne__, (module for module, _ in callers()))]
    if event in _PROGRAMS:  # Libraries run programs to learn about the machine.
        caller = next((module for module in modules if module not in ("subprocess", "os")), "")
        is_harmless = not _names_users_module(caller)
    else:
        is_harmless = isinstance(target, int) or str(target).startswith(_NO_FILES) or "__pycache__" in str(target)
    if not is_harmless and not any(module.startswith(_OWN_WRITES) for module in modules):
        writes.append(f"{'run' if event in _PROGRAMS else 'change'} {target!r}")
        raise _Stopped


def _is_users(path: object) -> bool:
    """Whether it is Python source, and no library's."""
    text = str(path)
    return not (text.startswith(sysconfig.get_path("stdlib")) or "-packages/" in text or text.endswith(".so"))


def _compiled_writer(op: Any, value: Any) -> str:
    """The name of a function or a library that `op` may write through, or ""."""
    parts = [*reachable([value])]
    backends = [part for part in parts if str(type(part).__module__).startswith(READING)]
    only_read = {*map(id, reachable(backends))}
    names, libraries, _ = _mentioned([op, *{type(part) for part in parts if id(part) not in only_read}])
    harmless = ONLY_BY_NAME - BY_WRITE if any("write" in name for name in names) else ONLY_BY_NAME
    libraries -= (sys.stdlib_module_names - {"ctypes", "dbm"}) | harmless
    if writers := names & WRITERS:
        return min(writers)
    texts = (text for part in parts for text in referents(part) if isinstance(text, str | os.PathLike))
    texts = (text for text in texts if not str(text).endswith(".so"))  # A library's object may reach its own code.
    if (libraries or "save" in names) and any(map(os.path.exists, itertools.islice(texts, _PATHS_LOOKED_FOR))):
        return f"{min(libraries, default='save')}, and a value names a file"
    return f"{min(libraries)} and {min(names & OPENERS)}" if libraries and names & OPENERS else ""


def reach_of(function: Any, *arguments: Any, with_unnamed: bool = False) -> tuple[set[str], list[Any]]:
    """Its name if it is a library's, and the names and objects that its code reaches. Constructors do not count."""
    inner = function.func if isinstance(function, functools.partial) else function
    given = [*arguments, *getattr(function, "args", ()), getattr(inner, "__self__", None)]
    own = (
        []
        if _names_users_module(getattr(inner, "__module__", None) or "builtins")
        else [getattr(inner, "__name__", "")]
    )
    names, _, objects = _mentioned([function, *given], with_special=False, with_unnamed=with_unnamed, with_held=False)
    return names.union(own), objects


def _mentioned(
    pending: list[Any], *, with_special: bool = True, with_unnamed: bool = True, with_held: bool = True
) -> tuple[set[str], set[str], list[Any]]:
    """The names in the user's code that these reach, the libraries that it uses, and the objects on the way.

    `with_unnamed` takes in the methods that only a `getattr` could lead to, and `with_held` the functions that are
    called under another name.
    """
    names: set[str] = set()
    libraries: set[str] = set()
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
        if with_held:
            pending += _functions_held_by(each)
        if isinstance(each, types.FunctionType) and _is_users(each.__code__.co_filename):
            found = mentions(each.__code__)
            names |= found.names
            strings |= found.strings
            libraries |= found.imports
            used = [each.__globals__.get(name) for name in found.globals] + referents(*each.__closure__ or ())
            modules = [module for module in used if isinstance(module, types.ModuleType) and _is_users_module(module)]
            pending += [*used, *(vars(module).get(name) for module in modules for name in found.names)]
        elif isinstance(each, functools.partial | types.MethodType | staticmethod | classmethod):
            pending.append(each.func if isinstance(each, functools.partial) else each.__func__)
        elif isinstance(each, types.ModuleType):
            libraries.update([] if _is_users_module(each) else [each.__name__])
        elif isinstance(each, type) and _names_users_module(each.__module__):
            # Python calls the special methods, and a library's base class may call those that it has too.
            bases = [base for base in each.__mro__ if not _names_users_module(base.__module__)]
            members += vars(each).items()
            pending += each.__bases__
            pending += (
                member
                for name, member in vars(each).items()
                if with_special and (str(name).startswith("__") or any(name in vars(base) for base in bases))
            )
        elif isinstance(each, type | types.FunctionType | types.BuiltinFunctionType):
            # A library's wrapper, such as a dataclass's `__repr__`, bears the name of the user's module.
            home = each.__module__ or "builtins"
            libraries.add(getattr(each, "__globals__", {}).get("__name__", home) if _names_users_module(home) else home)
            if with_held and type(each) is types.FunctionType and "__wrapped__" in vars(each):
                pending.append(vars(each)["__wrapped__"])  # It may be a method, a partial or an object.
        elif type(each).__name__ == "fortran":
            libraries.add("Fortran")
        else:
            pending.append(type(each))
    return names, {name.partition(".")[0] for name in libraries}, [*seen.values()]


def _functions_held_by(holder: Any) -> list[Any]:
    """As a wrapper, a default, a partial's argument or a table's entry. A library's own do not count."""
    held: Iterable[Any] = ()
    if type(holder) is dict and "__module__" not in holder:  # Since Python 3.14, annotations hold their class's.
        held = itertools.islice(holder.values(), _ENTRIES_LOOKED_AT)
    elif type(holder) in (list, tuple):
        held = holder[:_ENTRIES_LOOKED_AT]
    elif type(holder) is functools.partial:
        held = [*holder.args, *holder.keywords.values()]
    elif type(holder) in _FUNCTIONS:
        defaults = [
            *(getattr(holder, "__defaults__", None) or ()),
            *(getattr(holder, "__kwdefaults__", None) or {}).values(),
        ]
        registry = vars(holder).get("registry")  # `singledispatch` has one
        dispatched = registry.values() if type(registry) is types.MappingProxyType else ()
        held = [*defaults, *dispatched, vars(holder).get("__wrapped__")]
    return [each for each in [*held] if type(each) in _FUNCTIONS and _names_users_module(each.__module__)]


def _names_users_module(name: str) -> bool:
    return _is_users_module(sys.modules.get(name))


def _is_users_module(module: types.ModuleType | None) -> bool:
    """A script, or a module that a worker has from its caller, may have no file."""
    if module is None or module.__name__ == "__main__":
        return True
    return module.__name__.partition(".")[0] not in sys.stdlib_module_names and _is_users(vars(module).get("__file__"))
