"""The exchange in which a leaving node offers a job's pieces to another. `_engine/core/node/bequests` decides."""

import contextlib

from treefold._engine.core.node.commands import OfferPieces
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import HEIRS_PATIENCE_S
from treefold._engine.node.client import Client
from treefold._engine.wire.pool import Scope
from treefold._engine.wire.protocol import Held, Offer


def offer(command: OfferPieces, client: Client, fills: list[bytes]) -> Ranges | None:
    """What the heir has of the items, or None if it will not get more."""
    with contextlib.suppress(OSError), client.pool.channel(command.heir, HEIRS_PATIENCE_S, Scope()) as channel:
        channel.send(Offer(command.job, command.bequest, fills))
        if isinstance(reply := channel.receive(), Held):
            return reply.items
    return None
