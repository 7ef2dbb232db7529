"""Ends what a dead worker had started, so that it cannot run beside the next attempt at the item.

A worker adopts its own orphans. So they pass to the zygote only when the worker dies, and to the node when that does.
"""

import contextlib
import os
import signal
import time
from collections.abc import Collection
from pathlib import Path

LONGEST_WAIT_S = 1.0


def kill_orphans(spared: Collection[int] = ()) -> set[int]:
    """Kill this process's other children, and then theirs as they pass to it. Returns those that have yet to end."""
    while True:
        orphans = set(map(int, Path(f"/proc/self/task/{os.getpid()}/children").read_text().split())).difference(spared)
        for pid in orphans:
            with contextlib.suppress(PermissionError):  # it has changed its user
                os.kill(pid, signal.SIGKILL)
        if not [pid for pid in orphans if os.waitpid(pid, os.WNOHANG)[0]]:
            return orphans


def end_all_children() -> None:
    deadline = time.monotonic() + LONGEST_WAIT_S
    while kill_orphans() and time.monotonic() < deadline:
        time.sleep(0.001)
