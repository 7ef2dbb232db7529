"""Makes a group's ranks look like one worker to their node. It does no I/O.

The ranks follow one order at a time. Rank 0's value goes out only once every other rank has passed its checks.
"""

from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from treefold._engine.core.messages import Message
from treefold._engine.supervision.protocol import (
    Answer,
    Ask,
    Compute,
    Computed,
    CutShort,
    FromWorker,
    LoadJob,
    Prepared,
    Raised,
    Spent,
    Store,
    ToWorker,
    Unfinished,
    Unloaded,
)
from treefold._guards.evidence.notes import is_of_uses


class Relay:
    def __init__(self, ranks: int, to_node: Callable[[Message], None], to_rank: Callable[[int, Message], None]) -> None:
        self._ranks, self._to_node, self._to_rank = range(ranks), to_node, to_rank
        self._orders = deque[ToWorker]()
        self.busy: set[int] = set()
        """The ranks that have yet to finish the current order."""
        self._asking = deque[tuple[int, Ask]]()
        """The node has the first."""
        self._held = deque[FromWorker]()
        self._followers: list[Computed] = []
        self._has_succeeded = True
        self._unfinished = dict.fromkeys(self._ranks, "")
        self._with_open_files: set[int] = set()
        self.spent, self.lacks_a_tracer = set[int](), False

    @property
    def is_closing_files(self) -> bool:
        """Whether a rank that is not yet spent has output that would be lost with it."""
        return any(what for rank, what in self._unfinished.items() if rank not in self.spent)

    def from_node(self, message: ToWorker) -> None:
        if isinstance(message, Store):
            self._to_rank(0, message)
        elif isinstance(message, Answer):
            self._to_rank(self._asking.popleft()[0], message)
            if self._asking:
                self._to_node(self._asking[0][1])
        else:
            self._orders.append(message)
            self._give_orders()

    def from_rank(self, rank: int, message: FromWorker) -> None:
        if isinstance(message, Ask):
            self._asking.append((rank, message))
            if len(self._asking) == 1:
                self._to_node(message)
        elif isinstance(message, Unfinished):
            self._unfinished[rank] = message.what
            self._to_node(replace(message, what=max(self._unfinished.values())))
        elif isinstance(message, CutShort):
            self._to_node(message)
        elif isinstance(message, Spent):
            self.spent.add(rank)
            self.lacks_a_tracer |= message.lacks_a_tracer
        elif isinstance(message, Raised):  # `left_files` has the node end the worker.
            has_open_files = message.has_open_files or bool(self._with_open_files)
            self._to_node(replace(message, left_files=True, has_open_files=has_open_files))
        elif isinstance(message, Prepared | Unloaded):
            self._gather(rank, message)
        else:
            self._take_a_result(rank, message)
        self._give_orders()

    def _give_orders(self) -> None:
        while self._orders and not (self.busy or self.spent):
            order = self._orders.popleft()
            self.busy = set() if isinstance(order, LoadJob) else {*self._ranks}
            for rank in self._ranks:
                self._to_rank(rank, replace(order, output=None) if rank and isinstance(order, Compute) else order)

    def _gather(self, rank: int, message: Prepared | Unloaded) -> None:
        self.busy.remove(rank)
        self._with_open_files.discard(rank)
        self._has_succeeded &= message.succeeded if isinstance(message, Prepared) else message.released
        if not self.busy:
            well = self._has_succeeded
            self._to_node(Prepared(well) if isinstance(message, Prepared) else Unloaded(message.job, well))
            self.spent.update(() if well else self._ranks)

    def _take_a_result(self, rank: int, message: FromWorker) -> None:
        if isinstance(message, Computed):
            self.busy.remove(rank)
            self._with_open_files = self._with_open_files - {rank} | ({rank} if message.has_open_files else set())
        if not rank:
            self._held.append(message)
        elif isinstance(message, Computed):
            self._followers.append(message)
        while self._held and self.busy <= {0}:
            first = self._held.popleft()
            self._to_node(self._for_all(first) if isinstance(first, Computed) else first)

    def _for_all(self, message: Computed) -> Computed:
        """Only rank 0's cached values are compared with other workers', since each rank has its own part."""
        checking, is_taken, notes = message.checking, message.output_is_taken, message.fills
        while self._followers:
            other = self._followers.pop()
            effects = checking.effects | other.checking.effects
            may_have_written = checking.may_have_written or other.checking.may_have_written
            checking = replace(checking, effects=effects, may_have_written=may_have_written)
            is_taken |= other.output_is_taken
            notes += (*filter(is_of_uses, other.fills),)
        has_open_files = bool(self._with_open_files)
        return replace(message, checking=checking, output_is_taken=is_taken, has_open_files=has_open_files, fills=notes)
