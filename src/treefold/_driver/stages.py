"""Runs a call with `checkpoint=` as *stages*: consecutive spans of its items, each a job on the whole cluster.

The next begins while the last still maps, so that workers have items during its round. A stage's job counts its items
from 0, and only its workers know where they lie in the call.
"""

import asyncio
import contextlib
import dataclasses
import queue
import secrets
import time
from collections.abc import Callable
from concurrent.futures import CancelledError, InvalidStateError
from dataclasses import dataclass
from functools import cache, partial
from typing import Any

import msgspec

from .._checkpoint.call import CheckpointedJob
from .._checkpoint.pace import Paced, SavePace
from .._checkpoint.reports import StageReports
from .._checkpoint.sizing import second_half
from .._core import ranges
from .._core.job.coordinator import TICK_S, Coordinator
from .._core.job.costs import Costs, ItemTimes
from .._core.job.history import History
from .._core.job.kinds import Kind
from .._core.job.policy import Policy
from .._core.messages import Admit, NodeId, Stage
from .._core.node.gpus import slots_of
from .._core.tree import Span, length
from .._errors import JobTimeout, WorkerCrashed
from .._python.frames import without_our_frames
from .._report.model import Phase, Progress
from .._wire.pool import in_background
from . import reporting
from .job import Job, fail
from .run import GLANCE_S, PROGRESS_S, PROGRESS_S_PER_NODE, error_of
from .saver import Finished, OtherKind, Saver
from .session import Session

MOST_STAGES = 8  # running or unsaved, as when each has one long item left; each holds a partial on every node
LEAD_BEATS = 3  # to hear that a node is running out of items, and to start the next stage there
LAST_SAVE_S = 2.0  # a failed job's error waits so long for the stages that had finished

Launch = Callable[[Job[Any], CheckpointedJob, Admit, reporting.Tally, Policy], None]


@dataclass
class _Running:
    span: Span
    job: Job[memoryview]
    id: str
    tally: reporting.Tally
    sound_item: int | None
    paced: Paced | None = None
    coordinator: Coordinator | None = None
    """None while it waits behind the caller's other jobs."""


