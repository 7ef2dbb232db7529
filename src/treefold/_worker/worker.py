"""A worker: runs one task at a time for one driver, and leaves each result in shared memory."""

import faulthandler
import functools
import gc
import mmap
import os
import pickle
import socket
import tempfile
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, TypeVar

import msgspec

from .. import _worker
from .._core.messages import JobId, Message
from .._libc import keep_freed_memory, prefault, return_freed_memory
from .._report.output import apply_logging_levels, forward_logging
from .._ship.packet import split
from .._values.encoding import Encoded
from .._wire.protocol import ClearCache
from . import files, generators, importer
from .loaded import kept_caches
from .protocol import (
    INLINE_BYTES,
    Answer,
    Ask,
    Compute,
    Computed,
    Extent,
    Load,
    Log,
    Need,
    Raised,
    Store,
    ToWorker,
    Unload,
    Unloaded,
)
from .runner import Runner

KEEP_HEAP_S = 10.0  # for the caller's next job
KEPT_MAPPINGS = 64  # the node reuses segments, and a mapping that is kept needs no page faults
_Message = TypeVar("_Message", Store, Answer)
_DECODER: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)


class Worker:
    def __init__(self, node: socket.socket, shared_files: list[int], folder: str) -> None:
        self._node, self._files, self._folder = Connection(node.detach()), shared_files, folder
        self._sending = threading.Lock()  # user code may log from any thread
        self._asking = threading.RLock()  # or use a global that has yet to come
        self._computing_in = 0
        """The id of the process that may ask questions: this one during a task, and never a fork of it."""
        self._backlog: deque[ToWorker] = deque()
        self._loads: dict[JobId, Load] = {}
        self._runners: dict[JobId, Runner] = {}
        self._storer: threading.Thread | None = None
        self._writable = functools.lru_cache(KEPT_MAPPINGS)(self._map_for_writing)

    def run(self) -> None:
        _worker.inside = True
        # A folder of its own, so that a lock file left by a killed worker stops no other.
        os.makedirs(self._folder)
        os.environ["TMPDIR"] = tempfile.tempdir = self._folder
        faulthandler.enable(all_threads=False)
        keep_freed_memory()
        forward_logging(lambda record: self._send(Log(record)))
        for part in (files, generators, importer):
            part.install()
        while message := self._backlog.popleft() if self._backlog else self._receive():
            if isinstance(message, Load):
                self._loads[message.job] = message
            elif isinstance(message, Compute):
                self._compute(message)
            elif isinstance(message, ClearCache):
                kept_caches.clear_one(message.token)
                gc.collect()  # so that files are closed, even those in cycles
            elif isinstance(message, Unload):
                del self._loads[message.job]
                runner = self._runners.pop(message.job, None)
                self._send(Unloaded(message.job, runner is not None and runner.close()))
                if not (self._loads or self._backlog or self._node.poll(KEEP_HEAP_S)):
                    return_freed_memory()

    def _compute(self, task: Compute) -> None:
        self._computing_in = os.getpid()
        runner = self._runner(task.job)
        try:
            runner.load()
            began = time.perf_counter()
            operands = [functools.partial(self._read, operand) for operand in task.operands]
            if len(operands) == 2:
                result = runner.merge([*operands], task.span)
            else:
                result = runner.fold(task.span, operands[0]() if operands else None)
        except BaseException as error:
            self._reply(Raised(runner.capture(error)))
            return
        if result.form.nbytes <= INLINE_BYTES:
            inline = bytearray(result.form.nbytes)
            result.write_into(memoryview(inline))
            self._reply(Computed(result.form, time.perf_counter() - began, inline))
            return
        self._reply(Need(result.form.nbytes))
        store = self._wait_for(Store)
        if store.in_background:
            seconds = time.perf_counter() - began
            self._storer = threading.Thread(
                target=self._store, args=(result, store.extent, lambda: seconds), daemon=True
            )
            self._storer.start()
        else:
            self._store(result, store.extent, lambda: time.perf_counter() - began)

    def _store(self, result: Encoded, extent: Extent, busy_s: Callable[[], float]) -> None:
        try:
            result.write_into(self._writable(extent))
            self._send(Computed(result.form, busy_s(), None))
        except BaseException:
            traceback.print_exc()
            os._exit(1)

    def _reply(self, message: Message) -> None:
        """After everything about the task before, and after what this one printed."""
        if self._storer:
            self._storer.join()
        files.flush_all()
        with self._asking:
            self._computing_in = 0
        self._send(message)

    def _ask(self, job: JobId, *question: Any, note: bytes = b"") -> tuple[Any, list[memoryview]]:
        if self._computing_in != os.getpid():
            raise LookupError("only a worker that is running fn or op can ask its driver")
        with self._asking:
            self._send(Ask(job, pickle.dumps(question), note))
            return split(self._read(self._wait_for(Answer).value))

    def _wait_for(self, kind: type[_Message]) -> _Message:
        while not isinstance(message := self._receive(), kind):
            if message is None:
                os._exit(1)  # the node has gone
            self._backlog.append(message)
        return message

    def _runner(self, job: JobId) -> Runner:
        if job not in self._runners:
            load = self._loads[job]
            apply_logging_levels(load.log_levels)
            inputs = [
                [(self._files[file], offset, nbytes) for file, offset, nbytes in buffer] for buffer in load.inputs
            ]
            self._runners[job] = Runner(inputs, functools.partial(self._ask, job))
        return self._runners[job]

    def _read(self, operand: bytearray | Extent) -> memoryview:
        """Copy-on-write, so that nothing `op` does, dying included, can harm a stored partial."""
        return memoryview(operand[:]) if isinstance(operand, bytearray) else self._map(operand, mmap.ACCESS_COPY)

    def _map_for_writing(self, extent: Extent) -> memoryview:
        view = self._map(extent, mmap.ACCESS_WRITE)
        prefault(view)
        return view

    def _map(self, extent: Extent, access: int) -> memoryview:
        file, offset, nbytes = extent
        return memoryview(mmap.mmap(self._files[file], nbytes, access=access, offset=offset))

    def _send(self, message: Message) -> None:
        with self._sending:
            self._node.send_bytes(msgspec.msgpack.encode(message))

    def _receive(self) -> ToWorker | None:
        try:
            return _DECODER.decode(self._node.recv_bytes())
        except EOFError:
            return None
