"""`treefold logs`, `wait`, `cancel` and `status --run`. They read the run's store, or else have a node do so."""

import contextlib
import functools
import json
import os
import sys
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

import msgspec

from treefold._engine.core.timings import NO_NODES_S, RETRY_S
from treefold._engine.wire.run_messages import RunRow
from treefold._errors import JobError
from treefold._report.runs import in_words
from treefold._report.status import as_text, runs_table
from treefold._runs.clerk import Answer, Question, answer
from treefold._runs.finding import find
from treefold._runs.herald import Herald
from treefold._runs.record import Record, who

if TYPE_CHECKING:
    from treefold import Cluster

Ask = Callable[[Question], Answer]


@contextlib.contextmanager
def asking(run: str, store: str | None, connect: Callable[[], "Cluster"]) -> Iterator[Ask]:
    if record := find(run, store):
        yield functools.partial(_ask_the_store, record, connect)
        return
    try:
        cluster = connect()
    except ValueError as error:
        raise ValueError(f"this machine knows no run {run}. Give its --store, or {error}") from None
    with cluster:
        yield _ThroughNodes(Herald(cluster), run).ask


def _ask_the_store(record: Record, connect: Callable[[], "Cluster"], question: Question) -> Answer:
    if (said := answer(record, question)).is_undriven and question.kind == "cancel":
        # The nodes may never read that, as when the submission's credentials have expired.
        with contextlib.suppress(JobError, ValueError), connect() as cluster:
            (herald := Herald(cluster)).tell(said.row)
            herald.overview()  # An answer shows that a node has heard.
    return said


class _ThroughNodes:
    def __init__(self, herald: Herald, run: str) -> None:
        self._herald, self._run, self._helpful = herald, run, ""

    def ask(self, question: Question) -> Answer:
        """Once a node has answered, it waits for them to restart."""
        deadline = time.monotonic() + NO_NODES_S * bool(self._helpful)
        while True:
            errors: dict[str, str] = {}
            for link in sorted(self._herald.nodes(), key=lambda link: link.facts.address != self._helpful):
                said = self._herald.ask(link, self._run, msgspec.msgpack.encode(question))
                if said.ended:
                    return self._ask_its_bucket(*said.ended, question)
                if not said.error:
                    self._helpful = link.facts.address
                    return msgspec.msgpack.decode(said.answer, type=Answer)
                errors.setdefault(said.error, link.facts.address)
            if time.monotonic() > deadline:
                causes = "; ".join(as_text(f"{address}: {error}") for error, address in errors.items())
                raise ValueError(f"no node can tell of {self._run}. {causes}")
            time.sleep(RETRY_S)

    def _ask_its_bucket(self, place: bytes, row: RunRow, question: Question) -> Answer:
        if question.kind not in ("logs", "follow"):
            return Answer(row, is_closed=True, had_ended=True)
        try:
            return answer(Record(os.fsdecode(place), self._run), question)
        except OSError as error:
            raise OSError(
                f"{self._run} has ended, so no node has the credentials for {as_text(os.fsdecode(place))} any more. "
                f"Set your own to read its logs: {error}"
            ) from None


def logs(ask: Ask, *, follow: bool) -> int:
    question = Question("follow" if follow else "logs")
    while (said := ask(question)).text or (follow and not said.is_closed):
        sys.stdout.buffer.write(said.text)
        sys.stdout.buffer.flush()
        question.position = said.position
    _say_why(said)
    return 0


def wait(ask: Ask) -> int:
    reason = ""
    while not (said := ask(Question("wait"))).is_closed:
        if said.row.exit_status is None and reason != (reason := said.row.reason):
            _say_why(said)
    _say_why(said)
    return said.row.exit_status or 0


def cancel(ask: Ask) -> int:
    if (said := ask(Question("cancel", owner=who()))).had_ended or said.row.state != "cancelled":
        raise ValueError(f"{said.row.id} has already ended: {as_text(in_words(said.row.facts()))}")
    print(f"cancelled {said.row.id} of {said.row.owner!r}")
    return 0


def look(ask: Ask, *, as_json: bool) -> str:
    facts = ask(Question("look")).row.facts()
    return json.dumps(facts) if as_json else runs_table([facts])


def _say_why(said: Answer) -> None:
    if said.row.exit_status or said.row.reason:
        print(f"treefold: {said.row.id} {as_text(in_words(said.row.facts()))}", file=sys.stderr)
