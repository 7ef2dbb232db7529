"""The error names what keeps a node from the job, also if that came with a restart."""

import pytest

from treefold import EnvironmentMismatch, NoNodesLeft
from treefold._engine.core.job.coordinator import Coordinator, Fail
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.messages import Admit
from treefold._engine.core.timings import NO_NODES_S


@pytest.mark.parametrize(
    ("address", "kind", "words"),
    [("a:1", EnvironmentMismatch, "a:1: solver is 2 there"), ("b:1", NoNodesLeft, "refused connections")],
)
def test_the_only_fit_node_goes_and_one_with_another_build_comes(address, kind, words):
    coordinator = Coordinator(Admit("job", 8, [100], 0, 0, 0, b""), 0.0, Policy())
    coordinator.node_connected("old", "a:1", 1, 10**10, 0.0)
    coordinator.node_gone("old", 0.1)
    coordinator.node_connected("new", address, 1, 10**10, 0.2, unfit="solver is 2 there and 1 here")
    commands = (each for tick in range(3, int(20 * NO_NODES_S)) for each in coordinator.decide(tick / 10))
    (error,) = (each.error for each in commands if isinstance(each, Fail))
    assert type(error) is kind and words in str(error)
