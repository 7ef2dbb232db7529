"""A node that has to leave while its driver is silent hands its pieces over by itself.

It offers them again and again to one of the heirs that its last orders named, until that has fetched them all. The
driver finds them in the heir's status when it is back.
"""

from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.messages import Bequest, Copy, Peer
from treefold._engine.core.node.commands import OfferPieces
from treefold._engine.core.node.job import NodeJob
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import HEIRS_PATIENCE_S, KEEPALIVE_S, LAST_RESULTS_S, LINGER_S
from treefold._engine.core.tree import length


class Bequeathing:
    def __init__(self, job: NodeJob, myself: Peer, heirs: list[Peer], now: float) -> None:
        self._job, self._myself, self._heirs = job, myself, heirs
        self._taken: Ranges = []
        self._turn = self._refusals = self._sent = 0
        self._began_at = self._offer_at = self._headway_at = now

    @property
    def is_complete(self) -> bool:
        folding = self._job.folding
        is_all_in_pieces = not ranges.subtract(folding.done(), ranges.union(folding.shelf.pieces))
        return bool(self._taken) and is_all_in_pieces and not (folding.running or self._copies())

    def has_hope(self, now: float) -> bool:
        return self._refusals < len(self._heirs) and now < self._headway_at + LINGER_S

    def answered(self, held: Ranges | None, now: float) -> None:
        """`held` is what the heir has of the items. None: it refuses, or cannot be reached."""
        self._offer_at = now + KEEPALIVE_S
        if held is None:
            self._turn, self._refusals = self._turn + 1, self._refusals + 1
        else:
            self._taken, self._refusals = ranges.union(self._taken, held), 0

    def next_offer(self, now: float) -> OfferPieces | None:
        job = self._job
        if job.traffic.partials_sent != self._sent:
            self._sent, self._headway_at = job.traffic.partials_sent, now
        is_merging = job.folding.running and now < self._began_at + 2 * LAST_RESULTS_S  # which leaves fewer pieces
        if now < self._offer_at or is_merging or not (copies := self._copies()):
            return None
        self._offer_at, bequest = inf, Bequest(copies, [*job.notes], job.folding.work.written)
        return OfferPieces(job.id, self._heirs[self._turn % len(self._heirs)], bequest)

    def _copies(self) -> list[Copy]:
        """None of a piece with stand-ins that the driver has not heard of, since `bad_items` would lack them."""
        folding, covered, copies = self._job.folding, self._taken, []
        untold = folding.evidence.untold()
        for span in sorted(folding.shelf.pieces, key=length, reverse=True):
            if not (ranges.contains(covered, span) or ranges.intersect([span], untold)):
                covered = ranges.union(covered, [span])
                copies.append(Copy(span, self._myself, folding.shelf.pieces[span].form, 0, HEIRS_PATIENCE_S))
        return copies