class Stages:
    """Lives on the session's event loop, but for the methods that say otherwise."""

    def __init__(
        self,
        job: Job[Any],
        packed: CheckpointedJob,
        saver: Saver,
        admit: Admit,
        policy: Policy,
        tally: reporting.Tally,
        updates: queue.SimpleQueue[Progress | None] | None,
        deadline: float | None,
        session: Session,
        launch: Launch,
    ) -> None:
        self._job, self._packed, self._saver, self._admit = job, packed, saver, admit
        self._history = dataclasses.replace(policy.history or History(), count=admit.count, left=admit.count)
        self._policy = dataclasses.replace(policy, history=self._history)
        self._processor = self._first_processor = saver.work.processor
        """That of the values so far, and the one that the call prefers."""
        self._tally, self._updates, self._deadline = tally, updates, deadline
        self._session, self._launch = session, launch
        self._loop = asyncio.get_running_loop()
        self._done = self._resumed = saver.resumed
        self._unbegun = ranges.subtract([(0, admit.count)], self._done)
        self._running: list[_Running] = []
        self._put_off: dict[Span, BaseException] = {}
        """Stages in which every item failed, until another stage shows that the nodes are sound."""
        self._merging: _Running | None = None
        self._merged: Job[memoryview] | None = None
        """What the saver waits for. It gets the merge's value only if that is of the call's kind."""
        self._pace = SavePace(Costs(admit.count, policy.costs))
        self._given_up: list[_Running] = []
        """Until the nodes have stopped their items, or have not answered."""
        self._reports = StageReports(reporting.empty_report())
        self._lost: set[NodeId] = set()
        self._last_update = Progress("broadcast", 0, admit.count, -PROGRESS_S, None, 0, 0)
        self._mapping_since: float | None = None
        self._awaited: list[tuple[ranges.Ranges, asyncio.Future[bool]]] = []
        self._is_hurried = self._is_stopping = False
        self._is_resuming = False
        """After a change of kind, until the saver has found what is saved for the new one."""
        self._timer = self._loop.call_later(0, self._tick)
        saver.is_over = job.done
        session.savers.add(self._save_now)
        session.staged_calls.add(admit.job)
        job.add_done_callback(lambda _: self._post(self._end))
        in_background(self._save)

    def _tick(self) -> None:
        if self._job.done():  # Ctrl-C may have broken off its `cancel`
            self._end()
        if self._is_stopping:
            return
        self._timer.cancel()
        self._timer = self._loop.call_later(TICK_S, self._tick)
        try:
            self._decide(time.monotonic())
        except Exception as error:  # left to the loop's handler, it would end the other jobs too
            fail(self._job, error)

    def _decide(self, now: float) -> None:
        for stage in self._jobs():
            self._look_at(stage)
        self._keep_to_one_kind()
        if self._merging and self._merging.job.done():
            self._end_merge()
        errors = []
        for stage in [each for each in self._running if each.job.done()]:
            self._running.remove(stage)
            self._reports.add(stage.job._reporter)
            if (error := CancelledError() if stage.job.cancelled() else stage.job.exception()) is None:
                self._hand_over(stage)
            elif self._needs_a_sound_item(stage, error):
                self._put_off[stage.span] = error
            else:
                errors.append(error)
        if self._put_off and self._sound_item() is not None:
            self._unbegun, self._put_off = ranges.union(self._unbegun, self._put_off), {}
        elif not (self._may_begin() or self._running):
            errors += self._put_off.values()
        if errors:
            self._stop(errors[0])
        elif self._deadline is not None and now >= self._deadline:
            progress, saved = self._progress(now), ranges.size(self._saver.work.saved)
            waiting = f", waiting for {progress.waiting_for}" if progress.waiting_for else ""
            mapped = f"{progress.items_done} of {progress.items} items mapped and {saved} saved"
            self._stop(JobTimeout(f"the job timed out with {mapped}{waiting}"))
        if self._is_stopping:
            return
        self._keep_to_time(now)
        self._given_up = [stage for stage in self._given_up if not stage.job._reporter.done()]
        has_room = len(self._running) + self._saver.waiting < MOST_STAGES and not (self._given_up or self._is_resuming)
        if self._may_begin() and has_room and (not self._running or _is_running_out(self._running[-1].coordinator)):
            self._begin()
        period_s = max(PROGRESS_S, PROGRESS_S_PER_NODE * self._last_update.nodes)
        if now - self._tally.called_at - self._last_update.elapsed_s >= (period_s if self._updates else GLANCE_S):
            self._job._progress = self._progress(now)
            self._note_headway(self._job._progress.items_done)
            if self._updates:
                self._updates.put(self._job._progress)

    def _may_begin(self) -> bool:
        """Only for `on_error` does it look among other items for a sound one."""
        return bool(self._unbegun) and (self._policy.replaces or not self._put_off)

    def _note_headway(self, done: int) -> None:
        held_up = ranges.size(self._unbegun) if len(self._running) >= MOST_STAGES else 0
        self._history.mapped, self._history.left = done - ranges.size(self._resumed), self._admit.count - done - held_up

    def _keep_to_one_kind(self) -> None:
        """Each job begins on the call's kind. If one has had to leave it, the whole call starts again on the other."""
        earlier = self._history.kind
        if not (kind := next((each for each in map(_kind_of, self._jobs()) if each not in (None, earlier)), None)):
            return
        if is_a_change := bool(earlier) or self._processor not in ("", kind.processor):
            self._saver.put(OtherKind(kind.processor))
            self._done, self._resumed, self._put_off, self._is_resuming = [], [], {}, True
        self._history.kind, self._processor = kind, kind.processor
        changed = (each.coordinator for each in self._jobs() if _kind_of(each) == kind)
        self._history.lost_kind = next((each.kinds.lost for each in changed if each), None)
        for stage in [each for each in self._running if is_a_change or _kind_of(each) != kind]:
            self._give_up(stage)
        if self._merging and (is_a_change or _kind_of(self._merging) != kind):
            self._end_merge(is_void=True)
        taken = ranges.union(self._done, self._put_off, (stage.span for stage in self._running))
        self._unbegun = ranges.subtract([(0, self._admit.count)], taken)

    def _keep_to_time(self, now: float) -> None:
        """Later stages go with one that is too late, unless they are nearly done, as they were sized alike."""
        begun = [(each.paced, each.coordinator) for each in self._running if each.paced and each.coordinator]
        if late := self._pace.first_too_late(begun, now):
            first, *later = self._running[[stage.paced for stage in self._running].index(late) :]
            for stage in [first, *(each for each in later if not _is_running_out(each.coordinator))]:
                self._give_up(stage)
                self._unbegun = ranges.union(self._unbegun, [stage.span])

    def _give_up(self, stage: _Running) -> None:
        stage.job.cancel()
        self._running.remove(stage)
        self._reports.add(stage.job._reporter)
        self._given_up += [stage] if stage.coordinator else []

    def _end_merge(self, *, is_void: bool = False) -> None:
        assert self._merging
        job, merged, self._merging = self._merging.job, self._merged or Job(), None
        self._reports.add(job._reporter, is_a_merge=True)
        with contextlib.suppress(InvalidStateError):
            if job.cancel() or is_void:
                merged.cancel()
            elif error := job.exception():
                merged.set_exception(error)
            else:
                merged.set_result(job.result())

    def _needs_a_sound_item(self, stage: _Running, error: BaseException) -> bool:
        """Only that tells bad items from an outage, which is waited out, and for which `on_error` replaces none."""
        members = stage.coordinator.members.values() if stage.coordinator else ()
        is_unproved = stage.sound_item is None and not any(member.heard.work.returned for member in members)
        may_find_one = self._policy.replaces or bool(self._policy.retries and self._history.longest_item_s)
        return may_find_one and is_unproved and isinstance(error, WorkerCrashed | OSError | MemoryError)

    def _sound_item(self) -> int | None:
        """Each stage gets another, so that two do not map one item at once."""
        bad_items = self._packed.bad_items()
        done = self._done if self._policy.replaces else ranges.subtract(self._done, self._resumed)
        sound = (item for start, stop in done for item in range(start, stop) if item not in bad_items)
        taken = {stage.sound_item for stage in self._running}
        return next((item for item in sound if item not in taken), None)

    def _look_at(self, stage: _Running) -> None:
        if run := self._session.runs.get(stage.id):
            stage.coordinator = run.coordinator
        for member in stage.coordinator.members.values() if stage.coordinator else ():
            (self._lost.add if member.outcome == "lost" else self._lost.discard)(member.id)
            if stage.paced:  # a merge's one item says nothing of the others
                self._history.note(member)
        if stage.paced:
            self._pace.note_times(stage.paced, stage.tally.item_times)

    def _begin(self) -> None:
        nodes = (link.facts for link in self._session.links.by_node.values() if not link.silent)
        slots = sum(_slots_for(self._admit, each.workers, each.gpus, each.memory) for each in nodes)
        newest = self._running[-1].coordinator if self._running else None
        cores = sum(member.cores for member in newest.members.values() if member.live) if newest else 0
        gap = second_half(max(self._unbegun, key=length)) if self._put_off else self._unbegun[0]
        paced = self._pace.next_stage(gap, min(cores or slots, slots), self._saver.last_s, is_hurried=self._is_hurried)
        span = paced.span
        self._unbegun = ranges.subtract(self._unbegun, [span])
        costs = self._policy.costs
        policy = dataclasses.replace(self._policy, costs=None if costs is None else costs[span[0] : span[1]])
        stage = self._start(Job(), span, {}, policy)
        stage.paced = paced
        self._running.append(stage)
        stage.job.add_done_callback(lambda _: self._post(self._tick))

    def _start(self, job: Job[memoryview], span: Span, operands: dict[Span, Any], policy: Policy) -> _Running:
        count = self._admit.count
        before = count - ranges.size(self._unbegun) - (0 if operands else length(span))
        sound_item = self._sound_item() if policy.replaces or (policy.retries and not operands) else None
        stage = Stage(self._admit.job, span, list(operands), sound_item, count, before, self._packed.is_watched)
        shape = {"count": 1, "page_items": 0} if operands else {"count": length(span)}
        admit = msgspec.structs.replace(self._admit, job=secrets.token_hex(6), stage=stage, **shape)
        tally = reporting.Tally(self._tally.called_at, item_times=ItemTimes(admit.count))
        self._launch(job, self._packed.as_stage(stage, self._first_processor, operands), admit, tally, policy)
        running = _Running(span, job, admit.job, tally, stage.sound_item)
        self._loop.call_soon(self._look_at, running)  # its run starts just before, and may be over by the next tick
        return running

    def _hand_over(self, stage: _Running) -> None:
        assert stage.coordinator
        self._done = ranges.union(self._done, [stage.span])
        for member in stage.coordinator.members.values():
            self._history.note_end(member, stage.coordinator.attempts.own_failure(member), time.monotonic())
        ended_at = stage.tally.ended_at
        self._pace.note_round(ended_at - (stage.coordinator.reduction.reducing_since or ended_at))
        whole, times = self._tally.item_times, stage.tally.item_times
        if len(whole.seconds):
            whole.seconds[stage.span[0] : stage.span[1]] = times.seconds
            whole.timed, whole.total_s = whole.timed + times.timed, whole.total_s + times.total_s
        self._tally.result_bytes = stage.tally.result_bytes
        self._saver.put(Finished(stage.span, stage.job.result(), self._processor))

    def _saved(self, news: int) -> None:
        self._saver.waiting -= news
        if self._is_resuming and not self._saver.waiting:
            self._done = self._resumed = self._saver.resumed
            self._unbegun, self._is_resuming = ranges.subtract(self._unbegun, self._done), False
        self._tell_the_waiting(is_final=bool(news and self._saver.work.failure))
        self._tick()

    def _tell_the_waiting(self, *, is_final: bool) -> None:
        for items, outcome in self._awaited:
            is_saved = not ranges.subtract(items, self._saver.work.saved)
            if (is_saved or is_final) and not outcome.done():
                outcome.set_result(is_saved)

    async def _save_now(self) -> bool:
        """Whether all that had begun has been saved."""
        self._is_hurried, outcome = True, self._loop.create_future()
        self._awaited.append((ranges.subtract([(0, self._admit.count)], self._unbegun), outcome))
        self._tell_the_waiting(is_final=self._job.done())
        return bool(await outcome)

    def _stop(self, error: BaseException) -> None:
        if not self._is_stopping:
            self._is_stopping = True
            self._saver.stop(error)
            if not self._job.done():
                self._timer.cancel()
                self._timer = self._loop.call_later(LAST_SAVE_S, in_background, self._settle, partial(_raise, error))
            for job in [*(stage.job for stage in self._jobs()), *filter(None, [self._merged])]:
                job.cancel()

    def _jobs(self) -> list[_Running]:
        return [*self._running, *filter(None, [self._merging])]

    def _end(self) -> None:
        if self._job._reporter.done():
            return
        self._timer.cancel()
        self._session.savers.discard(self._save_now)
        self._stop(CancelledError())
        self._session.end_staged_call(self._admit.job)
        self._tell_the_waiting(is_final=True)
        self._tally.ended_at = self._tally.ended_at or time.monotonic()
        self._tally.error = error_of(self._job)
        if updates := self._updates:
            if not self._tally.error:
                updates.put(dataclasses.replace(self._progress(self._tally.ended_at), phase="done", remaining_s=0.0))
            updates.put(None)
        for stage in self._running:
            self._reports.add(stage.job._reporter)
        tally, saver = self._tally, self._saver  # the report outlives the job, and must not hold its inputs
        fields = partial(_fields_of_the_call, tally, self._admit.count, self._resumed, saver.work.saved, saver.notes)
        self._job._reporter.set_result(cache(partial(self._reports.whole, tally.ended_at - tally.called_at, fields)))

    def _progress(self, now: float) -> Progress:
        stages = [reporting.progress(each.coordinator, each.tally, now) for each in self._running if each.coordinator]
        done, count = ranges.size(self._done) + sum(each.items_done for each in stages), self._admit.count
        phases = {each.phase for each in stages}
        if "map" in phases and self._mapping_since is None:
            self._mapping_since = now
        phase: Phase = "broadcast" if self._mapping_since is None else "map"
        phase = "reduce" if done == count else "waiting" if "waiting" in phases else phase
        mapped, mapping_s = done - ranges.size(self._resumed), now - (self._mapping_since or now)
        self._last_update = dataclasses.replace(
            stages[-1] if stages else self._last_update,
            phase=phase,
            items_done=done,
            items=count,
            elapsed_s=now - self._tally.called_at,
            remaining_s=mapping_s * (count - done) / mapped if mapped > 0 else None,
            nodes_lost=len(self._lost),
            items_saved=self._saver.items_saved,
        )
        return self._last_update

    # From any thread

    def _post(self, function: Callable[..., object], *arguments: Any) -> None:
        with contextlib.suppress(RuntimeError):  # the cluster has been closed
            self._loop.call_soon_threadsafe(function, *arguments)

    # In the saver's thread

    def _save(self) -> None:
        packed = self._packed

        def outcome() -> Any:
            on_saved = partial(self._post, self._saved)
            value = self._saver.run(partial(self._merge, packed), on_saved)
            self._tally.bad_items = packed.bad_items()
            return self._deliver(value) if packed.is_submitted else partial(self._deliver, value)

        self._settle(outcome)
        if self._job.cancelled():
            self._saver.note_delivery(False)

    def _merge(
        self, packed: CheckpointedJob, meanwhile: Callable[[], None], operands: dict[Span, Any], span: Span
    ) -> list[Any]:
        processor = self._saver.work.processor

        def start() -> None:
            try:
                if processor != self._processor:
                    merged.cancel()
                elif not merged.done():
                    self._merging = self._start(Job(), span, operands, dataclasses.replace(self._policy, costs=None))
                    self._merging.job.add_done_callback(lambda _: self._post(self._tick))
            except Exception as error:
                fail(merged, error)

        merged = self._merged = Job()
        try:
            if self._is_stopping or self._job.done():
                return []
            self._post(start)
            while not (merged._ended.wait(TICK_S) or merged.done()):
                meanwhile()
            return [packed.value_of(merged.result(), span)]
        except CancelledError:  # the reason is on its way
            return []
        finally:
            self._merged = None

    def _deliver(self, value: Any) -> Any:
        """For a blocking call, in the caller's thread."""
        if self._packed.is_submitted:  # a caller that waits has done it
            self._post(self._session.end_staged_call, self._admit.job)  # until then, workers keep their files open
            self._session.links.wait_for_open_files(self._job.id, self._deadline)
            self._session.links.check_output(self._job.id, has_ended=True)
            self._session.printing.wait_for_handlers(self._job.id, self._deadline)
        result = self._packed.result(value)
        self._saver.note_delivery(not (self._packed.is_submitted and self._job.done()))
        return result

    def _settle(self, outcome: Callable[[], Any]) -> None:
        with contextlib.suppress(InvalidStateError):  # it is over already
            try:
                try:
                    result = outcome()
                finally:
                    self._tally.ended_at = self._tally.ended_at or time.monotonic()
                    self._session.flush_output()
            except BaseException as error:
                self._job.set_exception(without_our_frames(error))
            else:
                self._job.set_result(result)


