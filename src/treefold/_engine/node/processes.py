"""The node's ends of its worker processes."""

import asyncio
import contextlib
import fcntl
import functools
import math
import os
import re
import signal
import socket
import struct
import time
from collections.abc import Callable

import msgspec

from treefold._engine.core.messages import JobId, Message
from treefold._engine.core.node.budget import NOISE_BYTES
from treefold._engine.core.node.commands import Task, ValueId, WorkerId
from treefold._engine.core.node.ledger import WORKER_BYTES
from treefold._engine.core.parcels import Parcel
from treefold._engine.core.position import IS_A_REPEAT, POSITION_BYTES, TRACER, WORD_BYTES, item_at, waited_s
from treefold._engine.core.tree import Span
from treefold._engine.node.arena import Segment
from treefold._engine.node.client import Client
from treefold._engine.node.footprint import Gauge, activity, orphan_bytes
from treefold._engine.node.pulse import GroupsPulse
from treefold._engine.supervision.protocol import (
    INLINE_BYTES,
    LENGTH,
    LONGEST_MESSAGE_BYTES,
    LONGEST_RECORD_BYTES,
    MARK,
    Ask,
    Computed,
    CutShort,
    FromWorker,
    KeepParcel,
    Need,
    ParcelWritten,
    Prepared,
    Raised,
    Released,
    Spent,
    Stopped,
    Unfinished,
    Unloaded,
    Written,
    framed,
)
from treefold._engine.wire.protocol import Logged, Output
from treefold._system.libc import memfd_create

LONGEST_LINE = 8 << 20
TAIL_BYTES = 2000
LONGEST_LOG_BYTES = 1 << 20
IDLE_MEASURE_S = 0.5
TRIVIAL_S, SHORT_S = 0.002, 0.25
STEADY_MESSAGES = 4
EXIT_S = 2.0  # from a dying worker's end of the socket closing until the zygote has said so
SEEN_S = 0.02  # long after every core can see what the node has written
LEAST_RECORD_BYTES = 256  # of a socket's buffer, with the kernel's own
_PACKAGE = re.escape(os.fsencode(__file__.rsplit("/", 3)[0]))
_NOT_THE_USERS = re.compile(
    rb'^(  File "(%s/.*|<frozen runpy>)", line \d+ in |Extension modules: ).*\n' % _PACKAGE, re.M
)
"""In the stack that a crash prints."""
_DECODER: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)


