"""`treefold.read_checkpoint`."""

import datetime
import functools
import os
import warnings
from dataclasses import dataclass
from typing import Any

from treefold._engine.core import ranges
from treefold._report.preview import Preview
from treefold._shipping.call.parts import fewest_spans
from treefold._stores.checkpoint.durable import loaded_class
from treefold._stores.checkpoint.entry import Entry, Index
from treefold._stores.checkpoint.files import Damaged, Foreign
from treefold._stores.checkpoint.folder import CheckpointFolder
from treefold._stores.checkpoint.previews import add_up
from treefold._values.collect import with_lists
from treefold._values.window import densify


@dataclass(frozen=True)
class Checkpoint(Preview):
    value: Any
    """What the job would give for only these `items`, without `initial`."""
    items: range
    """The first of the `ranges`, or a part of it."""
    saved_at: datetime.datetime


def read_checkpoint(folder: str | os.PathLike[str]) -> Checkpoint:
    """The sum so far of the job that saved last to `folder`, which may be a URL. Any process may call this.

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
    preview, spans = _preview(entry, index, damage) or (value, [part.span])
    saved_at = datetime.datetime.fromtimestamp(index.saved_at).astimezone()
    bad_items = {item: error for item, error in index.bad_items if ranges.contains(spans, (item, item + 1))}
    shown = densify(with_lists(value))
    preview = shown if preview is value else densify(with_lists(preview))
    return Checkpoint(preview, [range(*span) for span in spans], index.count, bad_items, shown, items, saved_at)


def _preview(entry: Entry, index: Index, damage: list[Damaged]) -> tuple[Any, ranges.Ranges] | None:
    """None if it would be one of the save's values, or cannot be had."""
    parts = {part.span: part for part in (*index.parts, index.total) if part}
    spans = fewest_spans([part.span for part in index.parts], [index.total.span] if index.total else [])
    load = functools.partial(entry.value, find_class=loaded_class, stand_ins=True)
    try:
        if index.preview:
            return load(index.preview), ranges.union(spans)
        if index.sum and spans != [(index.total or index.parts[0]).span]:
            return add_up(index.sum, (load(parts[span]) for span in spans)), ranges.union(spans)
    except Damaged as error:
        damage.append(error)
    except (LookupError, TypeError, ValueError):  # A later release's sum, or stand-ins that have no `+`.
        pass
    return None
