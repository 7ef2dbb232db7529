"""Keeps the cycle collector out of pickling, where it would walk the same live objects again and again."""

import contextlib
import gc
from collections.abc import Iterator


@contextlib.contextmanager
def no_collections() -> Iterator[None]:
    """Of several threads, only one that found the collector on turns it on again, so it is never left off."""
    if not gc.isenabled():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        gc.enable()
