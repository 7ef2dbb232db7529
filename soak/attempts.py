"""What a worker does around each item: it spills, takes its time, suffers its host's sickness, and records all that."""

import contextlib
import errno
import os
import pickle
import socket
import tempfile
import time
from pathlib import Path

from soak.record import Recorder
from soak.work import item_s
from testbed.sickness import fail_if_sick, own_mark

PULSE_S = 0.05
MOST_RECORDED_ITEMS = 5000
LONGEST_HOLD_S = 160.0  # longer than `no_hang` allows a call
LOST_MOUNT = "lost-mount"
"""One item in five fails on a host with this mark."""


def first_host(folder, seed):
    """A link to the name of the host on which a job's bad item first began. Its driver removes it after the call."""
    return Path(folder, f"first host of {seed}")


def _holds_its_core(folder, spec, host):
    with contextlib.suppress(FileNotFoundError):
        return folder and "beside" in spec and os.readlink(first_host(folder, spec["beside"])) == host


def attempt(folder, spec, fn, item):
    """A killed attempt records no end, so a long one keeps saying that it is alive. No `folder`: no record."""
    index, host = item[0] if isinstance(item, tuple) else item, socket.gethostname()
    name = [spec["seed"], index, host, os.getpid(), time.time()]
    is_recorded = folder and (spec["count"] <= MOST_RECORDED_ITEMS or index % 16 == 15 or index == spec["straggler"])

    def pulse(state):
        if is_recorded:
            Recorder(Path(folder, f"attempts-{host}.jsonl"))("attempt", name=name, state=state)
        if folder and state != "ended":
            fail_if_sick()
            if index % 5 == 4 and own_mark() == LOST_MOUNT:
                raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))

    try:
        pulse("began")
        if folder and spec.get("has_neighbour") and index == spec["bad_item"]:
            with contextlib.suppress(FileExistsError):
                first_host(folder, spec["seed"]).symlink_to(host)
        held_until = time.monotonic() + LONGEST_HOLD_S
        while _holds_its_core(folder, spec, host) and time.monotonic() < held_until:
            time.sleep(PULSE_S)
            pulse("alive")
        with tempfile.TemporaryDirectory() as scratch:
            spill = Path(scratch, f"shot{index}.bin")
            spill.write_bytes(pickle.dumps(item))
            done_at = time.monotonic() + item_s(spec, index)
            while done_at - time.monotonic() > PULSE_S:
                time.sleep(PULSE_S)
                pulse("alive")
            time.sleep(max(done_at - time.monotonic(), 0))
            return fn(pickle.loads(spill.read_bytes()))
    finally:
        pulse("ended")
