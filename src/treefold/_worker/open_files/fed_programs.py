"""Programs that tasks feed by a pipe. Any may hold output until that is closed, as `gzip` does, even if it answers."""

import contextlib
import io
import os
import shutil
import signal
import stat
import subprocess
import time
import weakref
from collections.abc import Container, Iterator
from pathlib import Path
from typing import Any

from treefold._core.timings import CLOSING_S
from treefold._pack.ignored_files import IgnoredFiles
from treefold._python import collector
from treefold._system.descriptors import is_open_as, open_paths

_UNFED_S = 1.0  # Nothing shows that such a one has any output, and it may be a server that will never end.
_fed: weakref.WeakSet[Any] = weakref.WeakSet()


def watch_pipe(opened: Any) -> None:
    """Until its first byte."""
    held = weakref.ref(raw := _raw_of(opened))

    def write(data: Any) -> int | None:
        file: Any = held()
        vars(file).pop("write", None)
        _fed.add(file)
        return io.FileIO.write(file, data)

    vars(raw)["write"] = write


def _raw_of(file: Any) -> Any:
    return getattr(inner := getattr(file, "buffer", file), "raw", inner)


class Pipeline:
    def __init__(self, programs: list["subprocess.Popen[Any]"], ignored: IgnoredFiles) -> None:
        assert programs[0].stdin
        self._programs, self._input = programs, programs[0].stdin
        self._pipe = os.fstat(self._input.fileno())
        file = _file_of(programs[-1])
        self._is_ignored = ignored.matches(file)
        self.output = f"the output of {programs[-1].args!r}"[:200] + f" (the program {file})"

    def is_open(self) -> bool:
        return not self._input.closed and self._is_running()

    def may_have_output(self) -> bool:
        return _raw_of(self._input) in _fed and not self._is_ignored

    def close(self) -> bool:
        """False if the worker has to end, since other descriptors led to the pipe, as its `stdout` may."""
        with contextlib.suppress(OSError, RuntimeError):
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

    def is_cut_short(self, closed_at: float) -> bool:
        """It waits for them. An exit status tells nothing, and one that rests may be waiting for a network."""
        ends_at, worked_at = closed_at + CLOSING_S / 2, closed_at
        while self._is_running():
            if (now := time.monotonic()) > ends_at:
                return self.may_have_output()
            self._discard_answers(ends_at)
            if any(_is_at_work(each.pid) for each in self._programs):
                worked_at = now
            elif not self.may_have_output() and now > worked_at + _UNFED_S:
                break
            time.sleep(0.005)
        return False

    def _discard_answers(self, ends_at: float) -> None:
        """No item is left to read them, and a full pipe would keep a program from its end."""
        for pipe in filter(None, (self._programs[-1].stdout, *(each.stderr for each in self._programs))):
            with contextlib.suppress(OSError, ValueError):
                os.set_blocking(pipe.fileno(), False)
                while os.read(pipe.fileno(), 1 << 16) and time.monotonic() < ends_at:
                    pass

    def _is_running(self) -> bool:
        return any(each.poll() is None for each in self._programs)


def pipelines_fed_by(pipes: Container[int], ignored: IgnoredFiles) -> list[Pipeline]:
    programs = [each for each in collector.instances_of(subprocess.Popen) if getattr(each, "pid", None)]
    readers = {_link(each.pid, 0): each for each in programs if each.returncode is None}
    found = []
    for first in programs:
        if first.stdin and not first.stdin.closed and first.stdin.fileno() in pipes:
            line = [first]
            while (pipe := _link(line[-1].pid, 1)).startswith("pipe:") and readers.get(pipe, first) not in line:
                line.append(readers[pipe])
            found.append(Pipeline(line, ignored))
    return found


def _file_of(program: "subprocess.Popen[Any]") -> str:
    """By which `ignore_files=` names it: the first word of its command."""
    command: Any = program.args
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
    """Whether it, or a program that it has started, computes or waits for a disk."""
    states = (text for each in (process, *descendants_of(process)) for text in _of_threads(each, "stat"))
    return any(text.rpartition(b")")[2].split()[:1] in ([b"R"], [b"D"]) for text in states)
