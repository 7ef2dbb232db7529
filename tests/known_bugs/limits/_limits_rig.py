"""Real nodes on loopback, and callers in processes of their own, for the scripts beside this file."""

import atexit
import contextlib
import os
import secrets
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

CONTROL = "--control" in sys.argv
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
os.environ["OPENBLAS_NUM_THREADS"] = "1"
os.environ.pop("PYTHONUNBUFFERED", None)
os.environ.pop("TREEFOLD_CLUSTER", None)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
_mine = []


def start(*argv, **options):
    _mine.append(subprocess.Popen([*map(str, argv)], **{"stdin": subprocess.DEVNULL, **options}))
    return _mine[-1]


def caller(source, *arguments, name="job.py", before=(), **options):
    Path(name).write_text(source)
    return start(*before, sys.executable, name, *arguments, **options)


def family(process):
    with contextlib.suppress(psutil.Error):
        if process.poll() is None:
            return [top := psutil.Process(process.pid), *top.children(recursive=True)]
    return []


def signal_all(process, number):
    for member in family(process):
        with contextlib.suppress(psutil.Error):
            member.send_signal(number)


@atexit.register
def _clean_up():
    for process in _mine:
        signal_all(process, signal.SIGKILL)
        process.wait()


def verdict(is_right, text):
    _clean_up()
    print(("ok: " if is_right else "GOT: ") + text, flush=True)
    os._exit(0 if is_right else 1)


def until(condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def processor_seconds(process):
    """With its descendants, also those that have ended."""
    total = 0.0
    for member in family(process):
        with contextlib.suppress(psutil.Error):
            total += sum(member.cpu_times()[:4])
    return total


class Node:
    def __init__(self, join=None, workers=2, memory="2GB", before=(), options=(), **variables):
        self.port = free_port()
        self.address = f"127.0.0.1:{self.port}"
        self.disk = os.path.abspath(tempfile.mkdtemp(prefix="n", dir="."))
        self.log = Path(f"node-{self.port}.log")
        variables = os.environ | {"TMPDIR": self.disk, "XDG_STATE_HOME": os.path.abspath("state")} | variables
        with open(self.log, "w") as log:
            self.process = start(
                *before, sys.executable, "-m", "treefold", "node", "--listen", self.address, "--workers", workers,
                "--memory", memory, *(["--join", join.address] if join else []), *options,
                env=variables, stdout=log, stderr=log,
            )  # fmt: skip
        assert until(lambda: listens(self.port)), "a node did not start"

    def kill(self):
        signal_all(self.process, signal.SIGKILL)
        self.process.wait()
