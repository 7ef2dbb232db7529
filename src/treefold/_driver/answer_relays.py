"""The nodes that ask for one large answer form a binary tree, in the order of their asking."""

from collections.abc import Mapping

from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId, Peer

LEAST_RELAYED_BYTES = 1 << 20


class AnswerRelays:
    def __init__(self, members: Mapping[NodeId, Member]) -> None:
        self._members = members
        self._askers: dict[bytes, list[NodeId]] = {}

    def source_for(self, asker: NodeId, question: bytes, nbytes: int) -> Peer | None:
        """None for the driver. A source has asked earlier, so no node can wait for itself."""
        if not asker or nbytes < LEAST_RELAYED_BYTES:
            return None
        if asker not in (askers := self._askers.setdefault(question, [])):
            askers.append(asker)
        place = askers.index(asker)
        while place:
            source = self._members.get(askers[place := (place - 1) // 2])
            if source and source.answers and source.role != "slow":
                return Peer(source.id, source.address)
        return None
