"""Makes an item what it was when it was drawn. Only the parts that the iterator has changed become copies."""

import functools
import struct
import types
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from treefold._python.objects import ATOMS, CONSTANTS, referents, walk
from treefold._python.references import other_references
from treefold._shipping.call.common import objects_in
from treefold._shipping.pack.arrays import LARGE_BYTES
from treefold._shipping.pack.snapshot import Snapshot
from treefold._values.arrays import Array
from treefold._values.sameness import are_same

Store = Callable[[Array], Callable[[], Array]]


class Whole(Snapshot):
    """What is rebuilt from it can be sent in the value's place."""

    carries_lost_fields = True


class Saved:
    """An item as it was drawn, and the caller's objects that it held then."""

    def __init__(self, item: Any, snapshot: Snapshot, trusted: Sequence[Any], digest: bytes, store: Store) -> None:
        self.trusted, self.digest = trusted, digest
        self.nbytes = snapshot.stream_bytes + sum(each.nbytes for each in snapshot.held_arrays())
        snapshot, self.rebuild = _save(item, snapshot, trusted, store)
        self._parts = {place: part for place, part in snapshot.memo.copy().values() if _may_be_kept(part)}
        """By their places in the pickle."""

    def drop_temporaries(self) -> None:
        """Call it once the snapshot has gone."""
        count = 0
        while count != (count := len(self._parts)):  # An object comes after its arguments.
            for place in sorted(self._parts):
                if not other_references(self._parts, place):
                    del self._parts[place]

    def let_go_if(self, items: list[Any], index: int, is_private: Callable[[], bool]) -> bool:
        """`is_private` is asked while nothing here holds a part of the item. If it says so, nothing will."""
        inside = objects_in([items[index]]).keys() & map(id, self._parts.values())
        ids = {place: id(part) for place, part in self._parts.items() if id(part) in inside}
        self._parts = {place: part for place, part in self._parts.items() if place not in ids}
        if is_private():
            return True
        parts = objects_in([items[index]])
        self._parts |= {place: parts[key] for place, key in ids.items()}
        return False

    def holds_any(self, ids: dict[int, Any]) -> bool:
        return not ids.keys().isdisjoint(map(id, self._parts.values()))

    def changed_parts(self) -> list[Any]:
        return self.load().changed_parts() if self._parts else []

    def load(self) -> "Rebuilt":
        copy = self.rebuild(memo := dict[int, Any]())
        pairs = ((memo[place], part) for place, part in self._parts.items() if place in memo)
        return Rebuilt(copy, {id(each): (each, part) for each, part in pairs if each is not part})


class Rebuilt:
    def __init__(self, copy: Any, twins: dict[int, tuple[Any, Any]]) -> None:
        """`twins` are the parts of the copy, by id, each with the caller's object."""
        self._copy, self._twins = copy, twins

    def changed_parts(self) -> list[Any]:
        """The caller's objects that are no longer what they were."""
        changed = []

        def is_same(copy: Any, live: Any) -> bool:
            if not (answer := are_same(copy, live)):
                changed.append(live)
            return answer

        self._outermost(is_same)
        return changed

    def item(self, is_intact: Callable[[Any], bool]) -> Any:
        """With those of the caller's objects that are intact."""
        if not (kept := self._outermost(lambda _, live: is_intact(live))):
            return self._copy
        copies, lives = zip(*kept, strict=True)
        _, rebuild = _save(self._copy, Whole(self._copy, copies), copies, lambda array: lambda: array)
        return rebuild(primed=lives)

    def _outermost(self, is_wanted: Callable[[Any, Any], bool]) -> list[tuple[Any, Any]]:
        found = []

        def parts_of(copy: Any) -> Any:
            if (pair := self._twins.get(id(copy))) and is_wanted(*pair):
                found.append(pair)
            elif type(copy) is types.FunctionType:
                return [copy.__closure__, copy.__defaults__, copy.__kwdefaults__, vars(copy)] if pair else ()
            elif not issubclass(type(copy), CONSTANTS):
                return referents(copy)
            return ()

        for _ in walk([self._copy], parts_of, ends=()):
            pass
        return found


def restorers(
    saved: dict[int, Saved], changed: set[int], refuse: Callable[[list[Any]], None]
) -> dict[int, Callable[[], Any]]:
    """By index, what gives an item as it was. `refuse` is shown the parts of each that have changed, and may raise."""
    refilled, intact = dict[int, Any](), dict[int, Any]()
    for index in sorted(changed):
        refuse(parts := saved[index].changed_parts())
        refilled |= {id(part): part for part in parts}

    def is_intact(live: Any) -> bool:
        """Whether nothing that it reaches is replaced by a copy."""
        reached = {id(each): each for each in walk([live], lambda part: () if id(part) in intact else referents(part))}
        if answer := id(live) not in refilled and refilled.keys().isdisjoint(reached):
            intact.update(reached)
        return answer

    def restore(each: Saved) -> Any:
        return each.load().item(is_intact)

    # Two fillings may be equal. Those items would share one object, and the second would see `fn`'s change.
    due = (index for index, each in saved.items() if index in changed or each.holds_any(refilled))
    return {index: functools.partial(restore, saved[index]) for index in due}


def is_drawn_from(parts: list[Any]) -> Any:
    """An iterator among them, or None. A group of `groupby` is the same however much of the others was read."""
    iterators = [part for part in parts if isinstance(part, Iterator)]
    return next(iter(iterators), None) if all(type(each).__name__ != "_grouper" for each in iterators) else None


def _may_be_kept(part: Any) -> bool:
    """A large array is left to the spool, which knows its versions."""
    if (kind := type(part)) is np.ndarray:
        return bool(part.nbytes < LARGE_BYTES)
    if kind is types.FunctionType:
        return not str(part.__module__).startswith("treefold.")
    return not (kind in ATOMS or kind is tuple or issubclass(kind, CONSTANTS))


def _save(value: Any, snapshot: Snapshot, primed: Sequence[Any], store: Store) -> tuple[Snapshot, Any]:
    """The snapshot that was saved, and what rebuilds the value. A NaN equals only itself, and so stays itself."""
    nans: dict[int, float] = {}
    if snapshot.may_hold_a_nan():
        snapshot = type(snapshot)(value, primed, leave_out=functools.partial(_name_a_nan, nans))
    return snapshot, snapshot.save(store, nans)


def _name_a_nan(nans: dict[int, float], obj: Any) -> Any:
    if type(obj) is not float or obj == obj:
        return None
    nans[id(obj)] = obj
    return id(obj), struct.pack("d", obj)
