"""The user's globals and class attributes as they were at `submit`, whose caller goes on and may change them."""

import contextlib
import functools
import re
import sys
import types
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any

from treefold._errors import InputChanged
from treefold._libraries.table import row_of
from treefold._python.containers import attributes as attributes_of
from treefold._python.mentions import mentions, names_in
from treefold._python.objects import is_immutable, is_larger, referents, walk
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.cache_entries import entries_of
from treefold._shipping.pack.caches import CACHE, recipe_of
from treefold._shipping.pack.identity import Space, globals_of
from treefold._shipping.pack.left_behind import stand_in
from treefold._shipping.pack.modules import catalogue
from treefold._shipping.pack.packages import SCRIPT, is_library_module, is_user_module
from treefold._shipping.pack.pickling import DeferredCall
from treefold._shipping.pack.reach import Owner, Reach, label
from treefold._shipping.pack.snapshot import Frozen, Snapshot

LARGEST_UNNAMED_BYTES = 4 * LARGE_BYTES
"""A larger global is not copied for `submit`, nor sent for a look at all of a module."""
_ABSENT: Any = object()
_HOLD_DATA = (types.FunctionType, types.MethodType, functools.partial)
_MOST_LOOKED_AT = 64
_IMPORT_BY_NAME = ("import_module", "__import__", "modules")
_LOADS_OBJECTS = re.compile(
    r"(?i)load|pickle|shel[fv]|dill|diskcache|joblib|sqlitedict|zodb|yaml|multiprocessing"
    r"|^(getattr|globals|eval|exec|locate|resolve_name|instantiate|__subclasses__|recv)$"
)
"""Without these a job is not expected to meet a module beyond its reach. If it does, that one's data is refused."""


