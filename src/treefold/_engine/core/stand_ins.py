"""Which items' values `on_error` gave. An item that is mapped twice may get a stand-in only once.

So a node tells the driver what each of its maps replaced, and a partial names the *makers* of its items. A maker is one
node's stay in one job, during which it finishes no item twice.
"""

import re
import zlib
from collections.abc import Container, Iterable, Mapping
from typing import Self

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from treefold._engine.core import ranges
from treefold._engine.core.tree import Span

Makers = tuple[tuple[int, int, str], ...]
"""The start, stop and maker of each run of items, in order. It is empty in a job without `on_error`."""
_KIND = re.compile(r"[^:]*(: \[Errno \d+\])?")
_OF_A_PATH = ("FileNotFoundError", "NotADirectoryError", "IsADirectoryError", "PermissionError")


def kind_of(error: str) -> str:
    """The start of its summary: the type, and any `errno`."""
    return next(_KIND.finditer(error))[0]


def may_spoil_its_worker(error: str, bad_kinds: Container[str]) -> bool:
    """As a broken pool or connection does, so that later items would fail too. See `RetryPlan.bad_kinds`."""
    return kind_of(error) in bad_kinds and not error.startswith(_OF_A_PATH)


def in_a_row(groups: Iterable[Makers]) -> Makers:
    """Those of a value whose operands have these."""
    runs: list[tuple[int, int, str]] = []
    for start, stop, maker in sorted(run for group in groups for run in group):
        runs.append((runs.pop()[0] if runs and runs[-1][1:] == (start, maker) else start, stop, maker))
    return tuple(runs)


class StandIns(Struct, frozen=True, array_like=True):
    """Those of one map."""

    span: Span
    errors: list[str]
    packed: bytes
    """For each item, its error's place in `errors` counted from 1, or 0 if `fn` returned. There may be millions."""

    @classmethod
    def among(cls, span: Span, errors: Mapping[int, str]) -> Self | None:
        if not (found := {item: error for item, error in errors.items() if span[0] <= item < span[1]}):
            return None
        places = {error: place for place, error in enumerate(dict.fromkeys(found.values()), 1)}
        codes = np.zeros(span[1] - span[0], np.uint32)
        codes[np.array([*found]) - span[0]] = [places[error] for error in found.values()]
        return cls(span, [*places], zlib.compress(codes.data))

    def errors_by_item(self) -> dict[int, str]:
        codes = self._codes()
        items = np.flatnonzero(codes)
        pairs = zip((items + self.span[0]).tolist(), codes[items].tolist(), strict=True)
        return {item: self.errors[code - 1] for item, code in pairs}

    def has_any_of(self, kinds: Container[str]) -> bool:
        return bool(kinds) and any(kind_of(error) in kinds for error in self.errors)

    def may_spoil_a_worker(self, bad_kinds: Container[str]) -> bool:
        return bool(bad_kinds) and any(may_spoil_its_worker(error, bad_kinds) for error in self.errors)

    def items(self) -> list[int]:
        return list((np.flatnonzero(self._codes()) + self.span[0]).tolist())

    def without(self, items: Iterable[Span]) -> Self | None:
        codes, first = self._codes().copy(), self.span[0]
        for start, stop in items:
            codes[max(start - first, 0) : max(stop - first, 0)] = 0
        return type(self)(self.span, self.errors, zlib.compress(codes.data)) if codes.any() else None

    def sound_items(self) -> npt.NDArray[np.intp]:
        return np.flatnonzero(self._codes() == 0) + self.span[0]

    def _codes(self) -> npt.NDArray[np.uint32]:
        return np.frombuffer(zlib.decompress(self.packed), np.uint32)


class StandInTable:
    """All that a driver has been told."""

    def __init__(self) -> None:
        self._by_maker: dict[str, dict[Span, StandIns]] = {}

    def note(self, maker: str, told: list[StandIns]) -> None:
        if told:
            self._by_maker.setdefault(maker, {}).update((each.span, each) for each in told)

    def has(self, maker: str, span: Span) -> bool:
        """Whether that maker has replaced an item of the span."""
        return bool(self.errors_in(((*span, maker),)))

    def among(self, items: ranges.Ranges) -> ranges.Ranges:
        """Those that any maker has replaced, in the maps that touch `items`. From any thread."""
        maps = (each for told in list(self._by_maker.values()) for each in list(told.values()))
        return ranges.union((it, it + 1) for each in maps if ranges.touching(items, each.span) for it in each.items())

    def errors_in(self, makers: Makers) -> dict[int, str]:
        """By item, for the value that has these makers. From any thread."""
        errors: dict[int, str] = {}
        for start, stop, maker in makers:
            for each in list(self._by_maker.get(maker, {}).values()):
                if each.span[0] < stop and start < each.span[1]:
                    errors |= {item: text for item, text in each.errors_by_item().items() if start <= item < stop}
        return errors
