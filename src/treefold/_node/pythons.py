"""Which Python a caller's workers run in: the caller's own if this machine has it, and otherwise the node's."""

import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field

from .._core.timings import START_PYTHON_S
from .._libraries.arithmetic import processor
from .._partials.fingerprints import fingerprints
from .._system.environment import VARIABLES_AT_START
from .._system.interpreter import Interpreter, account_name, owners_of
from .._system.machine import THREAD_VARIABLES, are_same_builds, core_versions, is_same_build, versions_in
from .._system.threads import Threads
from .._wire.protocol import VERSION, AskVersions, Versions, WorkersPython, checksum_of
from .footprint import charged_bytes

MOST_KNOWN, MOST_TRIALS_AT_ONCE = 1024, 2
RETRY_TIMES = 10  # a trial that has failed stands for so many times as long as it took
_OF_AN_INSTALLATION = ("PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "PYTHONNOUSERSITE", "VIRTUAL_ENV", "CONDA_PREFIX")


@dataclass
class Python:
    executable: str
    changes: dict[str, str | None]
    """To the node's variables."""
    path: list[str] = field(default_factory=list)
    builds: dict[str, str] = field(default_factory=dict)
    processor: str = ""
    nbytes: int = 0
    """What its zygote takes. That of the node's own is part of `DAEMON_BYTES`."""
    _scanning: threading.Lock = field(default_factory=threading.Lock)

    def command(self, module: str) -> list[str]:
        """`Popen` waits until its program is loaded, and a caller's may lie on a file system that hangs."""
        return ["/usr/bin/env"] * bool(self.changes) + [self.executable, "-Pu", "-m", f"treefold._worker.{module}"]

    @property
    def variables(self) -> dict[bytes, bytes]:
        return self._changed(VARIABLES_AT_START)

    def environment(self) -> dict[bytes, bytes]:
        """Thread counts and the order of sets change results' bits, so they are the same in every worker."""
        pinned = dict.fromkeys(map(os.fsencode, THREAD_VARIABLES), b"1") | {b"PYTHONHASHSEED": b"0"}
        return {
            name: value for name, value in self._changed({**os.environb}).items() if name != b"TREEFOLD_KEY"
        } | pinned

    def versions(self, more_folders: Iterable[bytes] = ()) -> dict[str, str]:
        """On its path and then in `more_folders`, as a worker looks."""
        return self._on_disk(more_folders) | self.builds

    def is_outdated(self) -> bool:
        return not are_same_builds(self.builds, {"python": self.builds["python"]} | self._on_disk(()))

    def _on_disk(self, more_folders: Iterable[bytes]) -> dict[str, str]:
        with self._scanning:  # or after an install every caller would start a scan of its own
            return versions_in([*self.path, *map(os.fsdecode, more_folders)])

    def _changed(self, variables: dict[bytes, bytes]) -> dict[bytes, bytes]:
        kept = {name: value for name, value in variables.items() if os.fsdecode(name) not in self.changes}
        return kept | {os.fsencode(name): os.fsencode(value) for name, value in self.changes.items() if value}


@dataclass
class _Refusal:
    why: str
    until: float = 0.0


class Pythons:
    def __init__(self) -> None:
        self.own = Python(sys.executable, {}, sys.path, core_versions(), processor())
        self._chosen: dict[str, Python] = {}
        self._trials: dict[str, Future[Python | _Refusal]] = {}
        self._lock, self._triers = threading.Lock(), Threads(MOST_TRIALS_AT_ONCE, "treefold-python")

    def __getitem__(self, key: str) -> Python:
        return self._chosen.get(key, self.own)

    def answer(self, question: AskVersions) -> Versions:
        python, why = self.choose(question.python)
        versions = python.versions(question.folders)
        where = WorkersPython(os.fsencode(python.executable), why, is_shared=question.python is None)
        news = None if checksum_of(versions) == question.known else versions
        return Versions(news, where, python.processor, question.asked_at)

    def choose(self, callers: Interpreter | None) -> tuple[Python, str]:
        """With the reason, if it is the node's own in place of the caller's. It may take long, so not on the loop."""
        if callers is None:
            return self.own, ""
        found, key = self._look_for(callers), callers.key
        own_fits = are_same_builds(callers.builds, self.own.builds)
        if isinstance(found, Python) and own_fits and not are_same_builds(callers.builds, found.builds):
            found = _Refusal("has other builds there")
        python, why = (found, "") if isinstance(found, Python) else (self.own, found.why)
        with self._lock:
            if own_fits or not why:  # A job that is under way must never get workers of another version of Python.
                self._chosen[key] = python
        return python, why

    def _look_for(self, callers: Interpreter) -> Python | _Refusal:
        executable = os.fsdecode(callers.executable)
        try:
            os.stat(executable)
        except PermissionError:
            return _Refusal(f"is closed to the node's account, {account_name(os.geteuid())}")
        except (OSError, ValueError):
            return _Refusal("is missing there")
        if strangers := _strangers(executable, callers):
            return _Refusal(f"belongs to another account there, {min(strangers)}")
        try:
            found = (trial := self._trial(callers)).result(START_PYTHON_S)
            if found.is_outdated() if isinstance(found, Python) else time.monotonic() > found.until:
                found = self._trial(callers, outdated=trial).result(START_PYTHON_S)
        except TimeoutError:
            return _Refusal(f"did not start there within {START_PYTHON_S:.0f} s")
        return found

    def _trial(self, callers: Interpreter, outdated: object = None) -> Future[Python | _Refusal]:
        with self._lock:
            trial = self._trials.pop(key := callers.key, None)
            if trial is None or trial is outdated:
                trial = self._triers.submit(_try, callers)
            self._trials[key] = trial
            if len(self._trials) > MOST_KNOWN:
                del self._trials[oldest := next(iter(self._trials))]
                self._chosen.pop(oldest, None)
        return trial


def _strangers(path: str, callers: Interpreter) -> set[str]:
    return owners_of(path) - {*callers.owners, account_name(0), account_name(os.geteuid())}


def _changes_for(callers: Interpreter) -> dict[str, str | None]:
    folders = {
        name: [path for path in map(os.fsdecode, paths) if os.path.isdir(path) and not _strangers(path, callers)]
        for name, paths in callers.folders.items()
    }
    folders["PATH"] = [os.path.dirname(os.fsdecode(callers.executable)), *os.get_exec_path()]
    folders.setdefault("LD_LIBRARY_PATH", []).extend(filter(None, [os.environ.get("LD_LIBRARY_PATH")]))
    changes: dict[str, str | None] = dict.fromkeys(_OF_AN_INSTALLATION)
    changes |= {name: ":".join(paths) for name, paths in folders.items()}
    return changes if changes["PYTHONUSERBASE"] else changes | {"PYTHONNOUSERSITE": "1"}


def _try(callers: Interpreter) -> Python | _Refusal:
    began, python = time.monotonic(), Python(os.fsdecode(callers.executable), _changes_for(callers))
    try:
        why = _describe(python)
    except (OSError, ValueError, LookupError, subprocess.TimeoutExpired) as error:
        why = f"does not start there ({error})"
    return _Refusal(why, began + RETRY_TIMES * (time.monotonic() - began)) if why else python


def _describe(python: Python) -> str:
    """Fills it in, or says why workers cannot run in it."""
    done = subprocess.run(
        python.command("describe"),
        env=python.environment(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=START_PYTHON_S,
        start_new_session=True,
    )
    release = core_versions()["treefold"]
    if done.returncode:
        last_words = done.stderr.decode(errors="replace").strip().rpartition("\n")[2][-300:]
        return f"cannot load treefold {release} there ({last_words or f'status {done.returncode}'})"
    facts = json.loads([line for line in done.stdout.splitlines() if line.startswith(b'{"path"')][-1])
    if not is_same_build(release, theirs := facts["builds"]["treefold"]) or facts["protocol"] != VERSION:
        return f"has another release of treefold there than the node: {theirs} for {release}"
    if odd := [name for name, bits in fingerprints().items() if facts["merges"].get(name) != bits]:
        return f"has a numpy whose {odd[0]} gives other bits than that of the node, which combines the results"
    python.path, python.builds, python.processor = facts["path"], facts["builds"], facts["processor"]
    python.nbytes = max(charged_bytes(facts["status"].encode()), 1)
    return ""
