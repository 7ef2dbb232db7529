"""The parcels that a node keeps for its drivers, from one job to the next."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import count
from math import inf
from operator import attrgetter

from treefold._engine.core import ranges
from treefold._engine.core.messages import Admit, DriverId
from treefold._engine.core.node.commands import Command, FetchParcels, SendHolds, ValueId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.parcels import Holds, Keep, Parcel, SeriesId
from treefold._engine.core.timings import ABSENCE_S, LINGER_S

FREE_SHARE = 1 / 8  # of the memory; parcels that would take that go straight to disk


@dataclass
class _Account:
    parcels: dict[Parcel, ValueId] = field(default_factory=dict)
    """The oldest first."""
    confirmed: dict[SeriesId, list[Parcel]] = field(default_factory=dict)
    """In order."""
    untold: dict[Parcel, bool] = field(default_factory=dict)
    """Whether each is here."""
    is_whole: bool = False
    """Whether those are all."""
    told: int = 0
    may_leave_after: int = 0
    irreplaceable: list[SeriesId] = field(default_factory=list)


class Store:
    def __init__(self, ledger: Ledger, commands: list[Command]) -> None:
        self._ledger, self._commands = ledger, commands
        self._accounts: dict[DriverId, _Account] = {}
        self._changed: dict[DriverId, None] = {}
        self._arriving: dict[ValueId, DriverId] = {}
        self._serials = count(1)
        self._is_leaving, self._headway_at = False, -inf
        self.may_get_an_heir = False
        """Whether a batch system is asked for another node when this one leaves."""

    def parcels(self, driver: DriverId) -> dict[Parcel, ValueId]:
        return account.parcels if (account := self._accounts.get(driver)) else {}

    def has_irreplaceable(self, driver: DriverId) -> bool:
        account = self._accounts.get(driver) or _Account()
        return any(parcel.is_irreplaceable or parcel.series in account.irreplaceable for parcel in account.parcels)

    def at_hand(self, driver: DriverId, admit: Admit, page: int) -> list[Parcel] | None:
        """Those of a page's items, unless the driver has to be asked."""
        found, account = list[Parcel](), self._accounts.get(driver) or _Account()
        for series in admit.reads:
            reached, stop = admit.values_of((page * admit.page_items, min((page + 1) * admit.page_items, admit.count)))
            confirmed = account.confirmed.get(series, [])
            while reached < stop:
                at = bisect_right(confirmed, reached, key=attrgetter("start")) - 1
                if at < 0 or confirmed[at].stop <= reached or confirmed[at] not in account.parcels:
                    return None
                found.append(confirmed[at])
                reached = confirmed[at].stop
        return found

    def connected(self, driver: DriverId) -> None:
        self._accounts.setdefault(driver, _Account())
        if self._is_leaving:
            self._changed[driver] = None

    def reserve(self, driver: DriverId, nbytes: int, free_bytes: int) -> tuple[ValueId, bool]:
        """Room for a parcel, and whether that is on disk. `stored` or `abandon` follows."""
        if not (on_disk := nbytes > free_bytes + self._ledger.cached_bytes):
            self._ledger.evict(nbytes - free_bytes)
            on_disk = nbytes > free_bytes + self._ledger.cached_bytes
        self._arriving[value := self._ledger.reserve(driver, 0)] = driver
        self._ledger.resize(value, nbytes, on_disk)
        return value, on_disk

    def stored(self, value: ValueId, parcel: Parcel) -> bool:
        """False if it is not to be kept."""
        driver = self._arriving.pop(value)
        if account := self._accounts.get(driver):
            account.untold[parcel], self._changed[driver] = True, None
            if account.parcels.setdefault(parcel, value) == value:
                self._headway_at = inf  # Others get the whole wait for it, from the next look.
                return True
        self._ledger.discard(value)
        return False

    def abandon(self, value: ValueId) -> None:
        del self._arriving[value]
        self._ledger.discard(value)

    def lacks(self, driver: DriverId, parcels: Iterable[Parcel]) -> None:
        """They are dropped if they are here."""
        for parcel in parcels if (account := self._accounts.get(driver)) else ():
            assert account
            account.untold[parcel], self._changed[driver] = False, None
            if parcel in account.parcels:
                self._ledger.discard(account.parcels.pop(parcel))
                account.confirmed.pop(parcel.series, None)

    def not_fetched(self, driver: DriverId, parcel: Parcel) -> None:
        if parcel not in self.parcels(driver):
            self.lacks(driver, [parcel])

    def obey(self, driver: DriverId, keep: Keep) -> None:
        account = self._accounts.setdefault(driver, _Account())
        account.irreplaceable = keep.irreplaceable
        self.lacks(driver, keep.drop)
        if keep.asks_for_all:
            account.untold |= dict.fromkeys(account.parcels, True)
            account.is_whole, self._changed[driver] = True, None
        for parcel in sorted(parcel for parcel in keep.confirmed if parcel in account.parcels):
            account.confirmed.setdefault(parcel.series, []).append(parcel)
        account.may_leave_after = max(account.may_leave_after, keep.may_leave_after)
        for parcel in (parcel for parcel, _ in keep.fetch if parcel in account.parcels):
            account.untold[parcel], self._changed[driver] = True, None
        if (new := [each for each in keep.fetch if each[0] not in account.parcels]) and not self._is_leaving:
            self._commands.append(FetchParcels(driver, new))

    def forget(self, driver: DriverId) -> None:
        self._ledger.discard(*self.parcels(driver).values())
        self._accounts.pop(driver, None)
        self._changed.pop(driver, None)

    def leave(self, now: float) -> None:
        if not self._is_leaving:
            self._is_leaving, self._headway_at = True, now
            self._changed |= dict.fromkeys(self._accounts)

    def note_sending(self, now: float) -> None:
        self._headway_at = now

    def is_needed(self, now: float) -> bool:
        """While the node leaves. It waits only for as long as others are fetching."""
        owed = [driver for driver, each in self._accounts.items() if each.parcels and each.may_leave_after < each.told]
        patience_s = LINGER_S if self.may_get_an_heir and any(map(self.has_irreplaceable, owed)) else ABSENCE_S
        self._headway_at = min(self._headway_at, now)
        return bool(owed) and now < self._headway_at + patience_s

    def report(self) -> None:
        for driver in self._changed:
            account = self._accounts[driver]
            added = [parcel for parcel, is_here in account.untold.items() if is_here]
            lacking = [parcel for parcel, is_here in account.untold.items() if not is_here]
            account.told = next(self._serials)
            holds = Holds(account.told, added, lacking, account.is_whole, self._is_leaving)
            self._commands.append(SendHolds(driver, holds))
            account.untold, account.is_whole = {}, False
        self._changed.clear()

    def resting(self, jobs: Iterable[NodeJob]) -> list[ValueId]:
        """Those in memory that no task is reading, the oldest first."""
        read: dict[tuple[DriverId, SeriesId], ranges.Ranges] = {}
        for job in jobs:
            spans = [job.admit.values_of(step.span) for step in job.folding.running.values() if step.kind == "map"]
            for series in job.admit.reads:
                read[job.driver, series] = ranges.union(read.get((job.driver, series), ()), spans)
        return [
            value
            for driver, account in self._accounts.items()
            for parcel, value in account.parcels.items()
            if self._ledger.in_memory(value) and not ranges.touching(read.get((driver, parcel.series), []), parcel.span)
        ]
