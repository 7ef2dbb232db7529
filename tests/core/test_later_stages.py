"""The driver sends a call's inputs once, however many stages it has."""

import pytest

from treefold._core.job.coordinator import Coordinator, Send
from treefold._core.job.history import History
from treefold._core.job.policy import Policy
from treefold._core.messages import DRIVER, Admit, Orders


def stage(history, nodes):
    coordinator = Coordinator(Admit("job", 8, [10**8], 0, 0, 0, b""), 0.0, Policy(history=history))
    for node in nodes:
        coordinator.node_connected(node, f"{node}:1", 1, 10**10, 0.0)
    return coordinator


@pytest.mark.parametrize(
    ("nodes", "fed"), [(["old", "new"], {"old"}), (["new", "old", "newer"], {"old"}), (["new"], {"new"})]
)
def test_a_node_that_lacks_them_turns_to_the_driver_only_if_no_other_has_had_them(nodes, fed):
    member = stage(history := History(), ["old"]).members["old"]
    member.heard.has_inputs = True
    history.note(member)
    coordinator = stage(history, nodes)
    sent = (each for tick in range(20) for each in coordinator.decide(tick / 20) if isinstance(each, Send))
    sources = {each.node: each.message.sources for each in sent if isinstance(each.message, Orders)}
    assert {node for node, pair in sources.items() if DRIVER in [peer and peer.id for peer in pair]} == fed
