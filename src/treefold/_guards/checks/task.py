"""What all checks have in common.

A check is a context manager around one task. It looks before its `yield` and after it, and raises to refuse the task's
values. So it runs inside the task that it vouches for, and no fault can skip it.
"""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from treefold._engine.core.tree import Span

Check = contextlib.AbstractContextManager[None]


@dataclass
class CheckedTask:
    span: Span
    page: memoryview | None = None
    is_a_merge: bool = False
    items: Sequence[Any] = ()
    values: dict[Span, Any] = field(default_factory=dict)
    """Once it has run."""
