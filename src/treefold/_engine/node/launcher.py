"""The node's ends of its zygotes: one of its own Python, and one of each caller's that is in use."""

import asyncio
import contextlib
import errno
import json
import os
import signal
import socket
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Executor

import msgspec

from treefold._engine.core.node.commands import WorkerId
from treefold._engine.core.timings import START_PYTHON_S
from treefold._engine.node.footprint import children_of, own_bytes, parent_of
from treefold._engine.node.processes import EXIT_S, WorkerProcess
from treefold._engine.node.pythons import Python, Pythons
from treefold._engine.node.starting import start_zygote, started_early
from treefold._engine.supervision.orphans import UNMARKED, end_all_children, worker_of
from treefold._engine.supervision.protocol import Exited, Fork, Forked, Kill, NotForked
from treefold._engine.supervision.tempfolder import sweep, sweep_all
from treefold._system.libc import adopt_orphans

OWN_SIGTERM_S = EXIT_S / 2


class _Zygote:
    def __init__(self, python: Python) -> None:
        self.python = python
        self.has_answered = False
        if started_early:  # A launcher begins with the node's own Python.
            started = started_early.pop()
        else:
            expected = [json.dumps(python.builds)] if python.nbytes else []
            started = start_zygote(python.command("zygote"), python.environment(), *expected)
        self.process, self.socket, self.folder = started

    def tell(self, message: Fork | Kill, fds: list[int]) -> None:
        with contextlib.suppress(ConnectionError):  # its reader deals with a dead zygote
            socket.send_fds(self.socket, [msgspec.msgpack.encode(message)], fds)


