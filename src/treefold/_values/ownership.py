"""Makes a value private, so that neither the next `fn` call nor an in-place `op` can change something else.

Reference counts prove that a fresh value is private already; only what may be shared is copied.

A copy of an object that compares by identity would be another value. So such an object is not copied if it is a key, or
if it holds only immutable attributes. In the second case it is *lent*: its attributes are saved, in case it changes.
"""

import collections
import copy
import functools
import operator
import types
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from treefold._errors import NotSerializable
from treefold._libraries.autograd import cut, junction_of
from treefold._libraries.data_frames import is_a_plain_table
from treefold._libraries.torch import (
    has_a_graph,
    is_a_leaf,
    is_tensor,
    is_torchs,
    memory_of_tensor,
    plain_copy,
    tensor_over,
)
from treefold._python.containers import attributes
from treefold._python.objects import (
    ATOMS,
    CONSTANTS,
    compares_by_identity,
    is_immutable,
    needs_a_token,
    reachable,
    referents,
    shows_all_its_state,
    walk,
)
from treefold._python.reductions import name_of_its_dict
from treefold._python.references import is_private, is_private_attribute, other_references
from treefold._values.add import add
from treefold._values.arrays import owns_its_memory
from treefold._values.copying import Memo, TreeMemo, deep_copy
from treefold._values.elementwise import elementwise
from treefold._values.sameness import are_same
from treefold._values.sharing import ANY_WIDTH, Sharing
from treefold._values.trees import TreeProver
from treefold._values.views import Views
from treefold._values.window import Window

_COLLECTIONS = {tuple, list, dict, collections.Counter}
_DEEPEST = 32


class Token(NamedTuple):
    """The origin of a copy that has come from another worker."""

    number: int


class Origins:
    """For each copy of an object that compares by identity, that object or its token."""

    def __init__(self) -> None:
        self._origins: dict[int, tuple[Callable[[], Any], Any]] = {}
        self._held: dict[int, Any] = {}
        """The copies that allow no weak reference."""
        self._sweep_at = 0
        self.kinds = frozenset[type]()
        """Of all the copies that there have been."""

    def __bool__(self) -> bool:
        return bool(self._origins)

    def of(self, duplicate: Any) -> Any:
        """Itself, if it is no copy."""
        found = self._origins.get(id(duplicate))
        return found[1] if found and found[0]() is duplicate else duplicate

    def note(self, duplicate: Any, origin: Any) -> None:
        key, origins = id(duplicate), self._origins
        if type(duplicate) not in self.kinds:
            self.kinds |= {type(duplicate)}
        try:
            origins[key] = weakref.ref(duplicate, lambda _: origins.pop(key, None)), origin
        except TypeError:
            if len(self._held) > self._sweep_at:
                for unused in [each for each in self._held if not other_references(self._held, each)]:
                    del self._held[unused], origins[unused]
                self._sweep_at = 2 * len(self._held)
            self._held[key], origins[key] = duplicate, (functools.partial(self._held.get, key), origin)

    def pairs(self) -> list[tuple[Any, Any]]:
        return [(duplicate(), origin) for duplicate, origin in [*self._origins.values()]]


