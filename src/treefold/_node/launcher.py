"""The node's end of its zygote."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Executor

import msgspec

from .._core.node.commands import WorkerId
from .._supervision.orphans import UNMARKED, end_all_children, worker_of
from .._supervision.protocol import Exited, Fork, Forked, Kill, NotForked
from .._supervision.tempfolder import new_parent, sweep, sweep_all
from .._system.libc import adopt_orphans
from .._system.machine import THREAD_VARIABLES
from .footprint import children_of, own_bytes, parent_of
from .processes import EXIT_S, WorkerProcess

OWN_SIGTERM_S = EXIT_S / 2


class Launcher:
    """Starts and kills workers through the zygote, and replaces a dead zygote when the next worker is needed."""

    def __init__(
        self,
        block_fds: list[int],
        chores: Executor,
        on_exit: Callable[[WorkerProcess, str], None],
        on_refused: Callable[[WorkerProcess, OSError], None],
    ) -> None:
        self._block_fds, self._chores, self._on_exit, self._on_refused = block_fds, chores, on_exit, on_refused
        self._loop = asyncio.get_running_loop()
        self.processes: dict[WorkerId, WorkerProcess] = {}
        adopt_orphans()
        self._start_zygote()

    def start(self, process: WorkerProcess, gpus: list[str], *, is_frugal: bool) -> None:
        try:
            if self._zygote.returncode is not None:
                self._start_zygote()
            fds = [*process.its_fds, *self._block_fds, *process.client.storage.fds]
            self._tell(Fork(process.id, gpus, is_frugal), fds)
        except OSError:
            process.close(0)
            raise
        finally:
            for fd in process.its_fds:
                os.close(fd)
        self.processes[process.id] = process

    def kill(self, worker: WorkerId) -> None:
        self.signal(worker, signal.SIGKILL)  # while the zygote waited for a core, the worker would go on growing
        self._tell(Kill(worker), [])

    def signal(self, worker: WorkerId, number: int, *, is_for_its_group: bool = True) -> None:
        """Once the zygote has reaped it, its id may be a stranger's."""
        if (process := self.processes.get(worker)) and process.pid and parent_of(process.pid) == self._zygote.pid:
            with contextlib.suppress(OSError):
                (os.killpg if is_for_its_group else os.kill)(process.pid, number)

    def find_orphans(self) -> None:
        workers, orphans = {process.pid: process.id for process in self.processes.values()}, defaultdict(list)
        for pid in children_of(self._zygote.pid):
            if pid not in workers:
                orphans[worker_of(pid)].append(pid)
        # The headroom covers one import's tracer, so that a job which just fits does not fail for it.
        for tracer in orphans[UNMARKED][1:]:
            with contextlib.suppress(OSError, KeyError):
                orphans[workers[os.getpgid(tracer)]].append(tracer)
        for process in self.processes.values():
            process.orphans = orphans[process.id] if process.pid else []

    def close(self) -> None:
        """The zygote ends its workers when its socket closes."""
        if self._zygote.returncode is None:
            self._loop.remove_reader(self._socket)
            self._socket.close()
            self._zygote.wait()

    def _start_zygote(self) -> None:
        # Thread counts and the order of sets change results' bits, so they are the same in every worker.
        pinned = dict.fromkeys(THREAD_VARIABLES, "1") | {"PYTHONHASHSEED": "0"}
        environment = {name: value for name, value in os.environ.items() if name != "TREEFOLD_KEY"} | pinned
        self._socket, its_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with its_socket, contextlib.ExitStack() as undo:
            undo.enter_context(self._socket)
            self._folder = new_parent()
            undo.callback(sweep_all, self._folder)
            self._zygote = subprocess.Popen(
                [sys.executable, "-Pu", "-m", "treefold._worker.zygote", str(its_socket.fileno()), self._folder],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[its_socket.fileno()],
                start_new_session=True,
            )
            undo.pop_all()
        self._loop.add_reader(self._socket, self._read)

    def _tell(self, message: Fork | Kill, fds: list[int]) -> None:
        with contextlib.suppress(ConnectionError):  # `_read` deals with a dead zygote
            socket.send_fds(self._socket, [msgspec.msgpack.encode(message)], fds)

    def _read(self) -> None:
        try:
            data = self._socket.recv(256)
        except ConnectionError:
            data = b""
        if not data:
            self._zygote_died()
            return
        message = msgspec.msgpack.decode(data, type=Forked | NotForked | Exited)
        if isinstance(message, Forked):
            process = self.processes[message.worker]
            process.pid, process.inherited_bytes = message.pid, own_bytes(self._zygote.pid)
        elif isinstance(message, NotForked):
            process = self.processes.pop(message.worker)
            process.close(0)
            self._on_refused(process, OSError(message.errno, os.strerror(message.errno)))
        elif message.code == -signal.SIGTERM and self.processes[message.worker].task:
            # If the machine is shutting down, the node's own is about to be heard.
            self._loop.call_later(OWN_SIGTERM_S, self._exited, message.worker, message.code)
        else:
            self._exited(message.worker, message.code)

    def _zygote_died(self) -> None:
        self.close()
        end_all_children()  # until its workers are gone, they may still write to their results
        for worker in list(self.processes):
            self._exited(worker, -signal.SIGKILL)
        self._chores.submit(sweep_all, self._folder)

    def _exited(self, worker: WorkerId, code: int) -> None:
        if not (process := self.processes.pop(worker, None)):  # The zygote has died meanwhile.
            return
        self._on_exit(process, process.close(code))
        # Not in the zygote, where a busy disk would hold up the killing of a worker that is filling the memory.
        self._chores.submit(sweep, f"{self._folder}/{worker}")
