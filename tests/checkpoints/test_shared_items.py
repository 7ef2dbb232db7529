"""What a check has found is judged before the values are saved."""

import operator
import time

import numpy as np
import pytest

import treefold


def test_a_write_to_memory_that_a_later_item_shares_is_refused_before_it_is_saved(cluster, tmp_path):
    def energy(trace):
        if trace[1] == 2:
            time.sleep(3600)
        trace *= 2
        return trace[0]

    traces = np.ones((70_000, 4))
    traces[30_000:, 1] = 2
    items = list(traces)
    items[-777] = traces[777]
    with pytest.raises(treefold.ImpureFunction, match="other items share"):
        cluster.map_reduce(energy, operator.add, items, checkpoint=tmp_path, timeout=600)
