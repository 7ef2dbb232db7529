"""Which of a node's workers may change files, and until when."""

from typing import NamedTuple

from treefold._engine.core import ranges
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.node.workers import WorkerState
from treefold._engine.core.timings import ABSENCE_S, PATIENCE_S

_AHEAD_S, _AHEAD_OF_UNDOING_S = 0.2, 1.2
"""To undo a repeat takes what is left of its lease as the job ends."""


class Terms(NamedTuple):
    granted_at: float | None
    """The lease lasts for `PATIENCE_S` from then. None if the worker may only finish the files that it had open."""
    is_a_repeat: bool
    """Another attempt at its item may count, so a failure must not leave that one's files cut short."""


def is_running_out(job: NodeJob, now: float, *, may_have_to_undo: bool) -> bool:
    """Pings renew a lease. If a worker depends on it, the node also asks for orders, which do so too."""
    return job.leased_until < now + (_AHEAD_OF_UNDOING_S if may_have_to_undo else _AHEAD_S)


def may_be_cut_off(worker: WorkerState, heard_a_node_at: float, now: float) -> bool:
    """And others go on without its item. If the node hears any of them, it is likelier that the caller is away."""
    if not (worker.is_at_the_fence and (job := worker.job)) or worker.ending:
        return False
    return job.cluster_nodes > 1 and now > max(job.leased_until, heard_a_node_at) + ABSENCE_S


def terms_of(worker: WorkerState, item: int | None, now: float) -> Terms | None:
    """None if its lease is not renewed. It is then ended before it changes another file."""
    job, task = worker.job, worker.task
    if not (job and task and (orders := job.orders)):
        return None
    repeats = ranges.union(orders.repeats, orders.again.items)
    is_a_repeat = worker.is_dismissed or bool(ranges.touching(repeats, task.span))
    is_yielded = job.admit.in_order and item is not None and ranges.contains(orders.delivered, (item, item + 1))
    is_lost = worker.has_lost_its_item or (is_yielded and not task.is_dry)  # The caller's loop may be at its files.
    if worker.ending and worker.has_unfinished_output:  # Finished items' output may be in its buffers.
        return Terms(None if is_lost or job.leased_until <= now else job.leased_until - PATIENCE_S, is_a_repeat)
    return None if worker.ending or is_lost else Terms(job.leased_until - PATIENCE_S, is_a_repeat)
