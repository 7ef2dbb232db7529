"""One `persist` call's values as its driver knows them: their digests, where they are, and what they came from."""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.blocks import DIGEST_BYTES, digest
from treefold._engine.core.messages import NodeId
from treefold._engine.core.parcels import Parcel, SeriesId
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span


@dataclass(eq=False, repr=False)
class Series:
    id: SeriesId
    count: int
    name: str
    parents: Sequence["Series"]
    """Its value for an item comes from theirs for that item."""
    users: set[object] = field(default_factory=set)
    """The calls and loops that are making or reading it."""
    has_handle: bool = False
    digests: bytes | memoryview = b""
    """Of each value that counted, once its call has succeeded."""
    seconds: float = 0.0
    """What that call took."""
    nbytes: int = 0
    recipe: Any = None
    """What the driver's I/O needs to map its items again."""
    recipe_bytes: int = 0
    """What a node is sent for that."""
    kind: object = None
    """Unless it is None, a repair's worker can map series of equal kinds one after another."""
    holders: dict[Parcel, list[NodeId]] = field(default_factory=dict)
    """The first to have had each comes first."""
    on_node: dict[NodeId, dict[Parcel, None]] = field(default_factory=dict)
    crowded: dict[Parcel, None] = field(default_factory=dict)
    """Those that have had more than two holders."""
    stand_ins: Ranges = field(default_factory=list)
    """The items whose values `on_error` gave."""
    written: Ranges = field(default_factory=list)
    """Those that wrote a file or started a program."""
    unmended: Ranges = field(default_factory=list)
    """Those whose files a repair may have left cut short. Whoever next asks for their values waits for another."""
    irreplaceable: Ranges = field(default_factory=list)
    """Those that a repair might not bring back, and so need a second copy. Their children's are so too."""
    has_had_irreplaceable: bool = False
    """Whether a node has told of such a parcel, even one that is lost by now."""
    is_settled: bool = False
    """Whether its digests are final. Until then nobody has seen a value, so a repair may put another in its place."""
    wants_two: bool = False
    has_had_two: bool = False
    """Of every value. From then on repairs are taken to start here."""
    is_live: bool = False
    """It has no parcels, and needs no repair: a worker builds the values that it lacks."""
    rewrites_files: bool = False
    """Those builds write in place what values may be using, so calls over it take turns."""
    is_loaded: bool = False
    """Workers may keep some of its plain values from call to call."""
    _by_bucket: dict[tuple[int, int], dict[Parcel, None]] = field(default_factory=dict)
    _nodes: Mapping[NodeId, object] | None = None
    _missing: Ranges = field(default_factory=list)
    _changed: list[Span] = field(default_factory=list)
    """The nodes that `to_repair` was last asked about, what they lacked, and where that may no longer hold."""

    def __repr__(self) -> str:
        return f"<series {self.id}, {self.name}>"

    @property
    def is_used(self) -> bool:
        return self.has_handle or bool(self.users)

    def counts(self, parcel: Parcel) -> bool:
        return parcel.name == digest(memoryview(self.digests)[DIGEST_BYTES * parcel.start : DIGEST_BYTES * parcel.stop])

    def add(self, parcel: Parcel, node: NodeId) -> None:
        if node not in (holders := self.holders.setdefault(parcel, [])):
            holders.append(node)
            self.on_node.setdefault(node, {})[parcel] = None
            self._changed += [parcel.span] * bool(ranges.touching(self._missing, parcel.span))
        self.has_had_irreplaceable |= parcel.is_irreplaceable
        if len(holders) > 2:
            self.crowded[parcel] = None
        level = (parcel.stop - parcel.start).bit_length()
        self._by_bucket.setdefault((level, parcel.start >> level), {})[parcel] = None

    def remove(self, parcel: Parcel, node: NodeId) -> None:
        if node in (holders := self.holders.get(parcel, [])):
            holders.remove(node)
            del self.on_node[node][parcel]
            self._changed += [parcel.span] * (self._nodes is not None)
            if not holders:
                level = (parcel.stop - parcel.start).bit_length()
                bucket = self._by_bucket[key := (level, parcel.start >> level)]
                del self.holders[parcel], bucket[parcel]
                if not bucket:
                    del self._by_bucket[key]
            if not self.holders:  # It may stay for long, as an ancestor.
                self.on_node, self._nodes, self._missing, self._changed = {}, None, [], []

    def touching(self, span: Span) -> Iterator[Parcel]:
        """A parcel of under 2**level values is filed by its start: in the span's buckets, or the one before."""
        for level in range(1, self.count.bit_length() + 1):
            for number in range((span[0] >> level) - 1, (span[1] - 1 >> level) + 1):
                bucket = self._by_bucket.get((level, number), ())
                yield from (parcel for parcel in bucket if parcel.start < span[1] and span[0] < parcel.stop)

    def missing(self, nodes: Container[NodeId] | None, among: Ranges | None = None) -> Ranges:
        """The items whose values none of those has, or with None, no node at all."""
        parcels = self.holders if among is None else (parcel for span in among for parcel in self.touching(span))
        held = (it.span for it in parcels if nodes is None or any(node in nodes for node in self.holders[it]))
        return ranges.subtract([(0, self.count)] if among is None else among, ranges.union(held))

    def put_off(self, items: Ranges) -> None:
        """To insist on an irreplaceable value's repair could fail a call that finds it on a node."""
        self.unmended = ranges.union(self.unmended, ranges.subtract(items, self.irreplaceable))

    def to_repair(self, nodes: Mapping[NodeId, object] | None) -> Ranges:
        """It looks only at what has changed since the last call. So `nodes` must never change, but be replaced."""
        if nodes is None:
            return ranges.union(self.missing(None), self.unmended)
        if self._nodes is None:
            self._missing = self.missing(nodes)
        elif nodes is not self._nodes:
            moved = (self.on_node.get(node, ()) for node in nodes.keys() ^ self._nodes.keys())
            self._changed += (parcel.span for parcels in moved for parcel in parcels)
        if changed := ranges.union(self._changed):
            self._missing = ranges.union(ranges.subtract(self._missing, changed), self.missing(nodes, changed))
        self._nodes, self._changed = nodes, []
        return ranges.union(self._missing, self.unmended) if self.unmended else self._missing

    def comes_from(self, ancestor: "Series") -> bool:
        """Or is that one."""
        pending = {self.id: self}
        while pending and max(pending) > ancestor.id:  # A child is younger than its parents.
            pending |= {parent.id: parent for parent in pending.pop(max(pending)).parents}
        return ancestor.id in pending

    def with_a_sound_item(self, items: Ranges) -> Ranges:
        """A job in which `fn` returns for no item cannot tell bad items from bad nodes."""
        if not items or ranges.subtract(items, self.stand_ins):
            return items
        return ranges.union(items, ((at, at + 1) for at, _ in ranges.subtract([(0, self.count)], self.stand_ins)[:1]))

    def since_the_last_copies(self) -> dict["Series", int]:
        """Itself and the ancestors that a repair would go through or start from, each with its longest way to here."""
        steps, pending = {self: 0}, {self.id: self}
        while pending:
            series = pending.pop(max(pending))
            for parent in () if series.has_had_two else series.parents:
                steps[parent], pending[parent.id] = max(steps.get(parent, 0), steps[series] + 1), parent
        return steps


