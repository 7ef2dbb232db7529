"""Starts an `imap`, and ends it with its generator. It runs in the caller's threads."""

import operator
import os
import weakref
from collections.abc import Callable, Generator, Iterable
from typing import Any, Protocol

from .. import _worker
from .._options import CallOptions, for_imap
from .._python.frames import without_our_frames
from .call import Call, LastReport, last_blocking
from .job import Job
from .updates import Updates
from .yielder import Yielder, values_in_a_worker


class Starter(Protocol):
    """What it needs of a `Cluster`."""

    _imaps: weakref.WeakSet[Job[Any]]
    _last_report: LastReport

    def _start(
        self, call: Call, fn: Any, op: Any, items: Any, given: CallOptions, updates: Updates | None, *, yielder: Yielder
    ) -> None: ...


def start_imap(
    cluster_by: Callable[[float | None], Starter], fn: Any, items: Iterable[Any], options: CallOptions
) -> Generator[Any, None, None]:
    """`cluster_by` takes the call's deadline."""
    given = for_imap(fn, {"progress": False, **options})
    if _worker.inside:
        return values_in_a_worker(fn, items, given)

    def start(call: Call) -> Generator[Any, None, None]:
        next(values := _values(cluster_by(call.deadline), call, fn, items, given))
        return values

    return Call(given["timeout"], Job()).run(start)


def _values(
    cluster: Starter, call: Call, fn: Any, items: Iterable[Any], given: CallOptions
) -> Generator[Any, None, None]:
    """Its first step starts the job and gives None. From then on, to drop it cancels the job."""
    job, yielder, pid = call.job, Yielder(call.job), os.getpid()
    cluster._imaps.add(job)
    updates = None if given["progress"] is False else Updates()
    try:
        cluster._start(call, fn, operator.add, items, given, updates, yielder=yielder)
        yield None
        yield from yielder.values()
    except BaseException as error:
        without_our_frames(error)
        raise
    finally:
        if pid == os.getpid():
            job.cancel()
            for each in (cluster._last_report, last_blocking):  # until now, the loop's body would wait for it for ever
                each.end(job._reporter)
