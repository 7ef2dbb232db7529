"""Finds what cannot be pickled. If a module of the user's holds it, the job is refused only when it is used."""

import io
import sys
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

from numpy.lib.npyio import NpzFile

from treefold._errors import NotSerializable
from treefold._libraries import cffi
from treefold._libraries.open_files import reopen_npz
from treefold._libraries.row import Reducer
from treefold._libraries.table import row_of
from treefold._python.collector import instances_of
from treefold._python.frames import callers
from treefold._python.mentions import mentions
from treefold._python.objects import ATOMS
from treefold._shipping.pack.identity import globals_of, module_space
from treefold._shipping.pack.packages import SCRIPT, is_library_module, is_user_module, is_users_extension, top_of
from treefold._shipping.pack.pickling import DeferredCall, by_name, receive
from treefold._shipping.pack.variables import extend_name, named_parts

_ONCE = "inside fn (once a worker, if the function that does so has `@functools.cache`)."


class Culprit(NamedTuple):
    name: str
    value: Any
    reason: str
    is_a_modules: bool
    """Whether an importable module of the user's holds it."""
    holders: tuple[Any, ...] = ()
    """The objects on the way to it."""
    place: tuple[str, str] | None = None
    """The library or compiled module that offers it, and its name there."""
    is_reopened: bool = False

    def describe(self) -> str:
        return f"`{self.name}` (of type {type(self.value).__qualname__}), which cannot be pickled: {self.reason}"

    def refusal(self) -> str:
        return str(refusal(f"fn or op used {self.describe()}", self.value))


def refusal(text: str, value: Any = None) -> NotSerializable:
    """A whole sentence has its own remedy."""
    return NotSerializable(text if text.endswith(".") else f"{text}. {_remedy(type(value))}")


def _remedy(kind: Any) -> str:
    if hasattr(kind, "acquire") and top_of(str(kind.__module__)) in ("_thread", "threading", "asyncio"):
        return "A lock guards only one process, and a worker maps one item at a time. Leave it out."
    if hasattr(kind, "acquire"):
        return (
            "Workers run at the same time. If it guards what they share, make a lock on a file or a server inside fn."
        )
    if issubclass(kind, Iterator) and not issubclass(kind, io.IOBase):
        return "Each worker would draw from its own copy of an iterator. Pass it as the items, or make a list of it."
    if hasattr(kind, "close"):
        return f"Open files and connections cannot travel. Pass a path or an address instead, and open it {_ONCE}"
    return f"Capture what it is made from instead, and make it {_ONCE}"


def reopener_for(kind: Any) -> Reducer | None:
    name = kind.__qualname__.rpartition(".")[2]  # cffi puts a library's path into its class's `__name__`.
    reopen = reopen_npz if kind is NpzFile else row_of(kind.__module__).handles.get(name)
    return (lambda handle: reopen(handle, instances_of)) if reopen else None


def steps_in(value: Any) -> list[tuple[str, Any]]:
    """As `named_parts`, but also for containers, classes and the globals of a script's function."""
    if isinstance(value, dict):
        return [(f"[{key!r}]", part) for key, part in value.items()]
    if isinstance(value, list | tuple | set | frozenset):
        return [(f"[{index}]", part) for index, part in enumerate(value)]
    if issubclass(type(value), type):
        own = [] if is_library_module(value.__module__) else vars(value).items()
        return [(f".{name}", part) for name, part in own if name not in ("__dict__", "__weakref__", "_abc_impl")]
    if type(value).__module__ == cffi.API:  # It is opened again as a whole.
        return []
    if type(value) is property:
        return [(".fget", value.fget), (".fset", value.fset)]
    steps = named_parts(value) or []
    if type(value) is types.FunctionType and module_space(namespace := value.__globals__) in (SCRIPT, None):
        steps += [(name, namespace[name]) for name in mentions(value.__code__).globals if name in namespace]
    elif type(value).__module__ == SCRIPT and named_parts(value) is not None:
        steps.append((type(value).__name__, type(value)))
    return steps


