"""Who fetches the inputs from whom.

Half of the bytes go down each of two trees, which run through the nodes' shared order in opposite directions. Every
source thus comes before its receiver, in every job and whatever has failed, so no node can wait for itself.
The exception is a source that has all the inputs, and so waits for nobody.
A relay has two children in all, so it sends no more than it receives.
"""

from collections.abc import Callable, Sequence
from itertools import groupby
from typing import NamedTuple

from treefold._engine.core.blocks import TREES
from treefold._engine.core.messages import DRIVER, NodeId

BRANCHES = 3  # of the nesting, which gives the fewest hops
NEIGHBOURS = 3


class Node(NamedTuple):
    id: NodeId
    rack: str
    role: str
    has_inputs: bool


def choose_sources(
    nodes: Sequence[Node], is_cut: Callable[[NodeId, NodeId], bool]
) -> dict[NodeId, tuple[NodeId, NodeId]]:
    """Each node's source in each tree. `nodes` are in the shared order.

    Late nodes would hold up relays that are ahead. So each run of them has trees of its own, which hang off a
    neighbour, as a slow node does.
    """
    able = [node for node in nodes if node.role != "slow"]
    runs = groupby(able, lambda node: node.role == "late" and not node.has_inputs)
    groups = [[node for node in able if node.role == "relay"], *([*run] for is_late, run in runs if is_late)]
    trees = []
    for tree in TREES:
        parents = {node: parent for group in groups for node, parent in _tree(group, tree).items()}
        in_order = nodes[::-1] if tree else nodes
        ready = [node.id for node in in_order if node.has_inputs and node.role != "slow"]
        sources, passed = {}, list[NodeId]()
        for node in in_order:
            source = parents.get(node.id, DRIVER)
            while source != DRIVER and is_cut(node.id, source):
                source = parents[source]
            if source == DRIVER and node.role != "relay":
                others = (*passed[-NEIGHBOURS:][::-1], *ready[:NEIGHBOURS])
                source = next((other for other in others if other != node.id and not is_cut(node.id, other)), DRIVER)
            sources[node.id] = source
            if node.role != "slow":
                passed.append(node.id)
        trees.append(sources)
    return {node: (source, trees[1][node]) for node, source in trees[0].items()}


def _tree(nodes: list[Node], tree: int) -> dict[NodeId, NodeId]:
    racks = [[node.id for node in rack] for _, rack in groupby(nodes, lambda node: (node.rack, node.rack or node.id))]
    exits = _nested(len(racks))
    if tree:
        return _parents([rack[::-1] for rack in racks[::-1]], [2 - each for each in exits[::-1]])
    return _parents(racks, exits)


def _nested(count: int) -> list[int]:
    """How many racks each one feeds in the first tree, which is 2 less those in the second.

    The 2s and 0s nest as brackets do, so a subtree is a run of neighbours in either direction. Few edges then cross
    any boundary, also one that we have not been told of. A node with no rack counts as a rack of one.
    """
    if count < 2:
        return [1] * count
    branches = min(BRANCHES, count // 2)
    sizes = [2 * ((count // 2 + k) // branches) for k in range(branches)]
    sizes[branches // 2] += count % 2
    return [each for size in sizes for each in (2, *_nested(size - 2), 0)]


def _parents(racks: list[list[NodeId]], exits: list[int]) -> dict[NodeId, NodeId]:
    """Each rack is a binary heap, and feeds other racks from near its top. So one copy crosses its uplink each way."""
    parents, free = {}, [DRIVER]
    for rack, count in zip(racks, exits, strict=True):
        parents[rack[0]] = free.pop()
        children: list[NodeId | None] = [*rack[1:]]
        for k in range(count):
            children.insert(2 * k + 1, None)
        for position, child in enumerate(children):
            if child is None:
                free.append(rack[position // 2])
            else:
                parents[child] = rack[position // 2]
    return parents
