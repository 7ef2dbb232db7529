"""Keeps a busy machine from changing which nodes a test's driver suspects. See journal/steady-repair-tests.md."""

import contextlib
import math
import os
import time
from pathlib import Path
from threading import get_native_id
from unittest import mock

from treefold._engine.core.job.health import Health
from treefold._engine.core.timings import LAPSE_S, MOST_PATIENCE_S


def threads_of(pid):
    """Their folders in /proc, but for the calling thread's."""
    with contextlib.suppress(OSError):  # It has ended.
        return [Path(f"/proc/{pid}/task/{it}") for it in os.listdir(f"/proc/{pid}/task") if int(it) != get_native_id()]
    return []


def _read(path):
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""


def wants_the_processor(pid):
    """A thread of it runs, or would if the machine let it."""
    return any(_read(thread / "stat").rpartition(") ")[2][:1] not in "SZX" for thread in threads_of(pid))


def family(pid):
    """It, and the processes below it."""
    yield pid
    for thread in threads_of(pid):
        for child in _read(thread / "children").split():
            yield from family(child)


def _excusing(rule):
    """`rule(member, usual_s)` replaces each of the driver's excuses for a silence."""

    def by_the_rule(real):
        return lambda health, member: rule(member, real(health, member))

    return mock.patch.multiple(Health, _excused_s=by_the_rule(Health._excused_s), _mute_s=by_the_rule(Health._mute_s))


def excuse_stalls(stage):
    """The driver waits for a node that the machine holds up, unless the trace has it as "struck".

    A node whose loop is blocked sleeps, and is suspected as ever.
    """
    nodes = {stage.cluster.address(host): (host, stage.cluster.processes[host].pid) for host in stage.hosts}
    trace, awake_at = stage.trace, {}

    def excused_s(member, usual_s):
        host, pid = nodes[member.address]
        if time.monotonic() - member.quiet_since < LAPSE_S:  # The question is about its transfers.
            return usual_s
        if wants_the_processor(pid):
            awake_at[host] = time.monotonic()
        is_stalled = time.monotonic() < awake_at.get(host, 0) + LAPSE_S  # Its next report has to arrive.
        return math.inf if is_stalled and (host,) not in trace.read("struck") else usual_s

    stage.cluster.driver.run(lambda: _excusing(excused_s).start())


def suspecting_no_node():
    """For a driver in this process, until the test is ready for its fault."""
    return _excusing(lambda *_: MOST_PATIENCE_S)


def let_no_lag_excuse(nodes, host):
    """Event loops that run 25 ms late rightly excuse gaps as short as a flapping node's. They still do the others'."""
    address = nodes.address(host)
    nodes.driver.run(lambda: _excusing(lambda member, usual_s: 0.0 if member.address == address else usual_s).start())
