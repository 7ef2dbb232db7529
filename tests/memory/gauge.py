"""Measures nodes and drivers from outside, by what the kernel says and not by their own ledgers."""

import contextlib
import os
import re
import secrets
import threading
import time
from pathlib import Path

import psutil

import treefold
from treefold._launch.local import LocalNodes

MB = 10**6


def _kernel_bytes(path, field):
    with contextlib.suppress(OSError):  # the process has ended
        if found := re.search(rf"^{field}:\s+(\d+) kB", Path(path).read_text(), re.MULTILINE):
            return 1024 * int(found[1])
    return 0


def _family(pid):
    yield pid
    with contextlib.suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from _family(int(child))


class Gauge:
    """One running node."""

    def __init__(self, pid):
        self.pid = pid
        self.peak_bytes = 0

    def processes(self):
        return list(_family(self.pid))

    def descriptors(self):
        return psutil.Process(self.pid).num_fds()

    def threads(self):
        return psutil.Process(self.pid).num_threads()

    def memory_bytes(self):
        """All that the kernel could not reclaim: anonymous PSS, page tables, and shared memory, mapped or not."""
        private = sum(
            _kernel_bytes(f"/proc/{pid}/smaps_rollup", "Pss_Anon") + _kernel_bytes(f"/proc/{pid}/status", "VmPTE")
            for pid in self.processes()
        )
        return private + self._allocated_bytes(in_memory=True)

    def disk_bytes(self):
        return self._allocated_bytes(in_memory=False)

    @contextlib.contextmanager
    def watching(self):
        """Keeps `peak_bytes` up to date."""
        stop, self.peak_bytes = threading.Event(), 0

        def sample():
            while not stop.wait(0.001):
                self.peak_bytes = max(self.peak_bytes, self.memory_bytes())

        sampler = threading.Thread(target=sample)
        sampler.start()
        try:
            yield
        finally:
            stop.set()
            sampler.join()

    def _allocated_bytes(self, in_memory):
        files = {}
        for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                name, status = os.readlink(descriptor), descriptor.stat()
                if name.endswith("(deleted)") and name.startswith("/memfd:") == in_memory:
                    files[status.st_ino] = 512 * status.st_blocks
        return sum(files.values())


class WatchedNode(Gauge):
    """A node of its own, and `cluster`, one driver's connection to it."""

    def __init__(self, workers, memory=None, key=None):
        self.key = key or secrets.token_hex(32)
        self._nodes = LocalNodes(1, workers, memory, self.key)
        self.address = self._nodes.address
        self.cluster = self.connect()
        super().__init__(*self._nodes.pids)

    def connect(self):
        return treefold.Cluster(self.address, key=self.key)

    def status(self):
        (status,) = self.cluster.status()
        return status

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.cluster.close()
        self._nodes.close()


def own_growth_bytes(call):
    """How far above its present size this process gets during `call()`, by the kernel's high-water mark."""
    Path("/proc/self/clear_refs").write_text("5")
    before = _kernel_bytes("/proc/self/status", "VmRSS")
    result = call()
    return max(_kernel_bytes("/proc/self/status", "VmHWM") - before, 0), result


def wait_until(condition):
    """The test's own time limit bounds the wait."""
    while not (found := condition()):
        time.sleep(0.01)
    return found
