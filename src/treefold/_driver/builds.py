"""What the driver knows of its nodes' software. pip may change that between any two jobs."""

import asyncio
import functools
import os
import sys
import time
import weakref
from collections.abc import Iterator
from itertools import groupby
from operator import attrgetter

from treefold._driver.links import Link
from treefold._engine.core.messages import NodeId
from treefold._engine.core.timings import HANDSHAKE_S, NO_NODES_S, QUESTION_S
from treefold._engine.wire.protocol import AskVersions, Versions, Welcome, checksum_of
from treefold._shipping.pack.packages import differences
from treefold._system.accounts import owners_of
from treefold._system.interpreter import Interpreter, installation, this_interpreter
from treefold._system.machine import are_same_builds, core_versions
from treefold._system.waiting import seconds_until

_owners_of = functools.lru_cache(maxsize=1)(owners_of)  # Every call asks every node.


def python_to_ask_for(node: Welcome) -> Interpreter | None:
    """This process's, unless the node runs in the same. Only the node can tell what a library path leads to there."""
    if node.python:
        is_shared = node.python.is_shared
    else:
        is_same = node.installation == installation() and are_same_builds(core_versions(), node.versions)
        is_shared = is_same and not this_interpreter().folders["LD_LIBRARY_PATH"]
    return None if is_shared else this_interpreter()


def is_undecided(node: Welcome) -> bool:
    """Whether it has yet to say in which Python it would run this caller's workers."""
    return not node.python and python_to_ask_for(node) is not None


def ask_for_builds(link: Link, folders: list[str]) -> None:
    known, link.builds_asked_at = checksum_of(link.facts.versions), time.monotonic()
    python, owners = python_to_ask_for(link.facts), _owners_of(*folders)
    link.send(AskVersions([*map(os.fsencode, folders)], known, python, link.builds_asked_at, owners))


def mismatches(node: Welcome, requirements: dict[str, str]) -> str:
    """Those that are known, and what to do about them."""
    if node.python and node.python.unfit:
        return node.python.unfit
    if not (found := differences(core_versions() | requirements, node.versions)) or is_undecided(node):
        return ""
    if not are_same_builds({"treefold": core_versions()["treefold"]}, node.versions):
        return f"{found}. Install the node's release of treefold in {sys.executable}, or restart the node with this one"
    if not (node.python and node.python.why_not_callers):
        return f"{found}. Install the same in {sys.executable} there, or restart this process if it has an old build"
    return (
        f"{found}. Workers there run in {os.fsdecode(node.python.executable)}, because {sys.executable}"
        f" {node.python.why_not_callers}. Install the same builds in the first, or put the second on the node"
    )


def by_software(links: list[Link]) -> Iterator[list[Link]]:
    """Runs of nodes that have the same, as most do."""
    return ([*alike] for _, alike in groupby(links, attrgetter("facts.versions", "facts.python", "facts.installation")))


class NodeBuilds:
    def __init__(self) -> None:
        self._answers: dict[NodeId, weakref.WeakKeyDictionary[asyncio.Future[None], float]] = {}
        """Those that jobs wait for, with the times of their questions."""
        self._late: set[NodeId] = set()
        """No job waits for these again until they have answered."""
        self.upgrades = 0
        """How often a node has replaced a distribution, which its workers may have loaded."""

    def ask(self, links: list[Link], folders: list[str]) -> None:
        for link in links:
            ask_for_builds(link, folders)

    def are_in_doubt(self, links: list[Link], needed: dict[str, str]) -> bool:
        """Whether some node may not run the job. All are then asked, and even a job that names no library waits."""
        return any(is_undecided(link.facts) or mismatches(link.facts, needed) for link, *_ in by_software(links))

    async def wait_for(
        self, links: list[Link], folders: list[str], needed: dict[str, str], deadline: float | None
    ) -> None:
        """A job goes by a node's last answer if no new one comes in time. Its workers check for themselves."""
        loop, asked = asyncio.get_running_loop(), [link for link in links if link.control]
        awaited = [link for link in asked if not (link.silent or link.facts.node in self._late)]
        answers = [self._next_answer(link) for link in awaited]
        self.ask(asked, folders)
        await self._wait_for_pythons(dict(zip(answers, awaited, strict=True)), folders, needed, deadline)
        # After an install a node reads all its metadata again, which is worth a wait if it would otherwise sit out.
        unfit = [answer for link, answer in zip(awaited, answers, strict=True) if mismatches(link.facts, needed)]
        for some, wait_s in ((answers, QUESTION_S), (unfit, HANDSHAKE_S)):
            if some:
                await asyncio.wait(some, timeout=seconds_until(min(loop.time() + wait_s, deadline or float("inf"))))
        self._late.update(link.facts.node for link, answer in zip(awaited, answers, strict=True) if not answer.done())

    def _next_answer(self, link: Link) -> asyncio.Future[None]:
        answer = asyncio.get_running_loop().create_future()
        self._answers.setdefault(link.facts.node, weakref.WeakKeyDictionary())[answer] = time.monotonic()
        return answer

    async def _wait_for_pythons(
        self,
        asked: dict[asyncio.Future[None], Link],
        folders: list[str],
        needed: dict[str, str],
        deadline: float | None,
    ) -> None:
        """Until one node can run the job, and then as long again for the rest. A later one joins it as it runs."""
        loop = asyncio.get_running_loop()
        began = loop.time()
        until = min(began + NO_NODES_S, deadline or float("inf"))
        while loop.time() < until:
            starting = {answer: link for answer, link in asked.items() if link.control and is_undecided(link.facts)}
            if not starting:
                return
            if any(not (is_undecided(link.facts) or mismatches(link.facts, needed)) for link in asked.values()):
                await asyncio.wait(starting, timeout=min(loop.time() - began, until - loop.time()))
                return
            wait_s = min(HANDSHAKE_S, until - loop.time())
            if not (await asyncio.wait(starting, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                self.ask([*starting.values()], folders)  # the question may have gone with a connection

    def heard(self, link: Link, answer: Versions) -> None:
        if (now := answer.versions) is not None:
            before = {} if is_undecided(link.facts) else link.facts.versions
            self.upgrades += any(now.get(name, build) != build for name, build in before.items())
            link.facts.versions = now
        link.facts.python, link.facts.processor = answer.python, answer.processor
        self._late.discard(link.facts.node)
        if (awaited := self._answers.get(link.facts.node)) is not None:
            for each in [each for each, asked_at in awaited.items() if asked_at <= answer.asked_at]:
                del awaited[each]
                each.set_result(None)
            if not awaited:
                del self._answers[link.facts.node]