class Launcher:
    """Starts and kills workers through zygotes. It starts a zygote, or replaces a dead one, when a worker needs it."""

    def __init__(
        self,
        pythons: Pythons,
        block_fds: list[int],
        chores: Executor,
        on_exit: Callable[[WorkerProcess, str], None],
        on_refused: Callable[[WorkerProcess, OSError], None],
    ) -> None:
        self._block_fds, self._chores, self._on_exit, self._on_refused = block_fds, chores, on_exit, on_refused
        self._pythons, self._loop = pythons, asyncio.get_running_loop()
        self.processes: dict[WorkerId, WorkerProcess] = {}
        self._zygote_of: dict[WorkerId, _Zygote] = {}
        self._serving: dict[str, _Zygote] = {}
        self._alive: set[_Zygote] = set()
        """Those too that have been killed, and not yet reaped."""
        adopt_orphans()
        self._start_zygote("")

    def start(self, process: WorkerProcess, python: str, order: Fork) -> None:
        try:
            zygote = self._serving.get(python)
            if not zygote or zygote.python.changes != self._pythons[python].changes:
                zygote = self._start_zygote(python)
                self._end_replaced_zygotes()
            fds = [*process.its_fds, *self._block_fds, *process.client.storage.fds]
            zygote.tell(order, fds)
        except OSError:
            process.close(0)
            raise
        finally:
            for fd in process.its_fds:
                os.close(fd)
        self.processes[process.id], self._zygote_of[process.id] = process, zygote

    def kill(self, worker: WorkerId) -> None:
        self.signal(worker, signal.SIGKILL)  # while the zygote waited for a core, the worker would go on growing
        if zygote := self._zygote_of.get(worker):
            zygote.tell(Kill(worker), [])

    def signal(self, worker: WorkerId, number: int, *, is_for_its_group: bool = True) -> None:
        """Once the zygote has reaped it, its id may be a stranger's."""
        process = self.processes.get(worker)
        if process and process.pid and parent_of(process.pid) == self._zygote_of[worker].process.pid:
            with contextlib.suppress(OSError):
                (os.killpg if is_for_its_group else os.kill)(process.pid, number)

    def folder_of(self, worker: WorkerId) -> str:
        """Its temporary files are somewhere in this."""
        return self._zygote_of[worker].folder

    def own_zygote(self) -> int:
        """Its process id, or 0 if it has died."""
        return zygote.process.pid if (zygote := self._serving.get("")) else 0

    def end_zygote(self, python: str) -> None:
        """It has no workers."""
        if zygote := self._serving.pop(python, None):
            zygote.process.kill()

    def _end_replaced_zygotes(self) -> None:
        for zygote in self._alive.difference(self._serving.values(), self._zygote_of.values()):
            zygote.process.kill()

    def find_orphans(self) -> None:
        workers, orphans = {process.pid: process.id for process in self.processes.values()}, defaultdict(list)
        for pid in (pid for zygote in self._alive for pid in children_of(zygote.process.pid)):
            if pid not in workers:
                orphans[worker_of(pid)].append(pid)
        # The headroom covers one import's tracer, so that a job which just fits does not fail for it.
        for tracer in orphans[UNMARKED][1:]:
            with contextlib.suppress(OSError, KeyError):
                orphans[workers[os.getpgid(tracer)]].append(tracer)
        for process in self.processes.values():
            process.orphans = orphans[process.id] if process.pid else []

    def close(self) -> None:
        """A zygote ends its workers when its socket closes."""
        self._close([*self._alive])

    def _close(self, zygotes: list[_Zygote]) -> None:
        for zygote in zygotes:
            self._alive.remove(zygote)
            self._loop.remove_reader(zygote.socket)
            zygote.socket.close()
        for zygote in zygotes:
            zygote.process.wait()
        self._serving = {python: zygote for python, zygote in self._serving.items() if zygote in self._alive}

    def _start_zygote(self, python: str) -> _Zygote:
        def give_up() -> None:
            """Its unborn workers hold cores that others could use."""
            if not zygote.has_answered:
                zygote.process.kill()

        self._serving[python] = zygote = _Zygote(self._pythons[python])
        self._alive.add(zygote)
        self._loop.add_reader(zygote.socket, self._read, zygote)
        if python:
            self._loop.call_later(START_PYTHON_S, give_up)
        return zygote

    def _read(self, zygote: _Zygote) -> None:
        try:
            data = zygote.socket.recv(256)
        except ConnectionError:
            data = b""
        if not data:
            self._zygote_died(zygote)
            return
        zygote.has_answered = True
        message = msgspec.msgpack.decode(data, type=Forked | NotForked | Exited)
        if isinstance(message, Forked):
            process = self.processes[message.worker]
            process.pid, process.inherited_bytes = message.pid, own_bytes(zygote.process.pid)
        elif isinstance(message, NotForked):
            self._not_forked(message.worker, OSError(message.errno, os.strerror(message.errno)))
        elif message.code == -signal.SIGTERM and self.processes[message.worker].task:
            # If the machine is shutting down, the node's own is about to be heard.
            self._loop.call_later(OWN_SIGTERM_S, self._exited, message.worker, message.code)
        else:
            self._exited(message.worker, message.code)

    def _zygote_died(self, zygote: _Zygote) -> None:
        self._close([zygote])
        # Until its workers are gone, they may still write to their results.
        end_all_children(spared={other.process.pid for other in self._alive})
        for worker in [worker for worker, its in self._zygote_of.items() if its is zygote]:
            if zygote.has_answered or zygote.python is self._pythons.own:
                self._exited(worker, -signal.SIGKILL)
            else:
                why = f"{zygote.python.executable} has changed since the job began, or no longer starts"
                self._not_forked(worker, OSError(errno.ENOEXEC, why))
        self._chores.submit(sweep_all, zygote.folder)

    def _not_forked(self, worker: WorkerId, error: OSError) -> None:
        del self._zygote_of[worker]
        process = self.processes.pop(worker)
        process.close(0)
        self._on_refused(process, error)

    def _exited(self, worker: WorkerId, code: int) -> None:
        if not (process := self.processes.pop(worker, None)):  # The zygote has died meanwhile.
            return
        folder = self._zygote_of.pop(worker).folder
        self._end_replaced_zygotes()
        self._on_exit(process, process.close(code))
        # Not in the zygote, where a busy disk would hold up the killing of a worker that is filling the memory.
        self._chores.submit(sweep, f"{folder}/{worker}")
