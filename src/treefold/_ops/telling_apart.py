"""Values hold copies, which `op` may change. An `op` that could tell a copy from its object gets the object instead.

It is first run on other copies, to see which of them it changes. Those stay copies, or are refused as its keys.
An `op` that may write files must run only once, so all of its stay copies.
"""

import contextlib
from collections.abc import Callable, Hashable
from typing import Any

from treefold._errors import ImpureFunction, NotSerializable
from treefold._libraries.writers import SAVERS
from treefold._ops.gathering import only_gathers
from treefold._ops.plan import OpPlan
from treefold._ops.trial import WriteGuard, runs_without_writes
from treefold._python.comparisons import compared_by, hold_only_data, may_compare_objects, tables_named_by
from treefold._python.objects import compares_by_identity, reachable
from treefold._python.reached import reach_of
from treefold._values.ownership import Ownership, Token
from treefold._values.sameness import are_same

_UNGUARDED_EFFECTS = SAVERS | {"mkdir", "makedirs", "mkdtemp", "execute", "executemany", "send", "sendall"}
"""Nothing stops a write to what is open already, or a new folder."""


class TellingApart:
    def __init__(self, op: Callable[[Any, Any], Any], plan: OpPlan, guard: WriteGuard) -> None:
        self._op, self._plan, self._guard = op, plan, guard
        self._verdicts: dict[frozenset[type], tuple[bool, bool, set[str]]] = {}

    def put_back(self, stack: list[Any], ownership: Ownership) -> bool:
        """Replace copies in the last two values by what they stand for, where that could matter. False if none was."""
        if not ownership.origins or only_gathers(self._plan.gathering, stack[-1]):
            return False
        if not self._can_tell(ownership.origins.kinds | {*map(type, stack[-2:])}, stack[-2:]):
            return False
        firsts: dict[Token, Any] = {}
        originals = [_originals_in(each, ownership, firsts) for each in stack[-2:]]
        if not any(originals):
            return False
        if (changed := self._changed_by_op(stack[-2:])) is None:
            return False
        self._refuse_changed_keys([each for found in originals for key, each in found.items() if key in changed])
        for place, found in enumerate(originals, -2):
            if found := {key: each for key, each in found.items() if key not in changed and id(each) not in changed}:
                stack[place] = ownership.copy(stack[place], found)
        return True

    def _refuse_changed_keys(self, changed: list[Any]) -> None:
        keys = [each for each in changed if compares_by_identity(each) and isinstance(each, Hashable)]
        for name, table in tables_named_by(self._op) if keys else ():
            base: Any = next(each for each in (dict, set, frozenset) if issubclass(type(table), each))
            for each in (key for key in keys if base.__contains__(table, key)):  # A subclass's may take only strings.
                raise ImpureFunction(
                    f"op changes a `{type(each).__name__}` that is also a key of `{name}`. What op changes is a copy, "
                    "which it would not find there. Return a new object, or look it up in fn."
                )
        by_id = {id(each): each for each in keys}
        for name, held in compared_by(self._op) if keys else ():
            members = held if type(held) in (list, tuple, set, frozenset, dict) else [held]
            for each in filter(by_id.__contains__, map(id, members)):
                raise ImpureFunction(
                    f"op changes a `{type(by_id[each]).__name__}` that it also looks for in `{name}`. What op changes "
                    "is a copy, which it would not find there. Return a new object, or look it up in fn."
                )

    def _can_tell(self, kinds: frozenset[type], operands: list[Any]) -> bool:
        if kinds not in self._verdicts:
            may_compare = may_compare_objects([self._op, *kinds], fields := set[str]())
            may_be_tried = bool(may_compare or fields) and _UNGUARDED_EFFECTS.isdisjoint(
                reach_of(self._op, *kinds, with_unnamed=True)[0]
            )
            self._verdicts[kinds] = may_be_tried, may_compare, fields
        may_be_tried, may_compare, fields = self._verdicts[kinds]
        return may_be_tried and (may_compare or not hold_only_data(operands, fields))

    def _changed_by_op(self, operands: list[Any]) -> set[int] | None:
        """The ids of those of their objects. None if it may write files, or cannot be given copies."""
        for keeps_keys in (False, True):
            trial = Ownership(self._op, keeps_keys=keeps_keys, copies_closures=True)
            with contextlib.suppress(NotSerializable):  # Only a key or a closure has not been copied before.
                copies = [*map(trial.copy, operands)]
                break
        else:
            return None
        pairs = trial.origins.pairs()
        has_run = runs_without_writes(self._op, copies, self._guard)
        changed = {id(each) for copy, each in pairs if not are_same(copy, each)} if has_run else None
        trial.settle([], undo=True)
        return changed


def _originals_in(value: Any, ownership: Ownership, firsts: dict[Token, Any]) -> dict[int, Any]:
    """By the copy's id. Where only another worker has the object, its first copy stands for it."""
    found = {}
    for part in reachable(value):
        if (origin := ownership.origins.of(part)) is not part:
            if type(origin) is Token:
                origin = ownership.object_of(origin.number, firsts.setdefault(origin, part))
            if are_same(part, origin):
                found[id(part)] = origin
    return found
