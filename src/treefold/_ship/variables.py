"""The state that a job's code holds, under the names that a user would give it, and whether it has changed."""

import collections
import contextlib
import functools
import random
import sys
import types
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._fold.objects import ATOMS, CONSTANTS, attributes, shows_all_its_state
from treefold._ship.caches import recipe_of
from treefold._ship.packages import SCRIPT, is_library_module
from treefold._ship.snapshot import Snapshot

Variables = Iterable[tuple[str, Any]]

_DEEPEST = 4
_MOST_PARTS = 64
_CONTAINERS = (np.ndarray, list, dict, set, bytearray, collections.deque)
_GENERATORS = (np.random.Generator, np.random.RandomState, np.random.BitGenerator, random.Random)
_PICKLING_HOOKS = ("__getstate__", "__reduce__", "__reduce_ex__")


def parts_of(value: Any) -> list[tuple[str, Any]] | None:
    """What a function or one of the user's plain objects holds. An attribute's name begins with a dot."""
    kind = type(value)
    if kind is types.FunctionType:
        return _held_by_function(value)
    if kind is types.MethodType:
        return [(".__func__", value.__func__), ("self", value.__self__)]
    if kind is types.SimpleNamespace or (is_plain_user_class(kind) and shows_all_its_state(value)):  # type: ignore[arg-type]
        return [(f".{name}", part) for name, part in attributes(value).items()]
    if callable(value) and not issubclass(kind, CONSTANTS) and recipe_of(value):
        return [(".__wrapped__", getattr(value, "__wrapped__", None))]
    return None


def label(space: str | int, name: str) -> str:
    return f"{space}.{name}" if isinstance(space, str) and space != SCRIPT else name


def variables_of(spaces: dict[Any, Any], objects: Iterable[Any]) -> Variables:
    """The globals in these namespaces, and the attributes of the classes among these objects."""
    classes = [(each.__name__, vars(each)) for each in objects if issubclass(type(each), type)]
    for space, held in (*spaces.items(), *classes):
        yield from ((label(space, k), value) for k, value in list(held.items()) if not k.startswith(("__", "_abc_")))


@functools.lru_cache(maxsize=1024)
def is_plain_user_class(kind: type) -> bool:
    is_users = not is_library_module(kind.__module__) and not issubclass(kind, (*CONSTANTS, *_CONTAINERS, tuple))
    return is_users and all(getattr(kind, h) is getattr(object, h) for h in _PICKLING_HOOKS)


def _held_by_function(function: types.FunctionType) -> list[tuple[str, Any]]:
    code = function.__code__
    held = list(
        zip(reversed(code.co_varnames[: code.co_argcount]), reversed(function.__defaults__ or ()), strict=False)
    )
    held += (function.__kwdefaults__ or {}).items()
    held += [(f".{name}", part) for name, part in vars(function).items()]
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # it has no value yet
            held.append((name, cell.cell_contents))
    return held


def leaves(name: str, value: Any, exempt: Collection[int], above: tuple[int, ...] = ()) -> Iterator[tuple[str, Any]]:
    if id(value) in exempt or id(value) in above:
        return
    parts = None if type(value) in ATOMS else parts_of(value)
    if parts is None or len(parts) > _MOST_PARTS or len(above) > _DEEPEST:
        yield name, value
        return
    # What a library's decorator keeps for itself, such as a cache, is not the user's state.
    is_decorator = type(value) is types.FunctionType and is_library_module(value.__globals__.get("__name__"))
    for step, part in parts:
        if (
            not is_decorator
            or step == ".__wrapped__"
            or (type(part) is types.FunctionType and not step.startswith("."))
        ):
            yield from leaves(name + step if step[0] == "." else step, part, exempt, (*above, id(value)))


class Mark(NamedTuple):
    """It differs whenever its variable does."""

    content: object
    is_container: bool
    is_a_generator: bool


def take_marks(variables: Variables, exempt: Sequence[Any] = ()) -> dict[str, Mark]:
    """By name. `exempt` objects are left out."""
    marks: dict[str, Mark] = {}
    for name, value in (leaf for each in variables for leaf in leaves(*each, set(map(id, exempt)))):
        kind = type(value)
        content = (
            repr(value)
            if kind in (str, int, float) or issubclass(kind, CONSTANTS)
            else Snapshot(value, exempt).digest()
        )
        is_a_generator = issubclass(kind, _GENERATORS) or kind is getattr(sys.modules.get("torch"), "Generator", None)
        # Two functions may each have a variable of one name.
        marks[name] = Mark(hash((content, marks.get(name))), issubclass(kind, (*_CONTAINERS, Iterator)), is_a_generator)
    return marks


def quoted(names: Iterable[str]) -> str:
    return ", ".join(name if " " in name else f"`{name}`" for name in list(names)[:5])
