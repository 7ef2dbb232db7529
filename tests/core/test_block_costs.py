"""Costs that are kept for blocks of items, against the same written out for each item."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs, ItemTimes
from treefold._engine.core.job.forecast import Forecast


@given(st.integers(1, 200), st.integers(0, 4), st.integers(0, 3), st.booleans(), st.data())
def test_blocks_cost_what_their_items_do(count, hint_shift, further_shift, is_hinted, data):
    random, shift = np.random.default_rng(count), hint_shift + further_shift
    hint, factors = (random.choice([0.25, 0.5, 1.0], -(-count >> each)) for each in (hint_shift, shift))
    base = Costs(count, hint if is_hinted else None)
    each = factors.repeat(1 << shift)[:count]
    each *= hint.repeat(1 << hint_shift)[:count] / hint.max() if base.is_known else 1
    start = data.draw(st.integers(0, count - 1))
    costs, stop = base.in_seconds(factors), data.draw(st.integers(start + 1, count))
    assert costs.of((start, stop)) == pytest.approx(each[start:stop].sum())
    assert costs.each((start, stop)).tolist() == each[start:stop].tolist()
    assert costs.over(0.3, [(start, stop)]) == ranges.union((it, it + 1) for it in range(start, stop) if each[it] > 0.3)


def test_a_job_of_a_billion_items_has_a_forecast_and_its_costs_are_kept():
    count, step = 1 << 30, 1 << 20
    timings = [(at, at + step, 1000.0 if at < count // 4 else 100.0) for at in range(0, count, step)]
    forecast, times = Forecast(Costs(count)), ItemTimes(count)
    forecast.times.add(timings[::2])
    forecast.update([], 1, 0.0)
    times.add(timings)
    for costs in (forecast.costs, Costs(count, times.filled())):
        assert costs.of(timings[1][:2]) == pytest.approx(10 * costs.of(timings[-3][:2]), rel=0.01)


@pytest.mark.parametrize("is_clustered", [True, False])
def test_each_nodes_first_block_shows_a_costly_region_and_noise_does_not(is_clustered):
    forecast, random = Forecast(Costs(1 << 23)), np.random.default_rng(0)
    for node in range(2048):
        seconds = [10.0 if node < 100 else 1.0] * 64 if is_clustered else random.lognormal(0, 1, 64)
        forecast.times.add([(item, item + 1, each) for item, each in enumerate(seconds, node << 12)])
    forecast.update([], 1, 0.0)
    assert forecast.costs.is_known == is_clustered