class Ownership:
    def __init__(self, op: Any = None, *, keeps_keys: bool = True, copies_closures: bool = False) -> None:
        self._keeps_keys, self._copies_closures = keeps_keys, copies_closures
        self._memo = TreeMemo if op is add or type(op) is elementwise else Memo
        self._keeps_views = _may_write_through_views(op)
        self._is_a_tree = TreeProver().proves
        self.sharings = 0
        """It rises whenever a value that holds something in two places is made private, or arrives."""
        self.leaves_have_sharing = False
        """Whether that has been so for a leaf, or for what was made of such leaves."""
        self.loans: dict[int, tuple[Any, dict[str, Any]]] = {}
        """The objects that are lent, by id, with their attributes at that time."""
        self.loan_has_changed = False
        self.origins = Origins()
        self.check_keys: Callable[[Any, Any], None] | None = None
        """In a worker. It is shown each item's value before that is copied."""
        self.only_gathers: Callable[[Any], bool] = lambda value: False
        """Whether `op` is known to change no part of such a value."""
        self.object_of: Callable[[int, Any], Any] = lambda token, default: default
        """This process's object for a token."""
        self._copied_leaves: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        """torch's, by id. A graph that leads to a copy would give them no gradient."""
        self.mappings: list[Any] = []
        """What owns copy-on-write memory that need not be copied again, because the value is about to be stored."""

    def make_private(
        self, container: Any, key: Any, widest: int = ANY_WIDTH, depth: int = 0, memo: Memo | None = None
    ) -> None:
        """Leave in `container[key]` an equal value that shares nothing mutable with anything else.

        The contents of collections with more than `widest` entries are taken to be private.
        """
        kind = type(container[key])
        if not depth and kind is not np.ndarray and kind is not Window:
            if is_private(container, key) and self._is_a_tree(container[key], widest):
                return
            if self.check_keys and widest == ANY_WIDTH:
                self.check_keys(container, key)
        alone = is_private(container, key)
        if kind is np.ndarray and not container[key].dtype.hasobject:
            if not (alone and owns_its_memory(container[key], self.mappings)):
                container[key] = deep_copy(container[key], self._memo() if memo is None else memo)
        elif kind in _COLLECTIONS and depth < _DEEPEST:
            value = container[key]
            if len(value) > widest or ATOMS.issuperset(map(type, value if kind in (tuple, list) else value.values())):
                if not alone and kind is not tuple:
                    is_held_twice = memo is not None and id(value) in memo.held_twice
                    container[key] = self.copy(value, memo=memo) if is_held_twice else value.copy()
            elif not alone:
                container[key] = self.copy(value, memo=memo)
            else:
                container[key], memo = None, self._memo_for(value, widest) if memo is None else memo
                memo.whole.append(value := list(value) if kind is tuple else value)
                for part in range(len(value)) if kind in (tuple, list) else value:
                    if type(value[part]) not in ATOMS:
                        self.make_private(value, part, widest, depth + 1, memo)
                container[key] = tuple(value) if kind is tuple else value
        elif kind is types.FunctionType:
            if depth and container[key].__closure__:  # It may hold another part of the value.
                container[key] = self.copy(container[key], memo=memo)
        elif not issubclass(kind, CONSTANTS) and not (
            alone and holds_only_private_parts(container[key], widest, self.mappings)
        ):
            container[key] = self.copy(container[key], memo=memo)

    def copy(self, value: Any, replacements: dict[int, Any] | None = None, memo: Memo | None = None) -> Any:
        """A deep copy, in which `replacements` take the places of the objects with these ids."""
        memo, copied = self._memo_for(value) if memo is None else memo, []
        if id(value) in memo:
            return memo[id(value)]
        if is_a_plain_table(value):  # The search for objects with an identity takes longer than the copy.
            return deep_copy(value, memo)
        kept: dict[int, Any] = {}
        if not memo.parts:
            self._survey(memo.whole or [value], memo)
        for part in reachable(value):
            if is_tensor(part):
                if id(part) in memo.held_twice and id(part) in memo:
                    continue
                memory = memory_of_tensor(part) if memo.views else None
                if memo.views and memory is not None and (view := memo.views.copy_of(memory)) is not None:
                    kept[id(part)] = tensor_over(view).view(part.dtype)
                elif (duplicate := plain_copy(part, frees_graphs=self.check_keys is not None)) is not None:
                    kept[id(part)] = duplicate
                elif is_a_leaf(part):
                    copied.append(self._copied_leaves.setdefault(id(part), part))
            elif compares_by_identity(part) and type(part) is not types.FunctionType:
                if self.lend(part):
                    kept[id(part)] = part
                else:
                    copied.append(part)
            elif name_of_its_dict(part):
                copied.append(part)
        memo.update((key, part) for key, part in kept.items() if key not in memo.kept_keys)
        memo.update(replacements or {})
        memo.keep_alive(value)
        try:
            value = deep_copy(value, memo)
        except MemoryError:
            raise
        except Exception as error:
            raise NotSerializable(f"a result of type {type(value).__qualname__} cannot be copied: {error}") from error
        for part in copied:
            if memo.get(id(part), part) is not part and id(part) not in (replacements or ()):
                self.origins.note(memo[id(part)], self.origins.of(part))
        return value

    def _survey(self, whole: list[Any], memo: Memo) -> None:
        """What is a key in one part of a value must stay itself in the others."""
        parts = [*reachable(whole)]
        memo.kept_keys, memo.parts = _keys_in(whole, parts) if self._keeps_keys else {}, {*map(id, parts)}
        memo.update(memo.kept_keys)
        memo.copy_enclosed_arrays(parts)

    def _memo_for(self, value: Any, widest: int = ANY_WIDTH) -> Memo:
        memo = self._memo()
        memo.copies_closures = self._copies_closures
        if self._keeps_views:
            sharing = Sharing(value, widest)
            if sharing.objects or sharing.groups:
                self.sharings += 1
                memo.held_twice = sharing.objects
                memo.views = Views(sharing.arrays, keeps_cuttings=not self.only_gathers(value)) or None
        return memo

    def with_originals(self, value: Any) -> Any:
        """`value`, with the objects themselves in the place of those copies that are still like them."""
        pairs = [(each, origin) for each, origin in self.origins.pairs() if are_same(each, origin)]
        return self.copy(value, {id(each): origin for each, origin in pairs}) if pairs else value

    def without_copied_leaves(self, value: Any) -> Any:
        """`value`, in which no gradient can end unnoticed at a copy of one of torch's leaves."""
        if not self._copied_leaves:
            return value
        parts = [*reachable(value)]
        junction = junction_of([*self._copied_leaves.values(), *filter(is_a_leaf, parts)])
        new = {id(each): cut(each, False, each, junction) for each in filter(has_a_graph, parts)}
        for each in filter(is_a_leaf, parts):
            if (origin := self.origins.of(each)) is not each and are_same(each, origin):
                new[id(each)] = origin
        if not new:
            return value
        kept = (each for each in parts if needs_a_token(each) and new.keys().isdisjoint(map(id, reachable(each))))
        return self.copy(value, {id(each): each for each in kept} | new)

    def lend(self, value: Any) -> bool:
        """Whether an object that compares by identity may stay in a value."""
        if id(value) in self.loans:
            unchanged = _is_unchanged(*self.loans[id(value)])
            self.loan_has_changed |= not unchanged
            return unchanged
        if not shows_all_its_state(value):
            return False
        held = attributes(value)
        if lent := all(map(is_immutable, held.values())):
            self.loans[id(value)] = value, held
        return lent

    def has_changed_loans(self) -> bool:
        return not all(_is_unchanged(*loan) for loan in self.loans.values())

    def settle(self, values: list[Any], *, undo: bool) -> None:
        """Replace each loan in `values` that has changed by a copy of what was lent. With `undo`, change it back."""
        changed = [loan for loan in self.loans.values() if not _is_unchanged(*loan)]
        replacements = {id(value): _set_attributes(copy.copy(value), held) for value, held in changed}
        for value, held in changed:
            del self.loans[id(value)]
            if undo:
                _set_attributes(value, held)
        if changed:
            values[:] = (self.copy(value, replacements) for value in values)
        self.loan_has_changed = False


