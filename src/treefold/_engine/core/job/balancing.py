"""One search for items to move between nodes. It goes in steps, so that a large cluster's driver can hear meanwhile."""

from collections.abc import Collection, Iterator
from math import inf

from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.forecast import Forecast
from treefold._engine.core.job.layout import balanced_s
from treefold._engine.core.job.long_items import find_long, hurry
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.outlook import Outlook
from treefold._engine.core.job.stealing import Move, steal
from treefold._engine.core.messages import Admit, NodeId
from treefold._engine.core.ranges import Ranges

LEAST_MAPPED_S = 2.0  # by each worker; a shorter job's times, and those remembered of it, are mostly noise
LOOKS_AHEAD = 16  # in the time that is left
SLACK_SHARE = 0.003  # of the whole map; to even out less than this takes slivers


class Balancer:
    def __init__(self, admit: Admit, hint: Costs) -> None:
        self._admit, self._hint = admit, hint
        self.forecast = Forecast(hint)
        self.long: dict[NodeId, Ranges] = {}
        """The items that go before all others, by where they were found."""
        self._look_ahead_at = -inf
        self.move_s = 0.0
        """What it takes to fetch an item's persisted values from another node."""

    def looks_ahead(self, live: list[Member], now: float) -> bool:
        """Whether that is due, and enough is known to tell long items from short ones."""
        if now < self._look_ahead_at:
            return False
        self._look_ahead_at = now + self._admit.beat_s
        slots = sum(member.slots for member in live)
        if self.forecast.times.total_s < LEAST_MAPPED_S * slots:
            return False
        self.forecast.update((member.heard for member in live), slots, now)
        return self.forecast.costs.is_known

    def search(
        self, live: list[Member], takers: Collection[NodeId], piece_s: float, lead_s: float, now: float, *, ahead: bool
    ) -> Iterator[Move | None]:
        """It yields None for a step that has found no move. Nodes that will run out within `lead_s` steal."""
        costs, beat_s, loads = self.forecast.costs, self._admit.beat_s, []
        # Nodes must not stay idle on a hint's word alone that some running item will outlast all others.
        trusted_s = max(m.heard.longest_task_s for m in live) if self._hint.is_known and not ahead else inf
        outlook = Outlook(self._admit, costs, trusted_s)
        for load in outlook.loads(live, now):
            load.can_take &= load.node in takers
            loads.append(load)
            yield None
        left_s, mapped_s = balanced_s(loads), self.forecast.times.total_s / sum(load.slots for load in loads)
        doubt_s = min(lead_s, beat_s)  # a large cluster's reports are older, and its moves slower
        slack_s, moves = max(doubt_s, SLACK_SHARE * (mapped_s + left_s)), []
        if ahead:
            self._look_ahead_at = now + max(left_s / LOOKS_AHEAD, beat_s, lead_s, self._admit.status_s)
            yield from steal(costs, loads, piece_s, lead_s=inf, slack_s=slack_s, move_s=self.move_s)
            self.long = find_long(costs, loads, outlook.usual_unit_s(live), piece_s)
            moves = hurry(costs, loads, self.long, piece_s, slack_s)
        yield from moves or steal(costs, loads, piece_s, lead_s=lead_s, slack_s=slack_s, move_s=self.move_s)
