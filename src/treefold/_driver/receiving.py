"""Brings a job's value to the driver: as the root of one round, staged for `out=`, or in sections."""

import functools
import time
import weakref
from collections.abc import Callable
from dataclasses import replace
from typing import Any, Protocol

from treefold._driver.collector import Collector
from treefold._driver.job import Job
from treefold._driver.merger import Merger, Taker
from treefold._driver.peeking import Peek
from treefold._driver.receiver import Receiver
from treefold._driver.reporting import Tally
from treefold._driver.run_puller import RunPuller
from treefold._driver.source import Recipient, Source
from treefold._driver.storer import Storer
from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.direct_runs import PullRun
from treefold._engine.core.job.reduction import CollectRoot
from treefold._engine.core.job.remote_merge import CollectMerge
from treefold._engine.core.messages import NodeId
from treefold._engine.core.stand_ins import Makers
from treefold._engine.core.tree import Span
from treefold._engine.wire.pool import Pool, Scope, in_background_for
from treefold._report.preview import Preview
from treefold._shipping.call.dense_sections import hold
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.call.parts import Parts
from treefold._stores.out.out import Out


class Owner(Protocol):
    """What it needs of a `Run`."""

    job: Job[Any]
    source: Source | None
    coordinator: Coordinator
    tally: Tally

    def post(self, action: Callable[[], None]) -> None: ...
    def check_kinds(self, source: Source) -> None: ...
    def finish(self, deliver: Callable[[Recipient], Any]) -> None: ...
    def refuse(self, error: BaseException) -> None: ...
    def fail(self, error: BaseException) -> None: ...


