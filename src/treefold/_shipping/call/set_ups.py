"""The caller's record of what workers' set-ups have done to files. See `_guards/checks/set_ups`."""

import time
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from treefold._python.lru_caches import uncleared_since
from treefold._shipping.pack.cache_entries import CACHE
from treefold._system.file_changes import (
    DESTROYED,
    MADE,
    WRITTEN,
    Runs,
    SetUpCall,
    Writer,
    name_of_a_cache,
)


class _History(NamedTuple):
    called_at: float
    """When the call began in which a loop would have run the set-up."""
    paths: dict[str, int]
    """What became of those that it made, if items have written to any."""
    fills: dict[bytes, range]
    """For all that function's entries in that call, by their arguments: the item that first made each."""

    def is_dropped(self, call: SetUpCall, items: range, most_entries: int | None) -> bool:
        """In a round like that one, if each item had an entry of its own, and more had one than the cache keeps."""
        has_overflowed = most_entries is not None and len(self.fills) > most_entries
        return has_overflowed and bool(items) and self.fills.get(call.arguments) == items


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
        self._runners: dict[SetUpCall, Writer] = {}
        self._paths = defaultdict[SetUpCall, dict[str, int]](dict)
        self._makers: dict[tuple[str, str], Writer] = {}
        self._repeated: set[tuple[str, str]] = set()
        self._fates = defaultdict[tuple[str, str], int](int)

    def earlier(self, call: SetUpCall, items: range = range(0)) -> _History:
        """As earlier calls left it, unless the entry has gone, so that a loop would run the set-up again too."""
        if (key := call[:2]) not in self._earlier:
            history = _histories.get(key)
            if (
                not (history and call.function)
                or history.called_at < self._uncleared_since.get(call.function, 0.0)
                or history.is_dropped(call, items, self._most_entries.get(call.function))
            ):
                history = _histories[key] = _History(self._called_at, {}, self._fills[call.function])
            if (call.function, items) in self._fillers:  # One of its entries may be kept in use by all items.
                self._fills.pop(call.function, {}).clear()
            else:
                self._fillers.add((call.function, items))
                self._fills[call.function][call.arguments] = items
            self._earlier[key] = history
        return self._earlier[key]

    def add_a_run(self, call: SetUpCall, runner: Writer) -> Runs:
        has_a_rival, now = self._runners.setdefault(call, runner).is_a_rival_of(runner), time.monotonic()
        return Runs(has_a_rival, now - self.earlier(call, runner.items).called_at, now - self._called_at)

    def add(self, call: SetUpCall, writer: Writer, news: list[tuple[str, str, int]]) -> str:
        """Each has a path and its disk. It gives one on which a set-up could destroy items' output, or nothing."""
        self.earlier(call, writer.items)
        paths = self._paths[call]
        for path, disk, how in news:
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
