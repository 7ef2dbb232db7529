"""`imap` has no `op`. Each value travels in a list, and a run's lists are joined."""

from collections.abc import Callable
from typing import Any


def in_a_list(function: Callable[..., Any], *arguments: Any) -> list[Any]:
    return [function(*arguments)]
