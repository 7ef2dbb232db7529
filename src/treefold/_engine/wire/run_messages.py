"""What nodes are told of submitted runs. They know nothing of stores, and start a program for whatever needs one."""

from typing import Any, Literal

import msgspec
from msgspec import Struct

from treefold._engine.core.messages import Message

RunState = Literal["waiting", "running", "finished", "failed", "cancelled", "stopped"]
RUN_ID = r"run-[0-9a-f]{12}"


class RunRow(Struct, array_like=True):
    """A run as `treefold status` shows it."""

    id: str
    name: bytes
    owner: str
    submitted_at: float
    state: RunState = "waiting"
    attempt: int = 0
    host: str = ""
    saved_bytes: int = 0
    exit_status: int | None = None
    """None until it has ended."""
    reason: str = ""
    """Why it has ended, or what it waits for."""

    def facts(self) -> dict[str, Any]:
        return msgspec.structs.asdict(self) | {"name": self.name.decode(errors="replace")}


class Ticket(Struct, array_like=True):
    """All that a node needs to start treefold's programs for a run. The store has none of it, since it has secrets."""

    run: str
    store: bytes
    digest: str
    """Of the run's record, so that whoever can write to the store cannot choose what runs."""
    python: bytes
    folder: bytes
    variables: dict[bytes, bytes]
    search_path: list[bytes]
    uid: int
    owners: list[str]
    """Of those paths, on the caller's machine."""


class RunNews(Message):
    row: RunRow
    patience_s: float
    """If no further news comes for so long, the node sees whether the run needs another driver."""
    nodes: int
    """How many the sender knows."""
    ticket: Ticket | None = None


class AskRun(Message):
    """Answered by `RunSaid`. With a ticket, a node that can answer keeps that for good."""

    serial: int
    run: str
    question: bytes
    new: tuple[Ticket, RunRow] | None = None


class RunSaid(Message):
    serial: int
    answer: bytes = b""
    error: str = ""
    ended: tuple[bytes, RunRow] | None = None
    """In place of an answer, with the URL of a bucket for which the node has no credentials any more."""


class Driving(Message):
    """The first word of a submitted script on each connection."""

    run: str
    attempt: int


class Outrun(Message):
    """The driver's run has ended, or has a later attempt."""


class Errand(Struct, array_like=True):
    """From a node to the program that it has started for a run."""

    ticket: Ticket
    question: bytes = b""
    key: str = ""
    address: str = ""
    heard_attempt: int = 0
    heard_nodes: int = 0
    """These two are from the last news."""
