"""Tells the user of each node that is lost, comes back or leaves, once for all the caller's jobs."""

from collections.abc import Callable, Iterable

from treefold._engine.core.job.member import Member
from treefold._engine.core.messages import NodeId


class NodeNews:
    def __init__(self, say: Callable[[str], None]) -> None:
        self._say = say
        self._missed: dict[NodeId, float] = {}
        """When the user was told that each had gone."""

    def tell(self, members: Iterable[Member], now: float) -> None:
        """`members` are those whose standing in some job has changed."""
        for member in members:
            if member.outcome in ("lost", "left") and member.id not in self._missed and not member.was_missing:
                self._missed[member.id] = now
                if member.outcome == "lost":
                    self._say(f"lost node {member.address}: {member.reason}. Its items are mapped again")
                else:
                    self._say(f"node {member.address} has left: {member.reason}")
            elif member.live and member.heard.status and member.heard.at > self._missed.get(member.id, now):
                del self._missed[member.id]
                self._say(f"node {member.address} is back")
