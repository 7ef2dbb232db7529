"""The caller's side of the check of `fn`: the warnings for what workers have found, and the passes that it keeps."""

import pickle
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from treefold._core.tree import Span
from treefold._errors import ImpureFunction
from treefold._libraries.table import row_of
from treefold._pack.contents import Containers
from treefold._pack.manifest import Finding
from treefold._pack.variables import Variables, is_a_generator, quoted
from treefold._python.references import held_only_through

_MOST_PASSES = 64
_PACKAGING = (list, tuple, dict, Iterator)


class Passes:
    """How many calls have passed, or have relied on a pass, by the key of their code and changed variables."""

    def __init__(self) -> None:
        self._calls: dict[bytes, int] = {}
        self._lock = threading.Lock()

    def due(self) -> dict[bytes, bool]:
        """For each key, whether the next call is its 2nd, 4th, 8th, ..., which is checked again."""
        with self._lock:
            return {key: not calls & (calls + 1) for key, calls in self._calls.items()}

    def count(self, keys: Iterable[bytes]) -> None:
        with self._lock:
            for key in keys:
                self._calls[key] = self._calls.pop(key, 0) + 1
            self._calls = dict([*self._calls.items()][-_MOST_PASSES:])

    def forget(self) -> None:
        with self._lock:
            self._calls.clear()


def conclude(notes: Iterable[bytes], passes: Passes, needs_a_pass: bool) -> str:
    """Count the passes of a job that has finished, and give its warning, if any."""
    findings = [each for each in map(pickle.loads, notes) if isinstance(each, Finding)]
    kinds = {each.kind for each in findings}
    passes.count(() if "raised" in kinds else {each.key for each in findings if each.key})
    is_unchecked = "raised" in kinds or (needs_a_pass and "passed" not in kinds)
    names = sorted({name for each in findings for name in (each.names if is_unchecked else each.shown)})
    doubt = " No other item could be checked against that, so a loop may give another answer." * is_unchecked
    return bool(names) * (
        f"fn changed {quoted(names)} in a worker, and the change does not come back to the caller.{doubt} "
        "If it is work space or a memo, list it in scratch=."
    )


class Settled(ImpureFunction):
    """What `fn` changed has been settled in the caller, as a loop would have left it. The call is to start again."""

    items: Sequence[Any]


def settle_changed(notes: Iterable[bytes], captured: Variables) -> bool:
    """Whether any had to be. scipy, for example, sorts a matrix's indices when its maximum is read."""
    changed = {name for each in map(pickle.loads, notes) if isinstance(each, Finding) for name in each.names}
    rows = ((row_of(type(value).__module__), value) for name, value in captured if name in changed)
    return sum(row.settle(value) for row, value in rows if row.settle) > 0


def judge_changed_items(
    items: Sequence[Any],
    changed: dict[Span, dict[int, bool]],
    left_out: set[int],
    captured: list[Any],
    exempt: list[Any],
) -> str:
    """Raises if `fn` has changed a container that several items hold, but for filling a memo. It may give a warning."""
    everything, with_fn = Containers(items, left_out), Containers(captured).ids
    if not everything.has_repeats and with_fn.isdisjoint(everything.ids):
        return ""
    has_only_grown: dict[int, bool] = {}
    for (start, stop), places in changed.items():
        for place, container in enumerate(Containers(items[start:stop], left_out)):
            if place in places:
                has_only_grown[id(container)] = places[place] and has_only_grown.get(id(container), True)
    for container in Containers(exempt):
        has_only_grown.pop(id(container), None)
    seen, doubt = set[int](), ""
    for index, item in enumerate(items):
        for key in filter(has_only_grown.__contains__, Containers([item], left_out).ids):
            if key in seen and not has_only_grown[key]:
                raise ImpureFunction(
                    f"fn changed an object of item {index} that other items share. Workers have copies, so those items "
                    "did not see the change. Work on a copy, or list the object in scratch= if it is work space."
                )
            if not doubt and (key in seen or key in with_fn):
                doubt = (
                    f"fn changed an object of item {index} that other items or fn hold too. They have their own "
                    "copies, so a loop may give another answer. If it is work space or a memo, list it in scratch=."
                )
            seen.add(key)
    return doubt


def holds_a_generator(originals: dict[int, Any], packaging: list[Any], exempt: Iterable[Any]) -> bool:
    """Whether the caller can still reach a random generator among the items' objects, and so expects it to advance.

    `packaging` is what only this call uses: its own list of the items, and an iterator that it has read.
    """
    kinds = {kind for kind in {*map(type, originals.values())} if is_a_generator(kind)}
    if not kinds:
        return False
    ours = held_only_through(
        [originals, *packaging, *exempt], exempt, lambda each: isinstance(each, _PACKAGING) or type(each) not in kinds
    )
    return next(id(each) for each in originals.values() if type(each) in kinds) not in ours
