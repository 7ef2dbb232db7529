"""Asks the nodes for the present state of what a saved job has used."""

import asyncio
import itertools
import os
from collections.abc import Callable, Sequence

from treefold._driver.builds import python_to_ask_for
from treefold._driver.links import Link, Links
from treefold._engine.core.hope import Hope
from treefold._engine.core.timings import ABSENCE_S, NO_NODES_S, PING_S
from treefold._engine.wire.protocol import AskStates, States
from treefold._errors import NoNodesLeft

_USES_A_MESSAGE = 500


class NodeStates:
    """Lives on the session's event loop."""

    def __init__(self, links: Links) -> None:
        self._links, self._serials = links, itertools.count()
        self._answers: dict[int, asyncio.Future[list[bytes]]] = {}
        self._missed: dict[str, int] = {}
        """By address, the last question that each node left unanswered. Only a job's nodes are found silent."""

    async def of(
        self, uses: Sequence[tuple[str, str]], most_nodes: int | None = None, counts: Callable[[Link], bool] = bool
    ) -> list[set[str]]:
        """A node that is silent delays it once. With no answer at all it raises, since that shows no difference."""
        states: list[set[str]] = []
        loop, links = asyncio.get_running_loop(), list[Link]()
        hope = Hope(loop.time())
        while batch := uses[len(states) : len(states) + _USES_A_MESSAGE]:
            links = links or [link for link in self._links.connected() if not link.silent] or [*self._links.connected()]
            links = sorted([*filter(counts, links)] or links, key=lambda link: self._missed.get(link.dialled, -1))
            answers = await self._ask(links[:most_nodes], [(how, os.fsencode(name)) for how, name in batch])
            if links := [link for link, _ in answers]:
                states += ({*map(os.fsdecode, each)} for each in zip(*(each for _, each in answers), strict=True))
                hope = Hope(loop.time())
            elif self._is_hopeless(hope, loop.time()):
                why = f"for {NO_NODES_S:.0f} s no node has said whether the checkpoint's inputs are the same"
                raise self._links.all_lost(NoNodesLeft(why))
            else:
                await asyncio.sleep(PING_S)
        return states

    def heard(self, message: States) -> None:
        if answer := self._answers.pop(message.serial, None):
            answer.set_result(message.states)

    def _is_hopeless(self, hope: Hope, now: float) -> bool:
        """A node that answers all but this question has refused it."""
        if all(now > link.heard_at + ABSENCE_S for link in self._links.connected()):
            return self._links.are_given_up(hope)
        hope.note(now, answers=False, may_answer=False)
        return hope.is_lost

    async def _ask(self, links: list[Link], uses: list[tuple[str, bytes]]) -> list[tuple[Link, list[bytes]]]:
        asked = [(link, next(self._serials), asyncio.get_running_loop().create_future()) for link in links]
        for link, serial, answer in asked:
            self._answers[serial] = answer
            link.send(AskStates(serial, uses, python_to_ask_for(link.facts)))
        if asked:
            await asyncio.wait([answer for *_, answer in asked], timeout=ABSENCE_S)
        for link, serial, _ in asked:
            if self._answers.pop(serial, None):
                self._missed[link.dialled] = serial
        return [(link, answer.result()) for link, _, answer in asked if answer.done()]
