"""A task lasts until the work that it has given to threads and other processes is done.

That work would outlast a loop, or Python's exit would wait for it. A worker may be killed once its task counts.
"""

import concurrent.futures
import contextlib
import functools
import threading
import time
from collections.abc import Collection, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from multiprocessing.pool import Pool
from multiprocessing.process import BaseProcess
from typing import Any, NoReturn

from treefold._errors import JobError
from treefold._guards.checks import import_guard
from treefold._guards.checks.left_programs import LeftPrograms
from treefold._guards.open_files.fed_programs import command_of
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers, object_called_from_outside
from treefold._shipping.loading.guard import Guard
from treefold._shipping.pack.packages import is_library_module
from treefold._system.lifetimes import Lifetime

LONGEST_WAIT_S = 20


class BackgroundWork(Guard):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.futures: set[Future[Any]] = set()
        self.processes: list[BaseProcess] = []
        self.librarys_processes: set[int] = set()
        self.programs = LeftPrograms()

    @around_users_code
    def mapping(self) -> Iterator[None]:
        _install()
        self.futures.clear()
        self.processes.clear()
        self.librarys_processes.clear()
        before, programs_before = {*threading.enumerate()}, self.programs.running()
        given_before = _work_of_pools()
        yield
        while (threads := [*filter(_is_the_tasks, {*threading.enumerate()} - before)]) or self.futures:
            if not (_ends(threads[0]) if threads else _any_ends(self.futures.copy())):
                _refuse_endless_work()
        _wait_for_pools(given_before)
        _wait_for_processes(programs_before)


guard = BackgroundWork()


def _refuse_endless_work() -> NoReturn:
    raise JobError(
        f"fn left work to a thread or a pool, and it had not ended {LONGEST_WAIT_S} s later. It would be lost with the "
        "worker. Wait for it in the item. If it need not end, give it to a thread with daemon=True or end its pool."
    )


def _wait_for_pools(given_before: Collection[int]) -> None:
    began, earlier = time.monotonic(), None
    while left := {number: done for number, done in _work_of_pools().items() if number not in given_before}:
        if left != earlier:
            began, earlier = time.monotonic(), left
        if (waited_s := time.monotonic() - began) > LONGEST_WAIT_S:
            _refuse_endless_work()
        time.sleep(0.001 + waited_s / 20)


def _work_of_pools() -> dict[int, int]:
    """The unfinished calls of `multiprocessing`'s pools, each with how far it has come. An endless one gets nowhere."""
    found = {}
    for fields in (vars(each).copy() for each in threading.enumerate()):
        if fields.get("_target") is vars(Pool)["_handle_results"].__func__ and fields.get("_state") != "TERMINATE":
            for number, call in fields["_args"][-1].copy().items():
                found[number] = getattr(call, "_number_left", 0)
                if getattr(call, "_length", None):  # an `imap` that has drawn all its items
                    found[number] = call._index + len(call._unsorted)
    return found


def _wait_for_processes(before: set[int]) -> None:
    began = time.monotonic()
    while left := guard.programs.unattended(before | guard.librarys_processes) + [
        each.pid for each in guard.processes if _is_alive(each) and each.pid
    ]:
        if (waited_s := time.monotonic() - began) > LONGEST_WAIT_S:
            raise JobError(
                f"fn left `{command_of(left[0])}` running, and it had not ended {LONGEST_WAIT_S} s later. It would be "
                "killed with the worker. Wait for it in the item, or start it in setup= if it need not end."
            )
        time.sleep(0.001 + waited_s / 20)
    guard.processes.clear()


def _is_alive(process: BaseProcess) -> bool:
    with contextlib.suppress(ValueError):  # It is closed.
        return process.is_alive()
    return False


def _is_the_tasks(thread: threading.Thread) -> bool:
    """A pool's threads wait for work until Python exits."""
    home, target = type(thread).__module__, getattr(thread, "_target", None)
    is_a_pools = getattr(target, "__module__", None) == ThreadPoolExecutor.__module__
    is_a_librarys = home != threading.__name__ and is_library_module(home)
    return not (thread.daemon or is_a_pools or is_a_librarys or thread in import_guard.imports.started)


def _ends(thread: threading.Thread) -> bool:
    with contextlib.suppress(RuntimeError):  # Another thread is only now starting it.
        thread.join(LONGEST_WAIT_S)
        return not thread.is_alive()
    return True


def _any_ends(futures: set[Future[Any]]) -> bool:
    """The others may have queued behind it."""
    done, waiting = concurrent.futures.wait(futures, LONGEST_WAIT_S, concurrent.futures.FIRST_COMPLETED)
    guard.futures.difference_update(done)
    return bool(done or not waiting)


@functools.cache
def _install() -> None:
    _note_futures()
    start = BaseProcess.start

    @functools.wraps(start)
    def start_and_note(self: BaseProcess) -> None:
        """Each has a pipe from the worker, so only this tells it from a pool's."""
        start(self)
        if is_library_module(next(callers())[0]):
            guard.librarys_processes.add(self.pid or 0)
        elif not (self.daemon or import_guard.current()):
            guard.processes.append(self)

    BaseProcess.start = start_and_note  # type: ignore[method-assign]


def _note_futures() -> None:
    make = Future.__init__

    @functools.wraps(make)
    def make_and_note(self: Future[Any]) -> None:
        make(self)
        pool = object_called_from_outside(is_library_module, ("submit", "map", "run_in_executor"))
        if (isinstance(pool, Executor) or hasattr(type(pool), "run_in_executor")) and not import_guard.current():
            guard.futures.add(self)
            Future.add_done_callback(self, guard.futures.discard)  # It holds its result, which may be large.

    Future.__init__ = make_and_note  # type: ignore[assignment, method-assign]
