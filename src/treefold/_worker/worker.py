"""A worker: runs one task at a time for one driver, and leaves each result in shared memory."""

import faulthandler
import functools
import mmap
import os
import socket
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection

import msgspec

from .. import _worker
from .._core.messages import JobId, Message
from .._libc import keep_freed_memory, prefault, return_freed_memory
from .._report.output import apply_logging_levels, forward_logging
from .._usercode.failure import capture
from .._usercode.runner import Runner
from .._values.encoding import Encoded
from .protocol import (
    INLINE_BYTES,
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

KEEP_HEAP_S = 10.0  # for the caller's next job
KEPT_MAPPINGS = 64  # the node reuses segments, and a mapping that is kept needs no page faults
_DECODER: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)


class Worker:
    def __init__(self, node: socket.socket, files: list[int], folder: str) -> None:
        self._node, self._files, self._folder = Connection(node.detach()), files, folder
        self._sending = threading.Lock()  # user code may log from any thread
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
        while message := self._receive():
            if isinstance(message, Load):
                self._loads[message.job] = message
            elif isinstance(message, Compute):
                self._compute(message)
            elif isinstance(message, Unload):
                del self._loads[message.job]
                runner = self._runners.pop(message.job, None)
                self._send(Unloaded(message.job, runner is not None and runner.close()))
                if not self._loads and not self._node.poll(KEEP_HEAP_S):
                    return_freed_memory()

    def _compute(self, task: Compute) -> None:
        try:
            runner = self._runner(task.job)
            began = time.perf_counter()
            operands = [self._read(operand) for operand in task.operands]
            if len(operands) == 2:
                result = runner.merge(operands[0], operands[1], task.span)
            else:
                result = runner.fold(*task.span, operands[0] if operands else None)
        except BaseException as error:
            self._reply(Raised(capture(error)))
            return
        if result.form.nbytes <= INLINE_BYTES:
            inline = bytearray(result.form.nbytes)
            result.write_into(memoryview(inline))
            self._reply(Computed(result.form, time.perf_counter() - began, inline))
            return
        self._reply(Need(result.form.nbytes))
        store = self._receive()
        if not isinstance(store, Store):
            os._exit(1)  # the node has gone
        if store.in_background:
            seconds = time.perf_counter() - began
            self._storer = threading.Thread(target=self._store, args=(result, store.extent, lambda: seconds))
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
        for stream in (sys.__stdout__, sys.__stderr__):
            if stream and not stream.closed:
                stream.flush()
        self._send(message)

    def _runner(self, job: JobId) -> Runner:
        if job not in self._runners:
            load = self._loads[job]
            apply_logging_levels(load.log_levels)
            inputs = [
                [(self._files[file], offset, nbytes) for file, offset, nbytes in buffer] for buffer in load.inputs
            ]
            self._runners[job] = Runner(inputs)
        return self._runners[job]

    def _read(self, operand: bytearray | Extent) -> memoryview:
        """Copy-on-write, so that nothing `op` does, dying included, can harm a stored partial."""
        return memoryview(operand) if isinstance(operand, bytearray) else self._map(operand, mmap.ACCESS_COPY)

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
