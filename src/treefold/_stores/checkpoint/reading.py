"""`treefold.read_checkpoint`."""

import datetime
import os
import warnings
from dataclasses import dataclass
from typing import Any

from treefold._stores.checkpoint.durable import loaded_class
from treefold._stores.checkpoint.entry import Entry, Index
from treefold._stores.checkpoint.files import Damaged, Foreign
from treefold._stores.checkpoint.folder import CheckpointFolder
from treefold._values.collect import with_lists
from treefold._values.window import densify


@dataclass(frozen=True)
class Checkpoint:
    value: Any
    """What the job would give for only these items, without `initial`."""
    items: range
    """The indices of the items that it covers. For `accumulate`, each block counts as one."""
    count: int
    """How many items the job has."""
    saved_at: datetime.datetime
    bad_items: dict[int, str]
    """Those of the items whose values `on_error` gave, each with its error."""


def read_checkpoint(folder: str | os.PathLike[str]) -> Checkpoint:
    """The sum so far of the job that saved to `folder` last. Any process may call this while the job runs.

    It raises `FileNotFoundError` if nothing has been saved yet, and never runs code from the folder.
    """
    place, seen = CheckpointFolder(folder), None
    while True:
        damage: list[Damaged] = []
        saves = [(entry, index) for entry in place.entries() for _, index in entry.indexes(damage)]
        if saves:  # Another account's entry never stands in for one's own.
            damage = [each for each in damage if not isinstance(each, Foreign)]
        else:
            damage = []
            saves = [(entry, it) for entry in place.entries() for _, it in entry.indexes(damage, of_anybody=True)]
        saves.sort(key=lambda save: -save[1].saved_at)
        latest_job = [(entry, index) for entry, index in saves if entry is saves[0][0]]
        found = next(filter(None, (_read(entry, index, damage) for entry, index in latest_job)), None)
        # A writer removes what its last two saves do not need, so a file is damaged only if it is so twice running.
        if not damage or [*map(str, damage)] == seen:
            break
        seen = [*map(str, damage)]
    problems = "; ".join(dict.fromkeys(map(str, damage)))
    if found is None:
        raise FileNotFoundError(f"{place.path} has no sum to read" + (f": {problems}" if problems else " yet"))
    if problems:
        warnings.warn(f"{problems}. The latest sound save was read.", stacklevel=2)
    return found


def _read(entry: Entry, index: Index, damage: list[Damaged]) -> Checkpoint | None:
    part = index.total or index.parts[0]  # The first items may be the slowest.
    try:
        value, items = entry.value(part, loaded_class, stand_ins=True), range(*part.span)
    except Damaged as error:
        damage.append(error)
        return None
    saved_at = datetime.datetime.fromtimestamp(index.saved_at).astimezone()
    bad_items = {item: error for item, error in index.bad_items if item in items}
    return Checkpoint(densify(with_lists(value)), items, index.count, saved_at, bad_items)
