import random

import pytest

from treefold._engine.core.node_order import order_key


@pytest.mark.parametrize(
    "nodes",
    [
        [("", "10.0.0.9:7420"), ("", "10.0.0.10:7420"), ("", "10.0.1.2:7420"), ("", "[::1]:1"), ("", "node:1")],
        [("", "cn9:80"), ("", "cn9:7420"), ("", "cn10:80"), ("", "cn100:80")],
        [("", "z:1"), ("r01", "a:1"), ("r01", "c:1"), ("r1", "b:1"), ("r2", "b:2"), ("r10", "a:2")],
        [("9" * 5000, "a:1"), ("²", "a:1")],
    ],
)
def test_nodes_are_ordered_by_rack_and_then_by_address(nodes):
    shuffled = random.Random(0).sample(nodes, len(nodes))
    assert sorted(shuffled, key=lambda node: order_key(*node, "id")) == nodes
