"""Programs that tasks feed by a pipe. Any may hold output until that is closed, as `gzip` does, even if it answers."""

import contextlib
import functools
import io
import os
import re
import shutil
import signal
import stat
import subprocess
import sys
import time
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from treefold._engine.core.timings import CLOSING_S
from treefold._python import collector
from treefold._python.frames import callers
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._system.descriptors import is_open_as, open_paths
from treefold._system.lifetimes import Lifetime, State

_UNFED_S = 1.0  # Nothing shows that such a one has any output, and it may be a server that will never end.
_STARTING_S = 1.0
_NAME_OF_A_DESCRIPTOR = re.compile(r"/(?:dev|proc/\w+)/fd/\d+")


class _Pipes(State):
    lifetime = Lifetime.WORKER

    def __init__(self) -> None:
        self.fed: weakref.WeakSet[Any] = weakref.WeakSet()
        self.watched: weakref.WeakSet[Any] = weakref.WeakSet()
        self.signalled: set[int] = set()
        """The processes and groups that user code has sent a signal to. How those end is its own affair."""


_pipes = _Pipes()


def watch_pipe(opened: Any) -> None:
    """Until its first byte, or until it gives away its descriptor, to which anything can write unseen."""
    held = weakref.ref(raw := _raw_of(opened))

    def write(data: Any) -> int | None:
        file: Any = held()
        vars(file).pop("write", None)
        _pipes.fed.add(file)
        return io.FileIO.write(file, data)

    def fileno() -> int:
        file: Any = held()
        if not next(callers())[0].startswith("treefold."):
            _pipes.fed.add(file)
        return io.FileIO.fileno(file)

    vars(raw).update(write=write, fileno=fileno)
    _pipes.watched.add(raw)
    _listen()


@functools.cache
def _listen() -> None:
    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.kill", "os.killpg") and arguments[1]:
            _pipes.signalled.add(abs(arguments[0]))
        elif event in ("open", "os.system", "os.posix_spawn", "subprocess.Popen") and _pipes.watched:
            for name in _NAME_OF_A_DESCRIPTOR.findall(repr(arguments[:2])):
                with contextlib.suppress(OSError, ValueError, RuntimeError):  # Another thread may open or close one.
                    pipe = os.stat(name)
                    _pipes.fed.update(
                        each for each in _pipes.watched if not each.closed and is_open_as(each.fileno(), pipe)
                    )

    sys.addaudithook(hear)


def _raw_of(file: Any) -> Any:
    return getattr(inner := getattr(file, "buffer", file), "raw", inner)


class Pipeline:
    def __init__(self, fd: int, processes: list[int], popens: dict[int, Any], ignored: IgnoredFiles) -> None:
        """`fd` leads to the first of the `processes`. Any of them may have a `Popen`."""
        self._fd, self._pipe, self._processes = fd, os.fstat(fd), processes
        self._popens = [popens[each] for each in processes if each in popens]  # They keep the answers' pipes open.
        self._all, self._fed_at, self._has_rested = processes, 0.0, False
        self._dropped = [each for each in self._popens if each in vars(subprocess)["_active"]]
        """`subprocess` collects their status, and shows it to nobody."""
        self._input = getattr(popens.get(processes[0]), "stdin", None)
        command = getattr(popens.get(processes[-1]), "args", None) or command_of(processes[-1])
        self._is_ignored = ignored.matches(file := _file_of(command))
        self.output = f"the output of {command!r}"[:200] + f" (the program {file})"

    def is_open(self) -> bool:
        return is_open_as(self._fd, self._pipe) and self._is_running()

    def is_pending(self) -> bool:
        """Whether the job has yet to learn that its output is whole."""
        return self.is_open() or (self.may_have_output() and self._is_running()) or bool(self._failure())

    def may_have_output(self) -> bool:
        """Only the writes to a `Popen`'s own pipe are seen."""
        return (not self._input or _raw_of(self._input) in _pipes.fed) and not self._is_ignored

    def files(self) -> dict[str, bool]:
        """Those that it has open for its output. With each: whether it writes at a position of its own."""
        if not (self.is_open() and self.may_have_output()):
            return {}
        self._fed_at = self._fed_at or time.monotonic()
        while time.monotonic() < self._fed_at + _STARTING_S and not self._has_rested:  # A shell has yet to open them.
            self._has_rested = not any(map(_is_at_work, self._processes))
            time.sleep(0.002)
        family = (each for process in self._processes for each in (process, *descendants_of(process)))
        return {path: how for each in family for path, how in _outputs_of(each)}

    def close(self) -> bool:
        """False if the worker has to end, since other descriptors led to the pipe, as its `stdout` may."""
        with contextlib.suppress(OSError, RuntimeError):
            if self._input:
                self._input.close()
        others = [fd for fd in open_paths() if is_open_as(fd, self._pipe)]
        with open(os.devnull, "wb") as nowhere:
            for fd in others:
                os.dup2(nowhere.fileno(), fd)
        return not others

    def end_forks(self) -> None:
        """Those of a task that is given up. They would end with the worker, but the program waits for them."""
        for each in self._forks():
            with contextlib.suppress(OSError):
                os.kill(each, signal.SIGKILL)

    def _forks(self) -> list[int]:
        """The worker's, as in a `Pool`, that keep the pipe open."""
        own, found = Path("/proc/self/cmdline").read_bytes(), []
        for each in descendants_of(os.getpid()):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{each}/cmdline").read_bytes() == own and any(
                    _link(each, int(fd.name)) == f"pipe:[{self._pipe.st_ino}]" and fd.lstat().st_mode & stat.S_IWUSR
                    for fd in Path(f"/proc/{each}/fd").iterdir()
                ):
                    found.append(each)
        return found

    def wait_for_loss(self, closed_at: float) -> str:
        """Names the output if it may be incomplete. A program that rests may be waiting for a network."""
        ends_at, worked_at = closed_at + CLOSING_S / 2, closed_at
        while self._is_running():
            if (now := time.monotonic()) > ends_at:
                return self.output * self.may_have_output()
            self._discard_answers(ends_at)
            if any(map(_is_at_work, self._processes)):
                worked_at = now
            elif not self.may_have_output() and now > worked_at + _UNFED_S:
                break
            time.sleep(0.005)
        return self._failure()

    def _failure(self) -> str:
        """A status that user code has collected is its own affair."""
        if not self.may_have_output() or _pipes.signalled.intersection(self._all):
            return ""
        collected = {each.pid: each.returncode for each in self._dropped}
        for process in self._all:
            status = collected.get(process) or _uncollected_status(process)
            if status and (status != -signal.SIGPIPE or process == self._all[-1]):  # The next may have read enough.
                return f"{self.output}, which ended with status {status},"
        return ""

    def _discard_answers(self, ends_at: float) -> None:
        """No item is left to read them, and a full pipe would keep a program from its end."""
        answers = {_link(each, fd) for each in self._processes for fd in (1, 2)}
        answers -= {_link(each, 0) for each in self._processes}
        for fd in (fd for fd, pipe in open_paths().items() if pipe.startswith("pipe:") and pipe in answers):
            with contextlib.suppress(OSError):
                if not _writes(fd):
                    os.set_blocking(fd, False)
                    while os.read(fd, 1 << 16) and time.monotonic() < ends_at:
                        pass

    def _is_running(self) -> bool:
        self._processes = [*filter(is_running, self._processes)]
        return bool(self._processes)