def _may_write_through_views(op: Any) -> bool:
    """The others write to no view, or to each on its own."""
    return op is not add and op is not operator.add and type(op) not in (elementwise, np.ufunc)


def _keys_in(whole: list[Any], parts: list[Any]) -> dict[int, Any]:
    """The objects that a copy would not stand for, by id. An optimizer's parameters are copied with it."""

    def keys(containers: Iterable[Any], has_identity: Callable[[Any], bool]) -> dict[int, Any]:
        keyed = (each for each in containers if issubclass(type(each), dict | set | frozenset))
        unusual = (key for each in keyed if not ATOMS.issuperset(map(type, each)) for key in each)
        return {id(each): each for key in unusual for each in reachable(key) if has_identity(each)}

    def parts_of(part: Any) -> list[Any]:
        return [] if is_torchs(part) else referents(part)

    tensors = keys(walk(whole, parts_of), is_tensor) if any(map(is_tensor, parts)) else {}
    return keys(parts, compares_by_identity) | tensors


def _is_unchanged(value: Any, held: dict[str, Any]) -> bool:
    now = attributes(value)
    return list(now) == list(held) and all(map(operator.is_, now.values(), held.values()))


def _set_attributes(value: Any, held: dict[str, Any]) -> Any:
    for name in attributes(value):
        object.__delattr__(value, name)
    for name, part in held.items():
        object.__setattr__(value, name, part)
    return value


def _is_fresh(window: Window) -> bool:
    """A quick proof that a Window of one box is private."""
    return (
        () in window._boxes
        and is_private_attribute(window, "_boxes")
        and is_private(window._boxes, ())
        and is_private(window._boxes[()], 2)
        and owns_its_memory(window._boxes[()][2])
    )


def holds_only_private_parts(value: Any, widest: int = ANY_WIDTH, mappings: Sequence[Any] = ()) -> bool:
    if type(value) is set and (len(value) > widest or ATOMS.issuperset(map(type, value))):
        return True
    if type(value) is Window and _is_fresh(value):
        return True
    pending = [value]
    while pending:
        value = pending.pop()
        if isinstance(value, np.ndarray):
            if value.dtype.hasobject or not owns_its_memory(value, mappings):
                return False
            parts: list[Any] = [value.__dict__] if hasattr(value, "__dict__") else []
        elif shows_all_its_state(value):
            parts = referents(value)
        else:
            return False
        if len(parts) > widest or ATOMS.issuperset(map(type, parts)):
            continue
        for index in range(len(parts)):
            if is_immutable(parts[index]):
                continue
            if not is_private(parts, index, known=1):  # `value` holds it too.
                return False
            pending.append(parts[index])
    return True
