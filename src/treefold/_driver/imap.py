"""Starts an `imap`, and ends it with its generator. It runs in the caller's threads."""

import functools
import operator
import os
import weakref
from collections.abc import Callable, Generator, Iterable
from dataclasses import replace
from typing import Any, Protocol

from treefold import _worker
from treefold._driver.call import Call, LastReport, last_blocking
from treefold._driver.job import Job
from treefold._driver.links import Link
from treefold._driver.persist import reading
from treefold._driver.persisted import Connection
from treefold._driver.purpose import Launch, Purpose
from treefold._driver.updates import Updates
from treefold._driver.yielder import Yielder, values_in_a_worker
from treefold._options import CallOptions, for_imap
from treefold._python.frames import without_our_frames
from treefold._python.listing import in_a_list
from treefold._python.notes import add_note
from treefold._report.whole_lines import note_a_job, take_turns
from treefold._shipping.call.packed_job import PackedJob


class Starter(Connection, Protocol):
    """What it needs of a `Cluster`."""

    _imaps: weakref.WeakSet[Job[Any]]
    _last_report: LastReport

    def _start(
        self,
        call: Call,
        fn: Any,
        op: Any,
        items: Any,
        given: CallOptions,
        updates: Updates | None,
        *,
        purpose: Purpose,
    ) -> None: ...


class Yielding(Purpose):
    """Each value travels in a list. `source` packs the items."""

    suits_a_crew = False

    def __init__(self, source: Purpose, yielder: Yielder) -> None:
        self._source, self._yielder = source, yielder

    def pack(self, fn: Any, op: Any, items: Any, given: CallOptions, **how: Any) -> PackedJob:
        if (on_error := given["on_error"]) is not None:
            given = given | {"on_error": functools.partial(in_a_list, on_error)}
        return self._source.pack(functools.partial(in_a_list, fn), op, items, given, **how)

    def empty_result(self, given: CallOptions) -> None:
        return None

    def prepare(self, launch: Launch[PackedJob], links: list[Link]) -> None:
        self._source.prepare(launch, links)
        launch.admit.in_order, launch.taker = True, self._yielder
        launch.policy = replace(launch.policy, agenda=self._yielder.begin(launch.source))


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
    job, yielder, pid = call.job, Yielder(call.job, call.tally), os.getpid()
    cluster._imaps.add(job)
    updates = None if given["progress"] is False else Updates()
    has_failed = False
    try:
        purpose = Yielding(reading(cluster, call, items, given), yielder)
        cluster._start(call, fn, operator.add, items, given, updates, purpose=purpose)
        yield None
        job._streams.take_the_current()  # as for `map`, whose items run only from here on
        note_a_job(job)
        take_turns()
        yield from yielder.values()
    except BaseException as error:
        has_failed = not isinstance(error, GeneratorExit)
        without_our_frames(error)
        raise
    finally:
        if pid == os.getpid():
            job.cancel()
            for each in (cluster._last_report, last_blocking):  # until now, the loop's body would wait for it for ever
                each.end(job._reporter)
            try:
                yielder.warn_of_stand_ins()
            except Warning as warning:  # A filter has made it an error, which must not hide the job's.
                if not (has_failed and warning.__context__):
                    raise
                add_note(warning.__context__, f"treefold: {warning}")
