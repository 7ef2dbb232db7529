"""The order of nodes that all jobs share. Neighbours in it are likely to be neighbours in the network."""

import re

from treefold._engine.core.messages import NodeId

_Natural = tuple[str | int, ...]
OrderKey = tuple[_Natural, str, _Natural, NodeId]


def order_key(rack: str, address: str, node: NodeId) -> OrderKey:
    """By rack, and then by address, which follows the racks at most sites. It depends on the node alone."""
    return _natural(rack), rack, _natural(address), node


def _natural(text: str) -> _Natural:
    """Puts n9 before n10. Text and numbers alternate, so any two of these can be compared."""
    return tuple(int(part) if at % 2 else part for at, part in enumerate(re.split(r"([0-9]{1,18})", text)))
