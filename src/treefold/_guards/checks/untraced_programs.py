"""Where `ptrace` is forbidden, nothing shows what compiled code or a program reads, so the whole folder counts."""

import contextlib
import os
from collections.abc import Iterator

from treefold._shipping.pack.working_folder import Look

MOST_ENTRIES, MOST_BYTES = 1000, 1 << 30


def all_looks(folder: str, not_ours: list[str]) -> Iterator[tuple[str, Look]]:
    """Hidden folders are libraries' own, as `.git` is."""
    for place, folders, names in os.walk(folder, followlinks=True):
        folders[:] = [each for each in folders if is_shown(each) and os.path.join(place, each) not in not_ours]
        yield place, "list"
        yield from ((os.path.join(place, name), "read") for name in names)


def is_shown(name: str) -> bool:
    return not name.startswith((".", "__pycache__"))


def is_too_much(looks: list[tuple[str, Look]]) -> bool:
    nbytes = 0
    for path, _ in looks:
        with contextlib.suppress(OSError):
            nbytes += os.path.getsize(path)
    return len(looks) > MOST_ENTRIES or nbytes > MOST_BYTES
