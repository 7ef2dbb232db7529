"""A node as it serves many jobs. Tell it what happened, then call `decide` and carry out the commands."""

from itertools import count

from ..blocks import all_block_sizes
from ..form import Form
from ..messages import (
    Admit,
    Broken,
    DriverId,
    End,
    Failure,
    Goodbye,
    JobId,
    Names,
    NodeId,
    Orders,
    Ping,
    Running,
    Status,
    ToNode,
)
from .admission import Admission
from .commands import AddBlocks, Close, Command, FetchBlocks, ForgetDriver, Open, Report, Task, ValueId, WorkerId
from .crew import Crew
from .dispatch import Dispatch
from .folding import Folding
from .ledger import WORKER_BYTES, Ledger, usable_bytes
from .room import Room
from .tenant import Tenant

RECONNECT_S = 2.0  # a connection may have been closed by corruption, and not by the driver's death
MOST_OVERLAP_BYTES = 64 << 20
SLOW_STORE_S = 1.0
LONGEST_ASKED_S = 5.0  # for tasks to give back memory; after that, the job goes ahead on other nodes
SILENT_S = 10.0
FORGET_S = 86400.0
JOBS_AT_EASE = 32  # with many more, a node's time goes on switching between them


class Scheduler:
    def __init__(self, workers: int, memory: int) -> None:
        self.cores = workers
        self.usable = usable_bytes(memory)
        self.tenants: dict[JobId, Tenant] = {}
        self._commands: list[Command] = []
        self.ledger = Ledger(self.usable, self._commands)
        self.crew = Crew(max(64, 8 * workers), self._commands)
        self.room = Room(self.usable, self.ledger, self.crew, self.tenants)
        self._admission = Admission(self.usable, self.ledger, self.room)
        self._dispatch = Dispatch(workers, self.crew, self.room, self._commands)
        self._heard_at: dict[DriverId, float] = {}
        self._forget_at: dict[DriverId, float] = {}
        self._broken_serials = count(1)

    # Events from drivers

    def driver_connected(self, driver: DriverId, now: float) -> None:
        self._heard_at[driver], self._forget_at[driver] = now, now + FORGET_S

    def heard(self, driver: DriverId, message: ToNode, now: float) -> None:
        self.driver_connected(driver, now)
        if isinstance(message, Goodbye):
            self._forget_at[driver] = now
        elif isinstance(message, Ping):
            for job, tenant in list(self.tenants.items()):
                if tenant.driver == driver and job not in message.jobs:
                    self._end(tenant, now)
        elif message.job in self.tenants:
            self._update(self.tenants[message.job], message, now)
        elif isinstance(message, Admit):
            self._enqueue(driver, message, now)

    def driver_closed(self, driver: DriverId, now: float) -> None:
        self._forget_at[driver] = min(self._forget_at.get(driver, now + RECONNECT_S), now + RECONNECT_S)

    # Events from transfers

    def inputs_ready(self, job: JobId, now: float) -> None:
        if (tenant := self.tenants.get(job)) and tenant.state == "fetching":
            tenant.state, tenant.progress_at = "ready", now

    def place_fetched(self, job: JobId, value: ValueId, nbytes: int) -> bool | None:
        """A page, a piece or a sum is on its way. Says whether it goes on disk, or None if it is no longer wanted."""
        tenant = self._admitted(job)
        if tenant is None or not tenant.folding.expects(value):
            return None
        return self._place(value, nbytes, keep_free=tenant.working_bytes)  # it cannot be spilled while it arrives

    def fetched(self, job: JobId, value: ValueId, nbytes: int) -> bool:
        """A page or a piece has come. False if it is no longer wanted."""
        tenant = self._admitted(job)
        return tenant is not None and tenant.folding.fetched(value, Form(nbytes))

    def transfer_broke(self, job: JobId, peer: NodeId, round_id: int, unreachable: bool) -> None:
        if tenant := self.tenants.get(job):
            tenant.broken = [*tenant.broken[-31:], Broken(next(self._broken_serials), peer, round_id, unreachable)]

    def spilled(self) -> None:
        self.room.spills -= 1

    def job_failed(self, job: JobId, failure: Failure) -> None:
        if (tenant := self.tenants.get(job)) and tenant.state != "failed":
            self._vacate(tenant)
            tenant.state, tenant.failure = "failed", failure

    # Events from workers

    def measured(self, worker_id: WorkerId, private_bytes: int) -> None:
        worker = self.crew.workers[worker_id]
        if worker.ending:  # the kernel shows a dying process as empty before its memory is back
            private_bytes = max(private_bytes, worker.private_bytes)
        growth = private_bytes - max(worker.private_bytes, worker.promised_bytes)
        worker.growth_bytes = max(growth, worker.growth_bytes // 2)  # it may only have been waiting for a core
        worker.private_bytes = private_bytes
        if worker.tenant:
            worker.tenant.worker_bytes = max(worker.tenant.worker_bytes, private_bytes - worker.bytes_before_task)

    def sampled(self, worker_id: WorkerId, item: int | None, activity: int, now: float) -> None:
        self.crew.workers[worker_id].sample(item, activity, now)

    def place_result(self, worker_id: WorkerId, nbytes: int) -> bool | None:
        """A worker has a result to store. Says whether that goes on disk, or None if it is not to be stored now."""
        worker = self.crew.workers[worker_id]
        tenant, task = worker.tenant, worker.task
        if worker.ending or tenant is None or task is None:
            return None
        if sum(tenant.admit.buffer_sizes) + 2 * nbytes > self.usable:
            self.job_failed(task.job, Failure("memory", self.room.explain(tenant, task, 2 * nbytes)))
            return None
        has_waited, worker.unplaced_bytes = worker.unplaced_bytes, 0
        if not has_waited and self._lacks_room(task.id, nbytes):
            worker.unplaced_bytes = nbytes
            return None
        return self._place(task.id, nbytes)

    def store_in_background(self, worker_id: WorkerId, now: float) -> bool:
        """Whether a worker whose result has been placed may begin another task while it copies that.

        It then holds one more partial, so only small ones qualify, and only while memory is ample.
        """
        worker = self.crew.workers[worker_id]
        if worker.task is None or worker.tenant is None or worker.tenant.folding.has_a_sequel(worker.task):
            return False
        if worker.task.kind == "merge":  # which may call `op` as it stores, and so may yet raise
            return False
        nbytes = self.ledger.in_memory(worker.task.id)
        if not 0 < nbytes <= MOST_OVERLAP_BYTES or self.room.free_bytes() < 4 * self.cores * nbytes:
            return False
        worker.storing = (worker.tenant, worker.task, now)
        self.crew.rest(worker, now)
        return True

    def _lacks_room(self, value: ValueId, nbytes: int, keep_free: int = 0) -> bool:
        growth = nbytes - self.ledger.in_memory(value)
        short = growth + keep_free - self.room.free_bytes() if growth > 0 else 0
        return short > 0 and not self.room.reclaim(short)

    def _place(self, value: ValueId, nbytes: int, keep_free: int = 0) -> bool:
        on_disk = self._lacks_room(value, nbytes, keep_free)
        self.ledger.resize(value, nbytes, on_disk)
        return on_disk

    def task_stopped(self, worker_id: WorkerId, reached: int) -> Task | None:
        """A worker has mapped only the items before `reached`. Says what its task is now."""
        worker = self.crew.workers[worker_id]
        if worker.tenant and worker.task and not worker.ending:
            worker.task = worker.tenant.folding.shorten(worker.task, reached)
        return worker.task

    def sequel(self, worker_id: WorkerId) -> Task | None:
        """After its task is done: the one that a worker goes on with unasked, if it holds further values."""
        worker = self.crew.workers[worker_id]
        return None if worker.ending else worker.task

    def task_done(self, task: Task, worker_id: WorkerId | None, form: Form, seconds: float, now: float) -> bool:
        """False if its result is not to be kept."""
        worker = None if worker_id is None else self.crew.workers[worker_id]
        if worker and worker.ending:
            return False
        tenant, sequel = self._admitted(task.job), None
        is_kept = tenant is not None and task.id in tenant.folding.running
        if tenant and is_kept:
            tenant.progress_at = now
            sequel = tenant.folding.finished(task, form, seconds)
        if worker and worker.task is not task:
            worker.storing = None
        elif worker and sequel:
            worker.task, worker.waits_until = sequel, None
        elif worker:
            self.crew.rest(worker, now)
        return is_kept

    def task_raised(self, worker_id: WorkerId, item: int | None, exception: bytes, passing: str, now: float) -> None:
        """`passing` sums the exception up if another attempt may be spared it, and is otherwise empty."""
        worker = self.crew.workers[worker_id]
        tenant, task = worker.tenant, worker.task
        if tenant and task and not worker.ending:
            self.crew.rest(worker, now)
            if passing:
                self.crew.end(worker)
                tenant.progress_at = now
                tenant.folding.failed(task, item, "raised", f"raised {passing}", exception)
            else:
                self.job_failed(task.job, Failure("raised", exception=exception))

    def retire(self, worker_id: WorkerId) -> None:
        self.crew.end(self.crew.workers[worker_id])

    def worker_exited(self, worker_id: WorkerId, item: int | None, how: str, now: float) -> None:
        worker = self.crew.workers.pop(worker_id)
        tenant, task = worker.tenant, worker.task
        self.crew.rest(worker, now)
        if worker.storing and worker.storing[0].admitted:
            if task:  # which is the likelier cause
                worker.storing[0].folding.interrupted(worker.storing[1])
            else:
                tenant, task, _ = worker.storing
        if tenant and task and tenant.admitted:
            if worker.ending:
                tenant.folding.interrupted(task)
            else:
                tenant.progress_at = now
                tenant.folding.failed(task, item, "crashed", f"killed its worker, which {how}")

    # Decisions

    def decide(self, now: float) -> list[Command]:
        for driver in [driver for driver, at in self._forget_at.items() if at <= now]:
            self._forget(driver)
        if hopeless := self.room.stop_overflow():
            self.job_failed(hopeless[0].admit.job, Failure("memory", hopeless[1]))
        self._dispatch.place_results(now)
        silent = [tenant for tenant in self.tenants.values() if now - self._heard_at[tenant.driver] > SILENT_S]
        needs_room = self._admission.admit_in_turn(list(self.tenants.values()), silent, self._admit)
        # A job that was forgotten and is back waits until its earlier tasks have stopped.
        stopping = {w.task.job for w in self.crew.busy.values() if w.task and w.tenant and not w.tenant.admitted}
        ready = [tenant for job, tenant in self.tenants.items() if tenant.state == "ready" and job not in stopping]
        self._dispatch.start_merges(ready, silent, now)
        if not needs_room:
            self._dispatch.share_cores(ready, silent, now)
        self._dispatch.stop_maps(ready, now)
        for tenant in self.tenants.values():
            if tenant.admitted:
                tenant.folding.stream_items()
            elif tenant.state == "asked" and not tenant.unnamed_bytes and now - tenant.asked_at > LONGEST_ASKED_S:
                tenant.state = "waiting"
            backlog = tenant.folding.backlog
            if not (tenant.folding.running or backlog.unstarted or backlog.queue or tenant.blocked_merge()):
                tenant.progress_at = now
            if now - tenant.reported_at >= tenant.admit.beat_s or tenant.news() != tenant.reported:
                self._report(tenant, now)
        commands = self._commands[:]
        self._commands.clear()
        return commands

    # A job's life here

    def _enqueue(self, driver: DriverId, admit: Admit, now: float) -> None:
        cores = min(admit.threads, self.cores)
        folding = Folding(admit, self.cores // cores, self.usable, self.ledger, self._commands)
        sizes, worker_bytes = all_block_sizes(admit.buffer_sizes), WORKER_BYTES + admit.private_bytes
        self.tenants[admit.job] = Tenant(driver, admit, sizes, cores, folding, worker_bytes, now, now)
        current = {tenant.admit.environment for tenant in self.tenants.values() if tenant.driver == driver}
        self.crew.end_all(lambda worker: worker.driver == driver and worker.environment not in current)

    def _update(self, tenant: Tenant, message: Admit | Names | Orders | End, now: float) -> None:
        if isinstance(message, End):
            self._end(tenant, now)
        elif isinstance(message, Admit):
            tenant.reported = None
        elif isinstance(message, Names):
            tenant.learn(message)
            if tenant.admitted:
                self._pin(tenant)
        elif not tenant.orders or message.serial > tenant.orders.serial:
            tenant.orders, tenant.ballast = message, message.ballast
            if tenant.admitted:
                self._obey(tenant)

    def _admit(self, tenant: Tenant) -> None:
        tenant.state = "fetching"
        self._commands.append(Open(tenant.driver, tenant.admit, tenant.traffic))
        self._pin(tenant)
        self._obey(tenant)

    def _pin(self, tenant: Tenant) -> None:
        if keys := tenant.keys[tenant.pinned :]:
            tenant.pinned = len(tenant.keys)
            self.ledger.pin(tenant.admit.job, keys)
            self._commands.append(AddBlocks(tenant.admit.job, keys))

    def _obey(self, tenant: Tenant) -> None:
        if orders := tenant.orders:
            tenant.folding.obey(orders)
            for worker in self.crew.working_for(tenant):
                if worker.task and tenant.folding.is_unwanted(worker.task):
                    self.crew.end(worker)
            if orders.sources and tenant.state == "fetching":
                self._commands.append(FetchBlocks(orders.job, orders.sources))

    def _admitted(self, job: JobId) -> Tenant | None:
        tenant = self.tenants.get(job)
        return tenant if tenant and tenant.admitted else None

    def _vacate(self, tenant: Tenant) -> None:
        if tenant.admitted:
            self.crew.end_all(lambda worker: worker.tenant is tenant)
            tenant.folding.running.clear()
            self._commands.append(Close(tenant.admit.job))
            self.ledger.release(tenant.admit.job, tenant.keys[: tenant.pinned])

    def _end(self, tenant: Tenant, now: float) -> None:
        self._vacate(tenant)
        tenant.state = "ended"
        self._report(tenant, now)
        del self.tenants[tenant.admit.job]

    def _forget(self, driver: DriverId) -> None:
        for tenant in [tenant for tenant in self.tenants.values() if tenant.driver == driver]:
            self._vacate(tenant)
            tenant.state = "ended"
            del self.tenants[tenant.admit.job]
        self.crew.end_all(lambda worker: worker.driver == driver)
        self._heard_at.pop(driver, None)
        del self._forget_at[driver]
        self._commands.append(ForgetDriver(driver))

    def _report(self, tenant: Tenant, now: float) -> None:
        work = tenant.folding.work
        work.peak_memory = max(work.peak_memory, self.room.used_bytes())
        self._commands.append(Report(tenant.driver, self.status(tenant, now)))
        tenant.ballast = b""
        tenant.reported, tenant.reported_at = tenant.news(), now

    def status(self, tenant: Tenant, now: float) -> Status:
        running = [w.running(w.task, now) for w in self.crew.busy.values() if w.task and w.task.job == tenant.admit.job]
        for owner, task, since in (worker.storing for worker in self.crew.workers.values() if worker.storing):
            if owner is tenant and now - since > SLOW_STORE_S:  # the worker's next task is holding the GIL
                running.append(Running(task.span, now - since, task.kind == "map"))
        if blocked := tenant.blocked_merge():  # to the driver it is as good as hung
            running.append(Running(blocked, now - tenant.progress_at, is_map=False))
        return tenant.status(running, self._most_jobs(tenant.driver), now)

    def _most_jobs(self, driver: DriverId) -> int:
        """Those that it has here, and its share of the vacancies, which all drivers may take up at once."""
        vacancies = max(JOBS_AT_EASE, 4 * self.cores) - len(self.tenants)
        own = sum(tenant.driver == driver for tenant in self.tenants.values())
        return own + vacancies // len(self._heard_at) + (vacancies > 0)
