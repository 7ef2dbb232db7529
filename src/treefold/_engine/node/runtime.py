"""Carries out the scheduler's commands, and tells it what came of them. It runs on the node's event loop."""

import asyncio
import logging
import os
import secrets
import threading
import time
from collections.abc import Callable
from math import inf
from typing import Any

from treefold._engine.core import ranges
from treefold._engine.core.messages import Beat, DriverId, Failure, Goodbye, JobId, NodeId, Orders, Ping, ToNode
from treefold._engine.core.node import commands as do
from treefold._engine.core.node.allowances import Allowance
from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.node.inspection import MOST_TASKS_OF_EACH, inspect
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.parcels import Keep
from treefold._engine.core.stand_ins import Makers
from treefold._engine.node.arena import Segment, Storage, most_shared_bytes
from treefold._engine.node.block_store import BlockStore
from treefold._engine.node.broadcast import STARVED_S
from treefold._engine.node.chronicle import Chronicle
from treefold._engine.node.client import Client
from treefold._engine.node.inspector import Inspector
from treefold._engine.node.job_transfers import JobTransfers
from treefold._engine.node.offers import offer
from treefold._engine.node.overhead import Overhead
from treefold._engine.node.owners import Owners
from treefold._engine.node.parcels import Parcels
from treefold._engine.node.pythons import Pythons
from treefold._engine.node.stacks import Stacks
from treefold._engine.node.tasks import Tasks
from treefold._engine.node.values import Values
from treefold._engine.partials.joined import head
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.pool import Cancelled
from treefold._engine.wire.protocol import (
    AskOverview,
    Held,
    Later,
    Offer,
    PeersRequest,
    PullAnswer,
    PullChunks,
    PullPiece,
    Testimony,
)
from treefold._system.gpus import visible_gpus
from treefold._system.libc import return_freed_memory, share_one_heap
from treefold._system.threads import Threads
from treefold._values.float_state import reset_float_state

BUSY_TICK_S, IDLE_TICK_S = 0.05, 0.5
TRIM_S = 5.0
_PROCESSORS = os.cpu_count() or inf  # not only the node's own, since fn may take others
_log = logging.getLogger("treefold.node")


