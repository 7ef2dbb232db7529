"""The items that count and write files, and whose last attempt may be one that was cut short."""

from treefold._engine.core import ranges
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.writers import Writers
from treefold._engine.core.messages import DRIVER, NodeId, Status
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.stand_ins import StandInTable


class Cuts:
    def __init__(self, roster: Roster, writers: Writers, stand_ins: StandInTable, *, is_in_order: bool) -> None:
        self._roster, self._writers, self._stand_ins, self._is_in_order = roster, writers, stand_ins, is_in_order
        self._items: Ranges = []
        self._if_back: dict[NodeId, Ranges] = {}
        """They count only if that silent node returns."""
        self._not_redone: Ranges = []
        """Those of them that no node has reported as done since. A round can end with their values all the same."""
        self._told: dict[Member, Ranges] = {}
        """Whether or not they count."""
        self._hangs: dict[int, str] = {}
        self._is_closed = False

    @property
    def are_possible(self) -> bool:
        return self._writers.exist is not False

    def items(self) -> Ranges:
        """For any thread."""
        if not self._writers.exist:
            return []
        members, cut = dict(self._roster.members), [self._not_redone, self._items]
        for lost in () if self._is_closed else (each for each in members.values() if not each.answers):
            cut += (items for node, items in [*lost.in_common.items()] if self._has_outlasted(node, lost))
        items = ranges.union(*cut)
        return items and self.written_among(items)

    def written_among(self, items: Ranges) -> Ranges:
        written = ranges.intersect(items, self._writers.items())
        return written and ranges.subtract(written, self._stand_ins.among(items))

    def _has_outlasted(self, node: NodeId, lost: Member) -> bool:
        other = self._roster.members.get(node)
        return other.answers or other.heard.at > lost.heard.at if other else not self._is_in_order

    def heard(self, member: Member, status: Status) -> None:
        """Before `member` is updated, so that another thread sees either the attempt or its cut."""
        earlier = member.heard.status
        if is_later := 0 < member.after_losses <= status.serial:
            member.after_losses = 0
        if is_later or not member.answers:  # What it has yet to begin comes after any cut.
            self.add(ranges.subtract(self._if_back.pop(member.id, []), status.unstarted))
            for lost in (each for each in self._roster.members.values() if member.id in each.in_common):
                lost.in_common[member.id] = ranges.subtract(lost.in_common[member.id], status.unstarted)
        if self._not_redone and member.holds:
            self._not_redone = ranges.subtract(self._not_redone, status.done)
        if not member.answers and earlier and earlier.since != status.since:  # It has forgotten the job and its cuts.
            self._note(member.in_common)
        cuts = {*status.cuts}.difference(earlier.cuts if earlier else ())
        if items := ranges.union((cut.item, cut.item + 1) for cut in cuts):
            self._told[member] = ranges.union(self._told.get(member, []), items)
            self.add(items if self._is_closed else ranges.intersect(items, status.done))
            self._note(self._roster.in_other_hands(items, member))
        for cut in (cut for cut in cuts if cut.hung_at):
            self._hangs[cut.item] = f"hung on node {member.address} while it was writing {cut.hung_at}"

    def _note(self, in_common: dict[NodeId, Ranges]) -> None:
        for node, items in in_common.items():
            if node == DRIVER or self._roster.members[node].answers:
                self.add(items)
            else:
                self._if_back[node] = ranges.union(self._if_back.get(node, []), items)
                if not (self._is_closed or self._is_in_order):
                    self._not_redone = ranges.union(self._not_redone, items)

    def close(self, *, is_called_off: bool) -> None:
        """From now on every item counts. Those of a repair that is called off always have."""
        self.put_back(self.items())
        self._is_closed, self._if_back, self._not_redone = True, {}, []
        if is_called_off:
            lost = (m.may_have_begun for m in self._roster.members.values() if m.heard.may_map and not m.answers)
            self.add(ranges.subtract(ranges.union(*self._told.values(), *lost), self._roster.done()))

    def add(self, items: Ranges) -> None:
        """But none that `imap` has yielded. Its loop may have changed their outputs, or removed their inputs."""
        self.put_back(ranges.subtract(items, self._roster.goals.delivered) if self._is_in_order else items)

    def put_back(self, items: Ranges) -> None:
        self._items = ranges.union(self._items, items)

    def remove(self, items: Ranges) -> None:
        self._items = ranges.subtract(self._items, items)
        for lost in self._roster.members.values():
            lost.in_common = {node: ranges.subtract(each, items) for node, each in lost.in_common.items()}

    def has_any_on(self, member: Member) -> bool:
        return member in self._told

    def explain(self, item: int) -> str:
        """Why the job fails if the item cannot be mapped again."""
        hang = self._hangs.get(item)
        what = f"a repeat of item {item} {hang}" if hang else f"a fault struck a node that was repeating item {item}"
        return (
            f"{what}, and none could map that once more. A file that it writes may be incomplete, so run the call again"
        )
