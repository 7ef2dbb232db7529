"""The caller's record of what workers' set-ups have done to files. See `_guards/checks/set_ups`."""

import os
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import PurePath
from typing import Any, NamedTuple

from treefold._errors import ImpureFunction
from treefold._python.lru_caches import uncleared_since
from treefold._shipping.pack.cache_entries import CACHE
from treefold._shipping.pack.questions import SetUpEnds
from treefold._system.file_changes import (
    DESTROYED,
    MADE,
    WRITTEN,
    Runs,
    SetUpCall,
    Writer,
    name_of_a_cache,
)

_PATIENCE_S = 20.0
"""For a run that may have died with its worker, beyond twice the time that the first to end has taken."""


class _History(NamedTuple):
    called_at: float
    """When the call began in which a loop would have run the set-up."""
    paths: dict[str, int]
    """What became of those that it made, if items have written to any."""
    fills: dict[bytes, range]
    """For all that function's entries in that call, by their arguments: the item that first made each."""
    succeeded_in: list[float]
    """When the call began in which a run first returned. It is empty until then."""

    def is_dropped(self, call: SetUpCall, items: range, most_entries: int | None) -> bool:
        """In a round like that one, if each item had an entry of its own, and more had one than the cache keeps."""
        has_overflowed = most_entries is not None and len(self.fills) > most_entries
        return has_overflowed and bool(items) and self.fills.get(call.arguments) == items


@dataclass
class _FirstRuns:
    """Those of one `SetUpCall` that began before any had returned. They may overwrite, so no item may pass them."""

    first: Writer
    began_at: float = field(default_factory=time.monotonic)
    has_a_rival: bool = False
    under_way: set[bytes] = field(default_factory=set)
    late: set[bytes] = field(default_factory=set)
    """Those of them that an item has passed all the same."""
    awaited_until: float = 0.0
    """It is 0 until one has returned."""
    are_awaited: bool = False

    def must_wait(self) -> bool:
        return self.are_awaited and bool(self.under_way - self.late) and time.monotonic() < self.awaited_until


_histories: dict[tuple[str, bytes], _History] = {}
"""By cached function and arguments."""