class Receiving:
    """Lives on the session's event loop, but for the collector's callbacks."""

    def __init__(self, run: Owner, recipient: Recipient | None, out: Out | None, pool: Pool) -> None:
        self._run, self._coordinator, self._tally, self._pool = run, run.coordinator, run.tally, pool
        admit = run.coordinator.admit
        self._storer = (
            Storer(admit.job, pool, recipient, out, self._broke, run.refuse)
            if recipient and out and admit.stores
            else None
        )
        store = self._storer.store if self._storer else None
        self.collector = Collector(admit.job, pool, self._collected, self._broke, run.fail, store)
        self.collector.may_borrow = admit.in_order or bool(admit.addresses)
        self.runs = RunPuller(admit.job, admit.cluster_nodes, pool, self._pulled, self._pull_broke, run.fail)
        self.sections: Receiver | None = None
        run.job._peek = weakref.WeakMethod(self.peek)

    def peek(self, job: Job[Any]) -> Preview | None:
        """In the user's thread."""
        source, merger = self._run.source, sections.merger if (sections := self.sections) else None
        if not isinstance(source, PackedJob):
            return None
        return Peek(source, self._coordinator, merger if isinstance(merger, Merger) else None, self._pool).of(job)

    def tell_progress(self, now: float) -> None:
        self._coordinator.reduction.collected(*self.collector.progress(), now)
        if self._storer:
            self._storer.tell(self._coordinator.reduction, now)

    def collect(self, plan: CollectRoot) -> bool:
        """True if that has finished the job: the root came in a status, and a caller that waits does the rest."""
        part, recipient = plan.part, source.recipient if (source := self._run.source) else None
        holder = self._coordinator.members[part.inbound[0].peer.id].heard.status
        tiny = holder.tiny if holder and not (part.chunk_bytes or part.goal or part.stores) else []
        root = dict(tiny).get(self._coordinator.goals.whole, b"")
        if holder and root:
            plan = replace(plan, makers=dict(holder.pieces)[self._coordinator.goals.whole].makers)
        is_at_hand = root and recipient and not (recipient.is_submitted or self.sections)
        if is_at_hand and not self._coordinator.repeats.hold_up_the_end(time.monotonic()):  # The loop cannot wait.
            self.collector.received_bytes += len(root)
            self._take_root(memoryview(root), plan.makers)
            return True
        self.collector.collect(plan, root)
        return False

    def pull(self, pull: PullRun) -> None:
        source = pull.sources.get(pull.run)
        status = self._coordinator.members[source.id].heard.status if source else None
        if status and (value := dict(status.tiny).get(pull.run)):
            self._pulled(pull, memoryview(value), dict(status.pieces)[pull.run].makers)
        else:
            self.runs.start(pull)

    def collect_merge(self, merge: CollectMerge, scope: Scope) -> None:
        def collect(sections: Receiver) -> None:
            nbytes = sections.collect(merge, self._pool, scope)
            self.collector.received_bytes += nbytes

        if self.sections:
            in_background_for(self._run.fail, collect, self.sections)

    def in_sections(self, recipient: Recipient | None, taker: Taker | None = None) -> Receiver:
        """From now on, if the job has had none so far. One with no recipient has had a taker from its start."""
        if self.sections:
            return self.sections
        chosen, job = taker or self._merger_for(recipient), self._run.job

        def last_step(recipient: Recipient, value: Any) -> Any:
            result = recipient.finish(lambda op: value)
            chosen.note_delivery(not (recipient.is_submitted and job.done()))
            return result

        def deliver(value: Any, recipient: Recipient) -> Any:
            step = functools.partial(last_step, recipient, value)
            return step() if recipient.is_submitted else step  # a caller that waits takes it itself

        def settle(root: Callable[[], Any]) -> None:
            try:
                value = root()
                self._tally.bad_items = recipient.bad_items() if recipient else {}
                self._run.finish(functools.partial(deliver, value))
            except BaseException as error:
                self._run.refuse(error)
            if job.cancelled():
                chosen.note_delivery(False)

        self.sections = Receiver(chosen, self._coordinator, self._run.post, job.done)
        self.sections.start(settle)
        return self.sections

    def _merger_for(self, recipient: Recipient | None) -> Merger:
        assert recipient
        is_cut_by_losses = not self._coordinator.admit.streamed  # Its sections then come in any order.
        return Merger(recipient, Parts(recipient.count, hold, keeps_the_edge=False), uses_disk=is_cut_by_losses)

    def end_rounds(self) -> None:
        self.collector.close()
        self.runs.close()
        self.collector.received_bytes += self._storer.received_bytes if self._storer else 0
        self._storer = None

    def end_sections(self) -> None:
        sections, self.sections = self.sections, None
        if sections:
            sections.end(self._tally)

    def _collected(self, plan: CollectRoot, value: memoryview, makers: Makers) -> None:
        if plan.goal == self._coordinator.goals.whole and not self.sections:
            self._take_root(value, makers, self._storer if plan.storing else None)
        else:
            self._take_section(plan.goal, value, makers, functools.partial(self._coordinator.accepts, plan))

    def _pulled(self, pull: PullRun, value: memoryview, makers: Makers) -> None:
        def accepts(now: float) -> bool:
            self._tally.partials_received += sum(pull.sizes.values())
            if counts := self._coordinator.accepts_run(pull, now):
                self._tally.last_pulled_from = [source.id for source in pull.sources.values()]
            return counts

        self._take_section(pull.run, value, makers, accepts)

    def _take_root(self, root: memoryview, makers: Makers, storer: Storer | None = None) -> None:
        def deliver(recipient: Recipient) -> Any:
            errors = self._coordinator.attempts.stand_ins.errors_in(makers)
            recipient.note_bad_items(self._coordinator.goals.whole, errors)
            self._tally.result_bytes, self._tally.bad_items = len(root), recipient.bad_items()
            self._tally.result_bytes += storer.note_delivery() if storer else 0
            return recipient.deliver(root)

        self._run.finish(deliver)

    def _take_section(self, span: Span, value: memoryview, makers: Makers, accepts: Callable[[float], bool]) -> None:
        def take() -> None:
            if (source := self._run.source) and accepts(time.monotonic()):
                self._tally.result_bytes = max(self._tally.result_bytes, len(value))
                self.in_sections(source.recipient).take(span, value, makers)

        if source := self._run.source:
            self._run.check_kinds(source)
            self._run.post(take)

    def _pull_broke(self, pull: PullRun) -> None:
        if in_order := self._coordinator.in_order:
            self._run.post(lambda: in_order.direct.broke(pull, time.monotonic()))

    def _broke(self, round_id: int, source: NodeId | None) -> None:
        def tell() -> None:
            if self.collector.has_more_of_a_whole_value():  # or its node would be set aside for moving no data
                self._coordinator.reduction.advanced(time.monotonic())
            self._coordinator.collection_broke(round_id, source, time.monotonic())

        self._run.post(tell)
