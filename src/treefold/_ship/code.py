"""Pickles `fn`, `op` and all that they reach. The user's modules and classes go by value, just as a script's do."""

import sys
import threading
import types
from collections.abc import Sequence
from typing import Any, NamedTuple

from treefold._errors import NotSerializable
from treefold._fold.objects import HEAP_TYPE, compares_by_identity, shows_all_its_state
from treefold._ship.arrays import Layout, Region, array_at
from treefold._ship.caches import recipe_of
from treefold._ship.identity import globals_of
from treefold._ship.packages import is_library_module, travels_by_value
from treefold._ship.pickling import STAND_IN, Call, Pickler, by_name, dump, is_library_function, receive, set_attributes
from treefold._ship.reach import Reach, Setting
from treefold._ship.variables import is_plain_user_class, label, leaves
from treefold._values.arrays import Array

_LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock)}
REMEDY = "Open files and connections cannot travel to workers. Pass a path instead, and open it inside fn."


class ItemPickler(Pickler):
    """It notes in `reach` what the items refer to, and leaves that to the job's own parts."""

    def __init__(self, reach: Reach, primed: Sequence[Any] = ()) -> None:
        super().__init__(primed)
        self.reach = reach
        self._needs: dict[types.FunctionType, Any] = {}
        self.noted: dict[int, Any] = {}
        """The objects here that compare by identity, by token."""

    def write(self, value: Any) -> None:
        self.dump(value)
        self.dump(self.noted.copy())

    def reducer_override(self, obj: Any) -> Any:
        if id(obj) in self.reach.originals:
            return receive, ("original", id(obj))
        if isinstance(module := getattr(obj, "__module__", None) if callable(obj) else None, str):
            self.reach.modules.add(module)
        return super().reducer_override(obj)

    def reduce_array(self, array: Array) -> Any:
        self.arrays.append((array, ()))
        return array_at, (STAND_IN, array.dtype, array.shape, array.flags.writeable)

    def reduce_function(self, function: Any, with_hints: bool = True) -> Any:
        if not is_library_function(function) and function.__name__ != "__annotate__":
            self.noted[id(function)] = function
        return super().reduce_function(function)

    def globals_of(self, function: types.FunctionType) -> tuple[Any, Any]:
        space, settings = self.reach.add_code(function)
        # One whose closure holds itself is reduced twice, and pickle keeps only the second state.
        needs = self._needs.setdefault(function, self.with_function(settings))
        return Call(receive, "namespace", space, travels_by_value(space)), needs

    def with_function(self, settings: list[Setting]) -> Any:
        self.reach.pending += settings

    def reduce_class(self, kind: type) -> Any:
        is_users = kind.__flags__ & HEAP_TYPE and travels_by_value(kind.__module__)
        return self.reduce_class_by_value(kind) if is_users else super().reduce_class(kind)

    def reduce_class_by_value(self, kind: type) -> Any:
        self.reach.pending.append((None, "", kind))
        return receive, ("original", id(kind))

    def reduce_object(self, obj: Any) -> Any:
        if issubclass(type(obj), types.ModuleType):
            space = self.reach.add_space(globals_of(obj), as_object=True)
            return receive, ("module", space, travels_by_value(space))
        if type(obj) in _LOCKS:
            return _LOCKS[type(obj)], ()
        if (reduction := super().reduce_object(obj)) is NotImplemented:
            if callable(obj) and (recipe := recipe_of(obj)):
                reduction = recipe
            elif _would_not_load(obj):
                reduction = object.__new__, (type(obj),), vars(obj), None, None, set_attributes
        if compares_by_identity(obj):
            self.noted[id(obj)] = obj
        return reduction

    def nan_token(self, nan: float) -> int:
        self.noted[id(nan)] = nan
        return id(nan)


class _PartPickler(ItemPickler):
    def __init__(self, reach: Reach, is_careful: bool) -> None:
        """If it is careful, it tries each global by itself, and a worker does without those that cannot travel."""
        super().__init__(reach)
        self._is_careful = is_careful

    def write(self, roots: dict[str, Any]) -> None:
        self.dump(roots)
        while batch := self.reach.take_pending():
            self.dump([self.with_function(batch, is_needed=False)])
        self.dump(self.noted.copy())

    def with_function(self, settings: list[Setting], is_needed: bool = True) -> Any:
        portable = (_portable(each, is_needed=is_needed) for each in settings)
        return Call(receive, "assign", list(portable) if self._is_careful else settings)

    def reduce_class_by_value(self, kind: type) -> Any:
        self.noted[id(kind)], self.reach.classes[kind] = kind, None
        make, (*arguments, _, extra), *rest = Pickler.reduce_class_by_value(self, kind)
        return make, (*arguments, None, extra), *rest  # with no id to be found by, each load makes a new class


class Part(NamedTuple):
    frames: list[Any]
    layout: Layout


class Shipment:
    def __init__(self) -> None:
        self.reach = Reach()
        self.regions: list[Region] = []
        """Those of all parts, by address, and numbered through the parts."""
        self._region_count = 0

    def add(self, roots: dict[str, Any]) -> Part:
        """Pickle `roots`, and all that is in reach and unsent."""
        try:
            pickler = dump(lambda: _PartPickler(self.reach.copy(), False), roots)
        except Exception:
            try:
                pickler = dump(lambda: _PartPickler(self.reach.copy(), True), roots)
            except NotSerializable:
                raise
            except Exception as error:
                parts = ((root, *each) for root, value in roots.items() for each in leaves(root, value, ()))
                user, name = next((each[:2] for each in parts if failure(each[2])), ("fn", "fn"))
                raise NotSerializable(f"{user} uses `{name}`, which cannot be pickled: {error}. {REMEDY}") from error
        self.reach = pickler.reach
        self.reach.originals |= pickler.noted
        layout = Layout(pickler.arrays, self.regions)
        moved = (each._replace(place=(self._region_count + each.place[0], each.place[1])) for each in layout.regions)
        self.regions = sorted([*self.regions, *moved], key=lambda each: each.start)
        self._region_count += len(layout.sizes)
        return Part(pickler.frames, layout)


def failure(value: Any) -> str:
    """Why `value` cannot be pickled, or "" if it can. Classes and functions' globals do not count."""
    try:
        ItemPickler(Reach()).dump(value)
    except Exception as error:
        return str(error) or type(error).__name__
    return ""


def _portable(setting: Setting, *, is_needed: bool) -> Setting:
    space, name, value = setting
    if space is None or not (reason := failure(value)):
        return setting
    for module in filter(is_library_module, list(sys.modules)):
        for key in [key for key, each in globals_of(sys.modules[module]).items() if each is value]:
            return space, name, Call(by_name, module, key)
    if is_needed:
        raise NotSerializable(f"fn uses `{label(space, name)}`, which cannot be pickled: {reason}. {REMEDY}")
    return None, name, None


def _would_not_load(obj: Any) -> bool:
    """It is pickled by name, its `__getattr__` recurses while it is empty, or its `__new__` needs arguments."""
    kind: Any = type(obj)
    if not (shows_all_its_state(obj) and hasattr(obj, "__dict__")) or is_library_module(getattr(obj, "__module__", "")):
        return False
    if type(kind.__reduce__) is types.FunctionType:
        return type(obj.__reduce__()) is str
    has_hooks = hasattr(kind, "__getattr__") or type(kind.__new__) is types.FunctionType
    is_plain = has_hooks and is_plain_user_class(kind)
    return is_plain and not any(hasattr(kind, hook) for hook in ("__setstate__", "__getnewargs__", "__slots__"))
