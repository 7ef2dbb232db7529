"""All that a worker's guards and its loader remember lies in objects that say for how long it holds."""

import enum
from typing import ClassVar


class Lifetime(enum.Enum):
    TASK = enum.auto()
    """One object serves all tasks. Its `__init__` runs again as each begins."""
    LOAD = enum.auto()
    """It belongs to one loaded copy of a job. A worker loads another before it maps an item twice."""
    JOB = enum.auto()
    """A job's executor makes it, and it is in force only during that job's tasks."""
    WORKER = enum.auto()
    """It is made once, so later jobs meet what it holds."""


class State:
    lifetime: ClassVar[Lifetime]
