"""A group of commands that start nodes, here or on other machines."""

import contextlib
import logging
import os
import random
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from subprocess import DEVNULL

from treefold._engine.core.timings import LAUNCH_S, STOP_S
from treefold._launch import supervised
from treefold._launch.launch import Launch
from treefold._launch.process import LaunchProcess
from treefold._system.threads import Threads
from treefold._system.under_run import LEDGER

MOST_LOGINS = 8
"""At once, through one gateway. With sshd's default `MaxStartups`, it begins to drop them at ten."""
FIRST_RESTART_S, MOST_RESTART_S, _POLL_S = 0.5, 15.0, 0.05

_log = logging.getLogger("treefold")


class NodeGroup:
    """Starts every command as soon as it may. The nodes stop on `close`, or when this process dies."""

    def __init__(
        self,
        launches: Sequence[Launch],
        key: str,
        *,
        on_exit: Callable[[str], None] = _log.info,
        start_timeout_s: float = LAUNCH_S,
    ) -> None:
        self._owner_pid = os.getpid()
        self._processes: list[LaunchProcess] = []
        self._news = threading.Event()
        self._failures: defaultdict[str, list[str]] = defaultdict(list)
        """By the first node that each is about."""
        self._key, self._on_exit, self._start_timeout_s = key, on_exit, start_timeout_s
        self._environment = {**os.environ, **supervised.SINGLE_THREADED}
        for name in ("TREEFOLD_KEY", LEDGER):
            self._environment.pop(name, None)
        self._closed, self._introduction = threading.Event(), b""
        try:
            self._start_all(launches, start_timeout_s)
        except BaseException:
            self.close()
            raise
        names = [name for launch in launches for name in launch.nodes]
        self.failures = [text for name in dict.fromkeys(names) for text in self._failures.get(name, [])]
        self.addresses = [
            process.addresses[name]
            for process in self._processes
            for name in process.launch.nodes
            if name in process.addresses
        ]

    @property
    def address(self) -> str:
        """Every node's address, so that a caller depends on no one of them."""
        return ",".join(self.addresses)

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes if process.addresses]

    def introduce(self) -> None:
        """Each node then lists them all, so that one address is enough for a caller."""
        self._introduction = f"{self.address}\n".encode()
        for process in self.running():
            process.tell(self._introduction)

    def running(self) -> list[LaunchProcess]:
        return [each for each in self._processes if each.addresses and not each.ended.is_set()]

    def wait(self) -> None:
        """Block until no node is left."""
        while running := self.running():
            running[0].ended.wait(0.25)  # A signal that another thread has taken does not wake this one.

    def close(self) -> None:
        if os.getpid() != self._owner_pid:  # a forked child's exit handlers must leave its parent's nodes alone
            return
        self._closed.set()
        for process in (processes := self._processes.copy()):
            process.ask_to_stop()
        deadline = time.monotonic() + STOP_S
        for process in processes:
            process.wait_or_kill(deadline)
        latest = {each.launch.login: each for each in processes if each.addresses}
        logins = [each for name, each in latest.items() if name]
        for process in logins:  # Its last lines may not have been read.
            process.ended.wait(deadline - time.monotonic())
        self._end_left_nodes([each.launch for each in logins if not each.has_told_of_an_end])

    def _end_left_nodes(self, launches: list[Launch]) -> None:
        def log_in(launch: Launch) -> None:
            with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                if (left_s := deadline - time.monotonic()) > 0:
                    subprocess.run(
                        launch.command,
                        stdin=DEVNULL,
                        stdout=DEVNULL,
                        stderr=DEVNULL,
                        env=self._environment,
                        timeout=left_s,
                    )

        if launches:
            deadline, is_limited = time.monotonic() + STOP_S, any(each.gateway for each in launches)
            threads = Threads(MOST_LOGINS if is_limited else len(launches), "treefold-login")
            for login in [threads.submit(log_in, launch) for launch in launches]:
                login.result()
            threads.shutdown()

    def _start(self, launch: Launch) -> LaunchProcess:
        process = LaunchProcess(launch, self._key, self._environment, self._news.set, self._on_exit, self._restart)
        self._processes.append(process)
        return process

    def _restart(self, last: LaunchProcess) -> None:
        """Until its node is back. It holds the thread of the process that has broken, which ends only after it."""
        address, pause_s = next(iter(last.addresses.values())), FIRST_RESTART_S
        while (launch := last.restart(address)) and not self._closed.wait(pause_s * random.uniform(1, 2)):
            pause_s, deadline = min(2 * pause_s, MOST_RESTART_S), time.monotonic() + self._start_timeout_s
            with contextlib.suppress(OSError, RuntimeError):  # This process is short of something.
                last = self._start(launch)
                while not (last.has_settled or time.monotonic() > deadline or self._closed.wait(_POLL_S)):
                    pass
                last.accept()
                if last.addresses and not self._closed.is_set():
                    last.tell(self._introduction)
                    self._on_exit(f"{launch.name} at {address} was started again")
                    return
                last.ask_to_stop()
                last.wait_or_kill(time.monotonic() + STOP_S)
                self._processes.remove(last)
        if not (launch or last.addresses or self._closed.is_set()):
            self._on_exit(f"{last.failure(last.launch.nodes)}\n  It is not tried again.")

    def _start_all(self, launches: Sequence[Launch], timeout_s: float) -> None:
        """Waits for as long as nodes keep arriving: hundreds of Pythons on one shared file system start slowly."""
        waiting = [(0.0, launch) for launch in launches]
        starting: list[LaunchProcess] = []
        deadline = time.monotonic() + timeout_s
        while (waiting or starting) and (now := time.monotonic()) < deadline:
            logins = Counter(process.launch.gateway for process in starting if not process.has_logged_in)
            candidates, waiting = waiting, []
            for due, launch in candidates:
                if due > now or (launch.gateway and logins[launch.gateway] >= MOST_LOGINS):
                    waiting.append((due, launch))
                else:
                    logins[launch.gateway] += 1
                    starting.append(self._start(launch))
                    deadline = time.monotonic() + timeout_s
            if self._news.wait(min([deadline, *(due for due, _ in waiting if due > now)]) - time.monotonic()):
                self._news.clear()
                deadline = time.monotonic() + timeout_s
            for process in [each for each in starting if each.has_settled]:
                starting.remove(process)
                retries = process.retry()
                waiting += [(time.monotonic() + launch.delay_s, launch) for launch in retries]
                self._settle(process, {name for launch in retries for name in launch.nodes})
        for process in starting:
            self._settle(process, set())
        for _, launch in waiting:
            self._failures[launch.nodes[0]].append(f"{launch.name} did not start (earlier logins never ended)")

    def _settle(self, process: LaunchProcess, retried: set[str]) -> None:
        process.accept()
        if failed := [name for name in process.launch.nodes if name not in process.addresses and name not in retried]:
            self._failures[failed[0]].append(process.failure(failed))
        if not process.addresses:
            process.ask_to_stop()
