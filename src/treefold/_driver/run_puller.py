"""Pulls the runs of `imap` that need no round. `_engine/core/job/direct_runs` decides."""

import functools
import threading
from collections import deque
from collections.abc import Callable

import numpy as np

from treefold._driver.collector import into, new_root
from treefold._engine.core.job.direct_runs import OVERDUE_S, PullRun
from treefold._engine.core.joining import HEAD_BYTES, padded
from treefold._engine.core.messages import JobId
from treefold._engine.core.stand_ins import Makers, in_a_row
from treefold._engine.core.tree import Span
from treefold._engine.partials.joined import lay_out
from treefold._engine.wire.pool import Pool, Scope
from treefold._engine.wire.protocol import PullPiece
from treefold._engine.wire.streams import pull_value
from treefold._system.freeing import when_freed
from treefold._system.threads import Threads

FEWEST_THREADS, MOST_THREADS = 4, 32
"""One for each node. A small piece's pull mostly waits: for its node, and for the GIL while the loop is busy."""
KEPT_BUFFERS, MOST_OVERSIZE = 2, 1.25


class _Buffers:
    """Uses again the memory of runs that nothing refers to any more. New pages take longer than the copy."""

    def __init__(self) -> None:
        self._free = deque[memoryview](maxlen=KEPT_BUFFERS)

    def take(self, nbytes: int) -> memoryview:
        memory = memoryview(b"")
        try:
            while not nbytes <= len(memory) <= MOST_OVERSIZE * nbytes:
                memory = self._free.pop()
        except IndexError:
            memory = new_root(nbytes)
        owner = np.frombuffer(memory, np.uint8, nbytes)
        when_freed(owner, self._free.append, memory)
        return owner.data

    def close(self) -> None:
        deque.__init__(self._free, (), 0)  # In place, since the runs that live on will add to it.


class _Arriving:
    def __init__(self) -> None:
        self.scope, self.lock, self.value = Scope(), threading.Lock(), memoryview(b"")
        self.places: dict[Span, memoryview] = {}
        self.makers: dict[Span, Makers] = {}
        """Of the pieces that have come."""


class RunPuller:
    """Its methods are for the session's event loop. The callbacks come on other threads."""

    def __init__(
        self,
        job: JobId,
        nodes: int,
        pool: Pool,
        on_run: Callable[[PullRun, memoryview, Makers], None],
        on_broken: Callable[[PullRun], None],
        on_error: Callable[[BaseException], None],
    ) -> None:
        self._job, self._pool, self._on_run, self._on_broken, self._on_error = job, pool, on_run, on_broken, on_error
        self._buffers, self._most_threads = _Buffers(), min(max(nodes, FEWEST_THREADS), MOST_THREADS)
        self._scopes: dict[PullRun, Scope] = {}

    def start(self, pull: PullRun) -> None:
        self._scopes[pull] = (run := _Arriving()).scope
        for span in pull.sizes:
            self._threads.submit(self._take_part, pull, run, span)

    def stop(self, pull: PullRun) -> None:
        if scope := self._scopes.pop(pull, None):
            scope.cancel()

    def close(self) -> None:
        for pull in self._scopes.copy():
            self.stop(pull)
        self._buffers.close()
        if "_threads" in vars(self):
            self._threads.shutdown()

    @functools.cached_property
    def _threads(self) -> Threads:
        return Threads(self._most_threads, "treefold-pull")

    def _take_part(self, pull: PullRun, run: _Arriving, span: Span) -> None:
        try:
            try:
                makers = self._pull_piece(pull, run, span)
            except OSError:
                self.stop(pull)
                self._on_broken(pull)
                return
            with run.lock:
                run.makers[span] = makers
                is_complete = len(run.makers) == len(pull.sizes)
            if is_complete and self._scopes.pop(pull, None) is not None:
                self._on_run(pull, run.value, in_a_row(run.makers[each] for each in pull.sizes))
        except BaseException as error:
            self._on_error(error)

    def _pull_piece(self, pull: PullRun, run: _Arriving, span: Span) -> Makers:
        run.scope.check()
        with run.lock:
            if not run.places:
                sizes = pull.sizes.values()
                joined_bytes = sum(map(padded, sizes)) + HEAD_BYTES * (len(sizes) - 1)
                run.value = self._buffers.take(pull.sizes.get(pull.run, joined_bytes))
                lay_out(run.value, pull.run, pull.sizes, run.places)
        request, place = PullPiece(self._job, span, may_borrow=True), into(run.places[span])
        return pull_value(self._pool, pull.sources[span], request, OVERDUE_S, run.scope, place).makers
