"""Objects that compare by identity are themselves wherever they have been.

Each has a token: its id in the caller, which keeps it alive. A result names the token and then gives the state, so a
process that has the object uses its own, if that state proves to be the same.
"""

import contextlib
import enum
import itertools
import pickle
import sys
import types
from collections import ChainMap
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from treefold._errors import ImpureFunction
from treefold._libraries.autograd import junction_of
from treefold._libraries.row import Reducer
from treefold._libraries.torch import is_tensor, reduce_to_a_cut
from treefold._python.finalizers import has_users_finalizer, never_finalize
from treefold._python.objects import needs_a_token
from treefold._python.reductions import Reduced, fill, name_of_its_dict
from treefold._shipping.pack.filled_fields import FilledFields, Place
from treefold._shipping.pack.only_read import OnlyRead
from treefold._shipping.pack.packages import SCRIPT, is_importable, is_library_module, is_user_module, top_of
from treefold._shipping.pack.pickling import (
    NEXT_BUFFER,
    DeferredCall,
    Loader,
    Pickler,
    complete_classes,
    copy_of_globals,
    dump,
    receive,
)
from treefold._values.arrays import Array, Index, memory_order, reduce_tiny, usable_array_over
from treefold._values.ownership import Origins, Ownership, Token
from treefold._values.sameness import are_same, have_same_parts
from treefold._values.sharing import Sharing
from treefold._values.views import Views

Space = str | int
"""A namespace of globals: a module's name, or the token of one that cannot be imported."""

_NUMBER_BYTES = 21
"""A float's pickle. It has no room to name a function of ours, or a NaN."""
_OWN_PICKLING = frozenset({"__reduce__", "__reduce_ex__", "__setstate__", "__getnewargs__", "__getnewargs_ex__"})
_MANY_ARRAYS = 16
"""After this many, a result's tiny arrays go inside the pickle, which is several times quicker for each."""


def module_space(namespace: dict[str, Any]) -> str | None:
    """The name under which another process finds these globals."""
    if namespace is globals_of(sys.modules[SCRIPT]):
        return SCRIPT
    name = namespace.get("__name__")
    is_named = (is_user_module(name) or is_library_module(name)) and globals_of(sys.modules[name or ""]) is namespace
    return name if is_named else None


def globals_of(module: Any) -> dict[str, Any]:
    """Unlike `vars`, this does not make a worker fetch those that have not come."""
    getter = vars(types.ModuleType)["__dict__"].__get__
    return getter(module) if issubclass(type(module), types.ModuleType) else vars(module)  # type: ignore[no-any-return]


def _loads_itself(kind: type) -> bool:
    """By other code than Python's, numpy's or ours, none of which opens a file."""
    homes = (top_of(str(each.__module__)) for each in kind.__mro__ if not _OWN_PICKLING.isdisjoint(vars(each)))
    return any(each not in sys.stdlib_module_names and each not in ("treefold", np.__name__) for each in homes)


class _Role(enum.IntEnum):
    """What an object with a token is to the worker that sends it. See `Ownership`."""

    KEY = enum.auto()
    LOAN = enum.auto()
    COPY = enum.auto()


