"""Plans for combining pieces across nodes. The tree fixes every merge; a plan only says where each happens."""

from collections import defaultdict
from collections.abc import Callable, Collection

from ..form import Form
from ..messages import DRIVER, Flow, NodeId, Peer, Round
from ..tree import Span, ceil_power_of_two, children, floor_power_of_two

LEAST_PERIOD, MOST_PERIOD = 4, 32


def why_whole(forms: Collection[Form]) -> str:
    """Why these pieces cannot be combined stripe by stripe, or "" if they can."""
    for form in forms:
        if not form.signature:
            return form.why_whole or "op is not known to be elementwise"
    if len({form.signature for form in forms}) > 1:
        return "the partials differ in shape, type or structure"
    return ""


def stripe_bytes(dense_bytes: int) -> int:
    """Enough chunks that filling the pipeline takes a small share of the time."""
    return min(max(floor_power_of_two(dense_bytes / 256), 32 << 10), 1 << 20)


def stripe_period(pieces: int, chunks: int) -> int:
    return min(MOST_PERIOD, ceil_power_of_two(max(pieces, LEAST_PERIOD)), floor_power_of_two(chunks / 4))


def plan_gathering(
    holders: dict[Span, NodeId], new_part: Callable[[], Round], peer: Callable[[NodeId, NodeId], Peer]
) -> dict[NodeId, Round]:
    """Every piece goes straight to the driver."""
    parts: dict[NodeId, Round] = defaultdict(new_part)
    for span, node in holders.items():
        parts[node].pieces.append(span)
        parts[node].outbound.append(Flow(span, 1, Peer(DRIVER)))
        parts[DRIVER].inbound.append(Flow(span, 1, peer(DRIVER, node)))
    return dict(parts)


def plan_round(
    count: int,
    holders: dict[Span, NodeId],
    new_part: Callable[[], Round],
    peer: Callable[[NodeId, NodeId], Peer],
    stand_ins: dict[NodeId, NodeId],
) -> dict[NodeId, Round]:
    """Each participant's part, the driver's too. `holders` tiles the items; `peer(a, b)` is how a reaches b.

    A merge happens where one of its operands is, so each piece's worth of bytes leaves its node once. One bit of the
    chunk's number says which operand, and neighbouring levels use different bits, so all links share the load.
    A node in `stand_ins` does no merges: the other operand's node does, or else its stand-in.
    """
    parts: dict[NodeId, Round] = defaultdict(new_part)
    period = parts[DRIVER].period
    every_phase = (1 << period) - 1
    bits = period.bit_length() - 1
    goes_right = [sum(1 << phase for phase in range(period) if phase >> bit & 1) for bit in range(bits)] or [0]

    def send(span: Span, phases: int, source: NodeId, target: NodeId) -> None:
        if phases and source != target:
            parts[source].outbound.append(Flow(span, phases, Peer(target)))
            parts[target].inbound.append(Flow(span, phases, peer(target, source)))

    def merger(usual: NodeId, other: NodeId) -> NodeId:
        return stand_ins.get(other, other) if usual in stand_ins else usual

    def place(span: Span, depth: int) -> dict[NodeId, int]:
        """Which node ends up with which phases of the span's value."""
        if span in holders:
            parts[holders[span]].pieces.append(span)
            return {holders[span]: every_phase}
        left, right = children(span)
        lefts, rights = place(left, depth + 1), place(right, depth + 1)
        rightwards = goes_right[depth % len(goes_right)]
        owners: dict[NodeId, int] = defaultdict(int)
        for left_node, left_phases in lefts.items():
            for right_node, right_phases in rights.items():
                if shared := left_phases & right_phases:
                    for phases, node in (
                        (shared & rightwards, merger(right_node, left_node)),
                        (shared & ~rightwards, merger(left_node, right_node)),
                    ):
                        send(left, phases, left_node, node)
                        send(right, phases, right_node, node)
                        owners[node] |= phases
        placed = {node: phases for node, phases in owners.items() if phases}
        for node in placed:
            parts[node].merges.append(span)
        return placed

    for node, phases in place((0, count), 0).items():
        for phase in range(period):  # a flow each, since one connection is slower than a fast link
            send((0, count), phases & 1 << phase, node, DRIVER)
    return dict(parts)
