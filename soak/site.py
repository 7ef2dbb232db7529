"""The nodes and drivers of a soak, on the test bed. Drivers have the first hosts, and nodes the rest."""

import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from soak.record import Recorder
from testbed import Testbed
from testbed.cluster import BedCluster, connection
from testbed.driver import start_logged
from tests.memory.gauge import Gauge

WORKERS = 2
SEED_NODES = 2
SAVING_HOST = 1  # the first also runs the metered jobs
LONG_HOST = 2
SMALL_BYTES = 250 * 10**6  # room for a few dense partials, so that those which wait go to disk
SAMPLE_S = 0.05
FIRST_WIDER_SEED = 1_000_000
"""From here on items write files, and there are more kinds of fault. Lower seeds keep their workloads."""
FIRST_CHURN_SEED = 2_000_000
"""From here on nodes are also replaced in turn, and one driver's jobs last long enough to lose several."""
FIRST_CHAIN_SEED = 3_000_000
"""From here on jobs also read persisted values and streams, and sum into `out=`."""
FIRST_CROWDED_SEED = 8_000_000
"""From here on items print and return the caller's objects, a neighbour fills the nodes, and a driver loses power."""
FIRST_LIVE_SEED = 10_000_000
"""From here on a chain's indices are live values."""


class Nodes(BedCluster):
    """Every fourth is small, from the third on."""

    def memory_bytes(self, host: int) -> int:
        return SMALL_BYTES if self.hosts.index(host) % 4 == 2 else self.memory

    def start_node(self, host: int) -> None:
        super().start_node(host, memory=self.memory_bytes(host))


class Site:
    def __init__(self, bed: Testbed, drivers: int, folder: Path, seed: int, memory: int, scratch: str) -> None:
        self.bed, self.folder, self.scratch, self.is_wider = bed, folder, scratch, seed >= FIRST_WIDER_SEED
        self.has_churn, self._has_chains = seed >= FIRST_CHURN_SEED, seed >= FIRST_CHAIN_SEED
        self.is_crowded, self._has_live_values = seed >= FIRST_CROWDED_SEED, seed >= FIRST_LIVE_SEED
        self.record = Recorder(folder / "faults.jsonl")
        hosts = range(drivers, bed.hosts)
        options = {"workers": WORKERS, "memory": memory, "hosts": hosts, "tell_racks": bool(bed.rack_size)}
        self.nodes = Nodes(bed, folder, **options, env={"TMPDIR": scratch})
        self.record("hosts", addresses={bed.hostname(host): self.nodes.address(host) for host in hosts})
        self.nodes.driver.process.kill()  # it has seen every node join, and its host is a client's
        self.clients: dict[int, subprocess.Popen[bytes]] = {}
        self._seeds = itertools.count(seed * 10_000)
        self._stop_at, self._options = 0.0, []

    def start_clients(self, hosts: range, seconds: float, *options: str) -> None:
        self.clients, self._stop_at, self._options = {}, time.monotonic() + seconds, list(options)
        for host in hosts:
            self.start_client(host)

    def start_client(self, host: int) -> None:
        seed, addresses = next(self._seeds), ",".join(map(self.nodes.address, self.nodes.hosts[:SEED_NODES]))
        argv = [sys.executable, "-m", "soak.client", "--cluster", addresses, "--seed", seed, *self._options]
        argv += ["--seconds", max(self.seconds_left(), 0), "--record", self.folder / f"client{seed}.jsonl"]
        argv += ["--attempts", self.folder, *["--outputs", self.folder / "outputs"] * self.is_wider]
        argv += ["--long"] * (self.has_churn and host == LONG_HOST)
        argv += ["--targets", self.folder / "targets"] * self._has_chains + ["--live"] * self._has_live_values
        argv += ["--rows", self.folder / f"rows{host}.txt"] * self.is_crowded
        if host == SAVING_HOST:
            argv += ["--saves", self.folder / "saves", "--file", self.folder / "input.txt"]
        self.clients[host] = start_logged(self.bed, host, argv, self.folder / f"client{seed}.log", self.nodes.env)

    def drain(self, host: int) -> subprocess.Popen[bytes]:
        argv = [sys.executable, "-m", "treefold", "drain", self.nodes.address(host)]
        return start_logged(self.bed, host, argv, self.folder / "drains.log", self.nodes.env)

    def seconds_left(self) -> float:
        return self._stop_at - time.monotonic()

    def wait_for_clients(self) -> None:
        for client in self.clients.values():
            client.wait()

    def workers(self, host: int) -> list[psutil.Process]:
        """A node's child forks them."""
        node = psutil.Process(self.nodes.processes[host].pid)
        return [process for process in node.children(recursive=True) if process not in node.children()]

    def restart_dead_nodes(self) -> None:
        """Between faults every node should be running."""
        for host, process in self.nodes.processes.items():
            if process.poll() is not None:
                self.record("node died", address=self.nodes.address(host), status=process.returncode)
                self.nodes.start_node(host)

    @contextlib.contextmanager
    def recording_memory(self) -> Iterator[None]:
        stop = threading.Event()
        with ThreadPoolExecutor(len(self.nodes.hosts)) as pool:
            watchers = [pool.submit(self._record_memory, host, stop) for host in self.nodes.hosts]
            try:
                yield
            finally:
                stop.set()
        for watcher in watchers:
            watcher.result()

    def _record_memory(self, host: int, stop: threading.Event) -> None:
        """Each second's peak, by the kernel. Large nodes are far from their limit, and are sampled less often."""
        limit = self.nodes.memory_bytes(host)
        while not stop.is_set():
            peak, disk, due = 0, 0, time.monotonic() + 1
            while time.monotonic() < due and not stop.wait(SAMPLE_S * limit / SMALL_BYTES):
                gauge = Gauge(self.nodes.processes[host].pid)
                with contextlib.suppress(OSError):  # the node is dead
                    # A sample takes time, in which memory can move between processes and be counted twice.
                    if (sample := gauge.memory_bytes()) > peak:
                        peak = max(peak, min(sample, gauge.memory_bytes()))
                    disk = max(disk, gauge.disk_bytes())
            self.record("memory", address=self.nodes.address(host), peak_bytes=peak, limit_bytes=limit, disk_bytes=disk)

    def record_counters(self) -> None:
        self.record("counters", received={self.nodes.address(h): self.bed.bytes(h)[0] for h in self.nodes.hosts})

    def record_idle_nodes(self) -> None:
        """What each node says that it holds, and what the kernel says."""
        addresses = {self.nodes.address(host): host for host in self.nodes.hosts}
        held = {address: self._held(host) for address, host in addresses.items()}
        for status in self.nodes.start_driver().run(lambda: connection().status()):
            self.record("idle", status=status, **held[status["address"]])

    def _held(self, host: int) -> dict[str, int]:
        processes = [psutil.Process(pid) for pid in self.bed.pids(host)]
        node = psutil.Process(self.nodes.processes[host].pid)
        files = [path for path in Path(f"/proc/{node.pid}/fd").iterdir() if path.is_file()]
        shared = {status.st_ino: status.st_blocks * 512 for status in map(os.stat, files) if not status.st_nlink}
        private = sum(mapping.anonymous for process in processes for mapping in process.memory_maps())
        return {"processes": len(processes), "descriptors": node.num_fds(), "bytes": private + sum(shared.values())}
