"""How often a node measures its workers."""

import pytest

from tests.core.test_unforeseen_results import MB, first_wave
from treefold._engine.core.node.commands import EndWorker
from treefold._engine.core.node.ledger import DAEMON_BYTES


@pytest.mark.parametrize("gb_a_second", range(8, 21, 2))
def test_the_headroom_lasts_until_a_worker_that_grows_alone_is_seen(gb_a_second):
    node, (run,) = first_wave(1)
    now = 0.0
    while EndWorker(run.worker) not in node.decide(now):
        now += node.budget.measure_in_s()
        node.measured(run.worker, size := 100 * MB + int(gb_a_second * 1e9 * now))
    assert size + DAEMON_BYTES <= 1000 * MB


def test_a_full_node_whose_workers_are_steady_spares_the_processor():
    node, (run,) = first_wave(1)
    for _ in range(40):
        node.measured(run.worker, 850 * MB)
    assert node.budget.measure_in_s() >= 0.005
