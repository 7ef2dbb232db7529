"""The state that a job's code holds, under the names that a user would give it, and whether it has changed."""

import collections
import contextlib
import functools
import itertools
import operator
import random
import sys
import threading
import types
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._libraries.torch import is_torch_generator
from treefold._python.containers import attributes
from treefold._python.frames import add_to_recursion_limit
from treefold._python.listing import in_a_list
from treefold._python.objects import ATOMS, CONSTANTS, shows_all_its_state, walk
from treefold._shipping.pack.bundles import arrays_in
from treefold._shipping.pack.caches import recipe_of
from treefold._shipping.pack.lazy_fields import (
    PICKLING_HOOKS,
    LazyFields,
    held_for_the_user,
    is_a_librarys_decorator,
)
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.snapshot import Snapshot, WithoutLazyFields, digest_of
from treefold._values.arrays import Array

Variables = Iterable[tuple[str, Any]]
_Digests = Callable[[list[Array]], list[bytes]]

_DEEPEST = 4
_MOST_PARTS = 64
_FRAMES_OF_A_READ = 3 if sys.version_info >= (3, 12) else 4
"""What `Telling` and its reader add to the stack. Python 3.11 also counts the call of an object."""
_CONTAINERS = (np.ndarray, list, dict, set, bytearray, collections.deque)
_GENERATORS = (np.random.Generator, np.random.RandomState, np.random.BitGenerator, random.Random)


class Telling:
    """A worker puts it in the place of a lazy property's `__get__`. It counts as the function that it stands for."""

    def __init__(self, get: Any, read: Callable[[Any, Callable[[], Any]], Any]) -> None:
        """`read` is given the property's object, and what computes its value."""
        self.__wrapped__, self._read = get, read

    def __get__(self, descriptor: Any, kind: Any = None) -> Any:
        return self if descriptor is None else functools.partial(self, descriptor)

    def __call__(self, descriptor: Any, owner: Any, *rest: Any, **keywords: Any) -> Any:
        add_to_recursion_limit(_FRAMES_OF_A_READ)
        try:
            return self._read(owner, functools.partial(self.__wrapped__, descriptor, owner, *rest, **keywords))
        finally:
            add_to_recursion_limit(-_FRAMES_OF_A_READ)

    def __reduce__(self) -> Any:
        return operator.getitem, ([self.__wrapped__], 0)


def named_parts(value: Any, lazy: LazyFields | None = None) -> list[tuple[str, Any]] | None:
    """What a function or one of the user's plain objects holds. An attribute's name begins with a dot."""
    kind = type(value)
    if kind is types.FunctionType:
        return _held_by_function(value)
    if kind is types.MethodType:
        return [(".__func__", value.__func__), ("self", value.__self__)]
    if kind is functools.partial:
        return [
            (".func", value.func),
            *((f".args[{k}]", each) for k, each in enumerate(value.args)),
            *value.keywords.items(),
        ]
    if kind in (staticmethod, classmethod):
        return [(".__func__", value.__func__)]
    if kind is threading.local:
        return [(f".{name}", part) for name, part in vars(value).items()]
    if kind is types.SimpleNamespace or (is_plain_user_class(kind) and shows_all_its_state(value)):  # type: ignore[arg-type]
        fields = lazy.without(value, attributes(value)) if lazy else attributes(value)
        return [(f".{name}", part) for name, part in fields.items()]
    if callable(value) and not issubclass(kind, CONSTANTS) and recipe_of(value):
        return [(".__wrapped__", getattr(value, "__wrapped__", None))]
    return None


def extend_name(name: str, step: str) -> str:
    return name + step if step.startswith((".", "[")) else step


@functools.lru_cache(maxsize=1024)
def is_plain_user_class(kind: type) -> bool:
    is_users = not is_library_module(kind.__module__) and not issubclass(kind, (*CONSTANTS, *_CONTAINERS, tuple))
    return is_users and all(getattr(kind, h) is getattr(object, h) for h in PICKLING_HOOKS)


def _held_by_function(function: types.FunctionType) -> list[tuple[str, Any]]:
    code = function.__code__
    held = list(
        zip(reversed(code.co_varnames[: code.co_argcount]), reversed(function.__defaults__ or ()), strict=False)
    )
    held += (function.__kwdefaults__ or {}).items()
    held += [(f".{name}", part) for name, part in vars(function).items()]
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It has no value yet.
            held.append((name, cell.cell_contents))
    return held


