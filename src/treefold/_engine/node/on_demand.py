"""A node that `treefold up --adapt` has asked Slurm for. Without its head, it has to leave by itself."""

import os
import time
from typing import Any


class OnDemand:
    def __init__(self, idle_s: float) -> None:
        self._idle_s = idle_s
        self._used_at = self._had_head_at = time.monotonic()

    def note_use(self) -> None:
        self._used_at = time.monotonic()

    def should_leave(self, *, has_head: bool) -> bool:
        if has_head:
            self._had_head_at = time.monotonic()
        return time.monotonic() >= max(self._used_at, self._had_head_at) + self._idle_s

    def facts(self) -> dict[str, Any]:
        return {"batch_job": os.environ["SLURM_JOB_ID"], "idle_s": time.monotonic() - self._used_at}
