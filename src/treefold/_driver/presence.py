"""A call's wait for any node to answer, where its packing depends on what the nodes have."""

import asyncio
import time

from treefold._driver.links import Link, Links
from treefold._engine.core.hope import Hope
from treefold._engine.core.timings import NO_NODES_S, PING_S
from treefold._errors import NoNodesLeft

_POLL_S = 0.05


async def wait_for_a_node(links: Links) -> list[Link]:
    """It waits as long as a job would, and then gives all the nodes."""
    began = ask_at = time.monotonic()
    hope = Hope(began)
    while not any(link.heard_at > began for link in links.connected()):
        if links.are_given_up(hope):
            raise links.all_lost(NoNodesLeft(f"every node has refused connections for {NO_NODES_S:.0f} s"))
        if (now := time.monotonic()) >= ask_at:
            ask_at = now + PING_S
            links.ask_for_a_sign_of_life(links.connected())
        await asyncio.sleep(_POLL_S)
    return [*links.by_node.values()]
