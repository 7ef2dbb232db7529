"""A driver's event loop, as the caller's threads see it."""

import asyncio
import contextlib
import resource
import sys
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from treefold._driver.outcome import Outcome
from treefold._engine.wire.pool import in_background
from treefold._system.cores import use_own_cores
from treefold._system.libc import share_one_heap
from treefold._system.machine import limit

Result = TypeVar("Result")
CLOSED = "this cluster has been closed"
_LOOK_S = 0.05  # a loop that stops drops what is posted to it at that moment


class LoopThread:
    def __init__(self) -> None:
        if limit(resource.RLIMIT_AS) < sys.maxsize:  # Each transfer has a thread, and each heap takes 64 MB of that.
            share_one_heap()
        self._loop = asyncio.SelectorEventLoop()  # not the program's choice, which may be uvloop
        self._thread = in_background(self._run_then_close)

    def post(self, function: Callable[..., object], *arguments: Any) -> None:
        with contextlib.suppress(RuntimeError):  # it has stopped
            self._loop.call_soon_threadsafe(function, *arguments)

    def call(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """After all that was posted before."""
        outcome = Outcome[Result]()
        self.post(outcome.settle, function, *arguments)
        return self._wait_for(outcome)

    def run(self, coroutine: Coroutine[Any, Any, Result], meanwhile: Callable[[], None] = lambda: None) -> Result:
        """`meanwhile` is called at once, and again and again during the wait."""
        outcome = Outcome[Result]()

        def start() -> None:
            self._loop.create_task(coroutine).add_done_callback(
                lambda task: (
                    outcome.set_exception(RuntimeError(CLOSED)) if task.cancelled() else outcome.settle(task.result)
                )
            )

        self.post(start)
        meanwhile()
        return self._wait_for(outcome, meanwhile)

    def catch_up(self) -> None:
        """Returns once it has run what was posted, and the timers that this has set for at once."""
        outcome = Outcome[None]()
        self.post(self._loop.call_later, 0, outcome.set_result, None)
        with contextlib.suppress(RuntimeError):  # it has stopped
            self._wait_for(outcome)

    def close(self) -> None:
        self.post(self._loop.stop)
        if not self.is_current:
            self._thread.join()

    @property
    def is_current(self) -> bool:
        return self._thread is threading.current_thread()

    def _wait_for(self, outcome: Outcome[Result], meanwhile: Callable[[], None] = lambda: None) -> Result:
        while not outcome._ended.wait(_LOOK_S):
            if self._loop.is_closed() and not outcome.done():
                raise RuntimeError(CLOSED)
            meanwhile()
        return outcome.result()

    def _run_then_close(self) -> None:
        use_own_cores()
        self._loop.run_forever()
        for task in asyncio.all_tasks(self._loop):  # another thread may be waiting for one
            task.cancel()
        self._loop.run_until_complete(asyncio.sleep(0))  # lets cancelled tasks and closed connections finish
        self._loop.close()