class SetUpRecord:
    def __init__(self, sent: Iterable[Any]) -> None:
        """The job's caches are among the objects `sent`."""
        self._uncleared_since: dict[str, float] = {}
        self._most_entries: dict[str, int | None] = {}
        self._fills = defaultdict[str, dict[bytes, range]](dict)
        self._fillers: set[tuple[str, range]] = set()
        for cache in [each for each in sent if type(each) is CACHE]:
            name, since = name_of_a_cache(cache), uncleared_since(cache)
            self._most_entries[name] = None if name in self._most_entries else cache.cache_info().maxsize
            self._uncleared_since[name] = min(since, self._uncleared_since.get(name, since))
        self._called_at = time.monotonic()
        self._earlier: dict[tuple[str, bytes], _History] = {}
        self._first_runs: dict[SetUpCall, _FirstRuns] = {}
        self._paths = defaultdict[SetUpCall, dict[str, int]](dict)
        self._makers: dict[tuple[str, str], Writer] = {}
        self._repeated: set[tuple[str, str]] = set()
        self._fates = defaultdict[tuple[str, str], int](int)
        self._of_resumed_items: set[str] = set()

    def fates(self) -> list[tuple[str, int]]:
        """Of the paths that set-ups have changed."""
        return [(path, fate) for (path, _), fate in self._fates.items()]

    def resume(self, outputs: set[str], fates: Iterable[tuple[str, int]]) -> None:
        """With the files that an earlier run's saved tasks have left, and its `fates`. Set-ups may renew their own."""
        fates = [*fates]
        own = {path for path, fate in fates if fate & MADE} - {path for path, fate in fates if fate & WRITTEN}
        folders = {*map(os.path.dirname, outputs := outputs - own)}
        self._of_resumed_items |= {*outputs, *folders, *(str(it) for each in folders for it in PurePath(each).parents)}

    def _spare_resumed_items(self, path: str) -> None:
        """The error voids the save, so the next run maps them again."""
        if path in self._of_resumed_items:
            raise ImpureFunction(
                f"a cached function or setup has run again after the restart, and wiped what resumed items had left in "
                f"{path}. Prepare the output in the script, unless it is there. If it may be lost, list it in "
                "ignore_files=."
            )

    def earlier(self, call: SetUpCall, items: range = range(0)) -> _History:
        """As earlier calls left it, unless the entry has gone, so that a loop would run the set-up again too."""
        if (key := call[:2]) not in self._earlier:
            history = _histories.get(key)
            if (
                not (history and call.function)
                or history.called_at < self._uncleared_since.get(call.function, 0.0)
                or history.is_dropped(call, items, self._most_entries.get(call.function))
            ):
                history = _histories[key] = _History(self._called_at, {}, self._fills[call.function], [])
            if (call.function, items) in self._fillers:  # One of its entries may be kept in use by all items.
                self._fills.pop(call.function, {}).clear()
            else:
                self._fillers.add((call.function, items))
                self._fills[call.function][call.arguments] = items
            self._earlier[key] = history
        return self._earlier[key]

    def begin(self, call: SetUpCall, runner: Writer, run: bytes) -> Runs:
        runs = self._first_runs.setdefault(call, _FirstRuns(runner))
        runs.has_a_rival |= runs.first.is_a_rival_of(runner)
        is_earlier = any(at < self._called_at for at in self.earlier(call, runner.items).succeeded_in)
        is_a_repeat = run not in runs.under_way and (is_earlier or (runs.has_a_rival and runs.awaited_until > 0))
        if not is_a_repeat:
            runs.under_way.add(run)
        return self._runs(call, run, runner, is_a_repeat, must_wait=is_a_repeat and runs.must_wait())

    def note_rivals(self, call: SetUpCall) -> None:
        self._first_runs[call].has_a_rival = True

    def end(self, told: SetUpEnds) -> Runs:
        """A run asks until it need not wait. It is wary if it could have overwritten, or has seen a new file."""
        call, run, has_returned = told.call, told.run, told.has_returned
        self._spare_resumed_items(told.overwritten)
        if not told.has_begun and self.begin(call, told.runner, run).is_a_repeat:
            self._first_runs[call].late.add(run)
        runs, now = self._first_runs[call], time.monotonic()
        if told.is_last or not told.has_begun:
            runs.under_way.discard(run)
        is_late = run in runs.late
        if has_returned:
            runs.awaited_until = runs.awaited_until or now + 2 * (now - runs.began_at) + _PATIENCE_S
            runs.are_awaited |= told.is_wary
            succeeded_in = self.earlier(call).succeeded_in
            succeeded_in[:] = succeeded_in or [self._called_at]
        must_wait = has_returned and runs.must_wait()
        if has_returned and not must_wait:
            runs.late |= runs.under_way
        return self._runs(call, run, told.runner, is_late, must_wait=must_wait)

    def _runs(self, call: SetUpCall, run: bytes, runner: Writer, is_a_repeat: bool, *, must_wait: bool) -> Runs:
        ages = (time.monotonic() - at for at in (self.earlier(call).called_at, self._called_at))
        return Runs(self._first_runs[call].has_a_rival, next(ages), next(ages), is_a_repeat, must_wait, run, runner)

    def add(self, call: SetUpCall, writer: Writer, news: list[tuple[str, str, int]]) -> str:
        """Each has a path and its disk. It gives one on which a set-up could destroy items' output, or nothing."""
        self.earlier(call, writer.items)
        paths = self._paths[call]
        for path, disk, how in news:
            if how & DESTROYED:
                self._spare_resumed_items(path)
            self._fates[path, disk] |= how
            paths[path] = paths.get(path, 0) | how
            if how & (MADE | DESTROYED) and self._makers.setdefault((path, disk), writer).is_a_rival_of(writer):
                self._repeated.add((path, disk))
        if any(how & WRITTEN for *_, how in news):
            known = _histories[call[:2]].paths
            fates = {path: how | known.get(path, 0) for path, how in paths.items()}
            _histories[call[:2]] = _histories[call[:2]]._replace(paths=known | fates)
        at_risk = (key for path, disk, _ in news if (key := (path, disk)) in self._repeated)
        return next((key[0] for key in at_risk if self._fates[key] & DESTROYED and self._fates[key] & WRITTEN), "")
