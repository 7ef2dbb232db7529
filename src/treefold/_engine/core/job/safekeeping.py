"""Sees to it that finished work outlives its node, once a job has begun to lose nodes. See `journal/churn.md`.

`spares` copies it to other nodes. Where nodes hardly outlive the transfers that this takes, or losses keep a goal from
being complete, `early_delivery` sends finished subtrees to the driver.
"""

from math import inf

from treefold._engine.core import ranges
from treefold._engine.core.job.early_delivery import EarlyDelivery
from treefold._engine.core.job.losses import LEAST_TRANSFERS, Losses
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.reduction import Reduction
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.job.spares import Spares
from treefold._engine.core.ranges import Ranges
from treefold._engine.core.timings import MOST_AT_RISK_S, PATIENCE_S
from treefold._engine.core.tree import floor_power_of_two

LEAST_LOOK_S, LOOK_S_PER_NODE = 0.25, 2e-3
GRAIN_TRANSFERS = 4  # a span is not cut below so many transfers' worth of one node's work
LIFE_SHARE = 1 / 4  # however dear a transfer seems, a span or a piece has to be finished well within a node's life
SHORT_LIFE, SHORTEST_LIFE = 200, 40
"""In transfers of a partial. Below the first, subtrees go to the driver early. Below the second, none is copied."""
MOST_PARTS, MOST_PARTS_OF_A_SECTION = 32, 4
LEAST_CHANCE = 1 / 16  # of a loss in the last round, once a job has had one
SHOWN_S, SHOWN_RATE = 1.0, 100e6
"""A watched node makes a piece so often, and of so many bytes a second at most, since each costs it a further sum."""
DRIVERS_SHARE = 1 / 4  # of its memory, for values that it cannot merge yet


class Safekeeping:
    def __init__(
        self, roster: Roster, losses: Losses, pieces: Pieces, sections: Sections, reduction: Reduction
    ) -> None:
        self._roster, self._goals, self._losses = roster, roster.goals, losses
        self._pieces, self._sections, self._reduction = pieces, sections, reduction
        self._spares, self._early = Spares(roster, pieces), EarlyDelivery(roster, sections)
        self._has_one_result = not roster.goals.has_sections
        self._look_at, self._was_final = -inf, False
        self.drivers_memory: float = inf
        self.is_on = False
        self.is_watched = False
        """Once `peek` has asked. A node's work is in no piece until a whole span is done, unless it is told."""

    def plan(self, link_rate: float, now: float) -> None:
        losses, reduction, members = self._losses, self._reduction, self._roster.members.values()
        if reduction.is_final != self._was_final:  # The last pieces have just come. The round's orders go out first.
            self._look_at, self._was_final = -inf, reduction.is_final
            return
        is_needless = losses.life_s == inf and not self.is_watched
        if is_needless or now < self._look_at or not (busy_s := sum(m.heard.work.busy_s for m in members)):
            return
        self._look_at = now + max(LEAST_LOOK_S, LOOK_S_PER_NODE * len(self._roster.live))
        item_s = busy_s / max(sum(member.heard.work.items for member in members), 1)
        nbytes = max(member.heard.work.partial_bytes for member in members)
        in_round = {*reduction.holders} if reduction.current else set()
        shown_s = max(SHOWN_S, nbytes / SHOWN_RATE) if self.is_watched else inf
        if self.is_watched and not self.is_on:
            self._spares.keep_in_pieces(shown_s, in_round)
        if losses.life_s == inf:
            return
        # A broadcast's rate may be a busy moment's. No copy would then be tried, and so none would correct it.
        by_rate_s = nbytes / max(link_rate, reduction.peak_rate)
        # A copy's time includes the driver's delays, so a rate that was measured overrules it.
        transfer_s = min(self._pieces.copy_s() or by_rate_s, by_rate_s if reduction.link_rate else inf)
        period_s = losses.period_s(transfer_s)
        self.is_on |= bool(self._sections.cadence)  # its next save must not wait for a second loss
        if not self.is_on:  # after a lone loss, a short job gains only if its items are long and its partials small
            worked_s = max(member.heard.work.busy_s / member.slots for member in members)
            longest_s = max(member.heard.work.longest_item_s for member in members)
            is_cheap = longest_s > max(transfer_s / LEAST_CHANCE, PATIENCE_S)
            self.is_on = losses.recur or is_cheap or worked_s > 2 * max(period_s, MOST_AT_RISK_S)
        if not self.is_on:
            return
        cores = min(member.cores for member in self._roster.live)
        most_s = LIFE_SHARE * losses.life_s if losses.recur else inf
        self._sections.least_items = floor_power_of_two(min(GRAIN_TRANSFERS * transfer_s, most_s) * cores / item_s)
        if not reduction.is_tiled:
            self._deliver_early(max(nbytes, *(m.heard.work.dense_bytes for m in members)), transfer_s)
        # Even where none is copied, since only pieces can be delivered early.
        self._spares.keep_in_pieces(inf if self._sections.cadence else min(period_s, most_s, shown_s), in_round)
        is_dear = LEAST_TRANSFERS * transfer_s > MOST_AT_RISK_S
        if losses.life_s < (SHORT_LIFE if is_dear and losses.have_all_had_notice else SHORTEST_LIFE) * transfer_s:
            period_s = inf
        is_ending = reduction.current and self._goals.are_all_known and len(self._goals.open) == 1
        work_s, gap_s = item_s / sum(m.cores for m in self._roster.live), losses.life_s / len(self._roster.live)

        def most_items(source: Member, at_risk: Ranges) -> float:
            has_ended = not (self._goals.undealt or source.unstarted)
            if has_ended and period_s < inf and _is_worth_a_last_copy(source, at_risk, link_rate, work_s, gap_s):
                return 0
            return inf if is_ending else period_s / 3 / item_s * source.cores

        self._spares.copy(most_items, set() if is_ending or reduction.is_repeated else in_round)

    def _deliver_early(self, result_bytes: int, transfer_s: float) -> None:
        goals, is_short_lived = self._goals, self._losses.recur and self._losses.life_s < SHORT_LIFE * transfer_s
        stores = self._reduction.stores  # its rounds keep what they have staged, and the driver is to hold nothing
        if self._sections.cadence:
            least_items = self._sections.length / MOST_PARTS_OF_A_SECTION
            self._early.plan(goals.touching(self._losses.lost_items), least_items, inf)
        elif self._has_one_result and (is_short_lived or (self._reduction.setbacks > 1 and not stores)):
            most_values = DRIVERS_SHARE * self.drivers_memory / max(result_bytes, 1)
            self._early.plan([*goals.open], goals.count / MOST_PARTS, most_values)


def _is_worth_a_last_copy(source: Member, at_risk: Ranges, link_rate: float, work_s: float, gap_s: float) -> bool:
    """It takes the links from the last round. An item takes all nodes `work_s`, and one of them goes every `gap_s`."""
    work, pieces = source.heard.work, source.heard.pieces.items()
    copy_s = sum(form.nbytes for span, form in pieces if ranges.touching(at_risk, span)) / link_rate
    round_s = max(work.dense_bytes, work.partial_bytes) / link_rate
    # However many nodes share lost items, the round waits for the longest. Then it brings their chunks again.
    loss_s = max(work.longest_item_s, ranges.size(at_risk) * work_s) + min(copy_s, round_s)
    return copy_s <= loss_s * min(max(round_s / gap_s, LEAST_CHANCE), 1)
