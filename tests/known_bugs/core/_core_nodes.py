"""Nodes on loopback, started with `treefold node`, and a gauge of their memory from outside."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time

import treefold


class Nodes:
    """`workers` and `memory` are for each node, or lists with one entry a node."""

    def __init__(self, count, workers, memory):
        self.key, self.processes, self.addresses, self._clusters = secrets.token_hex(32), [], [], []
        self._specs = list(zip(*(x if isinstance(x, list) else [x] * count for x in (workers, memory)), strict=False))

    def __enter__(self):
        for workers, memory in self._specs:
            with socket.create_server(("127.0.0.1", 0)) as free:
                self.addresses.append(f"127.0.0.1:{free.getsockname()[1]}")
            options = ["--listen", self.addresses[-1], "--workers", str(workers), "--memory", memory]
            self.processes.append(
                subprocess.Popen(
                    [sys.executable, "-m", "treefold", "node", *options],
                    env={**os.environ, "TREEFOLD_KEY": self.key},
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )
        return self

    def connect(self):
        """Each connection is one more user."""
        self._clusters.append(treefold.Cluster(self.addresses, min_nodes=len(self.addresses), key=self.key))
        return self._clusters[-1]

    def signal(self, number, which):
        """To the node and all its processes."""
        for pid in family(self.processes[number].pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, which)

    def __exit__(self, *_):
        for number, process in enumerate(self.processes):
            if process.poll() is None:
                self.signal(number, signal.SIGCONT)
        for cluster in self._clusters:
            cluster.close()
        for process in self.processes:
            process.send_signal(signal.SIGINT)
        for number, process in enumerate(self.processes):
            try:
                process.wait(3)
            except subprocess.TimeoutExpired:
                self.signal(number, signal.SIGKILL)
                process.wait()


def family(pid):
    found = [pid]
    for parent in found:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{parent}/task"):
                with contextlib.suppress(OSError), open(f"/proc/{parent}/task/{thread}/children") as file:
                    found += map(int, file.read().split())
    return found


def megabytes(pid):
    """Anonymous and shared memory of a process and its descendants. A page that several share counts once."""
    total = 0
    for each in family(pid):
        with contextlib.suppress(OSError), open(f"/proc/{each}/smaps_rollup") as file:
            total += sum(int(line.split()[1]) for line in file if line.startswith(("Pss_Anon", "Pss_Shmem")))
    return total * 1024 / 1e6


class Peak:
    """The most memory that a node has had in two samples in a row."""

    def __init__(self, pid):
        self.megabytes, self._pid, self._stop = 0.0, pid, threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)

    def _watch(self):
        last = 0.0
        while not self._stop.wait(0.2):
            now = megabytes(self._pid)
            self.megabytes, last = max(self.megabytes, min(now, last)), now

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()


def wait_until(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.02)
    return condition()


def finish(is_right, text):
    print(("ok: " if is_right else "FAILED: ") + text, flush=True)
    sys.exit(0 if is_right else 1)
