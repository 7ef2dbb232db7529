"""The first 600 of 700 slow items are bad, and one node of two is paused. --control: the first 100 are."""

import sys

from simulator.scale import healthy_job
from simulator.scenario import Fault
from tests.core.test_verdicts import play

bad = dict.fromkeys(range(100 if "--control" in sys.argv else 600), "raises")
away = Fault("pause", "start", 0.0, None, (1,), 0)
world, _ = play(healthy_job(2, 1, 700, 3.0, "even"), away, on_error=bad, partial_bytes=8, heal_at=4000)
assert world.ended["job0"].bad_items == {*bad}
