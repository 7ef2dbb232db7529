"""In a tracer: which of a task's outputs lead to its node's temporary files, so that those are no litter."""

import contextlib
import os
from collections.abc import Iterator

from treefold._evidence.states import A_LINK, ADDED, LEADS_TO, LEFT, UPDATED, Addition, Event, is_of_a_file
from treefold._system.file_stamps import opened

_BLOCK_BYTES, _MOST_BYTES = 1 << 20, 64 << 20
"""A larger file is bulk data, which every task may fill a part of."""


def leading_to(folder: str, events: list[Event]) -> Iterator[Event]:
    """`folder` is the last part of a path. A file that is open for updating is not read: see `made_files`."""
    updated = {each.name for each in events if each.state == UPDATED}
    for how, real, state, _ in events:
        with contextlib.suppress(OSError):
            if how == LEFT and state.startswith(A_LINK):
                is_found = f"/{folder}/" in os.path.realpath(real)
            elif how == ADDED or (how == LEFT and is_of_a_file(state) and real not in updated):
                is_found = _has(real, Addition.parse(state).start if how == ADDED else 0, folder)
            else:
                continue
            if is_found:
                yield Event(LEADS_TO, real, folder)


def _has(real: str, start: int, text: str) -> bool:
    forms = os.fsencode(text), text.encode("utf-32-le", "replace")  # numpy's arrays of text have the second.
    with opened(os.fsencode(real)) as file:
        stop = os.fstat(file).st_size
        starts = range(start, stop, _BLOCK_BYTES) if stop - start <= _MOST_BYTES else (start, stop - _BLOCK_BYTES)
        blocks = (os.pread(file, _BLOCK_BYTES + len(forms[1]), at) for at in starts)
        return any(form in block for block in blocks for form in forms)
