"""One job's tree inside one node: what to map next, what to merge, and what is a finished piece."""

from collections.abc import Callable
from dataclasses import replace
from typing import Literal

import msgspec

from treefold._engine.core import ranges
from treefold._engine.core.form import Checking, Form, making_of
from treefold._engine.core.joining import join_siblings
from treefold._engine.core.messages import (
    Admit,
    Again,
    Copy,
    Doubt,
    FailedAttempt,
    MappedAgain,
    NodeId,
    Opinion,
    Orders,
    Work,
    WorkKind,
)
from treefold._engine.core.node.apart import Apart
from treefold._engine.core.node.backlog import Backlog
from treefold._engine.core.node.commands import Command, Task, ValueId
from treefold._engine.core.node.copies import Copies
from treefold._engine.core.node.doubts import Doubted, Doubts
from treefold._engine.core.node.evidence import Evidence
from treefold._engine.core.node.ledger import Ledger, least_bytes
from treefold._engine.core.node.pages import Pages
from treefold._engine.core.node.peak import Peak
from treefold._engine.core.node.shelf import Shelf
from treefold._engine.core.node.sizing import Sizing
from treefold._engine.core.node.steps import (
    Partial,
    Step,
    WorkInProgress,
    are_numbers,
    combining,
    for_an_imitator,
    side_bytes,
    with_makers_of,
    with_making,
)
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.stand_ins import StandIns
from treefold._engine.core.timings import UNATTENDED_S
from treefold._engine.core.tree import Span, children, first_span, length

FAN_IN = 32  # so many partials wait for one add, unless memory is short or cores are idle
EARLY_SHARE = 1 / 8  # of the bytes in flight that would hold up the maps
SIDE_BYTES, SIDE_SHARE = 1 << 20, 1 / 64  # sides beyond both go to a worker, since `op` may shrink them


