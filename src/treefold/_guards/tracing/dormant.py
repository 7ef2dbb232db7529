"""A tracer that has yet to load its code. It ends so if its worker's tasks are all short, or shown to write nothing."""

import posix
import select
import time

from treefold._engine.core.position import POSITION_BYTES, TASK, TRACE_FROM

FIRST_LOOK_S = 0.1
"""A job that may write files is traced once it has been in a worker for so long."""
_KEPT_S = 10.0


def is_woken(arrivals: int, position: int) -> bool:
    """Waits until a thread asks for the tracer, or one is due."""
    wanted_at, rest_s, poll = time.monotonic(), 0.0, select.poll()
    poll.register(arrivals, select.POLLIN)
    while not (events := poll.poll(rest_s * 1000)):
        words = memoryview(posix.pread(position, POSITION_BYTES, 0)).cast("q")
        due_s = (words[TRACE_FROM] - time.clock_gettime_ns(time.CLOCK_BOOTTIME)) / 1e9
        if words[TRACE_FROM] and words[TASK] and due_s <= 0:
            return True
        if words[TRACE_FROM]:
            wanted_at = time.monotonic()
        elif time.monotonic() > wanted_at + _KEPT_S:
            return False
        rest_s = due_s if due_s > 0 else FIRST_LOOK_S
    return bool(events[0][1] & select.POLLIN)
