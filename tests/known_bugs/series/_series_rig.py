"""Nodes on loopback, each a separate `treefold node` process, which a script can kill, pause and start again."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

import treefold

CONTROL = "--control" in sys.argv


def _family(pid):
    """A process and all its descendants."""
    found = [pid]
    for each in found:
        with contextlib.suppress(OSError):
            for task in os.listdir(f"/proc/{each}/task"):
                with contextlib.suppress(OSError), open(f"/proc/{each}/task/{task}/children") as file:
                    found += map(int, file.read().split())
    return found


class Node:
    def __init__(self, rig, workers, memory, join):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = f"127.0.0.1:{probe.getsockname()[1]}"
        self.rig, self.log = rig, tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.argv = [sys.executable, "-m", "treefold", "node", "--listen", self.address]
        self.argv += ["--workers", str(workers), "--memory", memory, *(["--join", join] if join else [])]
        self.start()

    def start(self):
        env = {**os.environ, "TREEFOLD_KEY": self.rig.key, "TMPDIR": self.rig.folder}
        self.process = subprocess.Popen(self.argv, env=env, stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log)

    def signal(self, number):
        for pid in _family(self.process.pid) if self.process.poll() is None else ():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.process.wait()

    def wait_until_it_listens(self):
        host, port = self.address.split(":")
        for _ in range(600):
            with contextlib.suppress(OSError), socket.create_connection((host, int(port)), 1):
                return
            time.sleep(0.1)


class Rig:
    def __init__(self, count, workers=1, memory="1GB"):
        self.key, self.nodes, self._sizes = secrets.token_hex(32), [], (count, workers, memory)

    def __enter__(self):
        self._folder = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.folder, self.cluster, (count, workers, memory) = self._folder.name, None, self._sizes
        try:
            for _ in range(count):
                self.nodes.append(Node(self, workers, memory, None))
            for node in self.nodes:
                node.wait_until_it_listens()
            self.cluster = treefold.Cluster([node.address for node in self.nodes], min_nodes=count, key=self.key)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        try:
            if self.cluster:
                self.cluster.close()
        finally:
            self.stop_nodes()

    def stop_nodes(self):
        for node in self.nodes:
            node.kill()
        self._folder.cleanup()

    @contextlib.contextmanager
    def limit(self, seconds, what):
        """Fails the script if the block takes longer."""

        def give_up():
            text = what() if callable(what) else what
            self.stop_nodes()
            print(f"FAILED: after {seconds} s, {text}", flush=True)
            os._exit(1)

        timer = threading.Timer(seconds, give_up)
        timer.daemon = True
        timer.start()
        try:
            yield
        finally:
            timer.cancel()


def verdict(holds, text):
    print(("ok: " if holds else "FAILED: ") + " ".join(text.split()), flush=True)
    sys.exit(0 if holds else 1)
