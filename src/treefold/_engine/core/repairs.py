"""What has to be mapped again for lost persisted values, and which of it one job does."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property

from treefold._engine.core import ranges
from treefold._engine.core.messages import NodeId
from treefold._engine.core.parcels import Parcel
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.series import Series

MOST_LINKS, MOST_LINKS_S = 128, 300.0
"""Of one repair. A worker has all loaded at once, and an item through them all must not pass for a stuck one."""
RECIPES_SHARE = 1 / 8  # of a node's memory, for those links' inputs

Needs = dict[Series, Ranges]


@dataclass(eq=False)
class Repair:
    """Map these items again, and then call `Holdings.repaired`."""

    links: list[Series]
    """Each task takes its items through all of these, the oldest first. Only the last one's values are kept."""
    items: Ranges
    served: list[Series]
    """The wanted series that needed it when it began."""
    digests: bytearray | None = None
    """For a series that is not settled: all of its digests, to be overwritten where new values are to count."""
    candidates: list[tuple[Parcel, NodeId]] = field(default_factory=list)
    """Those that count if these digests do."""
    is_cancelled: bool = False
    has_lost_inputs: bool = False
    """It then cannot map items that were cut short once more, and leaves them in `Series.unmended`."""

    @property
    def series(self) -> Series:
        return self.links[-1]

    @cached_property
    def inputs(self) -> list[Series]:
        links = {*self.links}
        return [*dict.fromkeys(parent for link in self.links for parent in link.parents if parent not in links)]

    @property
    def rewritten(self) -> Ranges:
        """The items whose files it writes again. No digest vouches for those, so it has one link, and runs alone."""
        return ranges.intersect(self.items, self.series.written)


def needs_of(wanted: Iterable[Series], lost: Callable[[Series], Ranges]) -> Needs:
    """What has to be mapped again for these. It has their parents too, even where nothing of those is lost."""
    needs = {series: lost(series) for series in wanted}
    pending = {series.id: series for series in needs}
    while pending:  # A child is younger than its parents.
        series = pending.pop(max(pending))
        needs[series] = series.with_a_sound_item(needs[series])
        for parent in series.parents if needs[series] else ():
            its_own = ranges.intersect(needs[series], lost(parent))
            needs[parent], pending[parent.id] = ranges.union(needs.get(parent, ()), its_own), parent
    return needs


def first_links(needs: Needs, all_needs: Needs, memory: int) -> list[Series]:
    """The longest start of one series' `needs` that a task can go through, and whose last link alone is read later."""
    chain = sorted(filter(needs.get, needs), key=lambda series: series.id)
    readers = sorted(filter(all_needs.get, all_needs), key=lambda series: series.id)
    last_reader = {parent: child.id for child in readers for parent in child.parents}
    first, length, nbytes, seconds, needed_until = chain[0], 1, 0, 0.0, 0
    for count, link in enumerate(chain[:MOST_LINKS], 1):
        nbytes, seconds = nbytes + link.recipe_bytes, seconds + link.seconds
        is_alike = link.kind is not None and link.kind == first.kind and needs[link] == needs[first]
        if link.written or not (is_alike and link.is_settled):
            break
        if nbytes > RECIPES_SHARE * memory or seconds > MOST_LINKS_S:
            break
        length = count if needed_until <= link.id else length
        if link.is_used or link not in last_reader:
            break
        needed_until = max(needed_until, last_reader[link])
    return chain[:length]
