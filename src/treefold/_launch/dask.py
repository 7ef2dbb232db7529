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
from collections.abc import Callable, Container, Hashable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from distributed import Client, Status, get_worker
from distributed.comm import get_address_host

from treefold._engine.core.timings import LAUNCH_S, QUESTION_S, STOP_S
from treefold._launch.hosted import STILL_BUSY, NodeRequest, StartOutcome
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
        self.holder = ""
        """The worker whose task holds the node."""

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

    def has_lost_its_node(self, held: dict[str, Any] | None) -> bool:
        """By what its `holder` says, if that answers. One that was restarted may have run the task again."""
        first = self._tasks[0]
        return first.status != "pending" or (held is not None and tuple(held.get(first.key) or ()) != self.outcome)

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
            node, self.holder = (None, self.holder) if self._tasks else (request, address)
            self._tasks += [
                self._client.submit(_hold, node, key=next(self._keys), workers=[address], priority=_PRIORITY)
            ]


class DaskNodes:
    """The machines whose threads one caller holds."""

    def __init__(self, client: Client, request: NodeRequest) -> None:
        self._client, self._request = client, request
        self._prefix, self._numbers = f"{_PREFIX}{secrets.token_hex(8)}", itertools.count()
        self._machines: list[_Machine] = []
        self._asked: set[str] = set()
        """The workers that may have its tasks."""

    def start(self, everyone: list[str], timeout_s: float, is_closed: Callable[[], bool]) -> dict[str, StartOutcome]:
        """On these workers."""
        answers = _ask_each(self._client, everyone, max(timeout_s, STOP_S), _describe, on_error="return")
        sizes = {address: each for address, each in answers.items() if not isinstance(each, BaseException)}
        self._asked |= sizes.keys()
        machines = [
            _Machine(self._client, f"{self._prefix}-{next(self._numbers)}", each, self._request)
            for each in _by_machine(sizes)
        ]
        try:
            for holding in _polls(self._client, [*sizes], self._prefix, timeout_s, LAUNCH_S):
                if is_closed() or self._advance(machines, holding):
                    break
        finally:
            for machine in machines:
                if machine.outcome.address:
                    self._machines.append(machine)
                else:
                    machine.release()
        left_out = {
            address: StartOutcome(failure="it does not answer") for address in everyone if address not in answers
        }
        left_out |= {
            address: StartOutcome(failure=repr(each)) for address, each in answers.items() if address not in sizes
        }
        left_out |= {address: _STOPPED for address in sizes if not any(address in each.workers for each in machines)}
        return left_out | {next(iter(machine.workers), machine.name): machine.outcome for machine in machines}

    def _advance(self, machines: list[_Machine], holding: dict[str, StartOutcome | None]) -> bool:
        """Whether each has its outcome."""
        busy = functools.cache(self._client.processing)
        for machine in machines:
            if machine.outcome is STILL_BUSY:
                machine.advance(holding, busy)
        if not (awaited := [machine for machine in machines if machine.outcome is STILL_BUSY]):
            return True
        # Of two callers that each have a machine that the other waits for, one gives way.
        seniors = {rival for machine in awaited for rival in machine.rivals(busy()) if rival < self._prefix}
        for machine in machines:
            if machine.outcome.address and seniors & machine.rivals(busy()):
                machine.release()
                machine.outcome = STILL_BUSY
        return False

    def release_the_lost(self, answering: Container[str]) -> None:
        """A node that is not among those `answering` is kept for as long as its worker may still hold it."""
        if doubted := [each for each in self._machines if each.outcome.address not in answering]:
            alive = [*self._client.nthreads().keys() & {each.holder for each in doubted}]
            answers = _ask_each(self._client, alive, QUESTION_S, _held, self._prefix)
            for machine in doubted:
                if machine.holder not in alive or machine.has_lost_its_node(answers.get(machine.holder)):
                    machine.release()
                    self._machines.remove(machine)

    def free_workers(self) -> list[str]:
        """A machine that has given its `workers` gives no more."""
        taken = {address for machine in self._machines for address in machine.workers}
        spent = {*map(host_of, taken)} if self._request.workers else set()
        return [each for each in self._client.nthreads().keys() - taken if host_of(each) not in spent]

    def close(self) -> None:
        while self._machines:
            self._machines.pop().release()
        # It is in Dask's own thread, if collected there. What cannot answer stops its node when it can.
        if self._client.status == "running" and not self._client.asynchronous:
            all(_polls(self._client, [*self._asked], self._prefix, STOP_S))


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
            if group and group.addresses and not group.running():
                break
            time.sleep(_POLL_S)
    finally:
        if group:
            group.close()
        del _holding[task.key]
