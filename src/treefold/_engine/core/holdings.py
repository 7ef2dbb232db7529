"""All that a driver has persisted: which values nodes keep, which they copy, and which are mapped again.

Tell it what happened, then call `decide` and carry out the commands.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from treefold._engine.core import ranges
from treefold._engine.core.messages import DRIVER, Admit, NodeId, Peer
from treefold._engine.core.parcels import Holds, Keep, Parcel, SeriesId, Source
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.repairs import Needs, Repair, first_links, needs_of
from treefold._engine.core.series import Series, homes
from treefold._engine.core.tree import ceil_power_of_two

SHORTEST_CHAIN, LONGEST_CHAIN = 3, 8
COPY_TIMES = 8
"""Values get a second copy once a repair would take the longest chain of calls, or the shortest if those took so
many times as long as the copy will. See journal/persist.md."""
MOST_COPY_RATE = 250e6  # on any link, a copy takes a core from the maps for about so long
STRETCHES_A_NODE = 4  # its copies go to so many others, which then share its items
MOST_TRIES = 3  # in a row, at one parcel's copy on one node


@dataclass(frozen=True)
class SendKeep:
    node: NodeId
    keep: Keep


@dataclass(frozen=True)
class CancelRepair:
    """`repaired` is still due. It can come a second time, if the repair loses its inputs while it is ending."""

    repair: Repair


Command = SendKeep | Repair | CancelRepair


class Holdings:
    def __init__(self) -> None:
        self.kept: dict[SeriesId, Series] = {}
        """Those whose values nodes may have. Other ancestors are known only to their children."""
        self._last_id, self._copy_rate = 0, MOST_COPY_RATE
        self._nodes: Mapping[NodeId, str] = {}
        """The addresses of those that answer."""
        self._leaving: dict[NodeId, int] = {}
        """With the serial of the last `Holds`, or 0 once that has been answered."""
        self._keeps = defaultdict[NodeId, Keep](Keep)
        self._cut: set[tuple[NodeId, NodeId]] = set()
        """The first has failed to pull from the second."""
        self._copying: dict[Parcel, tuple[NodeId, NodeId]] = {}
        self._tries: dict[Parcel, Counter[NodeId]] = {}
        """How often each node has failed to copy it."""
        self._wanted: dict[SeriesId, Series] = {}
        """Somebody has asked for a value of these that no node has."""
        self.awaiting_holders: set[Series] = set()
        """Those of them that a repair has failed for. Until `try_again`, what silent nodes have is not mapped again."""
        self.repairs: dict[SeriesId, Repair] = {}
        """Those under way, by the series whose values they keep."""
        self.least_memory = 0
        """Of any node. It bounds the links that one repair takes together."""
        self._has_had_live = False
        self.has_a_head = self._has_news = self._may_lack_copies = False

    # The caller's events

    def begin(self, items: int, name: str, parents: Sequence[Series], user: object) -> Series:
        self._last_id += 1
        series = Series(self._last_id, items, name, parents, {user})
        self.kept[series.id] = series
        return series

    def finish(self, series: Series, digests: bytes | memoryview, seconds: float, link_rate: float) -> None:
        """Its call may return once `settle` says so."""
        series.seconds, series.has_handle = seconds, True
        self._go_by(series, digests)
        own = [parcel.span for parcel in series.holders if parcel.is_irreplaceable]
        own += series.missing(self._nodes) if series.has_had_irreplaceable else []  # Their node may be gone by now.
        series.irreplaceable = ranges.union(own, series.stand_ins, *(each.irreplaceable for each in series.parents))
        values = sum(parcel.stop - parcel.start for parcel in series.holders)
        series.nbytes = sum(parcel.nbytes for parcel in series.holders) * series.count // max(values, 1)
        self._copy_rate = min(link_rate, MOST_COPY_RATE)
        self._note_new_values(series)
        self.settle(series)

    def finish_live(self, series: Series) -> None:
        series.has_handle = series.is_settled = True

    def settle(self, series: Series) -> bool:
        """False while an irreplaceable value is being copied, or is lost, which sets off its repair."""
        if series.irreplaceable and not series.is_settled:
            if self._may_lack_copies or any(parcel.series == series.id for parcel in self._copying):
                return False
            if series.id in self.repairs or self.locate([series], series.irreplaceable, DRIVER) is None:
                return False
        for parcel, holders in () if series.is_settled else series.holders.items():
            for node in holders:
                self._keeps[node].confirmed.append(parcel)
        series.is_settled = True
        return True

    def release(self, series: Series, user: object) -> None:
        """With None for `user`, it is the program that lets go."""
        series.users.discard(user)
        series.has_handle &= user is not None
        while series.crowded and not (series.users or self.repairs):  # Its maker and the last to have used it keep it.
            parcel, _ = series.crowded.popitem()
            holders = series.holders.get(parcel, ())
            self._drop(series, parcel, [it for it in holders if it in self._nodes and it not in self._leaving][1:-1])
        self._has_news = True

    def homes(self, read: Iterable[Series], block: int) -> dict[NodeId, Ranges]:
        return homes(read, {*self._staying()}, block)

    def companions_bytes(self, count: int) -> int:
        """Of a value that a new series may be zipped with. An item that moves would part them."""
        return max((it.nbytes // count for it in self.kept.values() if it.has_handle and it.count == count), default=0)

    def of_a_page(self, admit: Admit, page: int) -> tuple[list[Series], Ranges] | None:
        """The values that it needs, or None if its job is over. A repair maps only some of a page's items."""
        if not all(series in self.kept for series in admit.reads):
            return None
        read, repair = [self.kept[series] for series in admit.reads], self.repairs.get(admit.keeps)
        start, stop = admit.values_of((page * admit.page_items, (page + 1) * admit.page_items))
        items = [(start, min(stop, read[0].count))]
        return read, ranges.intersect(items, repair.items) if repair else items

    def locate(self, read: Sequence[Series], items: Ranges, asker: NodeId) -> list[Source] | None:
        """Parcels that have all those values. None if some are lost, which sets off their repair."""
        if lacking := [each for each in read if self._lacks(each, items)]:
            for series in (each for each in lacking if each.users and each.id not in self._wanted):
                self._wanted[series.id], self._has_news = series, True
            return None
        found: list[Source] = []
        for series in read:
            left, near = items, {parcel for span in items for parcel in series.touching(span)}
            for parcel in sorted(near, key=lambda each: (asker not in series.holders[each], each)):
                if ranges.touching(left, parcel.span) and (source := self._source(series.holders[parcel], asker)):
                    found.append((parcel, source))
                    left = ranges.subtract(left, [parcel.span])
        return found

    def _lacks(self, series: Series, items: Ranges) -> bool:
        lost = series.to_repair(self._nodes)
        return any(ranges.touching(each, span) for each in (lost, self.being_rewritten(series)) for span in items)

    def being_rewritten(self, series: Series) -> Ranges:
        """The items whose files a repair is writing again. A value may name an ancestor's."""
        return next((it.rewritten for it in self.repairs.values() if it.rewritten and series.comes_from(it.series)), [])

    def not_fetched(self, asker: NodeId, parcel: Parcel, source: Peer) -> None:
        """The next try goes through the driver. After that the copy counts as lost, unless its node is silent."""
        series = self.kept.get(parcel.series)
        if series and source.id in self._nodes and source.id in series.holders.get(parcel, ()):
            if source.via_driver or source.id == asker or (asker == DRIVER and (asker, source.id) in self._cut):
                self._drop(series, parcel, [source.id])
                self._has_news = self._may_lack_copies = True
            self._cut.add((asker, source.id))

    def repaired(self, repair: Repair, *, has_failed: bool, is_final: bool = True) -> list[Series]:
        """It gives those that a final failure is for. They are tried again when they are next asked for."""
        series, served = self.repairs.pop(repair.series.id).series, repair.served
        for link in repair.links if has_failed else ():  # Mapped one by one, they show which fails.
            link.kind = None
        if not (has_failed or repair.is_cancelled):
            series.unmended = ranges.subtract(series.unmended, repair.items)
            if repair.digests:
                self._go_by(series, bytes(repair.digests))
            series.wants_two |= any(link.wants_two for link in repair.links)  # It takes over from those before it.
            self._note_new_values(series)
        for parcel, node in repair.candidates:
            self._add(parcel, node)
        self._has_news = True
        failed = []
        for each in [*self._wanted.values()] if has_failed and is_final else ():
            needed, gone = (self._needs([each], counts_the_silent=it).get(series) for it in (False, True))
            if gone and (gone == needed or (each in self.awaiting_holders and each in served)):
                failed.append(self._wanted.pop(each.id))
            elif needed:
                self.awaiting_holders.add(each)
        return failed

    def try_again(self) -> None:
        """A silent holder may never come back, and what failed the repair may have passed."""
        self.awaiting_holders, self._has_news = set(), True

    # The nodes' events

    def connected(self, node: NodeId) -> None:
        """Messages may have been lost with its last connection, or it may have forgotten this driver."""
        if self._last_id:
            self._keeps[node].asks_for_all = True

    def note_nodes(self, answering: Mapping[NodeId, str]) -> None:
        if answering != self._nodes:
            self._tell_of_live(back := answering.keys() - self._nodes.keys())
            self._nodes, self._has_news, self._may_lack_copies = answering, True, True
            self._stop_copies(lambda node: node not in answering)
            for repair in (each for each in self.repairs.values() if back and each.rewritten and not each.digests):
                # Calls wait for its end, so it begins no more items if they have all their values again.
                repair.served = repair.served if self._needs(repair.served).get(repair.series) else []

    def heard(self, node: NodeId, holds: Holds) -> None:
        if holds.is_whole:
            self._forget(node, but={*holds.added})
        if holds.is_leaving:
            if node not in self._leaving:  # Those that were full may have room by now.
                self._tries.clear()
            self._leaving[node], self._may_lack_copies = holds.serial, True
            self._copying = {parcel: ends for parcel, ends in self._copying.items() if ends[0] != node}
        for parcel in holds.added:
            self._add(parcel, node)
            self._end_copy(parcel, node, has_failed=False)
        for parcel in holds.lacking:
            if (series := self.kept.get(parcel.series)) and node in series.holders.get(parcel, ()):
                series.remove(parcel, node)
                self._has_news = self._may_lack_copies = True
            self._end_copy(parcel, node, has_failed=True)

    def gone(self, node: NodeId) -> None:
        self._forget(node, but=set())
        self._leaving.pop(node, None)
        self._keeps.pop(node, None)

    def _add(self, parcel: Parcel, node: NodeId) -> None:
        if (series := self.kept.get(parcel.series)) and (not series.digests or series.counts(parcel)):
            series.add(parcel, node)
        elif (repair := self.repairs.get(parcel.series)) and repair.digests:
            repair.candidates.append((parcel, node))
        else:
            self._keeps[node].drop.append(parcel)

    def _go_by(self, series: Series, digests: bytes | memoryview) -> None:
        series.digests = digests
        for parcel in [parcel for parcel in series.holders if not series.counts(parcel)]:
            self._drop(series, parcel, series.holders[parcel])

    # Decisions

    @property
    def copiers(self) -> set[NodeId]:
        """The nodes that a copy waits for."""
        return {node for ends in self._copying.values() for node in ends}

    @property
    def wants_values(self) -> bool:
        return bool(self._wanted)

    def decide(self) -> list[Command]:
        commands: list[Command] = []
        if self._may_lack_copies:
            self._may_lack_copies = False
            self._plan_copies()
        if self._has_news:
            self._has_news = False
            needs = self._needs([each for each in self._wanted.values() if each.users])
            self._wanted = {key: series for key, series in self._wanted.items() if series.users and needs[series]}
            self.awaiting_holders &= {*self._wanted.values()}
            commands += [*self._cancel_repairs(), *self._begin_repairs(needs)]
            self._keep_only(needs)
        keeps, self._keeps = self._keeps, defaultdict(Keep)
        for keep in keeps.values():
            keep.irreplaceable = [series.id for series in self.kept.values() if series.irreplaceable]
            keep.live, keep.newest = [*self.kept], self._last_id
        return [*(SendKeep(node, keep) for node, keep in keeps.items()), *commands]

    def _needs(self, wanted: list[Series], *, counts_the_silent: bool = False) -> Needs:
        return needs_of(wanted, lambda series: series.to_repair(None if counts_the_silent else self._nodes))

    def _cancel_repairs(self) -> Iterator[CancelRepair]:
        """One that has lost its own inputs would hold up their repair."""
        for repair in (each for each in self.repairs.values() if not each.has_lost_inputs):
            lost = any(ranges.intersect(repair.items, each.to_repair(self._nodes)) for each in repair.inputs)
            if lost or not (repair.is_cancelled or any(series.users for series in repair.served)):
                repair.is_cancelled, repair.has_lost_inputs = True, lost
                yield CancelRepair(repair)

    def _begin_repairs(self, all_needs: Needs) -> Iterator[Repair]:
        """Each wanted series has one at a time, for the oldest of its needs. Those that await holders come last."""
        for is_last in (False, True):
            wanted = [each for each in self._wanted.values() if (each in self.awaiting_holders) == is_last]
            needs = {each: self._needs([each], counts_the_silent=is_last) for each in wanted}
            due = [(first_links(own, all_needs, self.least_memory), own) for it, own in needs.items() if own[it]]
            for links, own in sorted(due, key=lambda each: each[0][0].id):
                if any(own.get(link) for each in self.repairs.values() for link in each.links):
                    continue
                served = [each for each in wanted if needs[each].get(links[-1])]
                digests = None if links[-1].is_settled else bytearray(links[-1].digests)
                repair = Repair(links, own[links[-1]], served, digests)
                if self.repairs and any(each.rewritten for each in (repair, *self.repairs.values())):
                    return
                self.repairs[repair.series.id] = repair
                yield repair

    def _keep_only(self, needs: Needs) -> None:
        used = [series for series in self.kept.values() if series.is_used]
        repaired = [series for repair in self.repairs.values() for series in (*repair.links, *repair.inputs)]
        reached = [*used, *repaired, *(series for series, lost in needs.items() if not lost)]
        may_have_starts = reached if any(series.wants_two for series in self.kept.values()) else ()
        starts = (each for series in may_have_starts for each in series.since_the_last_copies() if each.wants_two)
        earlier, self.kept = self.kept, {series.id: series for series in (*used, *starts, *needs, *repaired)}
        for series in (series for series in earlier.values() if series.id not in self.kept):
            series.wants_two = series.has_had_two = False
            if series.is_live or series.is_loaded:
                self._has_had_live = True
                self._tell_of_live(self._nodes)
            for parcel in [*series.holders]:
                self._drop(series, parcel, series.holders[parcel])

    def _tell_of_live(self, nodes: Iterable[NodeId]) -> None:
        """Any `Keep` says which have been released."""
        for node in nodes if self._has_had_live else ():
            self._keeps.setdefault(node, Keep())

    def _note_new_values(self, series: Series) -> None:
        """A repair's get second copies as a call's do, so a further loss takes it back only to the last of those."""
        series.has_had_two = False
        series.wants_two |= len(self._staying()) > 1 and self._ends_a_long_chain(series)
        self._has_news = self._may_lack_copies = True

    def _ends_a_long_chain(self, series: Series) -> bool:
        chain = {each: steps for each, steps in series.since_the_last_copies().items() if not each.has_had_two}
        calls, chain_s = 1 + max(chain.values()), sum(each.seconds for each in chain)
        copy_s = series.nbytes / max(len(self._nodes), 1) / self._copy_rate
        is_long = calls >= LONGEST_CHAIN or (calls >= SHORTEST_CHAIN and chain_s >= COPY_TIMES * copy_s)
        return is_long and not any(each.wants_two for each in chain)

    def _plan_copies(self) -> None:
        staying, owed = self._staying(), set[NodeId]()
        for series in (each for each in self.kept.values() if each.wants_two or each.irreplaceable or self._leaving):
            stretch, is_short = (
                ceil_power_of_two(max(series.count // (STRETCHES_A_NODE * max(len(staying), 1)), 1)),
                False,
            )
            for parcel, holders in series.holders.items():
                is_irreplaceable = bool(ranges.touching(series.irreplaceable, parcel.span))
                copies = sum(node in self._nodes and node not in self._leaving for node in holders)
                if copies > (series.wants_two or is_irreplaceable):
                    continue
                if parcel not in self._copying:
                    if not (takers := self._takers(parcel, [node for node in staying if node not in holders])):
                        if (is_irreplaceable or (self.has_a_head and not staying)) and not copies:
                            owed.update(holders)  # A node may be about to join.
                        continue
                    # The choice depends on the items alone, so values that are zipped stay together.
                    taker = takers[parcel.start // stretch % len(takers)]
                    if not (source := self._source(holders, taker)):
                        continue
                    self._copying[parcel] = taker, source.id
                    self._keeps[taker].fetch.append((parcel, source))
                is_short = True
                owed.update(holders)
            if series.wants_two and not (is_short or series.has_had_two):
                series.has_had_two = self._has_news = True
        for node, serial in self._leaving.items():
            if serial and node not in owed:
                self._keeps[node].may_leave_after, self._leaving[node] = serial, 0

    def _takers(self, parcel: Parcel, nodes: list[NodeId]) -> list[NodeId]:
        """Those that have failed to copy it the least often."""
        if not (tries := self._tries.get(parcel)):
            return nodes
        fewest = min([MOST_TRIES - 1, *(tries[node] for node in nodes)])
        return [node for node in nodes if tries[node] == fewest]

    def _end_copy(self, parcel: Parcel, node: NodeId, *, has_failed: bool) -> None:
        if (ends := self._copying.get(parcel)) and ends[0] == node:
            del self._copying[parcel]
            if has_failed:
                self._cut.add(ends)
                self._tries.setdefault(parcel, Counter())[node] += 1
            else:
                self._tries.pop(parcel, None)
            self._may_lack_copies |= not any(each.series == parcel.series for each in self._copying)

    def _stop_copies(self, is_away: Callable[[NodeId], bool]) -> None:
        self._copying = {parcel: ends for parcel, ends in self._copying.items() if not any(map(is_away, ends))}

    def _staying(self) -> list[NodeId]:
        return sorted(node for node in self._nodes if node not in self._leaving)

    def _source(self, holders: list[NodeId], asker: NodeId) -> Peer | None:
        if asker in holders:
            return Peer(asker)
        answering = (node for node in holders if node in self._nodes)
        if (node := min(answering, key=lambda node: (asker, node) in self._cut, default=None)) is None:
            return None
        return Peer(node, self._nodes[node], via_driver=asker != DRIVER and (asker, node) in self._cut)

    def _drop(self, series: Series, parcel: Parcel, nodes: list[NodeId]) -> None:
        self._tries.pop(parcel, None)
        for node in [*nodes]:
            series.remove(parcel, node)
            self._keeps[node].drop.append(parcel)

    def _forget(self, node: NodeId, but: set[Parcel]) -> None:
        for series in self.kept.values():
            for parcel in [each for each in series.on_node.get(node, ()) if each not in but]:
                series.remove(parcel, node)
        self._stop_copies(node.__eq__)
        for repair in self.repairs.values():
            repair.candidates = [each for each in repair.candidates if each[1] != node]
        self._cut = {ends for ends in self._cut if node not in ends or ends[0] == DRIVER}
        self._has_news = self._may_lack_copies = True
