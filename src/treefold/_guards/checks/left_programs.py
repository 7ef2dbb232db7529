"""The processes that a worker has started and that still run. They are killed with it."""

import contextlib
import os
import resource
import stat
from collections.abc import Iterable
from pathlib import Path

from treefold._engine.supervision.orphans import is_a_forked_tracer, mark_of
from treefold._guards.open_files.fed_programs import children_of, command_of, descendants_of, is_running
from treefold._libraries.mpi import is_a_process_manager
from treefold._shipping.loading.other_files import unnoticed


class LeftPrograms:
    def __init__(self) -> None:
        self._reaped_when_none_ran = resource.struct_rusage([0] * 16)

    def running(self) -> set[int]:
        """The worker's children, and its orphans, which have passed to the zygote. Theirs become orphans in turn."""
        reaped = resource.getrusage(resource.RUSAGE_CHILDREN)
        if reaped == self._reaped_when_none_ran and not has_a_child():
            return set()
        earlier, listed = None, _listed()
        while not (found := {*filter(is_running, listed)}) and listed != earlier:  # One may have forked as it ended.
            earlier, listed = listed, _listed()
        if not found:
            self._reaped_when_none_ran = reaped
        return {each for process in found for each in _but_managers(process)}

    def unattended(self, but: set[int]) -> list[int]:
        """Not those that wait for the worker at a pipe, as a pool's do, nor the later stages of their pipelines."""
        if not (left := self.running() - but):
            return []
        ends = {each: _pipe_ends([each, *descendants_of(each)]) for each in left}
        read, written = _pipe_ends([os.getpid()])
        fed = written - read  # A fork inherits both ends of a pipe that is the worker's own.
        while servants := [each for each, (read, _) in ends.items() if read & fed]:
            fed = fed.union(*(ends.pop(each)[1] for each in servants))
        return [*ends]


def _but_managers(process: int) -> list[int]:
    """In the place of one of MPI's own processes, the ranks that it has started."""
    if not is_a_process_manager(command_of(process)):
        return [process]
    return [each for child in filter(is_running, children_of(process)) for each in _but_managers(child)]


def _listed() -> set[int]:
    worker, mark = os.getpid(), mark_of(os.getpid())
    with unnoticed():  # Its folder of threads stands in for a working folder that is missing.
        children = children_of(worker) + children_of(os.getppid())
    return {each for each in children if each != worker and mark_of(each) == mark and not is_a_forked_tracer(each)}


def _pipe_ends(processes: Iterable[int]) -> tuple[set[str], set[str]]:
    """The pipes that they read, and those that they write."""
    ends: tuple[set[str], set[str]] = set(), set()
    for process in processes:
        with contextlib.suppress(OSError):
            for fd in Path(f"/proc/{process}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if (target := os.readlink(fd)).startswith("pipe:"):
                        ends[bool(fd.lstat().st_mode & stat.S_IWUSR)].add(target)
    return ends


def has_a_child() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True
