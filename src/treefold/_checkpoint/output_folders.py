"""A script may list the folders of a resumed call's outputs, and must not find later rounds' files there.

So their names are noted in the call's entry as the script's next call begins. What is there by then is that round's.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from treefold._checkpoint.files import Content
from treefold._checkpoint.folder import LISTINGS, Entry
from treefold._libraries.cache_folders import own_cache_starts


def folders_of(outputs: Iterable[str]) -> set[str]:
    """Libraries' caches are no round's."""
    folders, caches = {*map(os.path.dirname, outputs)}, own_cache_starts(os.environ.get("TMPDIR") or "/tmp")
    return {each for each in folders if not f"{each}/".startswith(caches) and "/__pycache__/" not in f"{each}/"}


def note_names(entry: Path, folders: set[str]) -> None:
    """The first run's note stays."""
    with contextlib.suppress(OSError):
        if not os.path.lexists(entry / LISTINGS):
            Entry(entry).write(LISTINGS, Content([[each, [*_names_in(each)]] for each in folders]))


def new_paths(entry: Entry) -> list[str]:
    return sorted(os.path.join(folder, it) for folder, names in entry.listings() for it in _names_in(folder) - {*names})


def _names_in(folder: str) -> set[str]:
    with contextlib.suppress(OSError):
        return {*os.listdir(folder)} - {"__pycache__"}
    return set()