def leaves(
    name: str, value: Any, exempt: Collection[int], lazy: LazyFields | None = None, above: tuple[int, ...] = ()
) -> Iterator[tuple[str, Any]]:
    if type(value) is Telling:
        value = value.__wrapped__
    elif type(value) is functools.partial and value.func is in_a_list:  # The user knows nothing of `imap`'s wrapper.
        (value,) = value.args
    if id(value) in exempt or id(value) in above:
        return
    parts = None if type(value) in ATOMS else named_parts(value, lazy)
    if is_a_librarys_decorator(value):
        parts = held_for_the_user(value)
        if lazy:
            lazy.meet(value)
    elif type(value) is types.FunctionType and is_library_module(value.__globals__.get("__name__")):
        parts = [(step, part) for step, part in parts or () if step == ".__wrapped__"]
    if parts is None or len(parts) > _MOST_PARTS or len(above) > _DEEPEST:
        yield name, value
        return
    for step, part in parts:
        yield from leaves(extend_name(name, step), part, exempt, lazy, (*above, id(value)))


def nearest_objects(values: list[Any], most: int) -> Iterator[Any]:
    """So many of the values and what they hold, nearest first. It opens functions, containers and plain objects."""

    def parts_of(value: Any) -> Iterable[Any]:
        if issubclass(type(value), dict):
            return itertools.islice(dict.values(value), most)
        if type(value) in (list, tuple):
            return value[:most]  # type: ignore[no-any-return]
        return (part for _, part in named_parts(value) or ())

    return itertools.islice(walk(values, parts_of, ends=(type, types.ModuleType)), most)


class Mark(NamedTuple):
    """It differs whenever its variable does."""

    content: object
    kind: Any = type(None)
    array_data: object = None
    """Of an object that holds arrays: what differs whenever their data does."""

    def parts(self) -> list["Mark"]:
        """One for each variable that has its name."""
        return self.content if type(self.content) is list and type(self.content[0]) is Mark else [self]


def afresh(value: Any, take: Callable[[], Mark]) -> Mark:
    return take()


def take_marks(
    variables: Variables,
    exempt: Sequence[Any] = (),
    of_array: Callable[[Array], bytes] = digest_of,
    known: Collection[str] = (),
    of_arrays: _Digests = lambda arrays: [*map(digest_of, arrays)],
    lazy: LazyFields | None = None,
    recall: Callable[[Any, Callable[[], Mark]], Mark] = afresh,
) -> dict[str, Mark]:
    """By name. `exempt` objects and the `known` names are left out. `of_arrays` is `of_array` for many.

    `recall` may know a value's mark without taking it.
    """
    marks = collections.defaultdict[str, list[Mark]](list)  # Two functions may each have a variable of one name.
    by_id: dict[int, tuple[Any, Mark]] = {}
    exempt_ids = set(map(id, exempt))
    for root, whole in variables:
        for name, value in leaves(root, whole, exempt_ids, lazy):
            if name not in known and not issubclass(type(value), types.ModuleType):
                if id(value) not in by_id:
                    take = functools.partial(_mark, value, exempt, of_array, of_arrays, lazy)
                    by_id[id(value)] = value, recall(value, take)
                marks[name].append(by_id[id(value)][1])
    return {name: same[0] if len(same) == 1 else same[-1]._replace(content=same) for name, same in marks.items()}


def changes(before: dict[str, Mark], now: dict[str, Mark]) -> list[str]:
    """The variables that differ."""
    return [name for name in before | now if before.get(name) != now.get(name)]


def quoted(names: Iterable[str]) -> str:
    return ", ".join(name if " " in name else f"`{name}`" for name in list(names)[:5])


def _mark(
    value: Any, exempt: Sequence[Any], of_array: Callable[[Array], bytes], of_arrays: _Digests, lazy: LazyFields | None
) -> Mark:
    kind = type(value)
    if kind in ATOMS or issubclass(kind, CONSTANTS):
        return Mark([value if kind in (str, bytes, int) else str(value)], kind)
    if kind is np.ufunc or (kind is types.BuiltinFunctionType and type(value.__self__) is types.ModuleType):
        return Mark(value.__name__, kind)
    if kind is np.ndarray and not value.dtype.hasobject:
        return Mark((value.shape, value.strides, value.dtype), kind, of_array(value))
    if (held := arrays_in(value)) and not (exempt and {*map(id, exempt)} & {*map(id, held.values)}):
        return Mark([held.keys, held.forms], kind, of_arrays(held.values))
    snapshot = WithoutLazyFields(value, exempt, lazy) if lazy else Snapshot(value, exempt, is_a_mark=True)
    return Mark(snapshot.digest(lambda array: b""), kind, [*map(of_array, snapshot.held_arrays())])


def is_a_generator(kind: type) -> bool:
    return issubclass(kind, _GENERATORS) or is_torch_generator(kind)
