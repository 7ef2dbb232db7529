"""One job's tree inside one node: what to map next, what to merge, and what is a finished piece."""

from dataclasses import dataclass, replace
from itertools import chain
from math import inf, sqrt
from typing import Literal

import msgspec

from .. import ranges
from ..form import Form
from ..joining import join_siblings
from ..messages import Admit, FailedAttempt, Orders, Round, Work, WorkKind
from ..ranges import Ranges
from ..tree import Span, children, first_span, floor_power_of_two, length, parent
from .backlog import Backlog
from .commands import Command, FetchPage, FetchPiece, Publish, SetRound, Task, ValueId
from .ledger import DAEMON_BYTES, WORKER_BYTES, Ledger, least_bytes

TASK_S = 0.25  # long enough to hide the cost of a task and of its merge, short enough to move work
TURN_S = 0.05  # instead, while others wait for a core or for items
NODE_S = 0.003  # about what a map and its merge take of the node's one thread, while workers have all the cores
OVERRUN = 3  # a map that takes so many times as long as foreseen hands back the items that it has not begun
LONG_PAGE_ITEMS = 4096
LEAST_LONG_PAGE_TASK_S = 0.125  # several times what it takes to unpickle such a page
PRIVATE_PARTIAL_BYTES = 256 << 20  # what a worker may hold in partials in order to fold a longer span
SMALL_PARTIAL_BYTES = 64_000_000  # for larger ones it gets no memory beyond their count
PAGES_AHEAD_BYTES = 64 << 20
MOST_PAGE_FETCHES = 4
TRIED_PAIR_STOP = 4  # a merge within so many first items may try `op`, which holds one more partial
FAN_IN = 32  # so many partials wait for one add, unless memory is short or cores are idle
WORKERS_FAN_IN = 4  # likewise for a worker's merge in chunks
MOST_HELD_LEAVES = 64
COSTLY_RATE = 250e6  # bytes a second; storing leaves that come faster takes a tenth of a worker's time or more
HELD_COSTLY_LEAVES = 8
SIDE_BYTES, SIDE_SHARE = 1 << 20, 1 / 64  # sides beyond both go to a worker, since `op` may shrink them


@dataclass(frozen=True)
class Partial:
    span: Span
    value: ValueId
    form: Form


@dataclass(frozen=True)
class Step:
    """A task that could start."""

    kind: Literal["map", "merge", "add"]
    span: Span
    operands: tuple[Partial, ...] = ()
    for_round: bool = False
    is_probe: bool = False
    is_sequel: bool = False
    """A map that was stopped has a value for each span of its items. It gives the first, and a sequel has the rest."""

    @property
    def into(self) -> ValueId | None:
        dense = (operand.value for operand in self.operands if not (operand.form.sparse or operand.form.side_bytes))
        return next(dense, None) if self.kind == "add" else None


def _step_for(span: Span, partials: tuple[Partial, ...]) -> Step:
    return Step("add" if partials[0].form.signature else "merge", span, partials)


def _side_bytes(partials: tuple[Partial, ...]) -> int:
    return sum(partial.form.side_bytes for partial in partials)