def culprits(suspect: Culprit, failure: Callable[[Any], str], seen: set[int]) -> Iterator[Culprit]:
    """The smallest parts of `suspect.value` for which `failure` gives a reason. `suspect` itself has one."""
    seen.add(id(suspect.value))
    if not suspect.is_a_modules and global_holding(suspect.value, is_user_module):
        suspect = suspect._replace(is_a_modules=True)
    tried = ((step, part, failure(part)) for step, part in steps_in(suspect.value) if type(part) not in ATOMS)
    # The holder of a part that has been left behind meanwhile may no longer fail.
    if not (failing := [each for each in tried if each[2]]) and (not suspect.holders or failure(suspect.value)):
        yield suspect._replace(place=global_holding(suspect.value, is_library_module) or _compiled_place(suspect.value))
    for step, part, reason in failing:
        if id(part) not in seen:
            name, holders = extend_name(suspect.name, step), (*suspect.holders, suspect.value)
            yield from culprits(Culprit(name, part, reason, suspect.is_a_modules, holders), failure, seen)


def _compiled_place(value: Any) -> tuple[str, str] | None:
    """f2py puts the routines of a Fortran module one level down."""
    for module in filter(is_users_extension, list(sys.modules)):
        for name, each in list(globals_of(sys.modules[module]).items()):
            inner = vars(each).items() if type(each).__name__ == "fortran" else ()
            for place, found in ((name, each), *((f"{name}.{key}", part) for key, part in inner)):
                if found is value and (callable(value) or type(value).__module__ in ("builtins", cffi.BACKEND)):
                    return module, place
    return None


def global_holding(value: Any, is_wanted: Callable[[str], bool]) -> tuple[str, str] | None:
    for module in filter(is_wanted, list(sys.modules)):
        held: Mapping[str, Any] = globals_of(sys.modules[module])
        if id(value) in map(id, held.values()):
            return module, next(name for name, each in list(held.items()) if each is value)
    return None


def stand_in(message: str, value: Any) -> DeferredCall:
    """It loads as an `Unavailable`."""
    return DeferredCall(
        _of_class, DeferredCall(receive, "unavailable", message), type(value).__module__, type(value).__qualname__
    )


def _of_class(unavailable: "Unavailable", module: str, qualname: str) -> "Unavailable":
    unavailable._callers_class = module, qualname
    return unavailable


class Unavailable:
    """Takes the place of a global that a worker cannot have. Any use of it raises."""

    def __init__(self, message: str, uses: list[str], kind: type[Exception] = NotSerializable) -> None:
        """Each use is also added to `uses`, since `fn` might catch the exception."""
        self._message, self._uses, self._kind = message, uses, kind
        self._callers_class: tuple[str, str] | None = None

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """`isinstance` asks for it. Code that picks globals by their type must not pass over this one."""
        if not self._callers_class or next(name for name, _ in callers() if name != "abc").startswith("treefold."):
            return Unavailable
        try:
            return by_name(*self._callers_class)
        except (AttributeError, ImportError):
            return self._refuse()

    def __getattr__(self, name: str) -> Any:
        if name in ("_message", "__name__", "__qualname__", "__wrapped__"):
            raise AttributeError(name)
        return self._refuse()

    def _refuse(self, *_: Any, **__: Any) -> Any:
        self._uses.append(self._message)
        raise self._kind(self._message)

    def __reduce__(self) -> Any:
        raise NotSerializable(self._message)


# Compiled code that checks an argument's type asks it nothing, and raises a `TypeError` with this name.
Unavailable.__name__ = "a stand-in for a global that cannot be pickled. Make that object inside fn"
_OPERATORS = "add sub mul matmul truediv floordiv mod pow and or xor"
_PROTOCOLS = (
    "call getitem setitem iter next len bool contains enter exit str format fspath index float neg eq ne lt le gt ge"
)
for _name in (*_PROTOCOLS.split(), *(side + each for each in _OPERATORS.split() for side in ("", "r"))):
    setattr(Unavailable, f"__{_name}__", Unavailable._refuse)
