"""An item of `imap` that fits on no node fails in its place."""

import time

import numpy as np
import pytest

import treefold
from tests.memory.gauge import wait_until


def test_the_earlier_values_come_before_the_error():
    def model(shot):
        return (np.ones(100_000_000), time.sleep(600)) if shot == 6 else shot

    with treefold.Cluster.local(nodes=1, workers=1, memory="400MB") as cluster:
        values = cluster.imap(model, range(20))
        wait_until(lambda: cluster._session.runs)
        (run,) = cluster._session.runs.values()
        wait_until(lambda: run.ended or run.coordinator.in_order.failure)
        assert [next(values) for _ in range(6)] == [*range(6)]
        with pytest.raises(treefold.OutOfMemory, match="item 6 needs"):
            next(values)
