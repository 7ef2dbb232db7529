"""Which worker gets an item: the one that has built its state, unless the wait would take longer than to build it."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator
from math import ceil
from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.messages import Owner
from treefold._engine.core.node.commands import WorkerId
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.sizing import OVERRUN, TURN_S
from treefold._engine.core.node.workers import WorkerState, WorkerTable
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.tree import Span, ceil_power_of_two, length


class Choice(NamedTuple):
    items: Span
    worker: WorkerState | None
    """None for a new one."""


def choose(job: NodeJob, workers: WorkerTable, now: float) -> Choice | None:
    """The items that are to begin next. None if all had better wait, which they do only for a busy worker."""
    backlog = job.folding.backlog
    first, idle = backlog.queue[0], workers.idle_for(job)
    if not ranges.contains(backlog.unstarted, first) or ranges.intersect(
        [first], ranges.union(backlog.retry_plan.retried)
    ):
        return Choice(first, workers.warm_for(job))
    if job.admit.builds:
        return _in_equal_shares(job, workers, idle)
    free, waiting, last = None, Counter[WorkerId](), dict[WorkerId, Owner]()
    for items, owner in _with_owners(backlog.queue, owners := job.orders.owners if job.orders else []):
        worker = owner and workers.all.get(owner.worker)
        if worker and worker in idle:
            return Choice(items, worker)
        if owner and worker and worker.task and not worker.ending:
            waiting[worker.id] += length(items)
            last[worker.id] = Owner((items[1] - 1, items[1]), worker.id, owner.building_s)
        else:
            free = free or items
    for owner in () if free else (last[each] for each, _ in waiting.most_common()):
        if _is_worth_moving(job, workers.all[owner.worker], waiting[owner.worker], owner.building_s, now):
            return Choice(owner.span, workers.warm_for(job))
    if not free:
        return None
    # A task that overran would have built others in vain.
    most = ceil_power_of_two(ceil(TURN_S / max(min(job.building_s, owners[0].building_s), 1e-6)))
    return Choice((free[0], min(free[1], free[0] + most)), workers.warm_for(job))


def _is_worth_moving(job: NodeJob, owner: WorkerState, waiting: int, building_s: float, now: float) -> bool:
    """To move the only item that waits would leave the shares as uneven, for all later calls."""
    assert owner.task
    item_s, is_on_this_job = job.folding.sizing.item_s, owner.job is job
    if is_on_this_job and not item_s:
        return False
    due_s = OVERRUN * length(owner.task.span) * item_s * is_on_this_job
    return (waiting > 1 and waiting * item_s > building_s) or now - owner.since > due_s + building_s


def _in_equal_shares(job: NodeJob, workers: WorkerTable, idle: list[WorkerState]) -> Choice | None:
    """Later calls take as long as the worker with the most values, and need fewer tasks if those are in a row."""
    backlog, slots = job.folding.backlog, job.folding.slots
    given = {worker: items for worker, items in job.items_given.items() if worker in workers.all}
    share = ceil(ranges.size(backlog.wanted) / slots)
    takers = [worker for worker in idle if worker.id in given or len(given) < slots]
    worker = min(takers, key=lambda each: ranges.size(given.get(each.id, [])), default=None)
    if worker and ranges.size(given.get(worker.id, [])) >= share and workers.working_for(job):
        worker = None
    if not worker and len(given) >= slots and workers.working_for(job):
        return None
    its_own = given.get(worker.id, []) if worker else []
    firsts = [stop for _, stop in its_own] + [*range(backlog.wanted[0][0], backlog.wanted[-1][1], share)][:slots]
    rows = ((first, stop) for first in firsts for start, stop in backlog.queue if start <= first < stop)
    start, stop = next(rows, backlog.queue[0])
    return Choice((start, min(stop, start + max(share - ranges.size(its_own), 1))), worker)


def _with_owners(queue: Ranges, owners: list[Owner]) -> Iterator[tuple[Span, Owner | None]]:
    for start, stop in queue:
        at = bisect_right(owners, start, key=lambda owner: owner.span[1])
        while start < stop:
            if at < len(owners) and owners[at].span[0] <= start:
                yield (start, start := min(stop, owners[at].span[1])), owners[at]
                at += 1
            else:
                yield (start, start := min(stop, owners[at].span[0]) if at < len(owners) else stop), None