class _Claim(NamedTuple):
    start: int
    stop: int
    node: NodeId
    nbytes: int
    made: SeriesId


def homes(read: Iterable[Series], nodes: Container[NodeId], block: int = 1) -> dict[NodeId, Ranges]:
    """Where each item would find the most of its values. An item takes `block` values of each series.

    Of nodes that have as much, it is the one that made the newest, since that call has evened out the nodes.
    """
    claims: list[_Claim] = []
    for series in read:
        held, made = defaultdict[NodeId, list[Span]](list), defaultdict[NodeId, list[Span]](list)
        for parcel, holders in series.holders.items():
            for rank, node in enumerate(node for node in holders if node in nodes):
                (held if rank else made)[node].append(parcel.span)
        for node in sorted(held.keys() | made.keys()):
            claims += (_Claim(*span, node, series.nbytes, 0) for span in ranges.union(held[node], made[node]))
            claims += (_Claim(*span, node, 0, series.id) for span in ranges.union(made[node]))
    claims.sort(reverse=True)
    found, active = defaultdict[NodeId, list[Span]](list), list[_Claim]()
    for start, stop in pairwise(sorted({edge for claim in claims for edge in claim[:2]})):
        active = [claim for claim in active if claim.stop > start]
        while claims and claims[-1].start == start:
            active.append(claims.pop())
        scores: dict[NodeId, tuple[int, SeriesId]] = {}
        for claim in active:
            nbytes, newest = scores.get(claim.node, (0, 0))
            scores[claim.node] = nbytes + claim.nbytes, max(newest, claim.made)
        if scores and (first := -(-start // block)) < (last := -(-stop // block)):
            found[max(scores, key=scores.__getitem__)].append((first, last))
    return {node: ranges.union(spans) for node, spans in found.items()}
