"""For a `timeout` that is to pass only once its job has got somewhere, however long a busy machine takes over that."""

import gc
import time

from treefold._driver.call import Call
from treefold._driver.preflight import Preflight
from treefold._driver.run import Run
from treefold._engine.core.job.coordinator import Coordinator

PUT_OFF_S = 10**6
"""The test adds this to its `timeout`."""
_DEADLINES = {Call: "deadline", Preflight: "_deadline", Run: "_deadline", Coordinator: "_deadline"}


def restore_deadlines():
    """Takes that off again, for this process's running jobs. One whose time has passed meanwhile times out at once."""
    for holder in gc.get_objects():
        name = _DEADLINES.get(type(holder))
        if name and (getattr(holder, name, None) or 0) > time.monotonic() + PUT_OFF_S / 2:
            setattr(holder, name, getattr(holder, name) - PUT_OFF_S)


def restoring_at(wait):
    """A function for `progress=`, which does that once the call waits for this."""
    return lambda progress: wait in progress.waiting_for and restore_deadlines()