class Originals:
    """One process's objects for a job's tokens. It pickles and loads the job's results."""

    def __init__(self) -> None:
        self.objects: dict[int, Any] = {}
        """Those that came with `fn`, which every worker has."""
        self.local = {}
        self.spaces: dict[Space, dict[str, Any]] = {}
        self.ownership: Ownership | None = None
        """In a worker, where `op` may change what is loaded."""
        self.keys_may_differ: Callable[[], bool] = lambda: False
        """Whether a key that is not what it was is no fault."""
        self.had: Callable[[Any, Reduced], bool] = lambda obj, state: False
        """Whether an object had that state at the call, in a caller that has gone on since."""
        self.before_copying: Callable[[Any, Reduced], None] = lambda obj, state: None
        """It is told of an object that is to arrive as a copy with that state, and may raise."""
        self.trial_of_results: Callable[[], contextlib.AbstractContextManager[None] | None] = lambda: None
        """The guard, if any, under which a result that runs code of its own as it is loaded is loaded here first."""
        self.filled: set[Place] | None = set()
        """The cached values that these objects have gained since the call. None if they may have gained any."""
        self.pinned: Mapping[Any, Any] = {}
        """What a module and a name stood for when persisted values were made. A reload may have changed that."""
        self._tokens = _Tokens()

    @property
    def local(self) -> dict[int, Any]:
        """Those that only some items hold."""
        return self._local

    @local.setter
    def local(self, objects: dict[int, Any]) -> None:
        self._local, self._local_tokens = objects, _Tokens()

    @property
    def origins(self) -> Origins | None:
        """In a worker, what its copies of objects with tokens are copies of."""
        return self.ownership.origins if self.ownership else None

    def dump(self, value: Any) -> tuple[list[Any], list[tuple[Array, Index | None]]]:
        if type(value) in (int, float) and value == value:  # A tiny job would feel the making of a pickler.
            return [pickle.dumps(value)], []
        if self.ownership and self.ownership.leaves_have_sharing and Sharing(value).parts():
            value = DeferredCall(receive, "with_sharing", value)
        pickler = dump(self.pickler, value)
        views, leaves = Views(pickler.met_arrays), pickler.met_leaves * pickler.has_met_a_graph
        if views or leaves:
            pickler = dump(lambda: self.pickler(views).with_leaves(leaves), value)
        if (trial := self.trial_of_results()) and any(map(_loads_itself, pickler.met_kinds)):
            with trial, contextlib.suppress(Exception):  # It keeps its refusal. To dump the copy disarms finalizers.
                dump(self.pickler, self._arrival(pickler.frames, pickler.arrays))
        return pickler.frames, pickler.arrays

    def pickler(self, views: Views | None = None) -> "ResultPickler":
        return ResultPickler(self, views=views)

    def load(self, stream: Any, buffers: list[Any]) -> Any:
        if len(stream) <= _NUMBER_BYTES:
            return pickle.loads(stream, buffers=buffers)
        changed, make_loader = set[int](), _PinningLoader if self.pinned else Loader
        while True:  # What holds a changed object has changed too, which the next round finds.
            arrivals = _Arrivals(self, changed)
            value = make_loader([stream], buffers, arrivals, ChainMap(self.local, self.objects)).load()
            if not (found := arrivals.find_changed()):
                arrivals.adopt()
                return value
            changed |= found

    def send(self, value: Any) -> Any:
        """What would arrive for it."""
        return self._arrival(*self.dump(value))

    def _arrival(self, frames: list[Any], arrays: list[tuple[Array, Index | None]]) -> Any:
        return self.load(b"".join(frames), [bytearray(each.tobytes("A")) for each, _ in arrays])

    def is_lent(self, obj: Any) -> bool:
        """Whether an object with a token travels with its state, and arrives as a copy if that has changed."""
        return bool(self.ownership and id(obj) in self.ownership.loans)

    def token_of(self, obj: Any) -> int | None:
        return self._tokens.of(self.objects).get(id(obj)) or self._local_tokens.of(self.local).get(id(obj))

    def object_of(self, token: int, default: Any) -> Any:
        return self.local.get(token, self.objects.get(token, default))

    def space_of(self, namespace: dict[str, Any]) -> Space | None:
        spaces = (space for space, known in self.spaces.items() if known is namespace)
        return module_space(namespace) or next(spaces, None)

    # What pickles ask for

    def original(self, token: int) -> Any:
        return self.objects[token]

    def with_sharing(self, value: Any) -> Any:
        """It holds something in two places. Its maker says so, and no worker need search the other values."""
        if self.ownership:
            self.ownership.sharings += 1
        return value

    def namespace(self, space: Space) -> dict[str, Any]:
        if space in self.spaces or isinstance(space, int):
            return self.spaces[space]
        return globals_of(sys.modules.get(space) or __import__(space, fromlist=["__name__"]))

    def set_members(self, kind: type, members: dict[str, Any]) -> None:
        """Of a class that was defined in a worker."""
        for name, value in members.items() if kind not in complete_classes else ():
            setattr(kind, name, value)
        complete_classes.add(kind)


