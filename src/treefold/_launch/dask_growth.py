"""Makes an adaptive Dask cluster grow while items wait, and starts nodes on the workers that arrive.

Dask sizes such a cluster by its tasks. So each core that is wanted stands there as a task which no worker can run.
"""

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from distributed import Client

from treefold._core.timings import STOP_S
from treefold._errors import ClusterUnreachable
from treefold._launch.dask import dask_nodes, host_of
from treefold._launch.hosted import NodeRequest
from treefold._wire.pool import in_background

MOST_CORES_WANTED = 1000
_LOOK_S, _POLL_S = 1.0, 0.1
_log = logging.getLogger("treefold")


class DaskGrowth:
    def __init__(self, client: Client, request: NodeRequest) -> None:
        if not isinstance(client, Client) or client.asynchronous:
            raise TypeError(f"from_dask needs a distributed.Client that is not asynchronous, not {client!r}")
        self._client, self._request = client, request
        self._tasks: list[Any] = []
        self._tried: set[str] = set()
        """The workers on which a node has been started, or has failed to start."""
        self._closed = threading.Event()

    @contextlib.contextmanager
    def first_nodes(self, timeout_s: float) -> Iterator[list[str]]:
        deadline = time.monotonic() + timeout_s
        try:
            while not (workers := [*self._client.nthreads()]) and time.monotonic() < deadline:
                self._want(1)
                time.sleep(_POLL_S)
            self._tried.update(workers)
            with dask_nodes(self._client, workers, self._request, timeout_s) as addresses:
                self._want(0)
                yield addresses
        finally:
            self._want(0)

    @contextlib.contextmanager
    def growing(self, cores_wanted: Callable[[], int], on_started: Callable[[str], None]) -> Iterator[None]:
        thread = in_background(self._grow, cores_wanted, on_started)
        try:
            yield
        finally:
            self._closed.set()
            if thread is not threading.current_thread() and not self._client.asynchronous:  # as in `dask_nodes`
                thread.join()

    def _grow(self, cores_wanted: Callable[[], int], on_started: Callable[[str], None]) -> None:
        with contextlib.ExitStack() as nodes:
            new: list[str] = []
            while not self._closed.wait(_LOOK_S) and self._client.status == "running":
                try:
                    self._want(wanted := min(cores_wanted(), MOST_CORES_WANTED))
                    seen, new = new, self._new_workers() if wanted else []
                    # A machine's workers arrive a moment apart, and are to share a node.
                    if ready := [each for each in new if host_of(each) in map(host_of, seen)]:
                        self._tried.update(ready)
                        for address in nodes.enter_context(dask_nodes(self._client, ready, self._request, STOP_S)):
                            on_started(address)
                except (ClusterUnreachable, OSError) as error:
                    _log.warning("treefold goes on without more nodes: %s", error)

    def _new_workers(self) -> list[str]:
        """A machine that has given its `workers` gives no more."""
        workers = self._client.nthreads().keys()
        spent = {*map(host_of, workers & self._tried)} if self._request.workers else set()
        return [each for each in workers - self._tried if host_of(each) not in spent]

    def _want(self, cores: int) -> None:
        while len(self._tasks) > cores:
            self._tasks.pop().release()
        if keys := [f"wanted-by-treefold-{secrets.token_hex(16)}" for _ in range(cores - len(self._tasks))]:
            self._tasks += self._client.map(abs, range(len(keys)), key=keys, resources={"no worker has this": 1})
