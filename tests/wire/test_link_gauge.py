"""What the driver learns of its link."""

import operator

import numpy as np
import pytest

from testbed.cluster import BedCluster
from treefold._driver.link_gauge import TICK_S, LinkGauge
from treefold._engine.core.blocks import chunk_size
from treefold._engine.wire.channel import Busy


class Connection:
    def __init__(self, samples):
        self.busy = iter(samples).__next__


def rate_after(gauge, *connections):
    gauge.begin("job")
    for samples in connections:
        connection = Connection(samples)
        for _ in samples:
            gauge.sent("job", connection)
    gauge.end("job")
    return gauge.rate


def test_the_slowest_connection_sets_the_rate_until_another_job_sends_enough():
    gauge, rate = LinkGauge(), pytest.approx(10e6 / (0.1 + TICK_S))
    start = Busy(0, 0, 0)
    local, remote = [start, Busy(10_000_000, 0.004, 1)], [Busy(7_000_000, 5, 9), start, Busy(17_000_000, 5.1, 10)]
    assert rate_after(gauge, local, remote) == rate
    assert rate_after(gauge, [start, Busy(100_000, 0.004, 1)]) == rate
    assert rate_after(gauge, [start, Busy(10_000_000, 0, 1)]) == rate  # The kernel does not count the time.
    assert rate_after(gauge, [start, Busy(10_000_000, 1, 9)]) == rate  # The link was not the limit.
    assert rate_after(gauge, [start, Busy(10_000_000, 1, 1.1)]) == pytest.approx(10e6 / (1 + TICK_S))


def test_a_small_model_is_still_cut_up_for_the_fastest_link():
    assert [chunk_size(20_000_000, 8, rate) >> 10 for rate in (125e6, 600e6, 1e11)] == [128, 1024, 1024]


def test_a_slow_link_does_not_pass_for_a_fast_one(testbed, tmp_path):
    def gauged(cluster):
        model = np.random.default_rng(0).bytes(24 << 20)
        assert cluster.map_reduce(lambda _: len(model), operator.add, range(2)) == 2 * len(model)
        assert cluster.map_reduce(abs, operator.add, range(3)) == 3
        return cluster._session.gauge.rate

    assert 0 < BedCluster(testbed(3, mbit=400), tmp_path).run(gauged) < 1.5 * 50e6
