"""The node's ends of its worker processes."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

import msgspec

from .._core.messages import JobId, Message
from .._core.node.commands import Task, WorkerId
from .._core.node.ledger import WORKER_BYTES
from .._fold.position import POSITION_BYTES, item_at
from .._libc import memfd_create
from .._machine import THREAD_VARIABLES
from .._wire.pool import in_background
from .._wire.protocol import Logged, Output
from .._worker.protocol import LENGTH, Exited, Fork, Forked, FromWorker, Kill, Log, framed
from .arena import Segment
from .client import Client
from .footprint import family_bytes, own_bytes

LONGEST_LINE = 64 << 10
TAIL_BYTES = 2000
IDLE_MEASURE_S = 0.5
_DECODER: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)


class WorkerProcess:
    def __init__(
        self, worker: WorkerId, client: Client, on_message: Callable[["WorkerProcess", FromWorker], None]
    ) -> None:
        self.id, self.client, self._on_message = worker, client, on_message
        self.pid = self.inherited_bytes = self._private_bytes = 0
        self._measure_at = 0.0
        self.task: Task | None = None
        self.storing: tuple[Task, Segment] | None = None
        """The task whose result it is writing, and where. That may be an earlier one than `task`."""
        self.loaded: dict[JobId, list[Segment]] = {}
        """Holding these keeps their memory valid for as long as the worker may read it."""
        self.unloading: set[JobId] = set()
        self._loop = asyncio.get_running_loop()
        self._socket, its_socket = socket.socketpair()
        self._socket.setblocking(False)
        (out, its_out), (error, its_error) = os.pipe(), os.pipe()
        self._position = memfd_create("treefold-position")
        os.ftruncate(self._position, POSITION_BYTES)
        self.its_fds = [its_socket.detach(), its_out, its_error, os.dup(self._position)]
        self.last_item: int | None = None
        """The item that it was on when it exited."""
        self._pipes = {1: out, 2: error}
        self._unfinished_lines = {1: b"", 2: b""}
        self._received, self._unsent, self._tail = bytearray(), bytearray(), b""
        self._loop.add_reader(self._socket, self._read)
        for stream, pipe in self._pipes.items():
            os.set_blocking(pipe, False)
            self._loop.add_reader(pipe, self._read_output, stream)

    def private_bytes(self) -> int:
        """The pages that a fork has copied look like those it shares, so they are allowed for and not measured."""
        now = time.monotonic()
        if self.pid and (self.task or now >= self._measure_at):
            self._private_bytes = WORKER_BYTES + family_bytes(self.pid, self.inherited_bytes)
            self._measure_at = now + IDLE_MEASURE_S
        return self._private_bytes

    def item(self) -> int | None:
        return item_at(os.pread(self._position, POSITION_BYTES, 0))

    def send(self, message: Message) -> None:
        waiting = bool(self._unsent)
        self._unsent += framed(message)
        if not waiting and not self._write():
            self._loop.add_writer(self._socket, lambda: self._write() and self._loop.remove_writer(self._socket))

    def flush_output(self) -> None:
        """So that what a task printed reaches the driver before its result does."""
        for stream in self._pipes:
            self._read_output(stream, flush=True)

    def close(self, code: int) -> str:
        """Says how it ended."""
        self.flush_output()
        self._loop.remove_writer(self._socket)
        for fd in (self._socket.detach(), *self._pipes.values()):
            self._loop.remove_reader(fd)
            os.close(fd)
        self.storing, self.loaded, self.last_item = None, {}, self.item()
        os.close(self._position)
        how = f"exited with status {code}" if code >= 0 else f"died of signal {-code} ({signal.strsignal(-code)})"
        if code == -signal.SIGKILL:
            how += ", as when the kernel runs out of memory"
        return f"{how}. It last wrote:\n{self._tail.decode(errors='replace')}" if self._tail else how

    def _write(self) -> bool:
        try:
            del self._unsent[: self._socket.send(self._unsent, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            pass
        except OSError:  # it has died, and the zygote will say so
            self._unsent.clear()
        return not self._unsent

    def _read(self) -> None:
        try:
            data = self._socket.recv(1 << 16)
        except OSError:
            data = b""
        if not data:
            self._loop.remove_reader(self._socket)
        self._received += data
        while len(self._received) >= LENGTH.size:
            if len(self._received) < (end := LENGTH.size + LENGTH.unpack_from(self._received)[0]):
                return
            message = _DECODER.decode(self._received[LENGTH.size : end])
            del self._received[:end]
            if isinstance(message, Log):
                self.client.forward(Logged(message.record))
            else:
                self._measure_at = 0.0
                self._on_message(self, message)

    def _read_output(self, stream: int, flush: bool = False) -> None:
        data = b""
        with contextlib.suppress(BlockingIOError):
            if not (data := os.read(self._pipes[stream], LONGEST_LINE)):
                self._loop.remove_reader(self._pipes[stream])
        if stream == 2:
            self._tail = (self._tail + data)[-TAIL_BYTES:]
        data = self._unfinished_lines[stream] + data
        cut = len(data) if flush or len(data) > LONGEST_LINE else data.rfind(b"\n") + 1
        self._unfinished_lines[stream] = data[cut:]
        if cut:
            self.client.forward(Output(stream, data[:cut].decode(errors="replace").removesuffix("\n") + "\n"))


class Nursery:
    """Starts and kills workers through the zygote, and replaces the zygote if it dies."""

    def __init__(self, block_fds: list[int], on_exit: Callable[[WorkerProcess, str], None]) -> None:
        self._block_fds, self._on_exit = block_fds, on_exit
        self._loop = asyncio.get_running_loop()
        self.processes: dict[WorkerId, WorkerProcess] = {}
        self._start_zygote()

    def start(self, process: WorkerProcess) -> None:
        self.processes[process.id] = process
        self._tell(Fork(process.id), [*process.its_fds, *self._block_fds, *process.client.storage.fds])
        for fd in process.its_fds:
            os.close(fd)

    def kill(self, worker: WorkerId) -> None:
        self._tell(Kill(worker), [])

    def close(self) -> None:
        """The zygote ends its workers when its socket closes."""
        self._loop.remove_reader(self._socket)
        self._socket.close()
        self._zygote.wait()
        self._folder.cleanup()

    def _start_zygote(self) -> None:
        self._socket, its_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._folder = tempfile.TemporaryDirectory(prefix="treefold-", ignore_cleanup_errors=True)
        # Thread counts and the order of sets change results' bits, so they are the same in every worker.
        pinned = dict.fromkeys(THREAD_VARIABLES, "1") | {"PYTHONHASHSEED": "0"}
        environment = {name: value for name, value in os.environ.items() if name != "TREEFOLD_KEY"} | pinned
        with its_socket:
            self._zygote = subprocess.Popen(
                [sys.executable, "-P", "-m", "treefold._worker.zygote", str(its_socket.fileno()), self._folder.name],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[its_socket.fileno()],
                start_new_session=True,
            )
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
            self._replace_zygote()
            return
        message = msgspec.msgpack.decode(data, type=Forked | Exited)
        if isinstance(message, Forked):
            process = self.processes[message.worker]
            process.pid, process.inherited_bytes = message.pid, own_bytes(self._zygote.pid)
        else:
            self._exited(message.worker, message.code)

    def _replace_zygote(self) -> None:
        self.close()
        # Its workers have been sent SIGKILL. Until they are gone, they may still write to their results.
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline and any(own_bytes(p.pid) for p in self.processes.values()):
            time.sleep(0.001)
        self._start_zygote()
        for worker in list(self.processes):
            self._exited(worker, -signal.SIGKILL)

    def _exited(self, worker: WorkerId, code: int) -> None:
        process = self.processes.pop(worker)
        self._on_exit(process, process.close(code))
        # Not in the zygote, where a busy disk would hold up the killing of a worker that is filling the memory.
        in_background(shutil.rmtree, f"{self._folder.name}/{worker}", True)
