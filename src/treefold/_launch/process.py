"""One running command of a launcher, and what it has said about its nodes."""

import contextlib
import logging
import os
import signal
import subprocess
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Mapping

from treefold._launch import supervised
from treefold._launch.launch import LOGGED_IN, Launch
from treefold._system.cores import use_own_cores

_LAST_WORDS_LINES = 10
_KEPT_LINES_PER_NODE = 50

_log = logging.getLogger("treefold")


class LaunchProcess:
    """A thread reads what the command prints. It calls `on_news` when a node starts or ends, or a login is through.

    It calls `on_broken` if the command ends although nothing has stopped its node.
    """

    def __init__(
        self,
        launch: Launch,
        key: str,
        environment: Mapping[str, str],
        on_news: Callable[[], None],
        on_exit: Callable[[str], None],
        on_broken: Callable[["LaunchProcess"], None],
    ) -> None:
        self.launch = launch
        self.addresses: dict[str, str] = {}
        """Of the nodes that have started, by name."""
        self.has_logged_in = self.has_told_of_an_end = False
        self.ended = threading.Event()
        self._on_news, self._on_exit, self._on_broken = on_news, on_exit, on_broken
        self._unheard = set(launch.nodes)
        self._causes: dict[str, str] = {}
        """Why each node has ended."""
        self._labels: dict[str, str] = {}
        self._key = key
        self._is_accepted = self._is_stopping = self._has_sent_key = False
        self._lock = threading.Lock()
        self._output: deque[str] = deque(maxlen=_KEPT_LINES_PER_NODE * len(launch.nodes))
        self._process = subprocess.Popen(
            launch.command,
            bufsize=0,  # buffered files hold locks, which a fork could copy while they are taken
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment,
            start_new_session=True,  # Ctrl-C is for the caller, who decides what becomes of the nodes
        )
        assert self._process.stdin is not None
        self._lifeline = self._process.stdin
        self.pid = self._process.pid
        use_own_cores(self.pid)
        started_here.add(self)
        threading.Thread(target=self._follow, name=f"treefold {launch.name}", daemon=True).start()

    @property
    def has_settled(self) -> bool:
        """Whether each of its nodes has started or failed."""
        return not self._unheard or self.ended.is_set()

    def retry(self) -> list[Launch]:
        has_failed = self.ended.is_set() and self._unheard
        return self.launch.retry("\n".join(self._output), self._process.returncode) if has_failed else []

    def restart(self, address: str) -> Launch | None:
        """What a login that has worked prints says nothing of the next."""
        return self.launch.restart(address, "" if self.has_logged_in else "\n".join(self._output))

    def accept(self) -> None:
        """The nodes that listen now are the cluster's, and from here on the end of one is announced."""
        with self._lock:
            self._is_accepted = True
            for name in self._causes.keys() & self.addresses.keys():
                del self.addresses[name]

    def failure(self, names: list[str]) -> str:
        """Why these nodes did not start, in the command's last words."""
        outcomes = dict.fromkeys(self._causes.get(name, "no answer in time") for name in names)
        lines = [*dict.fromkeys(self._output.copy())][-_LAST_WORDS_LINES:]
        return "\n  ".join([f"{', '.join(names)} did not start ({', '.join(outcomes)})", *lines])

    def tell(self, data: bytes) -> None:
        with contextlib.suppress(BrokenPipeError, ValueError):  # it has failed already, or is being stopped
            self._lifeline.write(data)

    def ask_to_stop(self) -> None:
        self._is_stopping = True
        self._lifeline.close()
        if not self.addresses:  # nothing is watching the lifeline yet
            self._process.terminate()

    def wait_or_kill(self, deadline: float) -> None:
        try:
            self._process.wait(max(0.0, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            os.killpg(self.pid, signal.SIGKILL)
            self._process.wait()

    def disown(self) -> None:
        """In a forked child, let go of the lifeline, which would otherwise keep the node alive after its parent."""
        self._lifeline.close()

    def _follow(self) -> None:
        assert self._process.stdout is not None
        with self._process.stdout, open(self._process.stdout.fileno(), "rb", closefd=False) as output:
            for raw_line in output:
                with self._lock:
                    self._hear(supervised.without_key(raw_line.decode(errors="replace").rstrip(), self._key))
        status = self._process.wait()
        with self._lock:
            is_broken = self._is_accepted and self.addresses and not (self._causes or self._is_stopping)
            self._note_ends(dict.fromkeys(self.launch.nodes, _describe_exit(status)))
        if is_broken:
            self._on_broken(self)
        self.ended.set()
        self._on_news()

    def _hear(self, line: str) -> None:
        label, text = self.launch.split(line)
        ended = self.launch.ended_nodes(line)
        if ending := supervised.ending(text):
            ended = {ending[1] or self.launch.name: _describe_exit(ending[0])}
        if ended:
            self.has_told_of_an_end = True
            self._note_ends(ended)
            self._unheard -= ended.keys()
            self._on_news()
        elif announcement := supervised.announcement(text):
            address, machine = announcement
            self._labels[label] = address
            if not self._is_accepted:
                self.addresses[machine or self.launch.name] = address
                self._unheard.discard(machine or self.launch.name)
                self._on_news()
        elif text.endswith(supervised.ASKING):
            self._send_key()
        elif text.endswith(LOGGED_IN):
            self.has_logged_in = True
            self._on_news()
        elif text and not self._is_stopping:
            if self._is_accepted or label in self._labels:
                _log.warning("[%s] %s", self._labels.get(label, self.launch.name), text)
            else:
                self._output.append(text)

    def _send_key(self) -> None:
        """Once, since srun passes it on to all its tasks."""
        if not self._has_sent_key:
            self._has_sent_key = True
            self.tell(supervised.encode_orders(self._key, self.launch.machines))

    def _note_ends(self, causes: Mapping[str, str]) -> None:
        for name, cause in causes.items():
            if name not in self._causes and name in self.addresses and self._is_accepted and not self._is_stopping:
                self._on_exit(f"{name} at {self.addresses[name]} has stopped ({cause})")
            self._causes.setdefault(name, cause)


def _describe_exit(status: int) -> str:
    return f"exit status {status}" if status >= 0 else f"signal {-status}, {signal.strsignal(-status)}"


def _disown_all() -> None:
    for process in list(started_here):
        process.disown()


started_here: weakref.WeakSet[LaunchProcess] = weakref.WeakSet()
os.register_at_fork(after_in_child=_disown_all)
