"""What an account's node tells the root node. See `allowances`."""

from math import ceil, inf

from treefold._engine.core.node.allowances import Use
from treefold._engine.core.node.scheduler import Scheduler


def use_of(scheduler: Scheduler, gpus: int) -> Use:
    workers, budget = scheduler.workers, scheduler.budget
    jobs = [job for job in scheduler.jobs.values() if job.admitted or job.is_queued]
    admitted = [job for job in jobs if job.admitted]
    on_gpus = [job for job in admitted if 0 < job.admit.gpus <= gpus]
    least = budget.least_bytes()
    return Use(
        since=min((job.asked_at for job in jobs), default=inf),
        is_running=bool(workers.busy),
        wanted_cores=sum(min(job.wanted_cores, job.folding.slots * job.cores) for job in admitted),
        held_bytes=budget.held_bytes(),
        least_bytes=least,
        wanted_bytes=least + sum(job.wanted_bytes for job in admitted) if admitted else 0,
        asked_bytes=max((job.needed_bytes for job in jobs if job.is_queued), default=0),
        gpus=frozenset(range(gpus))
        .difference(budget.allowance.closed_gpus)
        .union(*(worker.gpus for worker in workers.all.values())),
        least_gpus=max((ceil(job.admit.gpus) for job in on_gpus), default=0),
        wanted_gpus=sum(
            ceil(min(job.wanted_cores // job.cores, job.folding.slots) * job.admit.gpus) for job in on_gpus
        ),
    )
