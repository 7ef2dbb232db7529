"""Which Python a caller's workers run in: the caller's own if this machine has it, and otherwise the node's."""

import contextlib
import hashlib
import json
import math
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field

from treefold._engine.core.form import KEEPS_OTHER_NANS
from treefold._engine.core.timings import START_PYTHON_S
from treefold._engine.node.footprint import charged_bytes
from treefold._engine.node.starting import command_for, for_workers, nodes_variables
from treefold._engine.partials.fingerprints import fingerprints, nans_fingerprint
from treefold._engine.wire.protocol import (
    VERSION,
    AskToImitate,
    AskVersions,
    Imitation,
    Versions,
    WorkersPython,
    checksum_of,
)
from treefold._libraries.arithmetic import dispatch, for_a_job, processor
from treefold._libraries.imitation import CannotImitate, libraries_settings, numpys_settings
from treefold._system.accounts import Accounts, account_name, is_on_own_path
from treefold._system.hardware import Machine
from treefold._system.interpreter import Interpreter, installation, library_path, prefixes
from treefold._system.machine import are_same_builds, core_versions, is_same_build, versions_in
from treefold._system.threads import Threads

MOST_KNOWN, MOST_TRIALS_AT_ONCE, MOST_TURNS = 1024, 2, 8
RETRY_TIMES = 10  # a trial that has failed stands for so many times as long as it took
_THEN_RUN = [shutil.which("nice", path=os.defpath) or "nice", "-n0"]  # `env` takes a path with a `=` for a variable.
_LIBRARY_PATH = "LD_LIBRARY_PATH"
_UP_TO_THE_ROOT = "/".join([".."] * 64)
_OF_AN_INSTALLATION = ("PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "PYTHONNOUSERSITE", "VIRTUAL_ENV", "CONDA_PREFIX")


@dataclass
class Python:
    executable: str
    changes: dict[str, str | None]
    """To the node's variables."""
    path: list[str] = field(default_factory=list)
    builds: dict[str, str] = field(default_factory=dict)
    processor: str = ""
    prefixes: list[str] = field(default_factory=list)
    nbytes: int = 0
    """What its zygote takes. That of the node's own is part of `DAEMON_BYTES`."""
    keeps_other_nans: bool = False
    _scanning: threading.Lock = field(default_factory=threading.Lock)

    def command(self, module: str) -> list[str]:
        """`Popen` waits until its program is loaded, and a caller's may lie on a file system that hangs."""
        return _THEN_RUN * bool(self.changes) + command_for(self.executable, module)

    def environment(self) -> dict[bytes, bytes]:
        return for_workers(self._changed({**nodes_variables()}))

    def versions(self, more_folders: Iterable[bytes] = (), owners: Iterable[str] = ()) -> dict[str, str]:
        """On its path and then in `more_folders`, as a worker looks. The caller has those `owners` for them."""
        return self._on_disk(Accounts(owners).searchable(map(os.fsdecode, more_folders))) | self.builds

    def is_outdated(self) -> bool:
        return not are_same_builds(self.builds, {"python": self.builds["python"]} | self._on_disk(()))

    def _on_disk(self, more_folders: Iterable[str]) -> dict[str, str]:
        with self._scanning:  # or after an install every caller would start a scan of its own
            return versions_in([*self.path, *more_folders])

    def _changed(self, variables: dict[bytes, bytes]) -> dict[bytes, bytes]:
        kept = {name: value for name, value in variables.items() if os.fsdecode(name) not in self.changes}
        return kept | {os.fsencode(name): os.fsencode(value) for name, value in self.changes.items() if value}


@dataclass
class _Refusal:
    why: str
    until: float = 0.0


class _Trial:
    def __init__(self, python: Python, triers: Threads) -> None:
        self.python, self._began = python, Future[float]()
        self._outcome = triers.submit(self._run)

    def outcome(self) -> Python | _Refusal:
        """The wait for its turn, behind other callers' Pythons, does not count against it."""
        try:
            self._began.result(MOST_TURNS * START_PYTHON_S)
            return self._outcome.result(START_PYTHON_S)
        except TimeoutError:
            why = f"did not start there within {START_PYTHON_S:.0f} s"
            return _Refusal(why if self._began.done() else "waits there behind other Pythons that hang", math.inf)

    def _run(self) -> Python | _Refusal:
        self._began.set_result(began := time.monotonic())
        try:
            why = _describe(self.python)
        except (OSError, ValueError, LookupError, subprocess.TimeoutExpired) as error:
            why = f"does not start there ({error})"
        return _Refusal(why, began + RETRY_TIMES * (time.monotonic() - began)) if why else self.python


class Pythons:
    def __init__(self) -> None:
        self.own = Python(sys.executable, {}, sys.path, core_versions(), processor(), prefixes())
        self._own_libraries = _own_library_folders()
        self._chosen: dict[str, Python] = {}
        self._imitating: dict[str, Python] = {}
        """They are never dropped, since the node's own would then serve a job with other bits."""
        self._trials: dict[tuple[str, ...], _Trial] = {}
        self._lock, self._triers = threading.Lock(), Threads(MOST_TRIALS_AT_ONCE, "treefold-python")

    def __getitem__(self, key: str) -> Python:
        return self._imitating.get(key) or self._chosen.get(key, self.own)

    def imitate(self, question: AskToImitate, machine: Machine, own_dispatch: dict[str, str]) -> Imitation:
        """It may take long, so not on the loop."""
        usual, used = self[question.python], question.libraries
        try:
            settings = libraries_settings(machine, question.machine, used)
            settings |= numpys_settings(usual.processor, question.processor)
        except CannotImitate as why:
            return Imitation(question.kind, why_not=str(why))
        changes = usual.changes | settings
        key = hashlib.sha256(repr((usual.executable, sorted(changes.items()))).encode()).hexdigest()[:16]
        if isinstance(found := self._tried(key, usual.executable, changes), _Refusal):
            return Imitation(question.kind, why_not=f"under their settings its Python {found.why}")
        if (kind := for_a_job(found.processor, own_dispatch | dispatch(question.machine), used)) != question.kind:
            return Imitation(question.kind, why_not=f"under their settings it is {kind}")
        key += KEEPS_OTHER_NANS * found.keeps_other_nans
        self._imitating[key] = found
        return Imitation(question.kind, key)

    def answer(self, question: AskVersions) -> Versions:
        python, where = self.choose(question.python)
        versions = python.versions(question.folders, question.owners)
        news = None if checksum_of(versions) == question.known else versions
        return Versions(news, where, python.processor, question.asked_at)

    def choose(self, callers: Interpreter | None) -> tuple[Python, WorkersPython]:
        """With what the caller is told of it. It may take long, so not on the loop."""
        if callers is None:
            return self.own, WorkersPython(os.fsencode(self.own.executable), is_shared=True)
        own_fits = are_same_builds(callers.builds, self.own.builds)
        found = self.own if own_fits and callers.installation == installation() else self._look_for(callers)
        if isinstance(found, Python) and own_fits and not are_same_builds(callers.builds, found.builds):
            found = _Refusal("has other builds there")
        python, why = (found, "") if isinstance(found, Python) else (self.own, found.why)
        unfit = _unsafe_libraries(callers)
        if python is self.own and own_fits:
            if isinstance(found := self._own_with_the_libraries_of(callers), Python):
                python = found
            else:
                unfit = f"with this process's ${_LIBRARY_PATH}, {sys.executable} {found.why}. Shorten that path"
        with self._lock:
            if own_fits or not why:  # A job that is under way must never get workers of another version of Python.
                self._chosen[callers.key] = self._chosen.get(callers.key, python) if unfit else python
        return python, WorkersPython(os.fsencode(python.executable), why, unfit=unfit)

    def _own_with_the_libraries_of(self, callers: Interpreter) -> Python | _Refusal:
        first = _folders_of(callers, _LIBRARY_PATH)
        if first == self._own_libraries[: len(first)] == _own_library_folders()[: len(first)]:
            return self.own
        return self._tried(callers.key, sys.executable, _library_path_for(callers))

    def _look_for(self, callers: Interpreter) -> Python | _Refusal:
        executable = os.fsdecode(callers.executable)
        try:
            os.stat(executable)
        except PermissionError:
            return _Refusal(f"is closed to the node's account, {account_name(os.geteuid())}")
        except (OSError, ValueError):
            return _Refusal("is missing there")
        accounts = Accounts(callers.owners)
        if stranger := accounts.stranger_at(executable):
            return _Refusal(f"belongs to another account there, {stranger}")
        for folder in map(os.fsdecode, callers.parts):
            if stranger := accounts.stranger_at(folder):
                return _Refusal(f"imports from {folder}, which belongs to another account there, {stranger}")
        return self._tried(callers.key, executable, _changes_for(callers))

    def _tried(self, caller: str, executable: str, changes: dict[str, str | None]) -> Python | _Refusal:
        found = (trial := self._trial(caller, Python(executable, changes))).outcome()
        if found.is_outdated() if isinstance(found, Python) else time.monotonic() > found.until:
            found = self._trial(caller, Python(executable, changes), outdated=trial).outcome()
        return found

    def _trial(self, caller: str, python: Python, outdated: object = None) -> _Trial:
        with self._lock:
            trial = self._trials.pop(key := (caller, python.executable, *python.changes), None)
            if trial is None or trial is outdated or trial.python.changes != python.changes:
                trial = _Trial(python, self._triers)
            self._trials[key] = trial
            if len(self._trials) > MOST_KNOWN:
                del self._trials[oldest := next(iter(self._trials))]
                self._chosen.pop(oldest[0], None)
        return trial


def _own_library_folders() -> list[str]:
    return [*filter(os.path.isdir, library_path())]


def _danger_at(callers: Interpreter, variable: str, folder: str) -> str:
    return "" if is_on_own_path(variable, folder) else Accounts(callers.owners).danger_at(folder)


def _folders_of(callers: Interpreter, variable: str) -> list[str]:
    """As they are now. The loader of a process never looks again at an absolute one that it has once failed to enter.

    So one that is closed to the node's account is made relative. A worker's tracer then sees what it is refused there.
    """
    found = []
    for folder in map(os.fsdecode, callers.folders[variable]):
        with contextlib.suppress(OSError, ValueError):
            try:
                if not _danger_at(callers, variable, folder) and os.stat(f"{folder}/."):
                    found.append(folder)
            except PermissionError:
                found += [_UP_TO_THE_ROOT + folder] * (variable == _LIBRARY_PATH)
    return found


def _unsafe_libraries(callers: Interpreter) -> str:
    """Without such a folder, a later one might give another build."""
    for folder in filter(os.path.isdir, map(os.fsdecode, callers.with_libraries)):
        if danger := _danger_at(callers, _LIBRARY_PATH, folder):
            return (
                f"${_LIBRARY_PATH} leads to {folder!r}, which {danger}. Take it off that path, or let only your "
                "account, the node's or root own it and write to it"
            )
    return ""


def _library_path_for(callers: Interpreter) -> dict[str, str | None]:
    first, nodes = _folders_of(callers, _LIBRARY_PATH), filter(None, [os.environ.get(_LIBRARY_PATH)])
    return {_LIBRARY_PATH: ":".join([*first, *nodes])} if first else {}


def _changes_for(callers: Interpreter) -> dict[str, str | None]:
    changes: dict[str, str | None] = dict.fromkeys(_OF_AN_INSTALLATION)
    changes |= {name: ":".join(_folders_of(callers, name)) for name in changes.keys() & callers.folders.keys()}
    changes["PATH"] = ":".join([os.path.dirname(os.fsdecode(callers.executable)), *os.get_exec_path()])
    changes |= _library_path_for(callers)
    return changes if changes["PYTHONUSERBASE"] else changes | {"PYTHONNOUSERSITE": "1"}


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
    python.prefixes, python.nbytes = facts["prefixes"], max(charged_bytes(facts["status"].encode()), 1)
    python.keeps_other_nans = facts["nans"] != nans_fingerprint()
    return ""