class Folding:
    def __init__(
        self, admit: Admit, slots: int, usable: int, ledger: Ledger, commands: list[Command], maker: str
    ) -> None:
        self._admit, self._count, self.slots = admit, admit.count, slots
        self._ledger, self._maker = ledger, maker
        self._spare_bytes = max(usable - least_bytes(admit), 0) // 4
        self.work = Work()
        self.evidence = Evidence(maker * admit.has_on_error, self.work)
        self.doubts = Doubts(slots)
        self.sizing = Sizing(admit, slots, self._spare_bytes, self.work)
        self.pages = Pages(admit, slots, self._spare_bytes, ledger, commands)
        self.backlog = Backlog(admit.count)
        self._apart = apart = Apart(usable, ledger, stores=admit.stores, rebalance=admit.rebalance)
        self.shelf = Shelf(admit.job, admit.count, self.backlog, ledger, apart, commands)
        self.unfinished = unfinished = WorkInProgress()
        self.running, self._merges, self._unpaired = unfinished.running, unfinished.merges, unfinished.unpaired
        self.peak = Peak(
            admit.count, slots, unfinished, self.shelf, self.doubts, self.pages, self.sizing, self.work, ledger, apart
        )
        self._mergeable: Ranges = []
        self._copies = Copies(admit.job, ledger, commands)
        self._awaits_maps, self._imitator = True, ""
        self._most_side_bytes = SIDE_BYTES
        self._probe: Span | None = None
        self._again = Again()
        self.gives_up_merges = False
        """Its partials then become pieces, for a round to merge."""
        self.timings: list[tuple[int, int, float]] = []

    # Events

    def obey(self, orders: Orders) -> None:
        self._imitator = orders.python
        self.backlog.obey(orders)
        self.evidence.obey(orders)
        if orders.again.serial != self._again.serial:
            self._again, self.work.again = orders.again, MappedAgain(orders.again.serial)
        self.shelf.serve_the_told(self.evidence.untold())
        self._want_copies(orders.copies)
        if orders.round != self.shelf.round:
            self.shelf.set_round(orders.round)
        self.shelf.sum_wanted = orders.add
        self.shelf.release(orders.surplus)
        self.shelf.drivers_merge.obey(orders.merge)
        for _, partial, stand_ins, mapped in self.doubts.obey(orders.retry_plan):
            self.evidence.count(stand_ins, mapped)
            self._unpaired[partial.span] = (partial,)
            self.backlog.changes += 1
        self._rethink()

    def attend(self, driver_heard_at: float, now: float) -> None:
        """It maps its share of later sections for as long as its driver is silent."""
        if self.evidence.count_the_skipped(now):
            self.backlog.changes += 1
        if now - driver_heard_at > UNATTENDED_S:
            if self.backlog.note_absence():
                self._rethink()
        elif self.backlog.is_unattended:
            running = (step.span for step in self.running.values())
            self.backlog.note_return(ranges.union(self.done(), self.doubts.held, running), now)
            self._rethink()

    def leave(self, *, awaits_maps: bool) -> None:
        """What is finished becomes pieces. With `awaits_maps`, it first waits to be merged with what is running."""
        if not self.backlog.is_closed or awaits_maps != self._awaits_maps:
            self.backlog.is_closed, self._awaits_maps = True, awaits_maps
            self.backlog.changes += 1
            self._copies.want([])
            self._rethink()

    def inherit(self, copies: list[Copy]) -> None:
        """Beside those that it was ordered to fetch, and only until the next orders."""
        awaited = self._copies.awaited
        self._want_copies([*awaited, *(copy for copy in copies if all(copy.span != each.span for each in awaited))])
        self._rethink()

    def disinherit(self, source: NodeId) -> None:
        """A copy that has failed would hold up those behind it."""
        self._want_copies([copy for copy in self._copies.awaited if copy.source.id != source])
        self._rethink()

    def expects(self, value: ValueId) -> bool:
        is_fetching = value in self.shelf.fetching or value in self.pages.fetching or value == self._copies.value
        return is_fetching or value == self.shelf.drivers_merge.fetching or value in self.running

    def fetched(self, value: ValueId, form: Form) -> bool:
        """A page or another node's piece has come. False if it is no longer expected."""
        is_expected = self.expects(value)
        self.pages.fetching.discard(value)
        if value == self._copies.value:
            # Its source may have forgotten the job and made another piece, of which the driver has yet to hear.
            if form.nbytes != self._copies.awaited[0].form.nbytes:
                return False
            copy = self._copies.arrived()
            form = msgspec.structs.replace(copy.form, makers=form.makers)
            self._take_in(Partial(copy.span, value, for_an_imitator(form, self._imitator) if self._imitator else form))
        elif value == self.shelf.drivers_merge.fetching:
            self.shelf.drivers_merge.fetched(form)
        else:
            self.shelf.fetched(value, form)
        return is_expected

    def shorten(self, task: Task, reached: int) -> Task:
        span = task.span[0], reached
        self.running[task.id] = replace(self.running[task.id], span=span)
        self.backlog.changes += 1
        self._rethink()
        return replace(task, span=span)

    def finished(
        self, task: Task, form: Form, seconds: float, now: float, checking: Checking, stand_ins: StandIns | None
    ) -> Task | None:
        """Gives its remainder, which has begun in the same worker."""
        step, remainder = self.running.pop(task.id), None
        form = for_an_imitator(form, self._imitator) if self._imitator else form
        seconds = max(seconds, checking.seconds)  # Only the first leaves out waits for a stream, which may overlap.
        self.work.busy_s += seconds
        if step.kind == "map" and checking.may_have_written and not task.is_dry:
            self.evidence.wrote([step.span])
        if step.opinion:
            has_returned = self.doubts.answer(step.opinion, stand_ins, self._ledger.new_id())
            self.evidence.returned(step, has_returned)
            if has_returned and step.span in self.doubts.held:  # With errors at random, no long task would ever count.
                self.backlog.interrupted(step.span, None)
            self._drop_value_of(task)
            return None
        self.work.added_s += seconds * (step.kind == "add")
        self.work.longest_task_s = max(self.work.longest_task_s, seconds)
        self.work.partial_bytes = max(self.work.partial_bytes, form.nbytes)
        self.work.dense_bytes = max(self.work.dense_bytes, form.dense_bytes)
        if step.kind == "map":
            if not step.is_remainder:
                self.sizing.measure(step.span, form, seconds, checking)
                self.timings += [] if step.is_probe else [(*step.span, seconds - checking.seconds)]
            if self.has_a_remainder(task):
                step = replace(step, span=self._first_span(task))
                rest = step.span[1], task.span[1]
                remainder = Task(self._ledger.reserve(task.job, 0), task.job, "map", rest, ())
                remainder = replace(remainder, replaced=task.replaced, bad_kinds=task.bad_kinds)
                self.running[remainder.id] = replace(step, span=rest, is_remainder=True)
            self.work.items += 0 if stand_ins else length(step.span)
            form = self.evidence.mapped(step, form, stand_ins, checking.effects)
        else:
            form = with_makers_of(step.operands, form)
        form = with_making(step, form, f"{self._maker} {task.id}")
        if sample := form.sample:  # or every status would carry it
            form = msgspec.structs.replace(form, sample=frozenset())
        self.work.merges += step.kind == "merge"
        if step.kind == "merge" and 4 * form.side_bytes > 3 * side_bytes(step.operands):  # `op` only gathers them
            self._most_side_bytes = max(self._most_side_bytes, 8 * form.side_bytes)
        if step.is_probe:
            failure = f"raised {stand_ins.errors[0]}" if stand_ins else ""
            if step.again:
                self._end_again(step, failure)
            elif failure and self.evidence.has_found_its_output(step, failure):
                self.evidence.returned(step, 1, has_skipped=True)
            elif failure:
                serial = self._ledger.new_id()
                self.backlog.failed.append(FailedAttempt(serial, task.id, step.span, "probe", "raised", failure))
            self._drop_value_of(task)
            return remainder
        if self.shelf.drivers_merge.owns(step):
            self.shelf.drivers_merge.finish(Partial(step.span, task.id, form))
            self.backlog.changes += 1
            self._rethink()
            return None
        if step.for_round:
            self.shelf.merged(step.span)
            self._publish(Partial(step.span, task.id, form, now, sample))
            self._rethink()
            return None
        if step.kind == "add":
            form = msgspec.structs.replace(form, joinable=step.operands[0].form.joinable)
        if task.into is not None:
            self._ledger.move(task.into, task.id)
        self._ledger.discard(*(operand.value for operand in step.operands))
        partial = Partial(step.span, task.id, form, now, sample)
        if stand_ins:
            self._replaced(task, step, partial, stand_ins)
        else:
            self._settle(step.span, (partial,))
        return remainder

    def interrupted(self, task: Task, failure: FailedAttempt | None = None) -> None:
        """Workers never write to operands, so the task can simply run again."""
        step = self.running.pop(task.id)
        self._ledger.discard(task.id)
        if step.kind == "merge" and not step.for_round:
            self._merges.append(step)
        self.backlog.interrupted(step.span if step.kind == "map" else None, failure)
        self._rethink()

    def failed(
        self,
        task: Task,
        item: int | None,
        kind: Literal["crashed", "raised", "too large"],
        text: str,
        exception: bytes = b"",
        *,
        is_final: bool = False,
    ) -> None:
        """`item` is the one that `fn` was on, if any."""
        step = self.running[task.id]
        is_known = step.kind == "map" and item is not None and step.span[0] <= item < step.span[1]
        self.work.crashes += kind == "crashed"
        if step.opinion:
            self.doubts.opinions[step.opinion] = Opinion("broke", item if is_known else None)
            self.interrupted(task)
            return
        if step.again:
            self._end_again(step, text, is_final=is_final)
            self.interrupted(task)
            return
        if task.is_dry and self.evidence.has_found_its_output(step, text):
            self.evidence.returned(step, 1, has_skipped=True)
            self.interrupted(task)
            return
        span = (item, item + 1) if is_known and item is not None else step.span
        work: WorkKind = "item" if length(span) == 1 else "span"
        if step.is_probe or step.kind != "map":
            work = "probe" if step.is_probe else "merge"
        elif work == "item":
            self.evidence.failed(step, span[0], text)
        serial = self._ledger.new_id()
        self.interrupted(
            task, FailedAttempt(serial, task.id, span, work, kind, text, exception, item is None, is_final)
        )

    def count_spills(self) -> None:
        self.work.spilled_bytes += self._ledger.spilled.pop(self._admit.job, 0)

    # What to do next

    def next_merge(self) -> Step | None:
        free = (step for step in reversed(self._merges) if not self.backlog.holds_back(step.span))
        merge = next(free, None) or self._next_merge_of_pieces()
        if merge and merge.kind == "merge" and self.peak.must_wait_for_merges(2 * self.sizing.mapped_bytes):
            return None
        return merge if merge and (merge.kind == "add" or self._may_start(merge.span)) else None

    def add_early(self, is_short_of_memory: bool) -> None:
        """Partials wait, since an add of many reads each only once. But not while that holds anything up."""
        groups = self._unpaired.items()
        addable = (span for span, group in groups if group[0].form.signature and not self._apart.keeps(group))
        span = max(addable, key=lambda span: len(self._unpaired[span]), default=None)
        if span is None or len(self._unpaired[span]) == 1:
            return
        step = Step("add", span, self._unpaired[span])
        is_adding = any(other.kind == step.kind for other in self.unfinished.steps())
        is_ending = not self.backlog.queue and 2 * len(self.running) <= self.slots
        is_due = (
            is_ending
            or not self.running
            or self.peak.addable_bytes() > EARLY_SHARE * self.sizing.most_in_flight_bytes()
            or self.peak.surplus_bytes("map") > 0
        )
        if is_short_of_memory or (is_due and not is_adding):
            del self._unpaired[span]
            self._merges.append(step)

    def next_map(self, task_s: float) -> Step | None:
        partials = 1 if self.work.dense_bytes else 3  # A worker's merge must find room too.
        if not self.backlog.queue or self.peak.must_wait_for_merges(partials * self.sizing.mapped_bytes):
            return None
        if self.slots > self.sizing.lightness.workers <= len(self.running) or self._awaits_a_large_add():
            return None
        if opinion := self.doubts.unanswered().get(span := self.backlog.queue[0]):
            step = Step("map", span, opinion=opinion)
        else:
            most = self.sizing.most_items(task_s, ranges.size(self.backlog.unstarted))
            span = self.backlog.next_span(int(min(most, self.pages.most_items(span[0]))))
            is_probe = span == self._probe and not ranges.contains(self.backlog.unstarted, span)
            again = self._again.serial * ranges.contains(self._left_to_map_again(), span)
            step = Step("map", span, is_probe=is_probe or bool(again), again=again)
        return step if self._may_start(span) and not self.awaits_items() else None

    def is_retry(self, step: Step) -> bool:
        """Whether a failure would count against its work, or its node, beyond an earlier one."""
        if step.kind == "map":
            plan = self.backlog.retry_plan
            if step.opinion and plan.asked[step.opinion].may_spoil_a_worker(plan.bad_kinds):
                return True
            follows_only_doubts = self._admit.has_on_error and not plan.acknowledged  # Those end no worker.
            return (step.is_probe and not (step.again or follows_only_doubts)) or step.span in plan.retried
        return step.span in self.backlog.failed_merges

    def is_copying(self) -> bool:
        return bool(self._copies.awaited)

    def awaits_items(self) -> bool:
        """Whether a page that the next map needs has yet to come."""
        return bool((due := self._due_items()) and self.pages.lacks(due))

    def has_a_remainder(self, task: Task) -> bool:
        return self._first_span(task) != task.span

    def start(self, step: Step, now: float) -> Task:
        operands = tuple(operand.value for operand in step.operands)
        if step.kind == "map":
            self.sizing.lightness.begin(ranges.size(self.backlog.unstarted), now)
            self.backlog.begin(step.span)
            operands = self.pages.operands(step.span)
        elif not step.for_round:
            del self._merges[next(at for at in reversed(range(len(self._merges))) if self._merges[at] is step)]
        value = self._ledger.reserve(self._admit.job, self.peak.output_bytes(step))
        self.running[value] = replace(step, began_at=now, first_task=value)
        spans = tuple(operand.span for operand in step.operands)
        signature = step.operands[0].form.signature if step.kind == "add" else b""
        into = max(step.targets, key=self._ledger.in_memory, default=None)
        held_bytes = self.sizing.most_held_bytes()
        task = Task(value, self._admit.job, step.kind, step.span, operands, spans, into, held_bytes, signature)
        if (plan := self.backlog.retry_plan).replaced or plan.bad_kinds:
            task = replace(task, replaced=tuple(plan.replaced), bad_kinds=plan.bad_kinds)
        if step.kind == "add" and self._apart.concerns(step.operands[0].form):
            task = replace(task, is_sampled=True)
        if step.is_probe and not step.again:
            task = replace(task, is_dry=True)
        if step.opinion:
            return replace(task, doubted=plan.asked[step.opinion])
        if step.kind == "add" and self.backlog.queue:
            return replace(task, threads=self.sizing.add_threads(sum(each.form.nbytes for each in step.operands)))
        return replace(task, output_bytes=self.sizing.output_bytes(step.span)) if step.kind == "map" else task

    def stream_items(self, may_map: bool, room: Callable[[], int]) -> None:
        mapping = (step.span for step in self.running.values() if step.kind == "map")
        self.pages.stream(self.backlog.queue, mapping, may_map, room, self._due_items())

    def done(self) -> Ranges:
        """What it holds. A round's merge adds nothing until it ends, since it only borrows other nodes' pieces."""
        steps = self.unfinished.steps()
        merges = (step.span for step in steps if step.kind != "map" and not step.for_round)
        return ranges.union(self.shelf.pieces, self._unpaired, merges)

    def is_unwanted(self, task: Task) -> bool:
        step, backlog = self.running[task.id], self.backlog
        if step.opinion:
            return step.opinion not in backlog.retry_plan.asked
        if step.again:
            return step.again != self._again.serial
        if step.is_probe:
            return not (backlog.retry_plan.probe and backlog.retry_plan.probe.item == step.span)
        if step.kind == "map":
            return not ranges.contains(backlog.wanted, step.span)
        if ranges.contains(backlog.delivered, step.span) and not self.shelf.drivers_merge.owns(step):
            return True
        return step.span in backlog.retry_plan.held or not (
            step.for_round or ranges.intersect([step.span], backlog.wanted)
        )

    # Internals

    def _left_to_map_again(self) -> Ranges:
        return [] if self.work.again.failure else ranges.subtract(self._again.items, self.work.again.items)

    def _end_again(self, step: Step, failure: str, *, is_final: bool = False) -> None:
        if step.again == (so_far := self.work.again).serial:
            items = so_far.items if failure else ranges.union(so_far.items, [step.span])
            self.work.again = MappedAgain(step.again, items, so_far.failure or failure, so_far.is_final or is_final)

    def _due_items(self) -> Span | None:
        """A map of its own items is cut to the pages at hand. A witness's has the span that another node chose."""
        if not self.backlog.queue:
            return None
        span = self.backlog.queue[0]
        return span if span in self.doubts.unanswered() else (span[0], span[0] + 1)

    def _first_span(self, task: Task) -> Span:
        return first_span(*task.span, self._count, self._count)

    def _drop_value_of(self, task: Task) -> None:
        self._ledger.discard(task.id)
        self.backlog.changes += 1
        self._rethink()

    def _replaced(self, task: Task, step: Step, partial: Partial, stand_ins: StandIns) -> None:
        mapped = ranges.size(ranges.subtract([step.span], list(task.replaced)))
        if raised := stand_ins.without(task.replaced) if task.replaced else stand_ins:
            self.evidence.note_errors(f"raised {error}" for error in raised.errors)
            doubt = Doubt(self._ledger.new_id(), step.first_task, raised)
            self.doubts.held[step.span] = Doubted(doubt, partial, stand_ins, mapped)
            self.backlog.changes += 1
        else:
            self.evidence.count(stand_ins, mapped)
            self._settle(step.span, (partial,))
        if raised or self._probe:  # That is still due if only `on_error` has run.
            self._rethink()

    def _rethink(self) -> None:
        self.shelf.discard_released(self.running.values())
        for span in list(self.doubts.held):
            if self.backlog.is_closed or not ranges.contains(self.backlog.wanted, span):
                self._ledger.discard(self.doubts.held.pop(span).partial.value)
                self.backlog.changes += 1
        self._mergeable = ranges.subtract(self.backlog.wanted, ranges.union(self.shelf.pieces))
        if self.backlog.is_closed:
            running = (step.span for step in self.running.values() if self._awaits_maps)
            self._mergeable = ranges.intersect(self._mergeable, ranges.union(self.done(), running))
        for partial in self.unfinished.take_waiting():
            self._settle(partial.span, (partial,))
        under_way = [step.span for step in self.unfinished.steps() if not step.for_round]
        probe = self.backlog.retry_plan.probe
        is_due = probe and self.evidence.lacks(probe) and probe.item not in under_way
        self._probe = probe.item if probe and is_due else None
        coming = (copy.span for copy in self._copies.awaited)
        asked = [span for span in self.doubts.unanswered() if span not in under_way]
        begun = ranges.union(self.shelf.pieces, self._unpaired, self.doubts.held, under_way, coming, asked)
        self.backlog.refill(begun, self._probe, asked, is_held=self.doubts.are_too_many)
        if again := self._left_to_map_again():
            mapping = (step.span for step in self.running.values() if step.kind == "map")
            self.backlog.put_first(ranges.subtract(again, ranges.union(mapping)))

    def _settle(self, span: Span, partials: tuple[Partial, ...]) -> None:
        above = self.backlog.parent(span)
        is_many, are_apart = len(partials) >= FAN_IN or self._apart.are_large(partials), self._apart.keeps(partials)
        is_due = (is_many and not are_apart) or 0 < self.backlog.piece_items <= length(span)
        if above is None or not ranges.contains(self._mergeable, above) or is_due:
            if len(partials) == 1 or are_apart:
                for partial in partials:
                    self._publish(partial)
            else:
                self._merges.append(combining(span, partials))
            return
        self._unpaired[span] = partials
        if not all(child in self._unpaired for child in children(above)):
            return
        left, right = (self._unpaired.pop(child) for child in children(above))
        are_alike = left[0].form.signature and left[0].form.signature == right[0].form.signature
        most_side_bytes = max(self._most_side_bytes, left[0].form.dense_bytes * SIDE_SHARE)
        is_whole = [len(side) == 1 or self._apart.keeps(side) for side in (left, right)]
        if self._apart.are_large(left + right) and are_alike and not all(is_whole):  # then the samples can tell
            for child, side, stays in zip(children(above), (left, right), is_whole, strict=True):
                if stays:
                    self._unpaired[child] = side
                else:
                    self._merges.append(combining(child, side))
        elif (are_alike and side_bytes(left + right) <= most_side_bytes) or are_numbers(left[0], right[0]):
            self._settle(above, left + right)
        elif len(left) == len(right) == 1 and (pair := _flat_and_absent(left + right)):
            flat, absent = pair
            self._ledger.discard(absent.value)
            both = msgspec.structs.replace(flat.form, making=making_of(each.form for each in pair))
            self._settle(above, (replace(flat, span=above, form=with_makers_of(left + right, both)),))
        elif len(left) == len(right) == 1 and not are_alike and (form := join_siblings(left[0].form, right[0].form)):
            value = self._ledger.join(left[0].value, right[0].value, left[0].form.nbytes)
            form = with_makers_of(left + right, form)
            self._settle(above, (Partial(above, value, form, max(left[0].made_at, right[0].made_at)),))
        elif len(left) == len(right) == 1 and self.gives_up_merges:
            for partial in left + right:
                self._publish(partial)
        elif len(left) == len(right) == 1:
            self._merges.append(Step("merge", above, left + right))
        else:
            for child, side in zip(children(above), (left, right), strict=True):
                if len(side) == 1:
                    self._unpaired[child] = side
                else:
                    self._merges.append(combining(child, side))

    def _publish(self, partial: Partial) -> None:
        self.shelf.publish(partial, self.evidence.untold())
        self._mergeable = ranges.subtract(self._mergeable, [partial.span])
        for span in [*self._unpaired] if self.backlog.piece_items else ():  # a short last span may be waiting for it
            above = self.backlog.parent(span)
            if span in self._unpaired and not (above and ranges.contains(self._mergeable, above)):
                self._settle(span, self._unpaired.pop(span))

    def _want_copies(self, copies: list[Copy]) -> None:
        done = self.done() if copies else []
        self._copies.want([copy for copy in copies if not (self.backlog.is_closed or ranges.contains(done, copy.span))])

    def _take_in(self, copy: Partial) -> None:
        begun = ranges.union(self.done(), self.doubts.held, (step.span for step in self.running.values()))
        if ranges.intersect([copy.span], begun):
            self._publish(copy)
        else:
            self._settle(copy.span, (copy,))
        self.backlog.changes += 1
        self._rethink()

    def _awaits_a_large_add(self) -> bool:
        """If maps went on, they would take its room as that came free, and its operands would pile up."""
        adds = (step for step in self._merges if step.kind == "add" and self._apart.are_large(step.operands))
        return any(not self.backlog.holds_back(step.span) for step in adds)

    def _next_merge_of_pieces(self) -> Step | None:
        merge = self.shelf.next_merge()
        return None if merge and any(step.for_round for step in self.running.values()) else merge

    def _may_start(self, span: Span) -> bool:
        in_workers = [step.span for step in self.running.values() if step.kind != "add"]
        return not in_workers or not any(item == span or item in in_workers for item in self.backlog.retry_plan.alone)


def _flat_and_absent(siblings: tuple[Partial, ...]) -> tuple[Partial, Partial] | None:
    """Their merge is the first. To join them, or give them to a worker, could make it unlike the job's other pieces."""
    flat, absent = sorted(siblings, key=lambda partial: partial.form.is_absent)
    return (flat, absent) if flat.form.signature and absent.form.is_absent else None
