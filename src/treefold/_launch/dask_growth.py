"""Makes an adaptive Dask cluster grow while items wait, and starts nodes on the workers that have none.

Dask sizes such a cluster by its tasks. So each core that is wanted stands there as a task which no worker can run.
"""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator
from typing import Any, Protocol

from distributed import Client

from treefold._core.timings import FIRST_RESUBMIT_S, STOP_S
from treefold._launch.dask import DaskNodes, host_of
from treefold._launch.hosted import NodeRequest, started_addresses
from treefold._wire.pool import in_background

MOST_CORES_WANTED = 1000
_LOOK_S, _POLL_S = 1.0, 0.1
_log = logging.getLogger("treefold")


class Caller(Protocol):
    def cores_wanted(self) -> int: ...
    def answering(self) -> set[str]: ...
    def dial(self, address: str) -> None: ...


class DaskGrowth:
    def __init__(self, client: Client, request: NodeRequest) -> None:
        if not isinstance(client, Client) or client.asynchronous:
            raise TypeError(f"from_dask needs a distributed.Client that is not asynchronous, not {client!r}")
        self._client, self._nodes = client, DaskNodes(client, request)
        self._tasks: list[Any] = []
        self._closed = threading.Event()

    @contextlib.contextmanager
    def first_nodes(self, timeout_s: float) -> Iterator[list[str]]:
        deadline = time.monotonic() + timeout_s
        try:
            while not (workers := [*self._client.nthreads()]) and time.monotonic() < deadline:
                self._want(1)
                time.sleep(_POLL_S)
            with contextlib.closing(self._nodes):
                addresses = started_addresses("Dask", self._nodes.start(workers, timeout_s, self._closed.is_set))
                self._want(0)
                yield addresses
        finally:
            self._want(0)

    @contextlib.contextmanager
    def growing(self, caller: Caller) -> Iterator[None]:
        thread = in_background(self._grow, caller)
        try:
            yield
        finally:
            self._closed.set()
            if thread is not threading.current_thread() and not self._client.asynchronous:  # as in `DaskNodes.close`
                thread.join()

    def _grow(self, caller: Caller) -> None:
        free, told = list[str](), set[str]()
        while not self._closed.wait(_LOOK_S) and self._client.status in ("running", "connecting"):
            if self._client.status == "connecting":
                continue
            try:
                self._want(wanted := min(caller.cores_wanted(), MOST_CORES_WANTED))
                self._nodes.release_the_lost(caller.answering())
                seen, free = {*map(host_of, free)}, self._nodes.free_workers() if wanted else []
                # A machine's workers arrive a moment apart, and are to share a node.
                failures = self._start([each for each in free if host_of(each) in seen], caller)
            except Exception as error:  # Dask has many for a lost connection.
                failures = {repr(error)}
            if failures - told:
                _log.warning("treefold goes on without more nodes for now: %s", "; ".join(sorted(failures - told)))
            if failures:
                told = failures
                self._closed.wait(FIRST_RESUBMIT_S)

    def _start(self, workers: list[str], caller: Caller) -> set[str]:
        """Gives the failures."""
        outcomes = self._nodes.start(workers, STOP_S, self._closed.is_set) if workers else {}
        for address in filter(None, (each.address for each in outcomes.values())):
            caller.dial(address)
        return {
            f"{name}: {each.failure}" for name, each in outcomes.items() if not (each.address or self._closed.is_set())
        }

    def _want(self, cores: int) -> None:
        self._tasks = [task for task in self._tasks if not task.cancelled()]  # as all are when the client reconnects
        while len(self._tasks) > cores:
            self._tasks.pop().release()
        if keys := [f"wanted-by-treefold-{secrets.token_hex(16)}" for _ in range(cores - len(self._tasks))]:
            self._tasks += self._client.map(abs, range(len(keys)), key=keys, resources={"no worker has this": 1})
