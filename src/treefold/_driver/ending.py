"""A blocking call's progress while it waits for the workers to close their files."""

import dataclasses
import time

from treefold._driver.run import PROGRESS_S
from treefold._report.model import Progress
from treefold._report.progress import Sink


class Ending:
    """It holds "done" back until `finish`."""

    def __init__(self, sink: Sink | None, called_at: float) -> None:
        self._sink, self._called_at = sink, called_at
        self._done: Progress | None = None

    def show(self, update: Progress) -> None:
        if update.phase == "done":
            self._done = update
        elif self._sink is not None:
            self._sink(update)

    def tick(self) -> None:
        elapsed_s = time.monotonic() - self._called_at
        if self._done and elapsed_s >= self._done.elapsed_s + PROGRESS_S:
            self._done = dataclasses.replace(self._done, elapsed_s=elapsed_s)
            self.show(dataclasses.replace(self._done, phase="reduce", waiting_for="the workers to close their files"))

    def finish(self) -> None:
        if self._done and self._sink is not None:
            self._sink(self._done)
