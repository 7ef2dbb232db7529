"""From a run's id to its store."""

import contextlib
import os
import re

from treefold._engine.wire.run_messages import RUN_ID
from treefold._runs.record import Record
from treefold._stores.places.directory import Directory
from treefold._system.environment import state_folder


def default_store() -> str:
    return str(state_folder() / "runs")


def note_store(record: Record) -> None:
    if record.place != default_store():
        Directory(state_folder() / "stores").put(record.id, os.fsencode(record.place))


def find(run: str, store: str | None) -> Record | None:
    """None if only a node may know."""
    if not re.fullmatch(RUN_ID, run):
        raise ValueError(f"{run!r} is not the id of a run, as `treefold submit` prints it")
    place = store or default_store()
    with contextlib.suppress(FileNotFoundError):
        place = store or os.fsdecode(Directory(state_folder() / "stores").get(run))
    with contextlib.suppress(FileNotFoundError):
        return Record(place, run)
    if store:
        raise FileNotFoundError(f"{store} has no run {run}")
    return None
