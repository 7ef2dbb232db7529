"""A node on each machine of a Dask cluster. Tasks that only wait hold its threads, and the first also holds the node.

They end when Dask cancels them, as it does when the caller lets go of their futures, or dies.
"""

import asyncio
import contextlib
import functools
import itertools
import random
import secrets
import time
from collections.abc import Callable, Hashable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from distributed import Client, Status, get_worker
from distributed.comm import get_address_host

from treefold._core.timings import LAUNCH_S, QUESTION_S, STOP_S
from treefold._launch.hosted import STILL_BUSY, NodeRequest, StartOutcome, started_addresses
from treefold._launch.supervised import LOOPBACK
from treefold._system.cores import own_cores

_POLL_S, _FIRST_TRY_S = 0.05, 1.0
_RANDOM = random.SystemRandom()  # The global one is the user's, and two callers may have seeded it alike.
_PREFIX = "treefold-"
_PRIORITY = 10**9  # ahead of the tasks that are waiting already
_STOPPED = StartOutcome(failure="it has stopped")

_holding: dict[str, StartOutcome | None] = {}
"""In a Dask worker, by task. It is None while the node starts."""


class _Worker(NamedTuple):
    threads: int
    memory_bytes: int
    is_paused: bool
    """It was when first asked, and has been since. Dask starts no task there, although it has none."""

    def free_threads(self, tasks: int) -> int:
        return 0 if self.is_paused else self.threads - tasks


class _Machine:
    """Two callers that each kept some of its threads would wait for each other, so both start over."""

    def __init__(self, client: Client, prefix: str, workers: dict[str, _Worker], request: NodeRequest) -> None:
        self.name, self.workers = next(iter(workers)), workers
        self._client, self._keys = client, (f"{prefix}-{number}" for number in itertools.count())
        self._caller = prefix.rpartition("-")[0]
        self._request = request
        self._tasks: list[Any] = []
        self._patience_s, self._due_at = _FIRST_TRY_S, 0.0
        self.outcome = STILL_BUSY

    def advance(self, holding: dict[str, StartOutcome | None], busy: Callable[[], dict[str, Any]]) -> None:
        if errors := [task.exception() for task in self._tasks if task.status == "error"]:
            self.outcome = StartOutcome(failure=repr(errors[0]))
        elif self._tasks and all(task.key in holding for task in self._tasks):
            self.outcome = holding[self._tasks[0].key] or STILL_BUSY
        elif (now := time.monotonic()) >= self._due_at and self._tasks:
            self._note_resumed()
            if self._should_start_over(busy()):
                self.release()
            self._due_at = now + _RANDOM.uniform(0, _FIRST_TRY_S)
        elif now >= self._due_at:
            self._ask_for_threads(busy())
            self._due_at, self._patience_s = now + self._patience_s * _RANDOM.uniform(1, 2), 2 * self._patience_s

    def release(self) -> None:
        while self._tasks:
            self._tasks.pop().release()

    def _note_resumed(self) -> None:
        paused = [address for address, each in self.workers.items() if each.is_paused]
        for address, is_paused in _ask_each(self._client, paused, QUESTION_S, _is_paused).items():
            self.workers[address] = self.workers[address]._replace(is_paused=is_paused)

    def _should_start_over(self, tasks_on: dict[str, Any]) -> bool:
        """If a thread is free, a worker has gone or another caller is there. Otherwise queued tasks take its own."""
        has_room = any(each.free_threads(len(tasks_on.get(at, ()))) > 0 for at, each in self.workers.items())
        return has_room or not self.workers.keys() <= tasks_on.keys() or bool(self.rivals(tasks_on))

    def rivals(self, tasks_on: dict[str, Any]) -> set[str]:
        """The other callers that hold its threads, or wait for them."""
        keys = (str(key) for address in self.workers for key in tasks_on.get(address, ()))
        return {key.rsplit("-", 2)[0] for key in keys if key.startswith(_PREFIX) and not key.startswith(self._caller)}

    def _ask_for_threads(self, tasks_on: dict[str, Any]) -> None:
        self.workers = {address: each for address, each in self.workers.items() if address in tasks_on}
        if not self.workers:
            self.outcome = _STOPPED
            return
        limits, threads = [each.memory_bytes for each in self.workers.values()], []
        for address, each in self.workers.items():
            free = each.free_threads(len(tasks_on[address]))
            threads += [(thread >= free, each.is_paused, thread, address) for thread in range(each.threads)]
        request = self._request.on(host_of(self.name), len(threads), sum(limits) if all(limits) else 0)
        for *_, address in sorted(threads)[: request.workers]:
            node = None if self._tasks else request
            self._tasks += [
                self._client.submit(_hold, node, key=next(self._keys), workers=[address], priority=_PRIORITY)
            ]


