"""What the zygotes of callers' own Pythons take of a node, and when they are ended."""

from test_sharing_a_node import GB, Node

from simulator.seeds import try_seed
from treefold._engine.core.messages import Goodbye
from treefold._engine.core.node.interpreters import IDLE_S, MOST_IDLE


def node_after_callers(count, memory):
    node = Node(1, memory)
    node.scheduler.workers.interpreters.size_of = lambda python: GB * bool(python)
    for caller in map(str, range(count)):
        node.submit(caller, caller, python=caller)
        assert node.settle(waves=0) == {caller: 1}
        assert GB <= node.scheduler.budget.used_bytes() <= node.scheduler.usable
        node.scheduler.heard(caller, Goodbye(), node.now)
        node.decide()
    return node, node.scheduler.workers.interpreters


def test_only_a_few_idle_ones_are_kept_and_not_for_long():
    node, interpreters = node_after_callers(3 * MOST_IDLE, 100 * GB)
    assert interpreters.used_bytes == MOST_IDLE * GB
    node.now += IDLE_S
    node.decide()
    assert interpreters.used_bytes == 0


def test_none_is_started_while_an_arriving_piece_has_its_room():
    assert try_seed(150002650) == ""


def test_idle_ones_make_room_for_others_and_for_a_model():
    node, interpreters = node_after_callers(5, 3 * GB)
    assert interpreters.used_bytes == 2 * GB
    node.submit("large", "large", model_bytes=2 * GB)
    assert node.settle(waves=0) == {"large": 1}
    assert interpreters.used_bytes == 0
