"""What a caller does for `treefold run`: it saves each job's report, and its checkpoints before a signal ends it."""

import logging
import os
import queue
import signal
import threading
import time
import weakref
from concurrent.futures import Future, wait
from pathlib import Path
from types import FrameType
from typing import Any

from treefold._driver.job import Reporter
from treefold._driver.session import Session
from treefold._engine.wire.pool import in_background
from treefold._launch.callers import next_call_number
from treefold._stores.checkpoint.script import script
from treefold._system.signal_actions import Action
from treefold._system.under_run import REPORT_FILE, is_under_run
from treefold._system.waiting import Latch

SAVE_S: dict[int, float] = {signal.SIGUSR1: 90.0, signal.SIGUSR2: 90.0, signal.SIGTERM: 25.0}
"""How long each signal waits. Slurm sends SIGKILL 30 s after SIGTERM, and the manual asks for a warning of 120 s."""
POLL_S = 0.1

_sessions: weakref.WeakKeyDictionary[Session, int] = weakref.WeakKeyDictionary()
"""Each with its process, since a fork has none of its threads."""
_saving: set[Future[Any]] = set()
"""The running calls that have a checkpoint."""


def save_before_signals(session: Session, job: Future[Any]) -> None:
    """Only the main thread can set handlers. They stay, and pass a signal straight on if there is nothing to save."""
    if not is_under_run():
        return
    _sessions[session] = os.getpid()
    _saving.add(job)
    job.add_done_callback(_has_ended)
    for number in SAVE_S if threading.current_thread() is threading.main_thread() else ():
        if (previous := signal.getsignal(number)) is not None and not isinstance(previous, _SaveFirst):
            _SaveFirst(number, previous)
    _catch_only_while_saving()


def _has_ended(job: Future[Any]) -> None:
    _saving.discard(job)
    _catch_only_while_saving()


def _catch_only_while_saving() -> None:
    """A handler in Python waits for compiled code to return. Any thread may switch the one in C, which calls it."""
    is_caught = None
    while is_caught != bool(_saving):  # another thread may have begun or ended a call meanwhile
        is_caught = bool(_saving)
        for number in SAVE_S:
            if isinstance(handler := signal.getsignal(number), _SaveFirst):
                handler.catch() if is_caught else handler.stand_aside()


class _SaveFirst:
    """Then the signal does what it would have done."""

    def __init__(self, number: int, previous: Any) -> None:
        self._number, self._previous = number, previous
        self._is_saving = self._is_passing_on = False
        self._scripts: Action | None = Action.of(number)
        """What was in force before the calls began. Python does not know of one that C has set, as `faulthandler`'s."""
        signal.signal(number, self)
        self._interpreters = Action.of(number)

    def catch(self) -> None:
        if (found := Action.of(self._number)).handler != self._interpreters.handler:
            self._scripts = found
            self._interpreters.put()

    def stand_aside(self) -> None:
        scripts, self._scripts = self._scripts, None
        if scripts and Action.of(self._number).handler == self._interpreters.handler:
            scripts.put()

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if self._is_saving:  # the batch system and `treefold run` may each have sent it
            return
        scripts = None if self._is_passing_on else self._scripts
        if not self._is_passing_on:
            self._is_saving = True
            try:
                _save(number)
            finally:
                self._is_saving = False
        if scripts and scripts.handler != self._interpreters.handler:
            self._pass_on(scripts)
        elif callable(self._previous):
            self._previous(number, frame)
        elif self._previous == signal.SIG_DFL:
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

    def _pass_on(self, action: Action) -> None:
        """That may call the interpreter's handler in turn."""
        self._is_passing_on = True
        try:
            action.put()
            signal.raise_signal(self._number)
        finally:
            self._is_passing_on = False
            _catch_only_while_saving()


def _save(number: int) -> None:
    name, deadline = signal.Signals(number).name, time.monotonic() + SAVE_S[number]
    script.was_warned = True
    saves = {
        each: each.save_now() for each, pid in list(_sessions.items()) if pid == os.getpid() and each.saving_runs()
    }
    for session, saved in saves.items():
        # At the time limit Slurm's SIGTERM reaches srun too, which kills the nodes.
        while session.links.by_node and time.monotonic() < deadline and wait([saved], POLL_S).not_done:
            pass
        is_saved = saved.done() and not saved.cancelled() and saved.result()
        outcome = "saved all that it had begun" if is_saved else "could not save the items that were running"
        session.warn(f"on {name}, the job {outcome}")
        session.flush_output()


def next_report_file() -> Path | None:
    """For `--report FILE`. Calls are numbered as they begin, across all the script's processes."""
    if REPORT_FILE not in os.environ:
        return None
    file, number = Path(os.environ[REPORT_FILE]), next_call_number()
    return file.with_stem(f"{file.stem}-{number}") if number > 1 else file


def save_report(reporter: Reporter, file: Path) -> None:
    try:
        reporter.report().save(file)
    except Exception as error:
        _complain(file, error)


class ReportFiles:
    """Saves the reports of submitted jobs."""

    def __init__(self) -> None:
        self._ended: queue.SimpleQueue[tuple[Reporter, Path, Latch] | None] = queue.SimpleQueue()
        self._writer = in_background(self._write) if REPORT_FILE in os.environ else None

    def add(self, reporter: Reporter, file: Path) -> list[Latch]:
        """What is set once it is saved."""
        if not self._writer:
            return []
        saved = Latch()
        reporter.add_done_callback(lambda _: self._ended.put((reporter, file, saved)))
        return [saved]

    def close(self) -> None:
        if self._writer and self._writer is not threading.current_thread():
            self._ended.put(None)
            self._writer.join()

    def _write(self) -> None:
        while ended := self._ended.get():
            save_report(*ended[:2])
            ended[2].set()


def _complain(file: Path, error: Exception) -> None:
    logging.getLogger("treefold").warning("treefold: a job's report was not saved to %s: %s", file, error)
