"""Makes an adaptive Dask cluster grow while items wait, and starts nodes on the workers that have none.

Dask sizes such a cluster by its tasks. So each core that is wanted stands there as a task which no worker can run.
"""

import contextlib
import secrets
import time
from collections.abc import Callable, Container, Iterator
from typing import Any

from distributed import Client

from treefold._engine.core.timings import STOP_S
from treefold._launch.dask import DaskNodes, host_of
from treefold._launch.hosted import NodeRequest, StartOutcome, started_addresses

MOST_CORES_WANTED = 1000
_POLL_S = 0.1


class DaskGrowth:
    def __init__(self, client: Client, request: NodeRequest) -> None:
        if not isinstance(client, Client) or client.asynchronous:
            raise TypeError(f"from_dask needs a distributed.Client that is not asynchronous, not {client!r}")
        self._client, self._nodes = client, DaskNodes(client, request)
        self._tasks: list[Any] = []
        self._free: list[str] = []

    @contextlib.contextmanager
    def first_nodes(self, timeout_s: float) -> Iterator[list[str]]:
        deadline = time.monotonic() + timeout_s
        try:
            while not (workers := [*self._client.nthreads()]) and time.monotonic() < deadline:
                self._want(1)
                time.sleep(_POLL_S)
            with contextlib.closing(self._nodes):
                addresses = started_addresses("Dask", self._nodes.start(workers, timeout_s, lambda: False))
                self._want(0)
                yield addresses
        finally:
            self._want(0)

    def can_be_asked(self) -> bool:
        return self._client.status == "running" and not self._client.asynchronous  # as in `DaskNodes.close`

    def release_the_lost(self, answering: Container[str]) -> None:
        self._nodes.release_the_lost(answering)

    def provide(self, cores: int, is_closed: Callable[[], bool]) -> dict[str, StartOutcome]:
        self._want(min(cores, MOST_CORES_WANTED))
        seen, self._free = {*map(host_of, self._free)}, self._nodes.free_workers() if cores else []
        # A machine's workers arrive a moment apart, and are to share a node.
        workers = [each for each in self._free if host_of(each) in seen]
        return self._nodes.start(workers, STOP_S, is_closed) if workers else {}

    def _want(self, cores: int) -> None:
        self._tasks = [task for task in self._tasks if not task.cancelled()]  # as all are when the client reconnects
        while len(self._tasks) > cores:
            self._tasks.pop().release()
        if keys := [f"wanted-by-treefold-{secrets.token_hex(16)}" for _ in range(cores - len(self._tasks))]:
            self._tasks += self._client.map(abs, range(len(keys)), key=keys, resources={"no worker has this": 1})