class Runtime:
    def __init__(
        self,
        node: NodeId,
        workers: int,
        memory: int,
        on_left: Callable[[], None],
        drop_idle: Callable[[], None],
        inspector: Inspector,
    ) -> None:
        share_one_heap()
        reset_float_state()  # The threads that add partials inherit it.
        self.gpus = visible_gpus()
        self.scheduler = Scheduler(workers, memory, len(self.gpus), secrets.token_hex(8))
        self.scheduler.ledger.most_bytes = most_shared_bytes(memory)
        self.node, self.pythons = node, Pythons()
        self.clients: dict[DriverId, Client] = {}
        self.chronicle, self._stacks = Chronicle(), Stacks()
        self.chores = Threads(4, "treefold-chore")
        self._loop = asyncio.get_running_loop()
        self._store = BlockStore(memory, self.chores)
        self._jobs: dict[JobId, JobTransfers] = {}
        self._job_opened = threading.Condition()
        self._owners = Owners(self.scheduler, self._decide, drop_idle)
        self._values = Values(self.scheduler, self._owners, self._store, self.chores)
        self.parcels = Parcels(node, self.scheduler, self._owners, self._values.segments)
        self._tasks = Tasks(
            self.scheduler,
            self._owners,
            self._values,
            self.parcels,
            self._jobs,
            self._store.read_only_fds,
            self.gpus,
            self.pythons,
            inspector,
            Overhead(memory, self.scheduler.budget, self._owners, self.chores),
        )
        self.free_locks = self._tasks.free_locks
        # A log that nobody reads must not block the loop.
        self._logger = Threads(1, "treefold-log") if _log.isEnabledFor(logging.INFO) else None
        self._trim_at, self._decide_at, self._on_left = 0.0, 0.0, on_left
        self._buffer_bytes = 0
        self.on_decided: Callable[[], None] = lambda: None
        self._timer = self._loop.call_later(IDLE_TICK_S, self._tick)

    def close(self) -> None:
        self._timer.cancel()
        for job in self._jobs.values():
            job.close()
        self._tasks.close()

    def heard(self, driver: DriverId, message: ToNode | Keep) -> None:
        with self._owners.owned_by(None if isinstance(message, Ping | Goodbye | Keep) else message.job):
            self.scheduler.heard(driver, message, time.monotonic())
        if isinstance(message, Orders | Ping):
            self._tasks.renew_leases()
        if isinstance(message, Orders) and (job := self._jobs.get(message.job)):
            job.expect(message.likely_peers)
        self._owners.decide_soon()

    def connected(self, driver: DriverId) -> None:
        self.scheduler.driver_connected(driver, time.monotonic())
        if self.scheduler.cores:
            self.scheduler.store.connected(driver)
            self._owners.decide_soon()

    def leave(self, *, is_terminated: bool) -> None:
        if not self.scheduler.departure and self._logger and self.scheduler.jobs:
            self._logger.submit(_log.info, "is leaving, and first hands over its finished work")
        self.scheduler.leave(time.monotonic(), is_terminated=is_terminated)
        self._owners.decide_soon()

    def allow(self, allowance: Allowance) -> None:
        self.scheduler.allow(allowance)
        self._owners.decide_soon()

    def cancel(self, call: JobId, by: str) -> None:
        for job in self.scheduler.jobs.values():
            if job.id == call:
                self.scheduler.job_failed(job.id, Failure("cancelled", f"it was cancelled by {by}"))
        self._owners.decide_soon()

    def hear_testimony(self, driver: DriverId, testimony: Testimony) -> None:
        self.chronicle.hear(driver, self.clients[driver].owner, testimony)
        for job in testimony.ended:
            self._log_job(job.id, driver, f"{job.outcome} after {job.seconds:.1f} s, says its caller")

    def _log_job(self, job: JobId, driver: DriverId, text: str) -> None:
        if self._logger:
            line = f"job {job} of {self.clients[driver].owner} {text}"
            self._logger.submit(_log.info, "%s", line.encode("unicode_escape").decode())

    def end_idle_workers(self) -> None:
        self._owners.post(None, self.scheduler.budget.end_idle_workers)

    def overview(self, question: AskOverview) -> dict[str, Any]:
        scheduler = self.scheduler
        jobs = [
            {
                "id": job.id,
                "name": job.admit.name,
                "priority": job.admit.priority,
                "owner": self.clients[job.driver].owner,
                "caller_silent": self.clients[job.driver].is_silent(),
                "items": job.admit.count,
                "items_before": job.admit.items_resumed,
                "items_done": job.folding.work.items,
                "items_waiting": ranges.size(job.folding.backlog.unstarted) if job.may_map else 0,
                "running": len(scheduler.workers.working_for(job)),
                "state": "ready" if job.may_map else "fetching" if job.admitted else job.state,
            }
            | (self._details(job, question) if question.all_jobs or question.job in (job.id, job.admit.name) else {})
            for job in scheduler.jobs.values()
        ]
        memory = {"memory_used_bytes": scheduler.budget.used_bytes(), "cache_bytes": scheduler.ledger.cached_bytes}
        in_use = {device for worker in scheduler.workers.all.values() for device in worker.gpus}
        return memory | {
            "gpus": len(self.gpus),
            "gpus_in_use": len(in_use),
            "jobs": jobs,
            "persisted": [
                {"owner": client.owner, "caller_silent": client.is_silent(), **self.parcels.overview(client)}
                for client in self.clients.values()
                if scheduler.store.parcels(client.id)
            ],
            "leaving": bool(scheduler.departure),
            **self.chronicle.overview(question),
        }

    def _details(self, job: NodeJob, question: AskOverview) -> dict[str, Any]:
        details = inspect(job, self.scheduler.workers, time.monotonic(), self._tasks.pid_of)
        if question.all_jobs:
            del details["longest"][MOST_TASKS_OF_EACH:]
        if question.stacks:
            details["stacks"] = self._stacks.of(question.stacks, job.id, details["longest"])
        return details

    # From the threads that move bytes

    def serve(self, channel: Channel, request: PeersRequest) -> None:
        """A peer may have heard of the job before this node has."""
        while True:
            with self._job_opened:
                job = self._job_opened.wait_for(lambda: self._jobs.get(request.job), STARVED_S)
            if job:
                return self._serve(job, channel, request)
            if isinstance(request, PullAnswer):  # this node asked for it, so the job has ended here
                raise Cancelled
            for _ in request.chunks if isinstance(request, PullChunks) else [None]:
                channel.send(Later())
            if isinstance(request, PullChunks):
                return None

    def _serve(self, job: JobTransfers, channel: Channel, request: PeersRequest) -> None:
        try:
            if isinstance(request, PullPiece):
                with self._values.sending(request.job, request.span, channel):
                    job.serve(channel, request)
            else:
                job.serve(channel, request)
        except OSError:  # the other end mends that
            raise
        except Exception as error:
            self._owners.blame(request.job, error)
            raise Cancelled from None

    def answer_offer(self, request: Offer) -> Held:
        def consider() -> Held:
            held = self.scheduler.offered(request.job, request.bequest)
            if held is not None:
                self._jobs[request.job].fills.add(tuple(request.fills))
            return Held(held)

        return self._owners.ask(request.job, consider)

    def _offer(self, command: do.OfferPieces, client: Client, fills: list[bytes]) -> None:
        """No item counts whose output may be lost without the driver's hearing of it."""
        held = None if client.may_lose_output(command.job) else offer(command, client, fills)
        self._owners.post(command.job, lambda: self.scheduler.heir_answered(command.job, held, time.monotonic()))

    def start(self, job: JobId, work: Callable[..., object], *args: object) -> None:
        self._owners.start(job, work, *args)

    def inputs_ready(self, job: JobId) -> None:
        self._owners.post(job, lambda: self.scheduler.inputs_ready(job, time.monotonic()))

    def streaming(self, job: JobTransfers, asked_blocks: ranges.Ranges) -> None:
        def tell() -> None:
            if self._jobs.get(job.admit.job) is job:  # it may have been forgotten, and have begun again
                self.scheduler.streaming(job.admit.job, asked_blocks, time.monotonic())

        self._owners.post(job.admit.job, tell)

    def allocate(self, job: JobId, value: ValueId, nbytes: int, storage: Storage) -> Segment | None:
        return self._values.allocate(job, value, nbytes, storage)

    def allocate_answer(self, job: JobId, nbytes: int, storage: Storage) -> Segment | None:
        return self._values.allocate_answer(job, nbytes, storage)

    def fetched(self, job: JobId, value: ValueId, segment: Segment, makers: Makers) -> None:
        def keep() -> None:
            if self.scheduler.fetched(job, value, len(segment.view), makers):
                self._values.segments[value] = segment

        self._owners.post(job, keep)

    def has_room_to_store(self, job: JobId) -> bool:
        return self._owners.ask(job, lambda: self.scheduler.has_room_to_store(job))

    def transfer_broke(self, job: JobId, peer: NodeId, round_id: int, unreachable: bool) -> None:
        self._owners.post(job, lambda: self.scheduler.transfer_broke(job, peer, round_id, unreachable))

    def job_failed(self, job: JobId, failure: Failure) -> None:
        self._owners.fail(job, failure)

    # Deciding

    def _count_buffers(self) -> None:
        """What is no longer counted has to be given back."""
        for job_id, job in self._jobs.items():
            self.scheduler.relaying(job_id, job.broadcast.is_relaying())
        before, self._buffer_bytes = self._buffer_bytes, self.scheduler.budget.buffer_bytes()
        if self._buffer_bytes < before:
            if not self._buffer_bytes:
                with self._store.changed:
                    self._store.relayed.clear()
            self.chores.submit(return_freed_memory)

    def _decide(self) -> None:
        self._count_buffers()
        for command in self.scheduler.decide(time.monotonic()):
            with self._owners.owned_by(_owner_of(command)):
                self._carry_out(command)
        ledger = self.scheduler.ledger
        # Workers may grow into the other half before they are next measured.
        free = min(self.scheduler.budget.free_bytes(), ledger.most_bytes // 2 - ledger.used_bytes)
        jobs = self.scheduler.jobs.values()
        budget = sum(job.folding.peak.most_pooled_bytes() for job in jobs) if jobs else inf
        spare, pooled = int(min(free // 2, budget)), 0
        for client in self.clients.values():
            pooled += client.trim(spare - pooled, is_budgeted=budget < inf)
        for_blocks = min(free // 2, free) if jobs else free
        self._store.trim(for_blocks - pooled, self.scheduler.budget.unnamed_bytes())
        self._decide_at = self._loop.time() + self._undecided_s()
        self._tick_in_time()
        self.on_decided()

    def _tick_in_time(self) -> None:
        measure_in_s = self.scheduler.budget.measure_in_s(_PROCESSORS) if self.scheduler.jobs else inf
        if self._timer.when() > (due := min(self._decide_at, self._loop.time() + measure_in_s)):
            self._timer.cancel()
            self._timer = self._loop.call_at(due, self._tick)

    def _undecided_s(self) -> float:
        if not self.scheduler.jobs:
            return IDLE_TICK_S
        latest_s = max(self.scheduler.steady_s(now := time.monotonic()), BUSY_TICK_S)
        return min(self.scheduler.held_s(now), latest_s)

    def _tick(self) -> None:
        self._timer = self._loop.call_later(IDLE_TICK_S, self._tick)  # It is brought forward below.
        self._tasks.measure(self.scheduler.budget.measure_in_s(_PROCESSORS))
        if self._loop.time() >= self._decide_at or not self.scheduler.budget.is_far_from_full():
            self._decide()
        else:
            self._tick_in_time()
        if self._loop.time() >= self._trim_at:
            self._trim_at = self._loop.time() + TRIM_S
            self.chores.submit(return_freed_memory)

    def _carry_out(self, command: do.Command) -> None:
        match command:
            case do.SendStatus(driver, status):
                if job_here := self._jobs.get(status.job):
                    status.tiny, status.joined_round = job_here.tiny_pieces(), job_here.joined_round
                    job_here.fills.send(job_here.client.control)
                if client := self.clients.get(driver):
                    client.send(status)
            case do.SendBeat(driver, job_id, clock):
                if client := self.clients.get(driver):
                    client.send(Beat(job_id, clock))
            case do.SendHolds(driver, holds):
                if (client := self.clients.get(driver)) and client.control:
                    client.control.send(holds)
            case do.FetchParcels(driver):
                if client := self.clients.get(driver):
                    self.parcels.copy(command, client)
            case do.StartTask(task, None):
                self._values.add(task, self._jobs[task.job].client.storage)
            case do.StartTask(task, int(worker)):
                self._tasks.run(task, worker)
            case do.Prepare(job_id, worker):
                self._tasks.prepare(job_id, worker)
            case do.Stop(_, worker):
                self._tasks.stop(worker)
            case do.Place(task, worker, nbytes):
                self._tasks.place_result(worker, task, nbytes)
                self._owners.decide_soon()
            case do.Discard(values, blocks):
                for value in values:
                    self._values.segments.pop(value, None)
                if blocks:
                    self._store.evict(blocks, {job.driver for job in self.scheduler.jobs.values()})
            case do.Open(driver, admit, traffic):
                job = JobTransfers(admit, self.clients[driver], traffic, self._store, self._values.segments, self)
                with self._job_opened:
                    self._jobs[admit.job] = job
                    self._job_opened.notify_all()
            case do.AddBlocks(job_id, keys):
                self._jobs[job_id].add_blocks(self._store.get(keys))
            case do.FetchBlocks(job_id, sources, order):
                self._jobs[job_id].broadcast.pull_from(sources, order)
            case do.FetchPage():
                self._jobs[command.job].fetch_page(command)
            case do.FetchPiece():
                self._jobs[command.job].fetch_piece(command)
            case do.OfferPieces(job_id):
                self.start(job_id, self._offer, command, self._jobs[job_id].client, self._jobs[job_id].fills.all())
            case do.StopCopy(job_id):
                self._jobs[job_id].stop_copy()
            case do.Join(_, value, joins, left_bytes):
                self._values.segments[value] = Segment(memoryview(head(left_bytes)), joins=joins)
            case do.Publish(job_id, span, value, makers):
                self._jobs[job_id].publish(span, value, makers)
            case do.Withdraw(job_id, spans):
                self._jobs[job_id].withdraw(spans)
            case do.SetRound(job_id, plan):
                self._jobs[job_id].set_round(plan)
            case do.EndWorker(worker):
                self._tasks.end(worker)
            case do.ReleaseLive(worker, series):
                self._tasks.release_live(worker, series)
            case do.PauseWorker(worker, is_paused):
                self._tasks.pause(worker, is_paused)
            case do.EndInterpreter(python):
                self._tasks.end_interpreter(python)
            case do.Spill():
                self._store.set_aside.clear()
                self._values.spill(command, self.clients | {job: each.client for job, each in self._jobs.items()})
            case do.Close(job_id):
                if closed := self._jobs.pop(job_id, None):  # it may have failed to open
                    closed.close()
                    self._store.set_aside.job_ended(closed.client.id, (each.key for each in closed.broadcast.blocks))
                self._tasks.job_closed()
            case do.Log(job_id, driver, text):
                self._log_job(job_id, driver, text)
            case do.ForgetDriver(driver, abandoned, keeps_parcels):
                self._store.set_aside.forget(driver)
                if client := self.clients.get(driver):
                    self.chronicle.forget(driver, client.owner, abandoned)
                if client and not keeps_parcels:
                    del self.clients[driver]
                    client.close()
                    client.drop_storage()
            case do.Exit() if self._tasks.close_files():
                self._on_left()


def _owner_of(command: do.Command) -> JobId | None:
    match command:
        case do.Discard() | do.EndWorker() | do.PauseWorker() | do.EndInterpreter() | do.ForgetDriver() | do.Exit():
            return None
        case do.ReleaseLive():
            return None
        case do.SendHolds() | do.FetchParcels():
            return None
        case do.SendStatus():
            return command.status.job
        case do.Open():
            return command.admit.job
        case do.StartTask() | do.Stop() | do.Place():
            return command.task.job
        case _:
            return command.job
