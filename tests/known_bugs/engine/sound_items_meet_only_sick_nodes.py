"""All items but one are bad, and that one is tried on three sick nodes of four. --control: none is sick."""

import sys

from simulator.scale import healthy_job
from simulator.scenario import Fault
from tests.core.test_verdicts import play

faults = [] if "--control" in sys.argv else [Fault("crash_always", "start", 0.0, None, (0, 1, 2), 0)]
for sound in range(0, 24, 3):
    bad = {item: "crashes" for item in range(24) if item != sound}
    world, _ = play(healthy_job(4, 1, 24, 0.1, "even"), *faults, on_error=bad, partial_bytes=8)
    assert world.ended["job0"].bad_items == {*bad}
