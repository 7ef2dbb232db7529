"""Starts nodes on the machines of a Dask or Ray cluster that have none, for as long as items wait for cores."""

import contextlib
import logging
import threading
from collections.abc import Callable, Container, Iterator
from typing import Protocol

from treefold._engine.core.timings import FIRST_RESUBMIT_S
from treefold._engine.wire.pool import in_background
from treefold._launch.hosted import StartOutcome

_LOOK_S = 1.0
_log = logging.getLogger("treefold")


class Caller(Protocol):
    def cores_wanted(self) -> int: ...
    def answering(self) -> set[str]: ...
    def dial(self, address: str) -> None: ...


class System(Protocol):
    def can_be_asked(self) -> bool:
        """Now, and from this thread."""

    def first_nodes(self, timeout_s: float) -> contextlib.AbstractContextManager[list[str]]: ...
    def release_the_lost(self, answering: Container[str]) -> None: ...
    def provide(self, cores: int, is_closed: Callable[[], bool]) -> dict[str, StartOutcome]: ...


@contextlib.contextmanager
def growing(system: System, caller: Caller) -> Iterator[None]:
    thread = in_background(_grow, system, caller, closed := threading.Event())
    try:
        yield
    finally:
        closed.set()
        if thread is not threading.current_thread() and system.can_be_asked():
            thread.join()


def _grow(system: System, caller: Caller, closed: threading.Event) -> None:
    told = set[str]()
    while not closed.wait(_LOOK_S):
        if not system.can_be_asked():
            continue
        try:
            system.release_the_lost(caller.answering())
            outcomes = system.provide(caller.cores_wanted(), closed.is_set)
            for address in filter(None, (each.address for each in outcomes.values())):
                caller.dial(address)
            failures = {f"{name}: {each.failure}" for name, each in outcomes.items() if not each.address}
        except Exception as error:  # They have many for a lost connection.
            failures = {repr(error)}
        if failures - told and not closed.is_set():
            _log.warning("treefold goes on without more nodes for now: %s", "; ".join(sorted(failures - told)))
        if failures:
            told = failures
            closed.wait(FIRST_RESUBMIT_S)