class GlobalsAtSubmit:
    """Those that have travelled have only a digest. The others are copied, since a worker may ask for them later."""

    def __init__(self, reach: Reach, scratch: Sequence[Any], of_op: Callable[[], Collection[tuple[Owner, str]]]):
        """`of_op` gives those that `op` and the job's classes name, which have a digest however large they are."""
        self._scratch, self._sent, self._of_op = scratch, set(reach.sent), functools.cache(of_op)
        self._bound: dict[Owner, dict[str, Any]] = {}
        self._copies: dict[tuple[Owner, str], Frozen | DeferredCall] = {}
        self._digests: dict[tuple[Owner, str], bytes] = {}
        self._entries: dict[Any, Frozen | DeferredCall] = {}
        self._lent: dict[tuple[Owner, str], Frozen] = {}
        """Unchanged ones that have been given as themselves, so that they are still what other objects hold."""
        spaces = own_spaces() | {space: held for space, held in reach.spaces.items() if not is_library_module(space)}
        self._spaces, classes = spaces, dict(reach.classes)
        own_classes: dict[Space, list[type]] = {}
        for space, held in spaces.items():
            values = self._bound.setdefault(space, dict(held)).values()
            own_classes[space] = [each for each in values if issubclass(type(each), type) and each.__module__ == space]
            self._bound |= {kind: dict(vars(kind)) for kind in own_classes[space]}
        imports_unseen_code = not (reach.names.isdisjoint(_IMPORT_BY_NAME) and all(map(_is_known, reach.modules)))
        used = (each for each in reach.modules if not each.startswith("cloudpickle"))  # Our own pickles name that.
        may_meet_any = imports_unseen_code or any(map(_LOADS_OBJECTS.search, {*reach.names, *used}))
        met = [space for space in spaces if may_meet_any or space in reach.spaces]
        code = {space: _names_of(space, self._bound[space], own_classes[space]) for space in met}
        named = reach.names.union(*code.values())
        for space, names in code.items():
            searches = reach.names | names if space in reach.spaces else names
            is_searched = space in reach.as_objects or not searches.isdisjoint(("globals", "eval", "exec"))
            if is_searched or (imports_unseen_code and space != SCRIPT):
                self._keep(space, self._bound[space])
            else:
                sent = {name for owner, name in self._sent if owner == space}
                self._keep(space, (self._bound[space].keys() & (names if space == SCRIPT else named)) | sent)
            classes |= dict.fromkeys(own_classes[space])
        for kind in classes:
            self._bound[kind] = dict(vars(kind))
            self._keep(kind, self._bound[kind])
        del self._of_op

    def _keep(self, owner: Owner, names: Collection[str]) -> None:
        for name in names:
            if type(cache := self._bound[owner].get(name)) is CACHE and (owner, name) not in self._sent:
                is_large = is_larger(entries := entries_of(cache), LARGEST_UNNAMED_BYTES)
                self._entries[cache] = (
                    left_out(owner, name, entries) if is_large else Frozen(entries, Snapshot(entries))
                )
            if str(name).startswith("__") or not _may_change(value := self._bound[owner].get(name)):
                continue
            if (key := (owner, name)) in self._sent:
                if not is_larger(value, LARGEST_UNNAMED_BYTES) or key in self._of_op():
                    self._digests[key] = self._digest(value)
            elif _is_the_drivers(value):
                self._copies[key] = left_out(owner, name, value, is_large=False)
            elif is_larger(value, LARGEST_UNNAMED_BYTES):
                self._copies[key] = left_out(owner, name, value)
            else:
                with contextlib.suppress(SystemExit):  # A global that the job may never use must not end the program.
                    held = Snapshot(value)
                    is_large = sum(each.nbytes for each in held.plain_arrays()) > LARGEST_UNNAMED_BYTES  # in a closure
                    self._copies[key] = left_out(owner, name, value) if is_large else Frozen(value, held)

    def _digest(self, value: Any) -> bytes:
        return Snapshot(value, self._scratch, is_a_mark=True).digest()

    def read(self, owner: Owner, live: Any) -> Any:
        """See `Reach.read`."""
        if owner in self._entries:
            return entries() if isinstance(entries := self._entries[owner], Frozen) else entries
        return _View(self._bound[owner], functools.partial(self._value, owner)) if owner in self._bound else live

    def _value(self, owner: Owner, name: str) -> Any:
        value, key = self._bound[owner][name], (owner, name)
        if (copy := self._copies.get(key)) is None:
            is_known = key in self._sent or str(name).startswith("__") or not _may_change(value)
            return value if is_known else left_out(owner, name, value, is_large=False)
        if not isinstance(copy, Frozen):
            return copy
        if (value := copy()) is copy.value:
            self._lent[owner, name] = copy
        return value

    def check_loans(self) -> None:
        """After pickling what `read` gave."""
        while self._lent:
            (owner, name), copy = self._lent.popitem()
            if not copy.is_unchanged():
                raise InputChanged(f"`{label(owner, name)}` changed just as a submitted job fetched it. Name it in fn.")

    def owners_near(self, code: types.CodeType, namespace: dict[str, Any], arguments: list[Any]) -> set[Owner]:
        """Those whose attributes that code may read: the modules and classes near what it names or is given."""
        facts, owners = mentions(code, False), set[Owner]()
        imported = map(sys.modules.get, facts.absolute_imports(namespace.get("__package__")) | facts.names)
        given = [*map(namespace.get, facts.globals), *arguments]
        near = walk(given, lambda each: referents(each)[:_MOST_LOOKED_AT], most=4 * _MOST_LOOKED_AT)
        held = (part for each in near for part in referents(each)[:_MOST_LOOKED_AT])
        pending: list[Any] = [*given, *held, *(imported if facts.imports else ())]
        while pending:
            if issubclass(type(each := pending.pop()), types.ModuleType):
                if (space := globals_of(each).get("__name__")) in self._bound and space not in owners:
                    owners.add(space)
                    pending += map(globals_of(each).get, facts.names)
            else:
                owners.update((each if issubclass(type(each), type) else type(each)).__mro__)
        return owners

    def changed(
        self, code: types.CodeType, namespace: dict[str, Any], owners: set[Owner]
    ) -> Iterator[tuple[Owner, str]]:
        """What that code may read, and is not as it was. A copy of a function has globals of its own."""
        facts = mentions(code, False)
        attributes = (facts.names | facts.strings | {code.co_name}).difference(facts.globals)
        for owner, bound in self._bound.items():
            live = vars(owner) if isinstance(owner, type) else self._spaces[owner]
            names = attributes & bound.keys() if owner in owners else set()
            if live is namespace:
                names |= {*facts.globals}
            yield from ((owner, name) for name in names if self._differs(owner, name, live.get(name, _ABSENT)))

    def _differs(self, owner: Owner, name: str, now: Any) -> bool:
        key, then = (owner, name), self._bound[owner].get(name, _ABSENT)
        if key in self._digests:
            return self._digest(now) != self._digests[key]
        if isinstance(copy := self._copies.get(key), Frozen) and not any(then is each for each in self._scratch):
            return now is not then or not copy.is_unchanged()
        return now is not then and not (is_immutable(then) and self._digest(now) == self._digest(then))