@contextlib.contextmanager
def dask_nodes(client: Client, everyone: list[str], request: NodeRequest, timeout_s: float) -> Iterator[list[str]]:
    """On these workers."""
    prefix = f"{_PREFIX}{secrets.token_hex(8)}"
    answers = _ask_each(client, everyone, max(timeout_s, STOP_S), _describe, on_error="return")
    sizes = {address: each for address, each in answers.items() if not isinstance(each, BaseException)}
    machines = [_Machine(client, f"{prefix}-{at}", each, request) for at, each in enumerate(_by_machine(sizes))]
    try:
        for holding in _polls(client, [*sizes], prefix, timeout_s, LAUNCH_S):
            busy = functools.cache(client.processing)
            for machine in machines:
                if machine.outcome is STILL_BUSY:
                    machine.advance(holding, busy)
            if not (awaited := [machine for machine in machines if machine.outcome is STILL_BUSY]):
                break
            # Of two callers that each have a machine that the other waits for, one gives way.
            seniors = {rival for machine in awaited for rival in machine.rivals(busy()) if rival < prefix}
            for machine in machines:
                if machine.outcome.address and seniors & machine.rivals(busy()):
                    machine.release()
                    machine.outcome = STILL_BUSY
        for machine in machines:
            if not machine.outcome.address:
                machine.release()
        left_out = {
            address: StartOutcome(failure="it does not answer") for address in everyone if address not in answers
        }
        left_out |= {
            address: StartOutcome(failure=repr(each)) for address, each in answers.items() if address not in sizes
        }
        left_out |= {address: _STOPPED for address in sizes if not any(address in each.workers for each in machines)}
        outcomes = {next(iter(machine.workers), machine.name): machine.outcome for machine in machines}
        yield started_addresses("Dask", left_out | outcomes)
    finally:
        for machine in machines:
            machine.release()
        if client.status == "running" and not client.asynchronous:  # it is in Dask's own thread, if collected there
            all(_polls(client, [*sizes], prefix, STOP_S))  # what cannot answer stops its node when it can


def host_of(worker: str) -> str:
    return LOOPBACK if worker.startswith("inproc:") else str(get_address_host(worker))


def _by_machine(sizes: dict[str, Any]) -> list[dict[str, _Worker]]:
    """Each one's threads and memory. Two batch jobs on one machine stay apart, since each has its own cores."""
    machines: dict[Hashable, dict[str, _Worker]] = {}
    for address, (confinement, size) in sorted(sizes.items()):
        machines.setdefault((get_address_host(address), confinement), {})[address] = _Worker(*size)
    return [*machines.values()]


def _polls(
    client: Client, workers: list[str], prefix: str, timeout_s: float, start_s: float = 0.0
) -> Iterator[dict[str, StartOutcome | None]]:
    """The tasks that hold a thread, until the time is up. A node that is starting by then gets `start_s` more."""
    began, answers = time.monotonic(), dict[str, Any]()
    while True:
        patience_s = max(QUESTION_S, (time.monotonic() - began) / 2)  # Another task may hold a worker's GIL for long.
        answers |= _ask_each(client, workers, patience_s, _held, prefix)
        holding = {key: each and StartOutcome(*each) for answer in answers.values() for key, each in answer.items()}
        yield holding
        limit_s = timeout_s + (start_s if None in holding.values() else 0)
        if (waited_s := time.monotonic() - began) > limit_s:
            return
        # Each question is a line in a worker's log.
        time.sleep(min(_POLL_S + waited_s / 4, _FIRST_TRY_S, limit_s - waited_s))


def _ask_each(
    client: Client, workers: list[str], timeout_s: float, *call: Any, on_error: str = "raise"
) -> dict[str, Any]:
    """Of those that answer. One `client.run` for all would wait for a frozen worker until Dask gives it up."""

    async def ask(address: str) -> Any:
        with contextlib.suppress(OSError, KeyError):
            return await asyncio.wait_for(client.run(*call, workers=[address], on_error=on_error), timeout_s)
        return {}

    async def ask_all() -> dict[str, Any]:
        return {key: each for answer in await asyncio.gather(*map(ask, workers)) for key, each in answer.items()}

    return dict(client.sync(ask_all))


def _describe(dask_worker: Any) -> tuple[str, tuple[int, int, bool]]:
    confinement = f"{sorted(own_cores())} {Path('/proc/self/cgroup').read_text()}"
    memory_bytes = dask_worker.memory_manager.memory_limit or 0
    return confinement, (dask_worker.state.nthreads, memory_bytes, _is_paused(dask_worker))


def _is_paused(dask_worker: Any) -> bool:
    return bool(dask_worker.status == Status.paused)


def _held(prefix: str) -> dict[str, tuple[str, ...] | None]:
    return {key: outcome and tuple(outcome) for key, outcome in _holding.copy().items() if key.startswith(prefix)}


def _hold(node: NodeRequest | None) -> None:
    worker = get_worker()
    task = worker.state.tasks[worker.get_current_task()]
    group = _holding[task.key] = None
    try:
        group, _holding[task.key] = node.start() if node else (None, StartOutcome())
        # Dask cannot interrupt a task that it cancels, and only marks it.
        while task.state == "executing" and worker.status in (Status.running, Status.paused):
            time.sleep(_POLL_S)
    finally:
        if group:
            group.close()
        del _holding[task.key]
