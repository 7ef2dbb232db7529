"""Keeps what the heartbeats cost the driver from growing with the nodes' workers, and nearly so with the nodes.

A summary errs only on the safe side: it may call an item that is done one that is being mapped, and never the reverse.
"""

from operator import attrgetter

from treefold._engine.core import ranges
from treefold._engine.core.messages import Admit, Orders, Running, Status
from treefold._engine.core.timings import BUSY_STALL_S, IDLE_STALL_S
from treefold._engine.core.tree import length

WATCHED_SHARE = 1 / 3
"""Of the usual gap between statuses, while a node moves bytes, runs out or is idle. Up to 450 nodes it is one beat."""


def summarize(status: Status, admit: Admit, orders: Orders) -> None:
    """Changes it in place, unless verdicts or a handover hang on single items."""
    sampled = admit.sampled_tasks
    is_troubled = status.failed or status.doubts or status.is_leaving or _is_on_trial(orders)
    if len(status.running) <= sampled + 1 or is_troubled or admit.speculates:
        return
    long_s = max(IDLE_STALL_S, 2 * status.work.longest_item_s)
    listed, ordinary = list[Running](), list[Running]()
    for task in sorted(status.running, key=attrgetter("age_s")):
        may_be_stalled = task.item_s >= long_s and (task.idle_s >= IDLE_STALL_S or task.item_s >= BUSY_STALL_S)
        (listed if may_be_stalled or task.stopping_s or not task.is_map else ordinary).append(task)
    if len(ordinary) <= sampled + 1:
        return
    listed.append(ordinary.pop())
    sample = (ordinary[(2 * at + 1) * len(ordinary) // (2 * sampled)] for at in range(sampled))
    status.running, status.unlisted_tasks = [*listed, *sample], len(ordinary) - sampled
    # Each running task leaves a hole in what is done. Only the longest ranges between the holes are told apart.
    exact = ranges.union((span for span, _ in status.pieces), (copy.span for copy in orders.copies))
    short = sorted(sorted(ranges.subtract(status.done, exact), key=length)[: -(sampled // 2 or 1)])
    if short := ranges.intersect(short, orders.wanted):
        status.done, status.mapping = ranges.subtract(status.done, short), ranges.union(status.mapping, short)
        status.unlisted_items = ranges.size(short)


def may_only_beat(admit: Admit, orders: Orders, waves: float, item_s: float, since_s: float) -> bool:
    """For a node that has had no news and no orders in the `since_s` since its status, and so many `waves` to begin."""
    if orders.block_order or _is_on_trial(orders):
        return False
    if (waves - 1) * item_s > admit.status_s + 4 * admit.beat_s and not (orders.round or orders.copies):
        return since_s < admit.status_s
    return since_s < WATCHED_SHARE * admit.status_s and orders.goals is None  # or it is dealt items as it reports


def _is_on_trial(orders: Orders) -> bool:
    return bool(orders.retry_plan.retried or orders.retry_plan.probe or orders.retry_plan.asked)


def weights(status: Status, sampled: int) -> list[int]:
    """How many tasks each of its `running` stands for."""
    if not status.unlisted_tasks:
        return [1] * len(status.running)
    shares = (1 + (status.unlisted_tasks + at) // sampled for at in range(sampled))
    return [*[1] * (len(status.running) - sampled), *shares]
