"""What calls want of a launcher, and which nodes count as supply. Slurm's, Dask's and Ray's all go by it."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple


class Need(NamedTuple):
    """One call's."""

    items: int
    threads: int
    gpus: float
    unfit: Collection[str] = ()
    """The addresses of the nodes that cannot serve it."""
    waits_for_its_loop: bool = False


def could_begin(calls: Iterable[Need], answering: Collection[str]) -> list[Need]:
    """The calls that more nodes would help. Any needs one node, if only for a merge."""
    found = []
    for call in calls:
        if all(node in call.unfit for node in answering):
            found.append(call._replace(items=max(call.items, 1)))
        elif not call.waits_for_its_loop:
            found.append(call._replace(items=max(call.items, 0)))
    return found


def is_of_no_use(node: str, calls: Sequence[Need]) -> bool:
    """Whether items wait, and it can begin none of them."""
    waiting = [call for call in calls if call.items]
    return bool(waiting) and all(node in call.unfit for call in waiting)


def cores_wanted(calls: Iterable[Need], workers: Mapping[str, int]) -> int:
    """Beyond the `workers` of the nodes that answer. The calls that can use the fewest nodes choose first."""
    free, wanted = dict(workers), 0
    for call in sorted(could_begin(calls, workers), key=lambda call: -len(call.unfit)):
        cores = call.items * call.threads
        for node in free:
            taken = 0 if node in call.unfit else min(cores, free[node])
            cores, free[node] = cores - taken, free[node] - taken
        wanted += cores
    return wanted