def _fields_of_the_call(
    tally: reporting.Tally, count: int, resumed: ranges.Ranges, saved: ranges.Ranges, notes: list[str]
) -> dict[str, Any]:
    return {
        "items": count,
        "error": tally.error,
        "bad_items": tally.bad_items,
        "item_costs": () if tally.error else tuple(tally.item_times.filled().round(9).tolist()),
        "items_resumed": ranges.size(resumed),
        "items_saved": ranges.size(saved),
        "checkpoint_notes": tuple(notes),
    }


def _slots_for(admit: Admit, workers: int, gpus: int, memory: int) -> int:
    return min(slots_of(workers, gpus, admit.threads, admit.gpus), memory // (admit.item_bytes or 1))


def _kind_of(stage: _Running) -> Kind | None:
    return stage.coordinator.kinds.chosen if stage.coordinator else None


def _is_running_out(coordinator: Coordinator | None) -> bool:
    """Whether a node will soon have none of this stage's items. Until half have begun, it can take another node's."""
    if coordinator is None:
        return False
    ready = [member for member in coordinator.members.values() if member.live and member.heard.may_map]
    if (
        2 * sum(ranges.size(member.heard.done) + ranges.size(member.heard.mapping) for member in ready)
        < coordinator.admit.count
    ):
        return coordinator.reduction.is_tiled
    lead_s = LEAD_BEATS * coordinator.admit.beat_s
    paces = ((member, member.heard.status.item_s if member.heard.status else 0.0) for member in ready)
    return any(ranges.size(each.unstarted) <= each.slots * (1 + lead_s / (item_s or lead_s)) for each, item_s in paces)


def _raise(error: BaseException) -> None:
    raise error
