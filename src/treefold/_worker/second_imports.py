"""Modules that only workers import, and that raise when a later job imports them again, as `set_start_method` does.

The task then needs a new worker.
"""

import contextlib
from collections.abc import Iterator

_imported: set[str] = set()
refused: set[str] = set()


@contextlib.contextmanager
def noting(module: str) -> Iterator[None]:
    try:
        yield
    except Exception:
        if module in _imported:
            refused.add(module)
        raise
    _imported.add(module)
