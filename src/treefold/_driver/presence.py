"""A call's wait for any node to answer, where its packing depends on what the nodes have."""

import asyncio
import time

from .._core.timings import NO_NODES_S, PING_S, UNREACHED_S
from .._errors import NoNodesLeft
from .links import Link, Links

_POLL_S = 0.05


async def wait_for_a_node(links: Links) -> list[Link]:
    """It waits as long as a job would, and then gives all the nodes."""
    began = hoped_at = ask_at = time.monotonic()
    while not any(link.heard_at > began for link in links.connected()):
        now, most_s = time.monotonic(), UNREACHED_S if links.by_node else NO_NODES_S
        if links.has_head():
            hoped_at = now
        elif now > hoped_at + most_s:
            raise NoNodesLeft(f"no node has answered for {now - hoped_at:.0f} s")
        if now >= ask_at:
            ask_at = now + PING_S
            links.ask_for_a_sign_of_life(links.connected())
        await asyncio.sleep(_POLL_S)
    return [*links.by_node.values()]
