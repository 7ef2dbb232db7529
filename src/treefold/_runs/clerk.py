"""Answers questions about a run from its store. As a program, it does so for a caller that reaches only a node."""

import os
import sys
import time
from typing import Literal

import msgspec
from msgspec import Struct

from treefold._engine.core.timings import TAKEOVER_S
from treefold._engine.wire.run_messages import Errand, RunRow
from treefold._runs import slurm
from treefold._runs.driving import wind_up
from treefold._runs.record import Position, Record

_POLL_S, _MOST_WAIT_S = 0.2, 2 * TAKEOVER_S


class Question(Struct):
    kind: Literal["start", "look", "logs", "follow", "wait", "cancel"]
    position: Position = (1, 0)
    owner: str = ""


class Answer(Struct):
    row: RunRow
    text: bytes = b""
    position: Position = (1, 0)
    is_closed: bool = False
    """Whether it has ended, and its logs are whole."""
    had_ended: bool = False
    """Before this question."""
    is_undriven: bool = False
    """Whether it has ended with no driver, so that nobody has told the nodes."""


def answer(record: Record, question: Question) -> Answer:
    """One that waits gives up after a few seconds, and is then asked again. Only a cancel changes the run."""
    kind, began = question.kind, time.monotonic()
    if kind == "start" and not os.path.isdir(folder := record.submission.folder):
        raise FileNotFoundError(f"it has no folder {os.fsdecode(folder)}")
    had_ended = record.row().exit_status is not None
    if kind == "cancel":
        record.cancel(f"by {question.owner}")
        slurm.cancel_its_job(record, only_pending=True)
    is_forgotten = kind != "cancel" and not had_ended and slurm.has_forgotten(record)
    ended_at = None
    while True:
        is_closed, text, position = record.is_closed, b"", question.position
        row = record.row(with_space=kind == "look")
        if row.exit_status is not None:
            ended_at = ended_at or time.monotonic()
        elif is_forgotten:
            row.state, row.exit_status, row.reason = "stopped", 1, "Slurm has ended its job, and has not requeued it"
        else:
            row.reason = record.why_it_waits(row.attempt)
        is_late = ended_at is not None and (not row.attempt or time.monotonic() > ended_at + TAKEOVER_S)
        if (is_undriven := not is_closed and (is_forgotten or is_late)) and kind == "cancel":
            slurm.cancel_its_job(record, only_pending=False)
            wind_up(record, row)
        if kind in ("logs", "follow"):
            text, position = record.read_log(position, row.attempt)
        is_closed |= is_undriven
        if is_closed or text or kind in ("start", "look", "logs") or time.monotonic() > began + _MOST_WAIT_S:
            return Answer(row, text, position, is_closed, had_ended, is_undriven)
        time.sleep(_POLL_S)


def main() -> None:
    errand = msgspec.json.decode(sys.stdin.buffer.readline(), type=Errand)
    ticket = errand.ticket
    try:
        record = Record(os.fsdecode(ticket.store), ticket.run, ticket.digest)
    except FileNotFoundError:
        sys.exit(f"it does not find the run in {os.fsdecode(ticket.store)}, so it may not share that store")
    said = answer(record, msgspec.msgpack.decode(errand.question, type=Question))
    sys.stdout.buffer.write(msgspec.msgpack.encode(said))


if __name__ == "__main__":
    main()
