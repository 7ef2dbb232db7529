"""Tells each node its place in the job, by which crowded nodes admit the job to only a share of the cluster."""

from operator import attrgetter

from blake3 import blake3

from .roster import Roster
from .standing import Cause

NEWS_SHARE = 0.1
"""A smaller change goes with a node's next orders, or each loss would cost a message to every node."""


def first_place(caller: str, nodes: int) -> int:
    """A caller's places begin at the same node in every call, where the model and the workers are warm."""
    return int.from_bytes(blake3(caller.encode(errors="replace")).digest(4)) * nodes >> 32


def place_nodes(roster: Roster, caller: str) -> None:
    needs_all = roster.needs_more_nodes or (bool(roster.live) and all(member.is_failing for member in roster.live))
    roster.needs_more_nodes = False
    if not (roster.changed or needs_all):
        return
    usable = [member for member in roster.members.values() if member.cause in (None, Cause.WAITING)]
    first = first_place(caller, len(usable))
    nodes = max(len(roster.live), 1)
    for at, member in enumerate(sorted(usable, key=attrgetter("order_key"))):
        # Work that fails on all its share has to be tried on the others before it can be blamed.
        place = 0.0 if needs_all else (at - first) % len(usable) / len(usable)
        has_moved = not member.live and abs(place - member.ordered.place) > NEWS_SHARE * member.ordered.place
        has_grown = member.live and abs(nodes - member.ordered.nodes) > NEWS_SHARE * nodes
        if has_moved or has_grown or not member.ordered.serial:
            member.ordered.place, member.ordered.nodes = place, nodes
            roster.touched.add(member.id)
