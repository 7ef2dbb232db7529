"""A node's part in submitted runs. It refuses outdated drivers, and starts a *minder* when a run's news stops.

The minder asks the store whether it may drive, so it does no harm to start one too many.
"""

import asyncio
import contextlib
import logging
import math
import os
import random
import re
import subprocess
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from treefold._engine.core.messages import DriverId
from treefold._engine.core.timings import CLERK_S, MOST_TAKEOVER_S, TAKEOVER_S
from treefold._engine.node.tickets import Kept, Tickets, for_an_ended_run, start
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.run_messages import RUN_ID, AskRun, Driving, Errand, RunNews, RunRow, RunSaid, Ticket
from treefold._system.threads import Threads, unawaited

MOST_ENDED, MOST_CLERKS = 10, 32
_log = logging.getLogger("treefold.node")


@dataclass
class _Run:
    row: RunRow
    ticket: Ticket | None = None
    heard_at: float = -math.inf
    nodes: int = 0
    pause_s: float = TAKEOVER_S
    is_minded: bool = False
    end_its_minder: Callable[[], None] = lambda: None
    timer: asyncio.TimerHandle | None = field(default=None, repr=False)

    @property
    def has_ended(self) -> bool:
        return self.row.exit_status is not None


class Runs:
    def __init__(self, key: str, own_address: Callable[[], str], on_outrun: Callable[[DriverId], None]) -> None:
        self._key, self._own_address, self._on_outrun = key, own_address, on_outrun
        self._loop, self._tickets = asyncio.get_running_loop(), Tickets(key)
        self._runs: dict[str, _Run] = {}
        self._latest: dict[str, float] = {}
        """Each run's highest attempt. It is infinite once the run has ended."""
        self._drivers: dict[DriverId, Driving] = {}
        self._has_recalled = False
        self._writer, self._clerks = Threads(1, "treefold-tickets"), Threads(MOST_CLERKS, "treefold-clerk")

    def start(self) -> None:
        def read_tickets() -> None:
            while True:
                with contextlib.suppress(OSError):
                    return self._post(self._recall, self._tickets.all(), True)
                time.sleep(TAKEOVER_S / 2)

        in_background(read_tickets)

    @property
    def are_minded(self) -> bool:
        return any(run.is_minded for run in self._runs.values())

    @property
    def are_unfinished(self) -> bool | None:
        """None while its unread tickets may have one."""
        found = any(run.ticket and not run.has_ended for run in self._runs.values())
        return found if found or self._has_recalled else None

    def overview(self) -> list[dict[str, Any]]:
        runs = sorted(self._runs.values(), key=lambda run: run.row.submitted_at)
        shown = [run for run in runs if run.has_ended][-MOST_ENDED:] + [run for run in runs if not run.has_ended]
        silent_since = time.monotonic() - TAKEOVER_S / 2
        return [run.row.facts() | {"silent": not run.has_ended and run.heard_at < silent_since} for run in shown]

    # The fence

    def note_driver(self, driver: DriverId, driving: Driving) -> None:
        self._drivers[driver] = driving
        self._raise_the_fence(driving.run, driving.attempt)

    def refuses(self, driver: DriverId) -> bool:
        return bool((driving := self._drivers.get(driver)) and driving.attempt < self._latest[driving.run])

    def _raise_the_fence(self, run: str, attempt: float) -> None:
        if attempt > self._latest.setdefault(run, 0):
            self._latest[run] = attempt
            for driver in [each for each, driving in self._drivers.items() if driving.run == run]:
                if self.refuses(driver):
                    self._on_outrun(driver)

    # Minding

    def hear(self, news: RunNews) -> None:
        if not re.fullmatch(RUN_ID, news.row.id):
            return
        run = self._runs.setdefault(news.row.id, _Run(news.row))
        if news.row is not run.row and (run.has_ended or news.row.attempt < run.row.attempt):
            return
        ticket = news.ticket if news.ticket and news.ticket.uid == os.geteuid() else None
        is_new, run.row, run.ticket = bool(ticket and not run.ticket), news.row, run.ticket or ticket
        run.heard_at, run.nodes, run.pause_s = time.monotonic(), news.nodes, TAKEOVER_S
        self._raise_the_fence(run.row.id, math.inf if run.has_ended else run.row.attempt)
        if is_new or run.has_ended:
            self._keep(run)
        self._mind_after(run, news.patience_s)

    def _keep(self, run: _Run) -> None:
        if run.ticket:
            run.ticket = for_an_ended_run(run.ticket) if run.has_ended else run.ticket
            unawaited(self._writer.submit(self._write, run.ticket, run.row))

    def _write(self, ticket: Ticket, row: RunRow) -> None:
        try:
            self._tickets.keep(ticket, row)
        except OSError as error:
            _log.warning("will not know of %s after a restart: %s", row.id, error)

    def _recall(self, kept: list[Kept], are_all: bool = False) -> None:
        self._has_recalled |= are_all
        for ticket, row in kept:
            run = self._runs.setdefault(row.id, _Run(row))
            if not run.ticket:  # All nodes may have started at once.
                run.ticket = ticket
                if run.has_ended and (row.exit_status is None or ticket != for_an_ended_run(ticket)):
                    self._keep(run)
                self._mind_after(run, TAKEOVER_S * random.SystemRandom().uniform(0.5, 1.5))

    def _mind_after(self, run: _Run, seconds: float) -> None:
        if run.timer:
            run.timer.cancel()
        if run.has_ended:  # One that its store refuses cannot read of a cancel. Any other ends by itself.
            run.timer = self._loop.call_later(TAKEOVER_S, lambda: run.end_its_minder())
        elif run.ticket:
            run.timer = self._loop.call_later(seconds, self._start_a_minder, run)

    def _start_a_minder(self, run: _Run) -> None:
        run.pause_s = min(2 * run.pause_s, MOST_TAKEOVER_S)
        self._mind_after(run, run.pause_s)
        if run.ticket and not run.is_minded:
            errand = Errand(run.ticket, b"", self._key, self._own_address(), run.row.attempt, run.nodes)
            with contextlib.suppress(RuntimeError):  # No thread is left for now.
                in_background(self._mind, run, errand)
                run.is_minded = True

    def _mind(self, run: _Run, errand: Errand) -> None:
        try:
            with start("minder", errand) as minder:
                assert minder.stderr
                run.end_its_minder = minder.kill
                last_words = b"".join(deque(minder.stderr, 1)).decode(errors="replace").strip()
                trouble = last_words if minder.wait() > 0 else ""
        except (OSError, ValueError) as error:
            trouble = str(error)
        self._post(self._has_minded, run, trouble.encode("unicode_escape").decode()[:500])

    def _has_minded(self, run: _Run, trouble: str) -> None:
        run.is_minded = False
        if trouble:
            _log.info("cannot drive %s: %s", run.row.id, trouble)
        if not run.has_ended and (not trouble or time.monotonic() > run.heard_at + TAKEOVER_S / 2):
            run.row.reason = trouble and f"a node cannot drive it: {trouble}"

    # Questions

    def answer(self, ask: AskRun, reply: Callable[[RunSaid], None]) -> None:
        known = (run.ticket, run.row) if (run := self._runs.get(ask.run)) and run.ticket else None
        unawaited(self._clerks.submit(lambda: self._post(reply, self._ask_a_clerk(ask, known))))

    def _ask_a_clerk(self, ask: AskRun, known: Kept | None) -> RunSaid:
        try:
            if not (kept := known or ask.new or self._tickets.find(ask.run)):
                return RunSaid(ask.serial, error="it knows no such run")
            ticket, row = kept
            if row.exit_status is not None and b"://" in ticket.store:
                return RunSaid(ask.serial, ended=(ticket.store, row))
            with start("clerk", Errand(ticket, ask.question)) as clerk:
                try:
                    answer, errors = clerk.communicate(timeout=CLERK_S)
                finally:
                    clerk.kill()
            if clerk.returncode:
                return RunSaid(ask.serial, error=errors.decode(errors="replace").strip().rpartition("\n")[2])
            if ask.new and re.fullmatch(RUN_ID, ask.new[1].id):
                self._tickets.keep(*ask.new)
                self._post(self._recall, [ask.new])
        except (OSError, ValueError, subprocess.TimeoutExpired) as error:
            return RunSaid(ask.serial, error=str(error).encode(errors="replace").decode())
        return RunSaid(ask.serial, answer)

    def _post(self, function: Callable[..., object], *args: object) -> None:
        with contextlib.suppress(RuntimeError):  # The node has stopped.
            self._loop.call_soon_threadsafe(function, *args)
