"""What this process knows of its own calls. Their entries are needed until its script has ended normally."""

import atexit
import contextlib
import os
import secrets
import sys
import time
from collections import Counter, defaultdict
from typing import NamedTuple

from blake3 import blake3

from treefold._guards.evidence.signatures import is_running_here, this_machine
from treefold._python.main_frame import MainFrame
from treefold._stores.checkpoint.entry import ENDED, EXITED, GIVEN_UP_S, NEEDED_BY, RETURNED, Entry
from treefold._stores.checkpoint.files import Place
from treefold._stores.checkpoint.folder import CheckpointFolder, entry_at
from treefold._stores.places.attempts import Superseded, check_attempt

_ARRAY_TASKS = dict.fromkeys(("SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID", "JOB_COMPLETION_INDEX"), "")
_ARRAY_TASKS |= {"SGE_TASK_ID": "undefined", "LSB_JOBINDEX": "0"}
"""Each with its value in a job that is no array."""


class SkippedWrite(NamedTuple):
    """An ignored output that was not as its call had left it, when that resumed from the `entry`."""

    left: tuple[str, ...]
    found: str
    """Once it has another state, this run has written it."""
    entry: Place


class _Script:
    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self.finished: set[Place] = set()
        """The entries whose results it has been given."""
        self.returned: list[Place] = []
        """Those of them that no other call has followed yet."""
        self.passed: set[Place] = set()
        """Further entries of those very calls, as one that was locked and so resumed into a copy."""
        self.found_to_differ: set[Place] = set()
        """Other runs' entries, of which a call has said that it cannot resume them."""
        self.facts: dict[Place, tuple[float, dict[str, str]]] = {}
        """Of the finished entries that it has read, with their times. An entry's facts never change."""
        self.compacted: set[Place] = set()
        """The entries that pruning can do no more to until a script ends."""
        self.skipped_writes: dict[str, SkippedWrite] = {}
        """By real path."""
        self.calls_that_added = Counter[str]()
        """By real path, how many finished calls' items have added to a file."""
        self.played: set[int] = set()
        """The serials of the saved prints that it has played."""
        self.is_cut_short = False
        """Whether its last call has given no result, so that it is likely to be run again."""
        self.was_warned = False
        """Whether a batch system has told of its time limit."""
        self._main: MainFrame | None = None
        self._command, self._began = b"", time.time()
        self._name, self._token = "-", secrets.token_hex(4)

    @property
    def run(self) -> str:
        """Its name in the entries that it needs: those of its script, its arguments and its process."""
        return f"{self._name}-{this_machine()}-{os.getpid()}-{self._token}"

    def note_another_call(self) -> None:
        """Of any kind. Its items may add to the files of those that have returned."""
        returned, self.returned = self.returned, []
        for path in returned:
            with contextlib.suppress(OSError):
                entry_at(path).set_flag(RETURNED)

    def begin_call(self) -> None:
        self.is_cut_short, self._main = True, MainFrame()
        if not self._command:
            with contextlib.suppress(OSError):
                self._command = _digest(sys.orig_argv).encode()
                self._name = f"{_digest(sys.argv[:1])[:8]}-{self._command[:8].decode()}"

    def end(self) -> None:
        if self.is_cut_short or self.was_warned or hasattr(sys, "last_value"):  # That is an uncaught exception.
            return
        has_exited = self._main and not self._main.has_returned()
        for path in {path.parent for path in self.finished}:
            with contextlib.suppress(ValueError, OSError, Superseded):
                check_attempt()
                for entry in (folder := CheckpointFolder(path)).entries():
                    if entry.path in self.finished:
                        self._mark(entry, EXITED if has_exited else ENDED)
                    elif self._command and entry.was_left_long_ago_by(self._command):
                        self._mark(entry, ENDED)  # Else `sys.exit(main())` would in time fill the disk.
                        own = f"{NEEDED_BY}{self._name}-"
                        entry.clear_flags(*(own + each for each in entry.flags(own)))
                self._end_claims(folder, is_over=not has_exited)
                folder.prune()

    def _end_claims(self, folder: CheckpointFolder, *, is_over: bool) -> None:
        """Its own, and those of the runs that will not ask again."""
        claims = defaultdict[str, dict[Place, float]](dict)
        for entry in folder.entries():
            with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                for run, at in entry.needed_by().items():
                    claims[run][entry.path] = at
        for run, its in claims.items():
            if is_over if run == self.run else self._succeeds(run, its):
                for path in its:
                    entry_at(path).clear_flags(NEEDED_BY + run)

    def _succeeds(self, run: str, claims: dict[Place, float]) -> bool:
        """Whether that was given up, or this is its restart. A run with other arguments may be its neighbour."""
        if max(claims.values()) > self._began or is_running_here(run.split("-", 2)[-1]):
            return False
        if self._began - max(claims.values()) > GIVEN_UP_S:
            return True
        return run.startswith(f"{self._name}-") and claims.keys() <= self.finished | self.passed

    def _mark(self, entry: Entry, how: str) -> None:
        if entry.claim(is_idle=True):
            entry.mark(how, self._command)
            entry.release()


def array_task() -> list[str]:
    """The tasks of an array differ in nothing else, and may read it in ways that nothing shows, as from C."""
    return [task for name, none in _ARRAY_TASKS.items() if (task := os.environ.get(name, none)) != none]


def _digest(words: list[str]) -> str:
    return blake3(ascii((os.getcwd(), words + array_task())).encode()).hexdigest()


script = _Script()
atexit.register(script.end)
os.register_at_fork(after_in_child=script.forget)
