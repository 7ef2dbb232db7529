"""Speaks to a cluster's nodes about a run."""

import asyncio
import itertools
import math
import weakref
from typing import Any

import msgspec

from treefold._driver.cluster import Cluster
from treefold._driver.links import Link
from treefold._engine.core.timings import CLERK_S, HANDSHAKE_S, STAGGER_S, TAKEOVER_S
from treefold._engine.wire.control import Control
from treefold._engine.wire.run_messages import AskRun, RunNews, RunRow, RunSaid, Ticket

_POLL_S = 0.02


class Herald:
    def __init__(self, cluster: Cluster, ticket: Ticket | None = None) -> None:
        """With no ticket, no node will drive the run."""
        self._cluster, self._session, self._ticket = cluster, cluster._session, ticket
        self._have_the_ticket, self._serials = weakref.WeakSet[Control](), itertools.count()

    def nodes(self, processor: str = "") -> list[Link]:
        """Those that are connected, in the order in which they should drive. Heads stay up, and have cores to spare."""
        links = [link for link in self._cluster._loop.call(self._session.links.all).values() if link.control]
        return sorted(links, key=lambda it: (it.facts.processor != processor, it.facts.workers > 0, it.facts.node))

    def overview(self) -> list[dict[str, Any]]:
        """Of the nodes that answer."""
        return [node for node in self._cluster.status() if "error" not in node]

    def tell(self, row: RunRow, processor: str = "", *, first: Link | None = None) -> None:
        """`first` is to start the run at once."""
        links = self.nodes(processor)

        def send() -> None:
            known = len(self._session.links.all())
            for rank, link in enumerate(links):
                if (control := link.control) and not control.backed_up:
                    patience_s = 0 if link is first else TAKEOVER_S + STAGGER_S * math.log2(max(rank, 1))
                    ticket = None if control in self._have_the_ticket else self._ticket
                    control.send(RunNews(row, patience_s, known, ticket))
                    self._have_the_ticket.add(control)

        row = msgspec.structs.replace(row)
        self._cluster._loop.call(send)

    def ask(self, link: Link, run: str, question: bytes, new: tuple[Ticket, RunRow] | None = None) -> RunSaid:
        async def exchange() -> RunSaid:
            loop, control, serial = asyncio.get_running_loop(), link.control, next(self._serials)
            link.send(AskRun(serial, run, question, new))
            asked_at = loop.time()
            while not (said := self._session.links.runs_said.pop((link.facts.node, serial), None)):
                is_silent = loop.time() > max(asked_at, link.heard_at) + HANDSHAKE_S
                if not control or link.control is not control or is_silent or loop.time() > asked_at + 2 * CLERK_S:
                    return RunSaid(serial, error="it does not answer")
                if loop.time() > link.heard_at + 1:
                    self._session.links.ask_for_a_sign_of_life([link])
                await asyncio.sleep(_POLL_S)
            return said

        return self._cluster._await(exchange())
