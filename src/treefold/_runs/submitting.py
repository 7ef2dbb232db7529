"""`treefold submit`."""

import contextlib
import os
import secrets
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from treefold._driver.cluster import Cluster
from treefold._engine.wire.run_messages import Ticket
from treefold._launch.commands import say
from treefold._runs import slurm
from treefold._runs.clerk import Question
from treefold._runs.finding import default_store, note_store
from treefold._runs.herald import Herald
from treefold._runs.record import Record, Submission, who
from treefold._stores.places.opening import open_store
from treefold._system.accounts import owners_of
from treefold._system.machine import THREAD_VARIABLES, is_the_nodes_own

MOST_ASKED = 8
_MIN_NODES = "TREEFOLD_MIN_NODES"


def submit(argv: Sequence[str], store: str | None, sbatch: list[str] | None, connect: Callable[[], Cluster]) -> str:
    """Gives the run's id, once that cannot be forgotten."""
    submission, place = _submission(argv), str(open_store(store or default_store()))
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(connect()) if sbatch is None else None
        record = Record.create(place, submission)
        try:
            note_store(record)
            if cluster:
                _hand_to_a_node(record, cluster)
            else:
                say(f"Slurm's job is {slurm.enqueue(record, sbatch or [], _pinned())}")
        except BaseException:
            record.cancel("as its submission failed")  # A node may have it, and not have said so.
            raise
    return record.id


def _submission(argv: Sequence[str]) -> Submission:
    if not argv:
        raise ValueError("name the script to run: write treefold submit [options] script.py [arguments]")
    if not (path := Path(argv[0]).absolute()).is_file():
        raise FileNotFoundError(f"there is no script {argv[0]!r}")
    try:
        compile(text := path.read_bytes(), path, "exec", dont_inherit=True)
    except SyntaxError as error:
        raise ValueError(f"{argv[0]} is no Python script: {error}") from None
    os.umask(umask := os.umask(0o077))
    return Submission([*map(os.fsencode, argv)], bytes(path), text, os.getcwdb(), umask, who(), time.time())


def _pinned() -> dict[str, str]:
    """The order of a set and the threads of a dot product must not depend on the attempt, or on its machine."""
    count, seed = os.environ.get("OMP_NUM_THREADS", "1").partition(",")[0], os.environ.get("PYTHONHASHSEED", "")
    threads = {name: os.environ.get(name, count) for name in THREAD_VARIABLES}
    return threads | {"PYTHONHASHSEED": seed if seed.isdecimal() else str(secrets.randbits(32))}


def _ticket(record: Record) -> Ticket:
    variables = {name: it for name, it in os.environ.items() if name == _MIN_NODES or not is_the_nodes_own(name)}
    variables |= _pinned()
    search_path = [os.path.dirname(os.path.realpath(os.fsdecode(record.submission.path))), *sys.path]
    listed = (each for value in variables.values() for each in value.split(":") if each.startswith("/"))
    return Ticket(
        record.id,
        os.fsencode(record.place),
        record.digest,
        os.fsencode(sys.executable),
        record.submission.folder,
        {os.fsencode(name): os.fsencode(value) for name, value in variables.items()},
        [os.fsencode(each) for each in search_path if os.path.exists(each)],
        os.geteuid(),
        owners_of(sys.executable, os.getcwd(), record.place, *search_path, *listed),
    )


def _hand_to_a_node(record: Record, cluster: Cluster) -> None:
    ticket, row, refusals = _ticket(record), record.row(), []
    herald = Herald(cluster, ticket)
    for link in sorted(herald.nodes(), key=lambda link: link.facts.workers > 0)[:MOST_ASKED]:
        said = herald.ask(link, record.id, msgspec.msgpack.encode(Question("start")), (ticket, row))
        if not said.error:
            herald.tell(row, link.facts.processor, first=link)
            herald.overview()  # An answer shows that a node has heard.
            return
        refusals.append(f"\n  {link.facts.address}: {said.error}")
    raise ValueError(f"no node can run the script:{''.join(refusals)}")
