"""The job of a blocking call, which takes its last step afterwards, and may fail there."""

from collections.abc import Callable
from typing import Any

from treefold._driver.job import Job


class AwaitedJob(Job[Any]):
    def __init__(self) -> None:
        super().__init__()
        self.on_return: Callable[[str], None] = lambda _: None
        """It is told the name of what the call has raised, if anything."""
