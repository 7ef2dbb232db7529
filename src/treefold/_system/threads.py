"""A pool that makes do with the threads that the system allows. Idle ones end, since they count against `ulimit -u`.

The standard pool does neither. It joins its threads at exit, so a stalled write would keep a node from stopping, and
it refuses all work once the main thread has ended.
"""

import contextlib
import functools
import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any, TypeVar

SPARE_THREAD_S = 1.0
_Result = TypeVar("_Result")


class Threads(Executor):
    def __init__(self, most: int, name: str, on_start: Callable[[], None] = lambda: None) -> None:
        self._name, self._on_start = name, on_start
        self._queue: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._lock = threading.RLock()  # a finalizer may submit from anywhere
        self._most, self._threads, self._unfinished = most, 1, 0
        self._start(idle_s=None)

    def submit(self, work: Callable[..., _Result], /, *args: Any, **options: Any) -> Future[_Result]:
        if not self._most:
            raise RuntimeError("these threads have ended")
        future = Future[_Result]()
        self._queue.put(functools.partial(_settle, future, functools.partial(work, *args, **options)))
        with self._lock:
            self._unfinished += 1
            is_short = self._threads < min(self._unfinished, self._most)
            self._threads += is_short
        if is_short:
            try:
                self._start(SPARE_THREAD_S)
            except RuntimeError:
                with self._lock:
                    self._threads -= 1
        return future

    def shutdown(self, wait: bool = False, *, cancel_futures: bool = False) -> None:
        """The threads end once they have done what was submitted. It never waits."""
        self._most = 0
        self._queue.put(None)

    def _start(self, idle_s: float | None) -> None:
        threading.Thread(target=self._serve, args=(idle_s,), name=self._name, daemon=True).start()

    def _serve(self, idle_s: float | None) -> None:
        self._on_start()
        with contextlib.suppress(queue.Empty):
            while work := self._queue.get(timeout=idle_s):
                work()
                del work  # and all that it holds
                with self._lock:
                    self._unfinished -= 1
            self._queue.put(None)
        with self._lock:
            self._threads -= 1


def unawaited(future: Future[Any]) -> None:
    """Nobody asks for its result, so its exception is logged. One caller's question must not stop a shared node."""

    def report(done: Future[Any]) -> None:
        if not done.cancelled() and (error := done.exception()):
            logging.getLogger("treefold.node").error("background work has failed", exc_info=error)

    future.add_done_callback(report)


def _settle(future: Future[_Result], work: Callable[[], _Result]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)