class _PinningLoader(Loader):
    def find_class(self, module: str, name: str) -> Any:
        pinned = self._receiver.pinned
        return pinned[module, name] if (module, name) in pinned else super().find_class(module, name)


class _Tokens:
    """A table of objects by token, the other way round. Such a table only grows, or is replaced."""

    def __init__(self) -> None:
        self._objects: dict[int, Any] = {}
        self._count, self._tokens = 0, dict[int, int]()

    def of(self, objects: dict[int, Any]) -> dict[int, int]:
        if objects is not self._objects or len(objects) != self._count:
            self._objects, self._count = objects, len(objects)
            self._tokens = {id(obj): token for token, obj in objects.items()}
        return self._tokens


class _Arrivals:
    """Receives one load of a result. Each mention of a token there has a number, and those are `changed`."""

    def __init__(self, originals: Originals, changed: set[int]) -> None:
        self._originals, self._changed = originals, changed
        self._new: dict[int, Any] = {}
        """By token, those that this process did not have."""
        self._begun: dict[int, tuple[Any, int, _Role]] = {}
        self._sent: dict[int, Reduced] = {}
        """Of each for which this process's own object stands in."""
        self._fills = FilledFields(originals.filled)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._originals, name)

    def original(self, token: int) -> Any:
        known = self._known(token)
        return self._originals.original(token) if known is None else known

    def begin(self, number: int, token: int, role: int, make: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        is_a_copy = number in self._changed or (role == _Role.COPY and self._originals.ownership is not None)
        if not is_a_copy and (obj := self._known(token)) is not None:
            self._sent[number] = Reduced(make, arguments)
        else:
            obj = make(*arguments)
            self._new |= {} if is_a_copy else {token: obj}
        self._begun[number] = obj, token, _Role(role)
        return obj

    def end(self, obj: Any, number: int, *rest: Any) -> None:
        if number in self._sent:
            self._sent[number] = Reduced(*self._sent[number][:2], *rest)
        else:
            fill(obj, *rest)

    def find_changed(self) -> set[int]:
        found, pickler = set[int](), self._sent and ResultPickler(self._originals)
        only_read = OnlyRead(self._originals.objects.values())
        for number, sent in self._sent.items():
            known, _, role = self._begun[number]
            if type(known) is types.FunctionType:
                code, namespace, closure = sent.arguments
                fill(duplicate := types.FunctionType(code, namespace, closure=closure), *sent[2:])
                found |= set() if are_same(known, duplicate) else {number}
            elif not (pickler and (own := pickler.reduction(known)) and have_same_parts(own, sent)):
                if self._originals.had(known, sent) or (own and only_read.explains(known, own, sent)):
                    continue
                may_stand_in = role is _Role.KEY or not self._originals.ownership  # A worker's would seem written to.
                if may_stand_in and own and self._fills.explain(known, own, sent, is_a_key=role is _Role.KEY):
                    continue
                self._originals.before_copying(known, sent)
                if role is not _Role.KEY:
                    found.add(number)
                elif not self._originals.keys_may_differ():
                    raise ImpureFunction(
                        f"fn changed an item's {type(known).__qualname__} and used it as a key. A key comes back as "
                        "your own object, so the change would be lost. Return it in a list, or return the new values. "
                        "If the change is only a memo, list those objects in scratch=."
                    )
        return found

    def adopt(self) -> None:
        self._originals.local.update(self._new)
        origins, ownership = self._originals.origins, self._originals.ownership
        if not ownership:
            self._fills.give()
        for obj, token, role in self._begun.values():
            if origins is not None and obj is not self._known(token):
                origins.note(obj, Token(token))
            elif ownership and role is _Role.LOAN:
                ownership.lend(obj)

    def _known(self, token: int) -> Any:
        tables = self._originals.local, self._new, self._originals.objects
        return next((table[token] for table in tables if token in table), None)


def _end(obj: Any, state: tuple[Any, ...]) -> None:
    receive("end", obj, *state)


def _share_its_dict(obj: Any, state: tuple[str, Any, Any]) -> None:
    """With its class again, unless it was changed."""
    name, own, set_state = state
    fill(obj, own, None, None, set_state)
    if are_same(shared := getattr(type(obj), name, None), vars(obj)):
        object.__setattr__(obj, "__dict__", shared)


class ResultPickler(Pickler):
    def __init__(self, originals: Originals, reduce_first: Reducer | None = None, views: Views | None = None) -> None:
        """`reduce_first` gives None for the objects that it leaves to the usual rules."""
        super().__init__()
        self._originals, self._reduce_first = originals, reduce_first
        self._numbers, self._views = itertools.count(), views
        self.met_arrays: list[Array] = []
        self.met_leaves: list[Any] = []
        self.has_met_a_graph, self.met_kinds = False, set[type]()
        self._junctions: list[DeferredCall] = []

    def with_leaves(self, leaves: list[Any]) -> "ResultPickler":
        """The cuts in the value will lead to these tensors of torch's, which it holds too."""
        self._junctions = [DeferredCall(junction_of, leaves)] if leaves else []
        return self

    def reducer_override(self, obj: Any) -> Any:
        if self._reduce_first and (reduction := self._reduce_first(obj)):
            return reduction
        if type(obj) is np.ndarray and obj.dtype.kind in "fiuc" and obj.size:  # These are common, so they come first.
            return self.reduce_array(obj)
        self.met_kinds.add(type(obj))
        if self._originals.ownership and has_users_finalizer(type(obj)):  # It lives on where it goes.
            never_finalize(obj)
        if is_tensor(obj) and obj.requires_grad:
            if obj.grad_fn is not None:
                self.has_met_a_graph = True
                return reduce_to_a_cut(obj, *self._junctions)
            self.met_leaves.append(obj)
        originals, origins = self._originals, self._originals.origins
        origin = origins.of(obj) if origins else obj
        if not needs_a_token(obj) or type(obj) is DeferredCall:
            return self._reduce_without_a_token(obj, origin)
        if (token := origin.number if type(origin) is Token else originals.token_of(origin)) is None:
            return self._reduce_without_a_token(obj, origin)
        role = _Role.LOAN if originals.is_lent(obj) else _Role.KEY
        role = role if origin is obj else _Role.COPY
        if role is _Role.KEY and token in originals.objects:
            return receive, ("original", token)
        if (parts := self.reduction(obj)) is None:
            return super().reducer_override(obj)
        number = next(self._numbers)
        return receive, ("begin", number, token, int(role), *parts[:2]), (number, *parts[2:]), None, None, _end

    def _reduce_without_a_token(self, obj: Any, origin: Any) -> Any:
        parts = super().reducer_override(obj)
        if type(parts) is tuple and len(parts) == 6 and (name := name_of_its_dict(origin)):
            return *parts[:2], (name, parts[2], parts[5]), *parts[3:5], _share_its_dict
        return parts

    def reduction(self, obj: Any) -> Reduced | None:
        """None for an object that travels by its name."""
        if (parts := super().reducer_override(obj)) is NotImplemented and type(obj) is not types.FunctionType:
            parts = self.dispatch_table[type(obj)](obj) if type(obj) in self.dispatch_table else obj.__reduce_ex__(4)
        return Reduced.of(parts) if type(parts) is tuple else None

    def reduce_array(self, array: Array) -> Any:
        if self._views and (place := self._views.place_of(array)):
            return np.ndarray, place
        self.met_arrays.append(array)
        if len(self.arrays) >= _MANY_ARRAYS and (tiny := reduce_tiny(array)):
            return tiny
        self.arrays.append((array, order := memory_order(array)))
        dtype = array.dtype.char if array.dtype.isbuiltin == 1 else array.dtype
        return usable_array_over, (NEXT_BUFFER, dtype, array.shape, order)

    def reduce_function(self, function: Any, with_hints: bool = True) -> Any:
        return NotImplemented if is_importable(function) else super().reduce_function(function, with_hints)

    def globals_of(self, function: types.FunctionType) -> tuple[Any, Any]:
        if (space := self._originals.space_of(function.__globals__)) is None:
            return copy_of_globals(function, {})
        return DeferredCall(receive, "namespace", space), None

    def nan_token(self, nan: float) -> int | None:
        return self._originals.token_of(nan)
