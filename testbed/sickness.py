"""Ways in which a node is sick but not dead. `SICKNESSES[name](nodes, host)` begins one, and returns what ends it.

Those of `IN_FN` strike only jobs whose `fn` calls `fail_if_sick()`. Nothing here imports treefold.
"""

from __future__ import annotations

import errno
import functools
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

from testbed.bed import Undo

if TYPE_CHECKING:
    from testbed.cluster import BedCluster

CUT_S, JOINED_S = 1.2, 1.0  # each cut is too short to be taken for a loss
LIFE_S = 2.0  # time to start, to join a job and to begin its items
IN_FN = ("crashing", "raising", "no-memory")


def own_mark() -> str:
    """It is the host's domain name. A file would be an input, so a checkpoint would start afresh when it changed."""
    return Path("/proc/sys/kernel/domainname").read_text().strip()


def fail_if_sick() -> None:
    """In `fn`: do what this host's sickness does to every item."""
    if (sickness := own_mark()) not in IN_FN:
        return
    if sickness == "crashing":
        os.kill(os.getpid(), signal.SIGKILL)
    raise MemoryError if sickness == "no-memory" else OSError(errno.ESTALE, os.strerror(errno.ESTALE))


def repeat(strike: Callable[[], Callable[[], object]], down_s: float, up_s: float) -> Undo:
    """Strike now and again and again, each time calling what `strike` returned after `down_s`."""
    stop, undo = threading.Event(), strike()

    def loop(undo: Callable[[], object]) -> None:
        while True:
            stop.wait(down_s)
            undo()
            if stop.wait(up_s):
                return
            undo = strike()

    looping = ThreadPoolExecutor(1).submit(loop, undo)

    def end() -> None:
        stop.set()
        looping.result()

    return end


def mark(sickness: str, nodes: BedCluster, host: int) -> Undo:
    nodes.bed.set_domain_name(host, sickness)
    return lambda: nodes.bed.set_domain_name(host, "sound")


def _flap(nodes: BedCluster, host: int, cut_s: float = CUT_S, joined_s: float = JOINED_S) -> Undo:
    return repeat(lambda: nodes.bed.isolate(host), cut_s, joined_s)


def _keep_restarting(nodes: BedCluster, host: int, life_s: float = LIFE_S) -> Undo:
    def kill() -> Undo:
        nodes.bed.kill(host)
        return lambda: nodes.start_node(host)

    return repeat(kill, 0, life_s)


SICKNESSES: dict[str, Callable[..., Undo]] = {
    **{name: functools.partial(mark, name) for name in IN_FN},
    "gray-out": lambda nodes, host: nodes.bed.black_hole(host, None),
    "gray-in": lambda nodes, host: nodes.bed.black_hole(None, host),
    "flapping": _flap,
    "restarting": _keep_restarting,
}
