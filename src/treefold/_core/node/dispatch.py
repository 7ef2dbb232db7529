"""Which task starts next on a node's cores."""

import heapq
from collections import Counter
from math import inf

from .commands import Command, Place, Run, Stop
from .crew import Crew
from .folding import TASK_S, TURN_S, Step
from .room import Room
from .tenant import Tenant

RESULT_WAIT_S = 2.0  # the tasks whose memory it waits for may be long ones


class Dispatch:
    def __init__(self, cores: int, crew: Crew, room: Room, commands: list[Command]) -> None:
        self._cores, self._crew, self._room, self._commands = cores, crew, room, commands

    def place_results(self, now: float) -> None:
        """A result that is larger than foreseen waits for other tasks to give back memory, before it goes to disk."""
        waiting = [worker for worker in self._crew.busy.values() if worker.unplaced_bytes and not worker.ending]
        if not waiting:
            return
        self._room.reclaim(sum(map(self._room.owed_bytes, waiting)) - self._room.free_bytes())
        free, is_stuck = self._room.free_bytes(), not self._room.may_free_more()
        for worker in waiting:
            worker.waits_until = worker.waits_until or now + RESULT_WAIT_S
            owed = self._room.owed_bytes(worker)
            if worker.task and (owed <= free or is_stuck or now >= worker.waits_until):
                self._commands.append(Place(worker.task, worker.id, worker.unplaced_bytes))
                free, is_stuck = free - owed, False

    def stop_maps(self, ready: list[Tenant], now: float) -> None:
        """Those that have overrun, and after a turn those whose cores or items others could use."""
        waiting = [tenant for tenant in ready if tenant.folding.backlog.queue]
        is_idle = not waiting and self._free_cores() > 0
        for worker in self._crew.busy.values():
            if worker.task and worker.stop_at < inf and now >= worker.since + TURN_S:
                is_in_the_way = is_idle or any(tenant is not worker.tenant for tenant in waiting)
                if is_in_the_way or now >= worker.stop_at:
                    worker.stop_at = inf
                    self._commands.append(Stop(worker.task, worker.id))

    def start_merges(self, ready: list[Tenant], silent: list[Tenant], now: float) -> None:
        """Merges free memory and finish jobs, so each job may run one even when every core is taken."""
        is_short = self._room.is_short()
        for tenant in ready:
            tenant.folding.add_early(is_short)
            while step := tenant.folding.next_merge():
                merging = any(other.kind == "merge" for other in tenant.folding.running.values())
                if step.kind == "merge" and merging and self._free_cores() < tenant.cores:
                    break
                if not self._start(tenant, step, silent, now):
                    break

    def share_cores(self, ready: list[Tenant], silent: list[Tenant], now: float) -> None:
        """Each free core goes to the job that has the fewest."""
        if (free := self._free_cores()) <= 0:
            return
        held = Counter(worker.tenant for worker in self._crew.busy.values())
        candidates = [
            (held.get(tenant, 0) * tenant.cores, tenant.served_at, position, tenant)
            for position, tenant in enumerate(ready)
            if tenant.folding.backlog.queue
        ]
        heapq.heapify(candidates)
        task_s = TASK_S if len(candidates) == 1 else TURN_S
        while candidates and free > 0:
            cores, _, position, tenant = heapq.heappop(candidates)
            step = tenant.folding.next_map(task_s)
            if step and free >= tenant.cores and self._start(tenant, step, silent, now):
                heapq.heappush(candidates, (cores + tenant.cores, now, position, tenant))
                free -= tenant.cores
            elif step and not cores:
                break  # if others went on, what it needs might never be free at once

    def _free_cores(self) -> int:
        return self._cores - sum(worker.tenant.cores for worker in self._crew.busy.values() if worker.tenant)

    def _start(self, tenant: Tenant, step: Step, silent: list[Tenant], now: float) -> bool:
        if step.kind == "add":
            return self._start_add(tenant, step, silent)
        if (most := self._room.most_workers.get(tenant.admit.job)) and len(self._crew.working_for(tenant)) >= most:
            return False
        warm = self._crew.warm_for(tenant)
        private = max(tenant.worker_bytes - (warm.private_bytes if warm else 0), 0)
        owed = sum(map(self._room.owed_bytes, self._crew.busy.values()))
        if not self._room.make(owed + private + tenant.folding.output_bytes(step), tenant, silent, warm):
            return False
        task = tenant.folding.start(step)
        tenant.served_at = now
        self._commands.append(Run(task, self._crew.assign(tenant, task, now).id))
        return True

    def _start_add(self, tenant: Tenant, step: Step, silent: list[Tenant]) -> bool:
        nbytes = tenant.folding.output_bytes(step)
        if self._room.spills or (nbytes and not self._room.make(nbytes, tenant, silent)):
            return False
        free, task = self._room.free_bytes(), tenant.folding.start(step)
        if nbytes > free:  # once its size is known, it goes to disk if need be
            self._room.unreserve(task.id)
        self._commands.append(Run(task, None))
        return True
