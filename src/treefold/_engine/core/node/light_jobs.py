"""A job is *light* if its items take less time than a worker takes to load it. A repeat of one begins on few workers.

If that was a wrong guess, the others join a moment later.
"""

from math import ceil, inf, sqrt

LIGHT_ITEM_S = 0.001  # also about what each further worker takes of the node's one thread
LIGHT_SHARE = 3 / 4  # of the items; others may have waited for a core
HOLD_S = 0.025


class Lightness:
    def __init__(self, slots: int) -> None:
        self._slots = self.workers = slots
        """How many the job may use for now."""
        self.recalled_item_s = self.held_until = inf
        self._items = self._light_items = 0
        self._least_item_s = inf

    @property
    def item_s(self) -> float:
        """For the next call of its kind to recall. It is infinite unless the job is light."""
        return self._least_item_s if self._light_items >= LIGHT_SHARE * self._items else inf

    def measure(self, items: int, item_s: float) -> None:
        self._items += items
        self._light_items += items * (item_s < LIGHT_ITEM_S)
        self._least_item_s = min(self._least_item_s, item_s)

    def begin(self, items: int, now: float) -> None:
        """A map starts."""
        best, self.recalled_item_s = self.workers_for(items), inf
        if best < self.workers:
            self.workers, self.held_until = best, now + HOLD_S

    def workers_for(self, items: int) -> int:
        """On n workers the items take 1/n of their time, and n times what a worker costs the node."""
        if self.recalled_item_s == inf:
            return self.workers
        return min(ceil(sqrt(max(items, 1) * self.recalled_item_s / LIGHT_ITEM_S)), self._slots)

    def note_time(self, now: float) -> None:
        if now >= self.held_until:
            self.workers, self.held_until = self._slots, inf
