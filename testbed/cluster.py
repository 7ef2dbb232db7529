"""treefold on a test bed: a node on each of hosts 1..N, and a driver process on host 0.

    with Testbed(hosts=5, mbit=1000) as bed:
        nodes = BedCluster(bed, logs=directory, workers=2)
        total = nodes.run(lambda cluster: cluster.map_reduce(abs, operator.add, range(100)))
        future = nodes.submit(long_job, 1000)       # long_job(cluster, 1000), without waiting
        bed.kill(3)
        nodes.start_node(3)

Everything ends with the test bed.
"""

from __future__ import annotations

import secrets
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import treefold
from testbed.bed import Testbed
from testbed.driver import SERVE, Driver, kept, start_logged

PORT = 7420


class BedCluster:
    """Starts a node on each of `hosts` (default: all but host 0), and returns once all have joined.

    They join the `head`, which has no workers, or else the first of them.
    """

    def __init__(
        self,
        bed: Testbed,
        logs: Path,
        *,
        workers: int = 1,
        memory: str = "2GB",
        hosts: Iterable[int] | None = None,
        env: Mapping[str, str] | None = None,
        tell_racks: bool = False,
        head: int | None = None,
    ) -> None:
        self.tell_racks = tell_racks
        self.bed = bed
        self.logs = logs
        self.workers = workers
        self.memory = memory
        self.hosts = list(range(1, bed.hosts) if hosts is None else hosts)
        self.env = {"TREEFOLD_KEY": secrets.token_hex(32), **(env or {})}
        self.processes: dict[int, subprocess.Popen[Any]] = {}
        self.head = head
        if head is not None:
            self.start_node(head, workers=0)
        for host in self.hosts:
            self.start_node(host)
        self.driver = self.start_driver()

    @property
    def seed(self) -> int:
        return self.hosts[0] if self.head is None else self.head

    def address(self, host: int) -> str:
        """What the node on `host` is called in reports and errors."""
        return f"{self.bed.address(host)}:{PORT}"

    def log(self, host: int) -> Path:
        return self.logs / f"node{host}.log"

    def start_node(
        self, host: int, *, workers: int | None = None, memory: str | None = None, join: Iterable[int] = ()
    ) -> None:
        """Start a node on `host`: a new one, or an empty one in place of one that was killed."""
        argv = [sys.executable, "-m", "treefold", "node", "--listen", self.address(host)]
        argv += ["--workers", self.workers if workers is None else workers, "--memory", memory or self.memory]
        if self.tell_racks:
            argv += ["--rack", f"rack{self.bed.rack(host)}"]
        if host != self.seed:
            argv += ["--join", ",".join(map(self.address, join or [self.seed]))]
        self.processes[host] = start_logged(self.bed, host, argv, self.log(host), self.env)

    def start_driver(
        self,
        host: int = 0,
        *,
        min_nodes: int | None = None,
        python: str = sys.executable,
        env: Mapping[str, str] | None = None,
    ) -> Driver:
        """Start a driver and connect it to `min_nodes` nodes (default: all). In it, `connection()` is the Cluster."""
        log, variables = self.logs / f"driver{host}.log", {**self.env, **(env or {})}
        driver = Driver(self.bed, log, variables, host, (python, *SERVE))
        driver.run(_connect, self.address(self.seed), min_nodes or len(self.hosts))
        return driver

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        """Start `function(cluster, *args, **kwargs)` in the driver, where `cluster` is its `treefold.Cluster`."""
        return self.driver.submit(lambda: function(connection(), *args, **kwargs))

    def run(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """As `submit`, but wait for the result."""
        return self.submit(function, *args, **kwargs).result()


def connection() -> treefold.Cluster:
    """In a driver that `BedCluster` started: its connection to the nodes."""
    return kept()[_connect]


def _connect(address: str, nodes: int) -> None:
    # Hundreds of interpreters that start at once on a few cores take a while.
    kept()[_connect] = treefold.Cluster(address, min_nodes=nodes, connect_timeout=60 + nodes)
