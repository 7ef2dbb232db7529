"""What the driver knows of its nodes' software. pip may change that between any two jobs."""

import asyncio
import os

from .._core.messages import NodeId
from .._core.timings import HANDSHAKE_S, QUESTION_S
from .._pack.packages import differences
from .._system.machine import core_versions
from .._system.waiting import seconds_until
from .._wire.protocol import AskVersions, Versions, Welcome, checksum_of
from .links import Link


def mismatches(node: Welcome, requirements: dict[str, str]) -> str:
    return differences(core_versions() | requirements, node.versions)


class NodeBuilds:
    def __init__(self) -> None:
        self._answers: dict[NodeId, asyncio.Future[None]] = {}
        self._late: set[NodeId] = set()
        """No job waits for these again until they have answered."""
        self.upgrades = 0
        """How often a node has replaced a distribution, which its workers may have loaded."""

    def ask(self, links: list[Link], folders: list[str]) -> None:
        for link in links:
            link.send(AskVersions([*map(os.fsencode, folders)], checksum_of(link.facts.versions)))

    async def wait_for(
        self, links: list[Link], folders: list[str], needed: dict[str, str], deadline: float | None
    ) -> None:
        """A job goes by a node's last answer if no new one comes in time. Its workers check for themselves."""
        loop, asked = asyncio.get_running_loop(), [link for link in links if link.control]
        self.ask(asked, folders)
        awaited = [link for link in asked if not (link.silent or link.facts.node in self._late)]
        answers = [self._answers.setdefault(link.facts.node, loop.create_future()) for link in awaited]
        # After an install a node reads all its metadata again, which is worth a wait if it would otherwise sit out.
        unfit = [answer for link, answer in zip(awaited, answers, strict=True) if mismatches(link.facts, needed)]
        for some, wait_s in ((answers, QUESTION_S), (unfit, HANDSHAKE_S)):
            if some:
                await asyncio.wait(some, timeout=seconds_until(min(loop.time() + wait_s, deadline or float("inf"))))
        self._late.update(link.facts.node for link, answer in zip(awaited, answers, strict=True) if not answer.done())

    def heard(self, link: Link, answer: Versions) -> None:
        if (now := answer.versions) is not None:
            self.upgrades += any(now.get(name, build) != build for name, build in link.facts.versions.items())
            link.facts.versions = now
        self._late.discard(link.facts.node)
        if waiting := self._answers.pop(link.facts.node, None):
            waiting.set_result(None)