class Folding:
    def __init__(self, admit: Admit, slots: int, usable: int, ledger: Ledger, commands: list[Command]) -> None:
        self._admit, self._count, self._slots = admit, admit.count, slots
        self._ledger, self._commands = ledger, commands
        self._spare_bytes = max(usable - least_bytes(admit), 0) // 4
        self.work = Work()
        self.item_s = 0.0
        self.backlog = Backlog(admit.count)
        self.pieces: dict[Span, Partial] = {}
        self.running: dict[ValueId, Step] = {}
        self.round: Round | None = None
        self._mergeable: Ranges = []
        self._lonely: dict[Span, tuple[Partial, ...]] = {}
        """Spans that wait for their siblings. One of several partials also waits to be added up."""
        self._merges: list[Step] = []
        self._fetched: dict[Span, Partial] = {}
        self._pages: dict[int, ValueId] = {}
        self._fetching: dict[ValueId, int | Span] = {}
        self._mapped_bytes = self._leaf_bytes = 0
        self._longest_span = 0
        self._most_side_bytes = SIDE_BYTES
        self._holds_two = self._has_failed = False
        self._probe: Span | None = None

    # Events

    def obey(self, orders: Orders) -> None:
        self.backlog.obey(orders)
        if orders.round != self.round:
            self._set_round(orders.round)
        self._rethink()

    def expects(self, value: ValueId) -> bool:
        return value in self._fetching or value in self.running

    def fetched(self, value: ValueId, form: Form) -> bool:
        """A page or another node's piece has come. False if it is no longer expected."""
        what = self._fetching.pop(value, None)
        if what is None:
            return False
        if isinstance(what, tuple):
            self._fetched[what] = Partial(what, value, form)
        return True

    def shorten(self, task: Task, reached: int) -> Task:
        span = task.span[0], reached
        self.running[task.id] = replace(self.running[task.id], span=span)
        self.backlog.changes += 1
        self._rethink()
        return replace(task, span=span)

    def finished(self, task: Task, form: Form, seconds: float) -> Task | None:
        """Gives its sequel, which has begun in the same worker."""
        step, sequel = self.running.pop(task.id), None
        self.work.busy_s += seconds
        self.work.longest_task_s = max(self.work.longest_task_s, seconds)
        self.work.partial_bytes = max(self.work.partial_bytes, form.nbytes)
        self.work.dense_bytes = max(self.work.dense_bytes, form.dense_bytes)
        if step.kind == "map":
            if not step.is_sequel:
                self._measure(step.span, form, seconds)
                self.work.last_mapped = max(self.work.last_mapped, task.id)
            if self.has_a_sequel(task):
                step = replace(step, span=self._first_span(task))
                rest = step.span[1], task.span[1]
                sequel = Task(self._ledger.reserve(task.job, 0), task.job, "map", rest, ())
                self.running[sequel.id] = Step("map", rest, is_sequel=True)
            self.work.items += length(step.span)
        self.work.merges += step.kind == "merge"
        if step.kind == "merge" and 4 * form.side_bytes > 3 * _side_bytes(step.operands):  # `op` only gathers them
            self._most_side_bytes = max(self._most_side_bytes, 8 * form.side_bytes)
        if step.is_probe:
            self._ledger.discard(task.id)
            self.backlog.changes += 1
            self._rethink()
            return None
        if step.for_round:
            self._ledger.discard(*(self._fetched.pop(s).value for s in children(step.span) if s in self._fetched))
            self._publish(Partial(step.span, task.id, form))
            self._rethink()
            return None
        if step.kind == "add":
            form = msgspec.structs.replace(form, joinable=step.operands[0].form.joinable)
        if task.into is not None:
            self._ledger.move(task.into, task.id)
        self._ledger.discard(*(operand.value for operand in step.operands))
        self._settle(step.span, (Partial(step.span, task.id, form),))
        return sequel

    def interrupted(self, task: Task, failure: FailedAttempt | None = None) -> None:
        """Workers never write to operands, so the task can simply run again."""
        step = self.running.pop(task.id)
        self._ledger.discard(task.id)
        if step.kind == "merge" and not step.for_round:
            self._merges.append(step)
        self.backlog.interrupted(step.span if step.kind == "map" else None, failure)
        self._rethink()

    def failed(
        self, task: Task, item: int | None, kind: Literal["crashed", "raised"], text: str, exception: bytes = b""
    ) -> None:
        """`item` is the one that `fn` was on, if any."""
        step = self.running[task.id]
        is_known = step.kind == "map" and item is not None and step.span[0] <= item < step.span[1]
        span = (item, item + 1) if is_known and item is not None else step.span
        work: WorkKind = "item" if length(span) == 1 else "span"
        if step.is_probe or step.kind != "map":
            work = "probe" if step.is_probe else "merge"
        self.work.crashes += kind == "crashed"
        self._has_failed = True  # from now on workers merge pairs, so that blame falls on one merge
        self.interrupted(task, FailedAttempt(self._ledger.new_id(), task.id, span, work, kind, text, exception))

    # What to do next

    def next_merge(self) -> Step | None:
        free = (step for step in reversed(self._merges) if not self.backlog.holds_back(step.span))
        merge = next(free, None) or self._next_round_merge()
        merging = any(step.kind == "merge" for step in self.running.values())
        if merge and merge.kind == "merge" and merging and self._partials() + 2 > self._most_partials():
            return None
        return merge if merge and (merge.kind == "add" or self._may_start(merge.span)) else None

    def add_early(self, is_short_of_memory: bool) -> None:
        """Partials wait, since an add of many reads each only once. But not while that holds anything up."""
        span = max(self._lonely, key=lambda span: len(self._lonely[span]), default=None)
        if span is None or len(self._lonely[span]) == 1:
            return
        step = _step_for(span, self._lonely[span])
        is_adding = any(other.kind == step.kind for other in (*self.running.values(), *self._merges))
        is_ending = not self.backlog.queue and 2 * len(self.running) <= self._slots
        if is_short_of_memory or (not is_adding and (is_ending or not self.running or self._is_full())):
            del self._lonely[span]
            self._merges.append(step)

    def next_map(self, task_s: float) -> Step | None:
        if not self.backlog.queue or (self.running and self._is_full()):
            return None
        span = self.backlog.next_span(self._span_limit(task_s))
        is_probe = span == self._probe and not ranges.contains(self.backlog.unstarted, span)
        return Step("map", span, is_probe=is_probe) if self._may_start(span) and not self.awaits_items() else None

    def awaits_items(self) -> bool:
        """Whether the page of the next item has yet to come."""
        if not self._admit.page_items or not self.backlog.queue:
            return False
        page = self._pages.get(self.backlog.queue[0][0] // self._admit.page_items)
        return page is None or page in self._fetching

    def longest_s(self, task: Task) -> float:
        """Spans are sized by what earlier items cost, and the next ones may cost far more."""
        is_divisible = task.kind == "map" and length(task.span) > 1
        return max(OVERRUN * length(task.span) * self.item_s, TURN_S) if is_divisible else inf

    def has_a_sequel(self, task: Task) -> bool:
        return self._first_span(task) != task.span

    def output_bytes(self, step: Step) -> int:
        if step.kind == "map":
            return self._mapped_bytes
        sizes = [operand.form.nbytes for operand in step.operands]
        if step.kind == "merge":
            return max(sizes)
        most = step.operands[0].form.dense_bytes + _side_bytes(step.operands)
        return min(2 * sum(sizes), most) if step.into is None else 0

    def start(self, step: Step) -> Task:
        operands = tuple(operand.value for operand in step.operands)
        if step.kind == "map":
            self.backlog.begin(step.span)
            self._holds_two |= (
                length(step.span) > 1 and self._has_large_leaves() and self._most_held_bytes() > self.work.dense_bytes
            )
            if self._admit.page_items:
                operands = (self._pages[step.span[0] // self._admit.page_items],)
        elif not step.for_round:
            del self._merges[next(at for at in reversed(range(len(self._merges))) if self._merges[at] is step)]
        value = self._ledger.reserve(self._admit.job, self.output_bytes(step))
        self.running[value] = step
        spans = tuple(operand.span for operand in step.operands)
        return Task(value, self._admit.job, step.kind, step.span, operands, spans, step.into, self._most_held_bytes())

    def stream_items(self) -> None:
        """Keep the pages of the next items at hand, and no others."""
        per_page = self._admit.page_items
        if not per_page:
            return
        room = min(self._spare_bytes, max(PAGES_AHEAD_BYTES, self._slots * self._admit.page_bytes))
        most = min(max(room // max(self._admit.page_bytes, 1), 1), 2 * self._slots)
        ahead: dict[int, None] = {}
        for start, stop in self.backlog.queue:
            ahead.update(dict.fromkeys(range(start // per_page, (stop - 1) // per_page + 1)[: most - len(ahead)]))
        in_use = {step.span[0] // per_page for step in self.running.values() if step.kind == "map"}
        for page, value in list(self._pages.items()):
            if page not in ahead and page not in in_use and value not in self._fetching:
                self._ledger.discard(self._pages.pop(page))
        for page in ahead:
            if page not in self._pages and sum(isinstance(w, int) for w in self._fetching.values()) < MOST_PAGE_FETCHES:
                self._pages[page] = value = self._ledger.reserve(self._admit.job, self._admit.page_bytes)
                self._fetching[value] = page
                self._commands.append(FetchPage(self._admit.job, page, value))

    def most_pooled_bytes(self) -> float:
        """What the count of partials leaves for the memory that is kept for reuse, if partials are counted exactly."""
        if not self._has_large_leaves():
            return inf
        return (self._most_partials() - self._partials() + self._results()) * self.work.dense_bytes

    def done(self) -> Ranges:
        merges = (step.span for step in (*self.running.values(), *self._merges) if step.kind != "map")
        return ranges.union(self.pieces, self._lonely, merges)

    def is_unwanted(self, task: Task) -> bool:
        step, backlog = self.running[task.id], self.backlog
        if step.is_probe:
            return not backlog.rulings.probe or backlog.rulings.probe.item != step.span
        if step.kind == "map":
            return not ranges.contains(backlog.wanted, step.span)
        return step.span in backlog.rulings.held or not (
            step.for_round or ranges.intersect([step.span], backlog.wanted)
        )

    def resting_values(self) -> list[ValueId]:
        """The partials and pages that no task is using."""
        waiting = [operand for step in self._merges for operand in step.operands]
        in_use = {operand for step in self.running.values() for operand in step.operands}
        everything = (*self.pieces.values(), *chain(*self._lonely.values()), *self._fetched.values(), *waiting)
        pages = [] if self.running else [value for value in self._pages.values() if value not in self._fetching]
        return [partial.value for partial in everything if partial not in in_use] + pages

    # Internals

    def _first_span(self, task: Task) -> Span:
        return first_span(*task.span, self._count, self._count)

    def _rethink(self) -> None:
        self._mergeable = ranges.subtract(self.backlog.wanted, ranges.union(self.pieces))
        waiting = [*chain(*(step.operands for step in self._merges), *self._lonely.values())]
        self._lonely, self._merges = {}, []
        for partial in waiting:
            self._settle(partial.span, (partial,))
        under_way = [step.span for step in (*self.running.values(), *self._merges) if not step.for_round]
        probe = self.backlog.rulings.probe
        is_due = probe and probe.after >= self.work.last_mapped and probe.item not in under_way
        self._probe = probe.item if probe and is_due else None
        self.backlog.refill(ranges.union(self.pieces, self._lonely, under_way), self._probe)

    def _settle(self, span: Span, partials: tuple[Partial, ...]) -> None:
        above = parent(span, self._count)
        fan_in = FAN_IN if partials[0].form.signature else WORKERS_FAN_IN
        if above is None or not ranges.contains(self._mergeable, above) or len(partials) >= fan_in:
            if len(partials) == 1:
                self._publish(partials[0])
            else:
                self._merges.append(_step_for(span, partials))
            return
        self._lonely[span] = partials
        if not all(child in self._lonely for child in children(above)):
            return
        left, right = (self._lonely.pop(child) for child in children(above))
        are_alike = left[0].form.signature and left[0].form.signature == right[0].form.signature
        most_side_bytes = max(self._most_side_bytes, left[0].form.dense_bytes * SIDE_SHARE)
        if are_alike and _side_bytes(left + right) <= most_side_bytes:
            self._settle(above, left + right)
        elif len(left) == len(right) == 1 and not are_alike and (form := join_siblings(left[0].form, right[0].form)):
            value = self._ledger.join(left[0].value, right[0].value, left[0].form.nbytes)
            self._settle(above, (Partial(above, value, form),))
        elif self._may_merge_at_once(left + right):
            self._settle(above, left + right)
        elif len(left) == len(right) == 1:
            self._merges.append(Step("merge", above, left + right))
        else:
            for child, side in zip(children(above), (left, right), strict=True):
                if len(side) == 1:
                    self._lonely[child] = side
                else:
                    self._merges.append(_step_for(child, side))

    def _may_merge_at_once(self, partials: tuple[Partial, ...]) -> bool:
        has_room = all(partial.form.nbytes <= self._spare_bytes // self._slots for partial in partials)
        return has_room and not self._has_failed and all(partial.form.in_chunks for partial in partials)

    def _publish(self, partial: Partial) -> None:
        span = partial.span
        if span in self.pieces:
            self._ledger.discard(partial.value)
            return
        self.pieces[span] = partial
        self._mergeable = ranges.subtract(self._mergeable, [span])
        self._commands.append(Publish(self._admit.job, span, partial.value))

    def _set_round(self, plan: Round | None) -> None:
        self.round = plan
        abandoned = [value for value, what in self._fetching.items() if isinstance(what, tuple)]
        self._fetching = {value: what for value, what in self._fetching.items() if value not in abandoned}
        self._ledger.discard(*abandoned)
        self._commands.append(SetRound(self._admit.job, plan))
        if plan and not plan.chunk_bytes:
            for flow in plan.inbound:
                if flow.span not in self._fetched and flow.span not in self.pieces:
                    value = self._ledger.reserve(self._admit.job, 0)
                    self._fetching[value] = flow.span
                    self._commands.append(FetchPiece(self._admit.job, plan, flow.span, flow.peer, value))

    def _next_round_merge(self) -> Step | None:
        # One at a time, because finishing one drops its fetched operands.
        if not self.round or self.round.chunk_bytes or any(step.for_round for step in self.running.values()):
            return None
        for span in self.round.merges:
            left, right = (self.pieces.get(child) or self._fetched.get(child) for child in children(span))
            if left and right and span not in self.pieces and not self.backlog.holds_back(span):
                return Step("merge", span, (left, right), for_round=True)
        return None

    def _may_start(self, span: Span) -> bool:
        in_workers = [step.span for step in self.running.values() if step.kind != "add"]
        return not in_workers or not any(item == span or item in in_workers for item in self.backlog.rulings.alone)

    def _measure(self, span: Span, form: Form, seconds: float) -> None:
        item_s = max(seconds / length(span), 1e-9)
        weight = min(1.0, max(0.3, length(span) / (self._longest_span or 1) - 1)) if self.item_s else 1.0
        self.item_s += weight * (item_s - self.item_s)
        self._longest_span = max(self._longest_span, length(span))
        self._mapped_bytes = max(form.nbytes, self._mapped_bytes // 2)
        self._leaf_bytes = form.leaf_bytes and max(form.leaf_bytes, self._leaf_bytes // 2)
        self.work.longest_item_s = max(self.work.longest_item_s, item_s)

    def _span_limit(self, task_s: float) -> int:
        items = self._items_in(task_s)
        if self._leaf_bytes:
            if self._leaf_bytes > COSTLY_RATE * self.item_s:
                items = max(items, min(HELD_COSTLY_LEAVES, ranges.size(self.backlog.unstarted) / self._slots + 1))
            most = min(self._most_held_bytes() // self._leaf_bytes, MOST_HELD_LEAVES)
        else:  # folding 2**k items holds k + 1 partials, and one more while the result is stored
            most = 1 << min(max(self._most_held_bytes() // max(self._mapped_bytes, 1) - 3, 0), 40)
        return floor_power_of_two(min(items, most, 64 * self._longest_span, self._admit.page_items or inf))

    def _items_in(self, task_s: float) -> float:
        if not 0 < self.item_s < TURN_S:  # such an item hides the cost of a task by itself
            return 1
        left_s = ranges.size(self.backlog.unstarted) * self.item_s
        # The rest in n tasks takes left_s / n of a worker and n * NODE_S of the node, so shorter ones would not help.
        seconds = min(max(left_s / self._slots, sqrt(left_s * NODE_S)), task_s)
        if self._admit.page_items >= LONG_PAGE_ITEMS:  # each worker that gets a part of a page unpickles all of it
            seconds = max(seconds, LEAST_LONG_PAGE_TASK_S)
        return min(seconds / self.item_s, self._count / (2 * self._slots))  # a few items tell little of the others

    def _most_held_bytes(self) -> int:
        share, dense_bytes = self._spare_bytes // self._slots, self.work.dense_bytes
        if not self._has_large_leaves():
            return min(PRIVATE_PARTIAL_BYTES, share)
        if self._leaf_bytes <= COSTLY_RATE * self.item_s:
            return min(PRIVATE_PARTIAL_BYTES, share, dense_bytes)
        return min(max(PRIVATE_PARTIAL_BYTES, HELD_COSTLY_LEAVES * self._leaf_bytes), 2 * share, 2 * dense_bytes)

    def _has_large_leaves(self) -> bool:
        """Whether a worker may hold only what the count of partials allows."""
        return bool(self._leaf_bytes) and self.work.dense_bytes >= SMALL_PARTIAL_BYTES

    def _is_full(self) -> bool:
        """A map needs a place for its result, and must leave one for a worker's merge."""
        return self._partials() + (1 if self._leaf_bytes else 3) > self._most_partials()

    def _partials(self) -> float:
        """How many take up memory, in full-size ones. Each worker keeps room for one or two, even while it is idle."""
        operands = chain(*self._lonely.values(), *(step.operands for step in (*self._merges, *self.running.values())))
        stored = sum(each.form.nbytes / each.form.dense_bytes if each.form.sparse else 1 for each in operands)
        in_workers: float = self._slots * (1 + self._holds_two)
        if (full_bytes := self.work.dense_bytes if self._leaf_bytes else self._mapped_bytes) >= SMALL_PARTIAL_BYTES:
            in_workers += (DAEMON_BYTES + self._slots * WORKER_BYTES) / full_bytes
        spans = (*self._lonely, *(step.span for step in (*self.running.values(), *self._merges)))
        for_the_trial = any(stop <= TRIED_PAIR_STOP for _, stop in spans)
        return in_workers + stored + self._results() + for_the_trial

    def _results(self) -> float:
        """Those of the running tasks, in full-size partials."""
        dense_bytes = self.work.dense_bytes
        return sum(
            min(self.output_bytes(step) / dense_bytes, 1) if dense_bytes and step.kind != "merge" else 1
            for step in self.running.values()
        )

    def _most_partials(self) -> int:
        if_small = min(self._spare_bytes, PRIVATE_PARTIAL_BYTES) // max(self._mapped_bytes, 1)
        return max(3 * self._slots + self._count.bit_length() - 1, if_small)