class WorkerProcess:
    """User code can write anything to a worker's sockets, so what comes is checked. Nonsense costs the worker."""

    def __init__(
        self,
        worker: WorkerId,
        client: Client,
        on_message: Callable[["WorkerProcess", FromWorker], None],
        kill: Callable[[WorkerId], None],
    ) -> None:
        self.id, self.client, self._on_message, self._kill = worker, client, on_message, kill
        self.pid = self.inherited_bytes = self._private_bytes = 0
        self._measure_at = self.began_at = 0.0
        self._peak: tuple[JobId, int] = "", 0
        self._messages_since_peak = 0
        self._gauge: Gauge | None = None
        self.pulse: GroupsPulse | None = None
        self.orphans: list[int] = []
        self._orphans_bytes = 0
        """Its descendants that the zygote has adopted."""
        self.task: Task | None = None
        self.preparing: JobId | None = None
        """The job whose libraries it is importing. Any task waits behind that."""
        self.result: Segment | None = None
        """Where it is writing its task's result."""
        self.output: Segment | None = None
        """What its task was given beforehand for a result. An array of the user's may live there."""
        self.parcels: list[Segment] = []
        """Those that it may be reading."""
        self.new_parcel: tuple[ValueId, Parcel, Segment] | None = None
        """The one that it is writing."""
        self.loaded: dict[JobId, list[Segment]] = {}
        """Holding these keeps their memory valid for as long as the worker may read it."""
        self.unloading: set[JobId] = set()
        self.recipes: dict[int, dict[int, Segment]] = {}
        """What its live values may point into: by their series, and then by `id`."""
        self.releasing: list[dict[int, Segment]] = []
        self.open_files: set[str] = set()
        """The calls that have any."""
        self.unfinished = ""
        """Output of theirs that would be lost with this worker."""
        self.is_ending = False
        """It is killed once it has closed those."""
        self._needs: Task | None = None
        self._offence = ""
        self._stopped_at = math.inf
        self._is_cut = False
        """Its task has been shortened, and it has yet to confirm that it stopped in time."""
        self._loop = asyncio.get_running_loop()
        with contextlib.ExitStack() as undo:

            def held(fd: int) -> int:
                undo.callback(os.close, fd)
                return fd

            self._socket, its_socket = map(undo.enter_context, socket.socketpair())
            self._logs, its_logs = map(undo.enter_context, socket.socketpair(type=socket.SOCK_DGRAM))
            self._most_records = its_logs.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // LEAST_RECORD_BYTES
            (out, its_out), (error, its_error) = [*map(held, os.pipe())], [*map(held, os.pipe())]
            self._position = held(memfd_create("treefold-position"))
            os.ftruncate(self._position, POSITION_BYTES)
            its_position = os.dup(self._position)
            undo.pop_all()
        self._lease = False, 0
        self.its_fds = [its_socket.detach(), its_out, its_error, its_logs.detach(), its_position]
        self.last_item: int | None = None
        """The item that it was on when it exited."""
        self.last_log: tuple[bytes, bool] | None = None
        """The end of its tracer's log when it exited, if it was watched, and whether there was more."""
        self._pipes = {1: out, 2: error}
        self._unfinished_lines = {1: b"", 2: b""}
        self._received, self._unsent, self._tail = bytearray(), bytearray(), b""
        for each, read in ((self._socket, self._read), (self._logs, self._read_logs)):
            each.setblocking(False)
            self._watch(each.fileno(), read)
        for stream, pipe in self._pipes.items():
            os.set_blocking(pipe, False)
            self._watch(pipe, functools.partial(self._read_output, stream))

    def _watch(self, fd: int, read: Callable[[], None]) -> None:
        """A worker waits while its driver's output is backed up. So does its result, or quick tasks would not."""

        def read_if_there_is_room() -> None:
            if self.client.outbox.is_full:
                self._loop.remove_reader(fd)
                self.client.outbox.when_it_has_room(go_on)
            else:
                read()

        def go_on() -> None:
            if self._socket.fileno() >= 0 and not self._offence:
                self._loop.add_reader(fd, read_if_there_is_room)

        self._loop.add_reader(fd, read_if_there_is_room)

    def private_bytes(self, searches: bool = True) -> int:
        """The pages that a fork has copied look like those it shares, so they are allowed for and not measured."""
        now = time.monotonic()
        if self.pid and (self.task or self.preparing or now >= self._measure_at):
            self._gauge = self._gauge or Gauge(self.pid, self.inherited_bytes)
            if searches := searches or not self.task:
                self._orphans_bytes = sum(orphan_bytes(each, self.inherited_bytes) for each in self.orphans)
            self._private_bytes = WORKER_BYTES + self._gauge.family_bytes(now, searches) + self._orphans_bytes
            if not self.task:  # there may be eight idle ones for each core
                self._gauge.close()
            self._measure_at = now + IDLE_MEASURE_S
            if self.task and (self.task.job != self._peak[0] or self._private_bytes > self._peak[1] + NOISE_BYTES):
                self._peak, self._messages_since_peak = (self.task.job, self._private_bytes), 0
        return self._private_bytes

    def may_have_changed_size(self) -> bool:
        """A measurement costs more than a trivial task does. Once short ones have stopped growing, ticks suffice."""
        if self.task:
            self._messages_since_peak += 1
            is_steady = self.task.job == self._peak[0] and self._messages_since_peak > STEADY_MESSAGES
            return time.monotonic() - self.began_at > (SHORT_S if is_steady else TRIVIAL_S)
        return self._private_bytes > 2 * WORKER_BYTES

    def item(self) -> int | None:
        return item_at(os.pread(self._position, POSITION_BYTES, 0))

    def waited_s(self) -> float:
        return waited_s(self.position())

    def lease(self, until_ns: int, is_a_repeat: bool) -> None:
        if (is_a_repeat, until_ns) != self._lease:
            self._lease = is_a_repeat, until_ns
            os.pwrite(self._position, struct.pack("qq", *self._lease), IS_A_REPEAT * WORD_BYTES)

    def activity(self) -> int:
        """Its tracer wakes for every lease, which must not hide an item that hangs."""
        if self.pulse and self.pid:
            return self.pulse.take(self.pid)
        tracer = self.position()[TRACER]
        return sum(activity(each, is_coarse=each == tracer) for each in (self.pid, *self.orphans)) if self.pid else 0

    def position(self) -> memoryview:
        return memoryview(os.pread(self._position, POSITION_BYTES, 0).ljust(POSITION_BYTES, b"\0")).cast("q")

    def set_stop(self, is_to_stop: bool) -> None:
        """Not a message, since it is to be seen between any two items at almost no cost."""
        if is_to_stop or self._stopped_at < math.inf:
            os.pwrite(self._position, bytes([is_to_stop]), WORD_BYTES)
            self._stopped_at, self._is_cut = time.monotonic() if is_to_stop else math.inf, False

    def cut(self) -> int | None:
        """If it is to stop and is still on a long item: the next one, which need not wait for that."""
        if not self.task or time.monotonic() < self._stopped_at + SEEN_S or (item := self.item()) is None:
            return None
        would_stop = any(os.pread(self._position, WORD_BYTES, 2 * WORD_BYTES))
        if not (would_stop and self.task.span[0] <= item < self.task.span[1] - 1):
            return None
        self._is_cut = True
        return item + 1

    def send(self, message: Message) -> None:
        waiting = bool(self._unsent)
        self._unsent += framed(message)
        if not waiting and not self._write():
            self._loop.add_writer(self._socket, lambda: self._write() and self._loop.remove_writer(self._socket))

    def forget_output(self) -> None:
        """A crash is explained only by what its own task wrote."""
        self._tail = b""

    def flush_output(self, ending: bytes = b"") -> None:
        """So that what a task printed reaches the driver before its result does."""
        for stream in self._pipes:
            self._read_output(stream)
            if rest := self._unfinished_lines[stream]:
                self._unfinished_lines[stream] = b""
                self._pass_on(stream, rest + ending)
        self._read_logs()

    def drop_half_a_row(self) -> None:
        """That of a task which does not count must not pass for a whole one, nor run into the next."""
        self._read_output(1)
        self._unfinished_lines[1] = b""

    def close(self, code: int) -> str:
        """Says how it ended."""
        if self.task:
            self.drop_half_a_row()
        self.flush_output(ending=b"\n")  # Its last words must not run into another worker's.
        if self._gauge:
            self._gauge.close()
        self._loop.remove_writer(self._socket)
        for fd in (self._socket.detach(), self._logs.detach(), *self._pipes.values()):
            self._loop.remove_reader(fd)
            os.close(fd)
        self.result, self.output, self.loaded, self.last_item = None, None, {}, self.item()
        self.recipes, self.releasing = {}, []
        if (log_bytes := os.fstat(self._position).st_size - POSITION_BYTES) > 0:
            log = os.pread(self._position, LONGEST_LOG_BYTES, POSITION_BYTES + max(log_bytes - LONGEST_LOG_BYTES, 0))
            self.last_log = log, log_bytes > LONGEST_LOG_BYTES
        os.close(self._position)
        how = f"exited with status {code}" if code >= 0 else f"died of signal {-code} ({signal.strsignal(-code)})"
        if self._offence:
            how = self._offence
        elif code == -signal.SIGKILL:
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
            self._loop.call_later(EXIT_S, self._expel, "closed its socket to the node")
        self._received += data
        start = LENGTH.size + len(MARK)
        while len(self._received) >= start and not self._offence:
            end = LENGTH.size + LENGTH.unpack_from(self._received)[0]
            try:
                if self._received[LENGTH.size : start] != MARK or end > LONGEST_MESSAGE_BYTES:
                    raise ValueError
                if len(self._received) < end:
                    return
                message = _DECODER.decode(self._received[start:end])
            except (ValueError, msgspec.DecodeError, RecursionError):
                self._expel("sent its node bytes that are no message, as when fn writes to a descriptor not its own")
                return
            del self._received[:end]
            if self._is_in_turn(message):
                self._measure_at = 0.0  # it is measured with the next tick, if not sooner
                self._on_message(self, message)
            else:
                self._expel(f"sent its node a message out of turn ({type(message).__name__})")

    def _is_in_turn(self, message: FromWorker) -> bool:
        if self.preparing or isinstance(message, Prepared):
            is_asking = isinstance(message, Ask) and message.job == self.preparing
            return bool(self.preparing) and (is_asking or isinstance(message, Prepared))
        if isinstance(message, Spent | Unfinished):
            return True
        if isinstance(message, Unloaded):
            return message.job in self.unloading
        if isinstance(message, Released):
            return bool(self.releasing)
        if isinstance(message, Ask):
            return self.task is not None and message.job in self.loaded
        if isinstance(message, KeepParcel):
            nbytes = message.parcel.nbytes
            is_sized = nbytes > INLINE_BYTES if message.inline is None else len(message.inline) == nbytes
            return bool(self.task and is_sized and not self.new_parcel)
        if isinstance(message, ParcelWritten):
            return bool(self.task and self.new_parcel)
        if isinstance(message, Written):
            return bool(self.task and self.result and self.result.on_disk)
        if isinstance(message, Computed) and not 0 <= message.seconds < float("inf"):
            return False
        if isinstance(message, Computed) and self.result:
            return message.inline is None and message.form.nbytes == len(self.result.view)
        if self.task is None or self.result or self.task is self._needs:
            return False
        if isinstance(message, Stopped):  # also unasked, if it has no room for another leaf
            most, self._is_cut = self.task.span[1] - (not self._is_cut), False
            return self.task.span[0] < message.reached <= most
        if self._is_cut and not isinstance(message, Raised | CutShort):
            return False
        if isinstance(message, Need):
            self._needs = self.task
            return message.nbytes > INLINE_BYTES
        if isinstance(message, Computed) and message.inline is None:  # It has used the place that came with its task.
            return self.output is not None and message.form.nbytes == len(self.output.view)
        return not isinstance(message, Computed) or 0 < len(message.inline or b"") == message.form.nbytes

    def _expel(self, offence: str) -> None:
        """It ends as if it had crashed."""
        if self._socket.fileno() >= 0:
            self._offence = self._offence or offence
            self._loop.remove_reader(self._socket)
            self._kill(self.id)

    def _read_logs(self) -> None:
        for _ in range(self._most_records):
            try:
                record = self._logs.recv(LONGEST_RECORD_BYTES)
            except OSError:
                return
            self.client.outbox.add(Logged(record, task=self._job_and_span()))

    def _read_output(self, stream: int) -> None:
        """All that the pipe holds, or a task's result would overtake the rest."""
        data, pipe = b"", self._pipes[stream]
        with contextlib.suppress(BlockingIOError):
            if not (data := os.read(pipe, fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ))):
                self._loop.remove_reader(pipe)
        if stream == 2:
            self._tail = _NOT_THE_USERS.sub(b"", self._tail + data)[-TAIL_BYTES:]
        data = self._unfinished_lines[stream] + data
        cut = data.rfind(b"\n") + 1
        cut = len(data) if len(data) - cut > LONGEST_LINE else cut
        self._unfinished_lines[stream] = data[cut:]
        if lines := _NOT_THE_USERS.sub(b"", data[:cut]):
            self._pass_on(stream, lines)

    def _pass_on(self, stream: int, text: bytes) -> None:
        jobs = (self.task.job, *self.open_files, *self.unloading) if self.task else tuple(self.loaded)[::-1]
        self.client.outbox.add(Output(stream, text, jobs=jobs, task=self._job_and_span()))

    def _job_and_span(self) -> tuple[JobId, Span] | None:
        return (self.task.job, self.task.span) if self.task else None
