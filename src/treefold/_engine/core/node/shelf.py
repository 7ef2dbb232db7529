"""A node's finished pieces of one job, and what its driver has it do with them: rounds and sums."""

from collections.abc import Iterable

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.messages import Flow, JobId, Round
from treefold._engine.core.node.apart import Apart
from treefold._engine.core.node.backlog import Backlog
from treefold._engine.core.node.commands import Command, FetchPiece, Publish, SetRound, ValueId, Withdraw
from treefold._engine.core.node.drivers_merge import DriversMerge
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.steps import Partial, Step, merges_of_pieces
from treefold._engine.core.tree import Span, children, length, tile

MOST_FETCHES = 32  # of a whole round's pieces at once, since each takes a thread and a connection


class Shelf:
    def __init__(
        self, job: JobId, count: int, backlog: Backlog, ledger: Ledger, apart: Apart, commands: list[Command]
    ) -> None:
        self._job, self._count, self._backlog, self._ledger, self._commands = job, count, backlog, ledger, commands
        self._apart = apart
        self.pieces: dict[Span, Partial] = {}
        self._withheld: set[Span] = set()
        self.round: Round | None = None
        self.sum_wanted: Span | None = None
        self.borrowed: dict[Span, Partial] = {}
        """Other nodes' pieces, each until a round's merge has used it."""
        self.fetching: dict[ValueId, Span] = {}
        self._unfetched: list[Flow] = []
        self._buffers: list[ValueId] = []
        self._released: list[ValueId] = []
        self.drivers_merge = DriversMerge(job, ledger, commands, self._released.append)

    @property
    def is_in_striped_round(self) -> bool:
        return bool(self.round and self.round.chunk_bytes)

    def publish(self, partial: Partial, untold: ranges.Ranges) -> None:
        """Nobody gets a piece with `untold` stand-ins, or a result could reach the driver before their list."""
        if partial.span in self.pieces or self._is_delivered(partial.span):
            self._ledger.discard(partial.value)
        else:
            self.pieces[partial.span] = partial
            self._withheld.add(partial.span)
            self._serve(partial, untold)

    def serve_the_told(self, untold: ranges.Ranges) -> None:
        for span in sorted(self._withheld):
            self._serve(self.pieces[span], untold)

    def release(self, surplus: list[Span]) -> None:
        """Lets go of the pieces of delivered goals, and of any that was made before its goal was cut."""
        if spans := [
            span for span in self.pieces if span in surplus or self._is_delivered(span) or self._backlog.is_cut(span)
        ]:
            self._released += [self.pieces.pop(span).value for span in spans]
            self._commands.append(Withdraw(self._job, [span for span in spans if span not in self._withheld]))
            self._withheld.difference_update(spans)
            self._backlog.changes += 1
        useless = [span for span in self.borrowed if ranges.touching(self._backlog.delivered, span)]
        self._released += [self.borrowed.pop(span).value for span in useless]

    def discard_released(self, running: Iterable[Step]) -> None:
        """Each stays for as long as a task reads it."""
        if self._released:
            in_use = {operand.value for step in running for operand in step.operands}
            self._ledger.discard(*(value for value in self._released if value not in in_use))
            self._released[:] = [value for value in self._released if value in in_use]

    def set_round(self, plan: Round | None) -> None:
        """A piece that is still to come from the same node keeps its place, and so what has come of it."""
        inbound = plan.inbound if plan and not plan.chunk_bytes else []
        sources = {flow.span: flow.peer.id for flow in self.round.inbound} if self.round and self.fetching else {}
        same = {flow.span: flow for flow in inbound if sources.get(flow.span) == flow.peer.id}
        self.round = plan
        self._ledger.discard(*(value for value, span in self.fetching.items() if span not in same), *self._buffers)
        self._buffers = [self._ledger.reserve(self._job, plan.buffer_bytes)] if plan else []
        self.fetching = {value: span for value, span in self.fetching.items() if span in same}
        self._commands.append(SetRound(self._job, plan))
        for value, span in self.fetching.items():
            self._fetch(same[span], value)
        others = (flow for flow in inbound if flow.span not in self.fetching.values())
        self._unfetched = sorted(others, key=lambda flow: length(flow.span))[::-1]
        self._fetch_more()

    def fetched(self, value: ValueId, form: Form) -> None:
        if span := self.fetching.pop(value, None):
            self.borrowed[span] = Partial(span, value, form)
            self._fetch_more()

    def merged(self, span: Span) -> None:
        self._ledger.discard(*(self.borrowed.pop(each).value for each in children(span) if each in self.borrowed))

    def next_merge(self) -> Step | None:
        """Only one may run at a time, because finishing one drops its borrowed operands."""
        return self._round_merge() or self._wanted_sum() or self._last_merge() or self._merge_for_the_driver()

    def _serve(self, piece: Partial, untold: ranges.Ranges) -> None:
        if not ranges.intersect([piece.span], untold):
            self._withheld.remove(piece.span)
            self._commands.append(Publish(self._job, piece.span, piece.value, piece.form.makers))

    def _merge_for_the_driver(self) -> Step | None:
        step = self.drivers_merge.step
        return step if step and not (self._backlog.holds_back(step.span) or self._backlog.is_closed) else None

    def _is_delivered(self, span: Span) -> bool:
        return bool(self._backlog.delivered) and ranges.contains(self._backlog.delivered, span)

    def _fetch_more(self) -> None:
        """The shortest go first. A piece waits only for shorter ones, so no two nodes can wait for each other."""
        while self._unfetched and len(self.fetching) < MOST_FETCHES:
            if (flow := self._unfetched.pop()).span not in self.borrowed and flow.span not in self.pieces:
                self._fetch(flow, self._ledger.reserve(self._job, 0))

    def _fetch(self, flow: Flow, value: ValueId) -> None:
        assert self.round
        self.fetching[value] = flow.span
        self._commands.append(FetchPiece(self._job, self.round.id, flow.span, flow.peer, value, self.round.patience_s))

    def _round_merge(self) -> Step | None:
        for span in self.round.merges if self.round and not self.round.chunk_bytes else ():
            left, right = (self.pieces.get(child) or self.borrowed.get(child) for child in children(span))
            if left and right and span not in self.pieces and not self._backlog.holds_back(span):
                return Step("merge", span, (left, right), for_round=True)
        return None

    def _wanted_sum(self) -> Step | None:
        if not (span := self.sum_wanted) or span in self.pieces:
            return None
        tiling = tile((each for each in self.pieces if each[1] <= span[1]), span[1], span[0])
        return Step("add", span, tuple(self.pieces[each] for each in tiling), for_round=True) if tiling else None

    def _last_merge(self) -> Step | None:
        """A node that is leaving makes its pieces as few as it can."""
        if not (self._backlog.is_closed or (self._backlog.piece_items and not self.round)):
            return None
        merges = merges_of_pieces(self.pieces, self._backlog.goals, self._count)
        free = (step for step in merges if not self._backlog.holds_back(step.span))
        return next((step for step in free if step.kind == "merge" or not self._apart.keeps(step.operands)), None)
