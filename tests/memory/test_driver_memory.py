"""The driver needs room for its inputs and two results."""

import operator

import pytest

import treefold
from tests.memory.gauge import MB
from tests.memory.workloads import dense_job, distinct_model, own_add


@pytest.mark.parametrize("op", [operator.add, own_add])
@pytest.mark.parametrize("nodes", [1, 8])
def test_a_blocking_call_adds_at_most_two_results_to_the_driver(nodes, op):
    with treefold.Cluster.local(nodes, workers=1, memory="1GB") as cluster:
        growth = dense_job(cluster, distinct_model(200 * MB), 60 * MB, 8, op)
    assert growth <= 2 * 60 * MB
