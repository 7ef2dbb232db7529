"""A long-lived Python process on a test bed's host, which runs the functions sent to it."""

from __future__ import annotations

import itertools
import os
import pickle
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from multiprocessing.connection import Client, Connection, wait
from pathlib import Path
from typing import Any

import cloudpickle
import tblib.pickling_support

from testbed.bed import Testbed

SERVE = ("-u", "-c", "import sys, testbed.driver; testbed.driver.serve(sys.argv[1])")
_kept: dict[Any, Any] = {}


def kept() -> dict[Any, Any]:
    """In a function that a Driver runs: a dict that lasts from one call to the next."""
    return _kept


def start_logged(bed: Testbed, host: int, argv: list[Any], log: Path, env: Mapping[str, str]) -> subprocess.Popen[Any]:
    """Start `argv` on a host, with its output appended to `log`. It can import what this process can."""
    env = {**os.environ, "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), **env}
    with open(log, "a") as file:
        return bed.popen(host, argv, env=env, stdin=subprocess.DEVNULL, stdout=file, stderr=file)


class DriverExited(RuntimeError):
    """The driver's process ended before a call returned."""


class Driver:
    """Calls travel over a Unix socket, so they add nothing to the links' counters and pass every fault.

    The process ends with the test bed. `program` replaces its command line: it is given the
    socket's path as its last argument, and must pass that to `serve`.
    """

    def __init__(
        self,
        bed: Testbed,
        log: Path,
        env: Mapping[str, str],
        host: int = 0,
        program: Sequence[Any] = (sys.executable, *SERVE),
    ) -> None:
        self.log = log
        with tempfile.TemporaryDirectory() as private, socket.socket(socket.AF_UNIX) as listener:
            listener.bind(f"{private}/calls")
            listener.listen()
            self.process = start_logged(bed, host, [*program, listener.getsockname()], log, env)
            while not wait([listener], timeout=0.1):
                if self.process.poll() is not None:
                    raise DriverExited(f"the driver did not start:\n{log.read_text()[-3000:]}")
            self._link = Connection(listener.accept()[0].detach())
        self._numbers = itertools.count()
        self._calls: dict[int, Future[Any]] = {}
        self._sending = threading.Lock()
        threading.Thread(target=self._collect, daemon=True).start()

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        """Start `function(*args, **kwargs)` in a thread of its own in the driver."""
        call = cloudpickle.dumps((function, args, kwargs))
        number, future = next(self._numbers), Future()
        future.set_running_or_notify_cancel()
        with self._sending:
            if self._link.closed:
                raise DriverExited(f"the driver has exited; see {self.log}")
            self._calls[number] = future
            self._link.send((number, call))
        return future

    def run(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        """Return what `function(*args, **kwargs)` returns in the driver, or raise what it raises."""
        return self.submit(function, *args, **kwargs).result()

    def _collect(self) -> None:
        try:
            while True:
                number, failed, outcome = self._link.recv()
                future = self._calls.pop(number)
                try:
                    (future.set_exception if failed else future.set_result)(pickle.loads(outcome))
                except Exception as error:
                    future.set_exception(error)
        except (EOFError, OSError):
            with self._sending:
                self._link.close()
            for future in self._calls.values():
                future.set_exception(DriverExited(f"the driver exited during the call; see {self.log}"))


def serve(path: str) -> None:
    link, sending = Client(path), threading.Lock()

    def answer(number: int, call: bytes) -> None:
        try:
            function, args, kwargs = pickle.loads(call)
            reply = number, False, cloudpickle.dumps(function(*args, **kwargs))
        except BaseException as error:
            reply = number, True, _pickled_error(error)
        with sending:
            link.send(reply)

    while True:
        threading.Thread(target=answer, args=link.recv(), daemon=True).start()


def _pickled_error(error: BaseException) -> bytes:
    tblib.pickling_support.install(error)
    try:
        return cloudpickle.dumps(error)
    except Exception as reason:
        return pickle.dumps(RuntimeError(f"the driver raised {error!r}, which cannot be pickled: {reason}"))
