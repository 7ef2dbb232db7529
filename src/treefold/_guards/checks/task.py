"""A task, as the checks in `checked_job` see it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from treefold._engine.core.tree import Span


@dataclass
class CheckedTask:
    span: Span
    page: memoryview | None = None
    is_a_merge: bool = False
    items: Sequence[Any] = ()
    values: dict[Span, Any] = field(default_factory=dict)
    """Once it has run."""
    suspicions: list[Callable[[], bool]] = field(default_factory=list)
    """Between items: whether a check may have found a change. If so the task can end, and the check then decides."""
