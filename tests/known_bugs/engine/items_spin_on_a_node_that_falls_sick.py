"""After its first items, every item spins on one node of two, and the job hangs. --control: none does."""

import sys

from simulator.scale import healthy_job
from simulator.workers import Workers
from tests.core.test_verdicts import play

map_until = Workers._map_until


def spin_on_host1(self, *given):
    if "--control" in sys.argv or self._node.machine.address != "host1" or self._node.clock.now < 0.3:
        map_until(self, *given)


Workers._map_until = spin_on_host1
play(healthy_job(2, 3, 32, 0.1, "even"), heal_at=0, partial_bytes=8)
