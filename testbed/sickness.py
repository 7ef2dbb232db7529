"""Ways in which a node is sick but not dead. `SICKNESSES[name](nodes, host)` begins one, and returns what ends it.

Those of `IN_FN` strike only jobs whose `fn` calls `fail_if_sick(nodes.logs)`. Nothing here imports treefold.
"""

from __future__ import annotations

import errno
import functools
import os
import signal
import socket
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


def fail_if_sick(folder: str | Path) -> None:
    """In `fn`: do what this host's sickness does to every item."""
    try:
        sickness = os.readlink(Path(folder, f"{socket.gethostname()} is sick"))
    except FileNotFoundError:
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


def _in_fn(sickness: str, nodes: BedCluster, host: int) -> Undo:
    mark = nodes.logs / f"{nodes.bed.hostname(host)} is sick"
    mark.symlink_to(sickness)  # unlike a file, it appears together with its text
    return mark.unlink


def _flap(nodes: BedCluster, host: int, cut_s: float = CUT_S, joined_s: float = JOINED_S) -> Undo:
    return repeat(lambda: nodes.bed.isolate(host), cut_s, joined_s)


def _keep_restarting(nodes: BedCluster, host: int, life_s: float = LIFE_S) -> Undo:
    def kill() -> Undo:
        nodes.bed.kill(host)
        return lambda: nodes.start_node(host)

    return repeat(kill, 0, life_s)


SICKNESSES: dict[str, Callable[..., Undo]] = {
    **{name: functools.partial(_in_fn, name) for name in IN_FN},
    "gray-out": lambda nodes, host: nodes.bed.black_hole(host, None),
    "gray-in": lambda nodes, host: nodes.bed.black_hole(None, host),
    "flapping": _flap,
    "restarting": _keep_restarting,
}
