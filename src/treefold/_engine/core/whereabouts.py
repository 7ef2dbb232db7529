"""Which worker has built each item's state, from one of a driver's calls to the next. A wrong guess costs only time."""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.messages import Mapped, NodeId, Owner
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import length

MOST_ITEMS = 1 << 16
"""Of one call. The items of a longer one take too little each to be worth a place of their own."""
MOST_KNOWN, MOST_KINDS = 4 * MOST_ITEMS, 64


@dataclass
class Placement:
    """One job's: what it is told, and what it finds."""

    owners: dict[NodeId, list[Owner]] = field(default_factory=dict)
    homes: dict[NodeId, Ranges] = field(default_factory=dict)
    """The items that take longer to build than a further partial takes to send."""
    building_s: float = 0.0
    """For one of those, on average."""
    mapped: list[tuple[NodeId, Mapped]] = field(default_factory=list)
    piece_s: float = 0.0
    """What a partial takes to send."""


@dataclass(slots=True)
class _Place:
    node: NodeId
    worker: int
    building_s: float
    longest_s: float = 0.0
    shortest_s: float = inf

    @property
    def worth_s(self) -> float:
        """A first use may build more, as a kernel that compiles when it is called does."""
        return self.building_s + max(self.longest_s - self.shortest_s, 0.0)


class Whereabouts:
    def __init__(self) -> None:
        self._places: dict[Hashable, _Place] = {}
        """By each item's content. The least recently used comes first."""
        self._piece_s: dict[Hashable, float] = {}
        """For the kinds of call whose items have state of their own."""

    def has_state(self, kind: Hashable) -> bool:
        return kind in self._piece_s

    def place(self, kind: Hashable, keys: Sequence[Hashable]) -> Placement:
        owners, homes, total_s = defaultdict[NodeId, list[Owner]](list), defaultdict[NodeId, Ranges](list), 0.0
        for index, key in enumerate(keys):
            if (place := self._places.get(key)) and (worth_s := place.worth_s):
                its, start = owners[place.node], index
                if worth_s > self._piece_s.get(kind, 0.0):
                    homes[place.node].append((index, index + 1))
                    total_s += worth_s
                if its and its[-1].span[1] == index and its[-1].worker == place.worker:
                    start, worth_s = its[-1].span[0], max(its.pop().building_s, worth_s)
                its.append(Owner((start, index + 1), place.worker, worth_s))
        building_s = total_s / max(sum(map(len, homes.values())), 1)
        return Placement({**owners}, {node: ranges.union(spans) for node, spans in homes.items()}, building_s)

    def learn(self, kind: Hashable, keys: Sequence[Hashable], job: Placement, *, only_builds: bool = False) -> None:
        """`job` has ended. If its `fn` does nothing but build, its times say nothing of the items' use."""
        built, reused, new = 0, 0, dict[Hashable, _Place]()
        for node, (span, worker, seconds, building_s) in job.mapped:
            each_s, built = building_s / length(span), built + length(span) * bool(building_s)
            for key in keys[span[0] : span[1]]:
                place = self._places.pop(key, None)
                if place and (place.node, place.worker) == (node, worker):
                    reused += not building_s
                    if building_s and not only_builds:  # It was of no use, as when it comes from a changing model.
                        place = _Place(node, worker, 0.0)
                    elif not place.building_s:
                        place.building_s = each_s
                elif place or building_s:
                    known_s = place.worth_s if place else 0.0
                    place = _Place(node, worker, max(each_s, known_s))
                if place:
                    new[key] = place
                    if not only_builds and place.building_s:
                        used_s = (seconds - building_s) / length(span)
                        place.longest_s, place.shortest_s = max(place.longest_s, used_s), min(place.shortest_s, used_s)
        # What each worker builds once, for all its items, is no reason for any to return.
        if self._piece_s.pop(kind, None) is not None or reused or 2 * built > len(keys):
            self._piece_s[kind] = job.piece_s
            self._places |= new
        for table, most in ((self._places, MOST_KNOWN), (self._piece_s, MOST_KINDS)):
            for key in [*table][: len(table) - most] if len(table) > most else ():
                del table[key]
