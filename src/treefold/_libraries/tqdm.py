"""tqdm's bars."""

import functools
from typing import Any

TQDM = "tqdm"
_ON_THE_SCREEN = ("fp", "sp", "container", "update")


def reduce_bar(bar: Any) -> Any:
    """A copy has no stream, so it shows nothing, not even when it is freed."""
    fields = {name: each for name, each in vars(bar).items() if name not in _ON_THE_SCREEN}
    return object.__new__, (type(bar),), fields | {"disable": True}, None, None, _fill


def _fill(bar: Any, fields: dict[str, Any]) -> None:
    """A disabled bar would not count. This one does, so that the check of `fn` sees a write."""
    vars(bar).update(fields, update=functools.partial(_count, vars(bar)))


def _count(fields: dict[str, Any], n: float = 1) -> None:
    fields["n"] += n


def essence_of_bar(bar: Any) -> Any:
    """Its times differ in every run."""
    return bar.n, bar.total, bar.iterable, getattr(bar, "desc", "")


def only_redraws_bars(thread: object) -> bool:
    return type(thread).__module__ == f"{TQDM}._monitor"
