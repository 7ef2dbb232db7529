"""A first job waits for each node to say whether it has the caller's folder, while the driver's lag excuses that."""

import pytest

from treefold._engine.core.job.coordinator import Coordinator
from treefold._engine.core.job.kinds import Kind
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import DRIVER, Admit

WITH, WITHOUT = Kind(), Kind(has_folder=False)


@pytest.mark.parametrize(
    ("lag_s", "says_at", "chosen"), [(0, 0.5, WITH), (0, 1.3, WITHOUT), (0.1, 4, WITH), (0.1, 6, WITHOUT)]
)
def test_the_kind_of_a_node_that_answers_late(lag_s, says_at, chosen):
    coordinator = Coordinator(Admit("job", 8, [100], 0, 0, 0, b""), 0.0, Policy())
    coordinator.lags(DRIVER, lag_s)
    coordinator.node_connected("quick", "a:1", 1, 10**10, 0.0, kind=WITHOUT, lag_s=1)
    coordinator.node_connected("late", "b:1", 1, 10**10, 0.0, kind=None, lag_s=1)
    for tick in range(int(10 * says_at)):
        coordinator.decide(tick / 10)
    coordinator.kinds.note("late", WITH)
    coordinator.decide(says_at)
    assert coordinator.kinds.chosen == chosen
