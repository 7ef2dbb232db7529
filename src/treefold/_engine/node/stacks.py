"""Workers' Python stacks, for `treefold status --stacks`.

py-spy reads them from the processes' memory. A signal could cut an item's system call short, and a debugger cannot
attach to a traced worker.
"""

import os
import shutil
import subprocess
import sysconfig
from typing import Any

import msgspec

from treefold._engine.core.messages import JobId
from treefold._engine.node.footprint import children_of
from treefold._engine.supervision.orphans import rank_of
from treefold._engine.wire.pool import in_background

_MOST_LOOKS, _MOST_THREADS, _MOST_FRAMES = 16, 8, 40
_TRIES = 3  # The process runs on, so a read may find its frames half changed.
_READ_S = 20.0
_OURS = __file__.rsplit("/", 3)[0] + "/", "<frozen runpy>"


class _Frame(msgspec.Struct):
    filename: str
    line: int
    name: str


class _Thread(msgspec.Struct):
    thread_name: str | None
    frames: list[_Frame]
    """The innermost first."""


class Stacks:
    """A thread reads them, so that the node answers at once. The asker repeats its question until they are there."""

    def __init__(self) -> None:
        self._looks: dict[str, dict[JobId, list[dict[str, Any]] | None]] = {}

    def of(self, look: str, job: JobId, tasks: list[dict[str, Any]]) -> list[dict[str, Any]] | None:
        """The tasks as they were when that `look` first came, each with its `processes`."""

        def read_stacks() -> None:
            found[job] = [task | {"processes": _processes(task["pid"])} for task in tasks if task["pid"]]

        if job not in (found := self._looks.setdefault(look, {})):
            found[job] = None
            in_background(read_stacks)
            for old in [*self._looks][:-_MOST_LOOKS]:
                del self._looks[old]
        return found[job]


def _processes(worker: int) -> list[dict[str, Any]]:
    """A rank's orphans have its number too, and come after it."""
    ranks = {rank: pid for pid in reversed(children_of(worker)) if (rank := rank_of(pid)) is not None}
    processes = [{"pid": pid, "rank": rank} | _read(pid) for rank, pid in sorted(ranks.items())]
    return processes or [{"pid": worker, "rank": None} | _read(worker)]


def _read(pid: int) -> dict[str, Any]:
    program = shutil.which("py-spy", path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
    if not program:
        return {"error": "its node lacks py-spy. Run `pip install py-spy` there; no restart is needed."}
    command = [program, "dump", "--nonblocking", "--json", "--full-filenames", "--pid", str(pid)]
    try:
        for _ in range(_TRIES):
            done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=_READ_S)
            if not done.returncode:
                threads = map(_describe, msgspec.json.decode(done.stdout, type=list[_Thread]))
                return {"threads": [each for each in threads if each["frames"]][-_MOST_THREADS:][::-1]}
    except (OSError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
        return {"error": f"py-spy failed: {error}"}
    return {"error": "py-spy failed: " + done.stderr.decode(errors="replace").strip().partition("\n")[0]}


def _describe(thread: _Thread) -> dict[str, Any]:
    """The outermost frame first. Ours are left out before the first of the user's code, if there is any."""
    frames = thread.frames[::-1]
    first = next((at for at, frame in enumerate(frames) if not frame.filename.startswith(_OURS)), 0)
    return {"name": thread.thread_name, "frames": msgspec.to_builtins(frames[first:][-_MOST_FRAMES:])}