def pipelines_fed_by(pipes: Iterable[int], ignored: IgnoredFiles) -> list[Pipeline]:
    """The worker's children whose standard input is one of these."""
    fds = {_link(os.getpid(), fd): fd for fd in sorted(pipes) if _writes(fd)}
    readers = {pipe: each for each in children_of(os.getpid()) if (pipe := _link(each, 0)).startswith("pipe:")}
    started = (each for each in collector.instances_of(subprocess.Popen) if getattr(each, "pid", None))
    popens, found = {each.pid: each for each in started if each.returncode is None}, []
    for process, each in popens.items():  # A program may hide its descriptors, or move them.
        if each.stdin and not each.stdin.closed:
            readers[_link(os.getpid(), each.stdin.fileno())] = process
    for pipe in sorted(fds.keys() & readers.keys()):
        line = [readers[pipe]]
        while (following := readers.get(_link(line[-1], 1), line[0])) not in line:
            line.append(following)
        found.append(Pipeline(fds[pipe], line, popens, ignored))
    return found


def _writes(fd: int) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.lstat(f"/proc/self/fd/{fd}").st_mode & stat.S_IWUSR)
    return False


def is_running(process: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process}/stat").read_bytes().rpartition(b") ")[2][:1] not in b"ZX"
    return False


def _outputs_of(process: int) -> Iterator[tuple[str, bool]]:
    """Programs also open for updating what they only read, or share under locks."""
    with contextlib.suppress(OSError):
        for fd in {*os.listdir(f"/proc/{process}/fd")} - {"2"}:
            with contextlib.suppress(OSError):
                status, path = os.stat(f"/proc/{process}/fd/{fd}"), _link(process, int(fd))
                if stat.S_ISREG(status.st_mode) and status.st_nlink and (fd == "1" or status.st_size):
                    flags = int(Path(f"/proc/{process}/fdinfo/{fd}").read_bytes().split()[3], 8)
                    if flags & os.O_ACCMODE == os.O_WRONLY:
                        yield path, not flags & os.O_APPEND


def _uncollected_status(process: int) -> int:
    ends_at = time.monotonic() + CLOSING_S / 2
    with contextlib.suppress(ChildProcessError):
        while not is_running(process) and time.monotonic() < ends_at:
            if end := os.waitid(os.P_PID, process, os.WEXITED | os.WNOWAIT | os.WNOHANG):
                return end.si_status if end.si_code == os.CLD_EXITED else -end.si_status
            time.sleep(0.005)  # A tracer hears of its end first.
    return 0


def command_of(process: int) -> str:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process}/cmdline").read_text(errors="replace").replace("\0", " ").strip()[:200]
    return ""


def _file_of(command: Any) -> str:
    """By which `ignore_files=` names a program: the first word."""
    is_a_line = isinstance(command, str | bytes | os.PathLike)
    word = os.fsdecode(command).strip().partition(" ")[0] if is_a_line else os.fsdecode(next(iter(command), ""))
    path = os.environ.copy().get("PATH", os.defpath)  # To read it by name would count as a use.
    return os.path.realpath(shutil.which(word, path=path) or word)


def _link(process: int, fd: int) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{process}/fd/{fd}")
    return ""


def _of_threads(process: int, name: str) -> Iterator[bytes]:
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                yield (thread / name).read_bytes()


def children_of(process: int) -> list[int]:
    return [int(each) for text in _of_threads(process, "children") for each in text.split()]


def descendants_of(process: int) -> list[int]:
    children = children_of(process)
    return children + [each for child in children for each in descendants_of(child)]


def _is_at_work(process: int) -> bool:
    """Whether it, or a program that it has started, computes or waits for a disk or a tracer."""
    states = (text for each in (process, *descendants_of(process)) for text in _of_threads(each, "stat"))
    return any(text.rpartition(b")")[2].split()[:1] in ([b"R"], [b"D"], [b"t"]) for text in states)
