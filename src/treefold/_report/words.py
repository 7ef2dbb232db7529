"""Numbers and names as they read in a sentence."""

import re
from collections.abc import Sequence

_MOST_NAMED = 3


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def duration(seconds: float) -> str:
    if seconds < 0.9995:
        return f"{seconds * 1000:.3g} ms" if seconds >= 1e-6 else "0 ms"
    if seconds < 119.5:
        return f"{seconds:.3g} s"
    return f"{seconds / 60:.3g} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def first_few(names: Sequence[str]) -> str:
    rest = len(names) - _MOST_NAMED
    return ", ".join(names[:_MOST_NAMED]) + (f" and {rest:,} more" if rest > 0 else "")


def natural_order(name: str) -> list[str]:
    """A sort key that puts host2 before host10."""
    return [part.zfill(10) if part.isdigit() else part for part in re.split(r"(\d+)", name)]