class _View(Mapping[str, Any]):
    def __init__(self, names: Collection[str], get: Callable[[str], Any]) -> None:
        self._names, self._get = names, get

    def __getitem__(self, name: str) -> Any:
        return self._get(name)

    def __contains__(self, name: object) -> bool:
        return name in self._names

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _is_the_drivers(value: Any) -> bool:
    """A cluster, a job or a collection of them. None can travel, and each leads to thousands of objects."""
    parts = value.values() if type(value) is dict else value if type(value) is list else [value]
    return bool(parts) and all(str(type(each).__module__).startswith("treefold._driver.") for each in parts)


def _may_change(value: Any) -> bool:
    """Code counts only for the data that it holds."""
    kind = type(value)
    if kind is types.FunctionType:
        has_data = value.__closure__ or vars(value) or value.__kwdefaults__ or not is_immutable(value.__defaults__)
        return bool(has_data) and not is_library_module(value.__globals__.get("__name__"))
    if is_immutable(value) or any(each.__name__ in row_of(each.__module__).fixed_classes for each in kind.__mro__):
        return False
    if kind in _HOLD_DATA or not (callable(value) or hasattr(kind, "__get__")):
        return kind.__module__ not in ("typing", "_abc", "__future__")
    return not recipe_of(value) and (not is_library_module(kind.__module__) or _is_callable_data(value))


def _is_callable_data(value: Any) -> bool:
    """As a spline or a layer is, and a library's wrapped function or its own global is not."""
    kind, held = type(value), attributes_of(value)
    if _is_descriptor(value) or kind.__module__ == "typing" or not held or held.keys() & {"__name__", "__wrapped__"}:
        return False
    home = sys.modules.get(kind.__module__)
    return home is None or all(value is not each for each in [*globals_of(home).values()])


def _is_known(module: str) -> bool:
    """False for a module of the user's that only workers import. What it names has not been looked at."""
    return module in sys.modules or not catalogue.has(module)


_known_names: dict[Space, tuple[int, frozenset[str]]] = {}


def _names_of(space: Space, held: dict[str, Any], classes: list[type]) -> frozenset[str]:
    """Code that a worker fetches later names no other global. A module is searched again once one is bound anew."""
    if space == SCRIPT or isinstance(space, int):
        return _named_by_functions(held, classes)
    version = hash(tuple(map(id, held.values())))
    if _known_names.get(space, (None,))[0] != version:
        _known_names[space] = version, _named_by_functions(held, classes)
    return _known_names[space][1]


def _named_by_functions(held: dict[str, Any], classes: list[type]) -> frozenset[str]:
    members = [*held.values(), *(each for kind in classes for each in vars(kind).values())]
    code = [each for each in members if not issubclass(type(each), type) and (callable(each) or _is_descriptor(each))]

    def parts_of(each: Any) -> list[Any]:
        if type(each) is types.FunctionType:
            return [*(each.__closure__ or ()), *vars(each).values()]
        return referents(each)[:_MOST_LOOKED_AT]

    near = (
        part for each in code for part in walk([each], parts_of, ends=(type, types.ModuleType), most=_MOST_LOOKED_AT)
    )
    functions = (
        each
        for each in near
        if type(each) is types.FunctionType and each.__globals__.get("__name__") == held.get("__name__")
    )
    return frozenset(name for each in functions for name in names_in(each.__code__))


def _is_descriptor(value: Any) -> bool:
    return hasattr(type(value), "__get__")


def left_out(owner: Owner, name: str, value: Any, *, is_large: bool = True) -> DeferredCall:
    """What a worker gets in the place of a global, and raises if it is used."""
    why = "is large and no code that fn reaches names it" if is_large else "is named by no code that fn reaches"
    return stand_in(f"`{label(owner, name)}` {why}, so it did not travel. Name it in fn.", value)


def own_spaces() -> dict[Space, dict[str, Any]]:
    modules = ((name, sys.modules.get(name)) for name in _own_modules(tuple(sys.modules)))
    return {name: globals_of(module) for name, module in modules if module is not None}


@functools.lru_cache(maxsize=1)
def _own_modules(loaded: tuple[str, ...]) -> list[str]:
    return [SCRIPT, *filter(is_user_module, loaded)]
