"""The exchange in which a leaving node offers a job's pieces to another. `_core/node/bequests` decides."""

import contextlib

from .._core.node.commands import OfferPieces
from .._core.ranges import Ranges
from .._core.timings import HEIRS_PATIENCE_S
from .._wire.pool import Scope
from .._wire.protocol import Held, Offer
from .client import Client


def offer(command: OfferPieces, client: Client, fills: list[bytes]) -> Ranges | None:
    """What the heir has of the items, or None if it will not get more."""
    with contextlib.suppress(OSError), client.pool.channel(command.heir, HEIRS_PATIENCE_S, Scope()) as channel:
        channel.send(Offer(command.job, command.bequest, fills))
        if isinstance(reply := channel.receive(), Held):
            return reply.items
    return None
