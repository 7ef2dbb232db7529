"""How many items go into one task, and how much memory its worker may hold, from what earlier ones took."""

from math import ceil, inf, log2, sqrt
from typing import NamedTuple

from treefold._engine.core.form import Checking, Form
from treefold._engine.core.messages import Admit, Work
from treefold._engine.core.node.commands import Task
from treefold._engine.core.node.ledger import DAEMON_BYTES, WORKER_BYTES, least_bytes
from treefold._engine.core.node.light_jobs import Lightness
from treefold._engine.core.tree import Span, ceil_power_of_two, floor_power_of_two, length

TASK_S = 0.25  # long enough to hide most of the cost of a task and of its merge, short enough to move work
LONG_TASK_S = 2.0  # hides the rest of that cost, and is still little to lose in a crash
LONG_TASKS_LEFT = 16  # for each worker, so that nobody could want the items of a long task before it ends
TURN_S = 0.05  # instead, while others wait for a core or for items
NODE_S = 0.003  # about what a map and its merge take of the node's one thread, while workers have all the cores
LEAST_RUN_TASK_S = 0.02  # each task of `imap` costs a piece and a status too
LOOK_SHARE = 0.02  # of a task, for the look at what fn has changed
OVERRUN = 3  # a map that takes so many times as long as foreseen hands back the items that it has not begun
LONG_PAGE_ITEMS = 4096
LEAST_LONG_PAGE_TASK_S = 0.125  # several times what it takes to unpickle such a page
PRIVATE_PARTIAL_BYTES = 256 << 20  # what a worker may hold in partials in order to fold a longer span
WAITING_VALUES_BYTES = 256 << 20
SMALL_PARTIAL_BYTES = 64_000_000  # a worker holds at most two larger ones
IN_PLACE_BYTES = 4 << 20  # from here on a worker tries to have fn make a leaf in its place
MOST_HELD_LEAVES = 64
COSTLY_RATE = 250e6  # bytes a second; storing leaves that come faster takes a tenth of a worker's time or more
HELD_COSTLY_LEAVES = 8
ADD_RATE = 1e9  # bytes a second; a thread adds ten times as many, so an add takes a tenth of an item's time
MOST_GROWTH = 64  # of a task's items, over the most that have been timed in this job
SMALL_VALUE_BYTES = 256 << 10
SAME_INPUTS = 1.01


class Precedent(NamedTuple):
    """What a call's tasks took. A repeat of it begins with tasks that suit these, and soon has its own figures."""

    count: int
    least_bytes: int
    item_s: float
    """Or 0, unless its items were short, wrote nothing and had small values."""
    light_item_s: float
    """See `Lightness.item_s`."""
    leaf_bytes: int
    """Or 0, unless `fn` may make its leaves in their place."""


class Sizing:
    def __init__(self, admit: Admit, slots: int, spare_bytes: int, work: Work) -> None:
        self._admit, self._slots, self._spare_bytes, self._work = admit, slots, spare_bytes, work
        self.item_s = self._look_s = 0.0
        self.lightness = Lightness(slots)
        self.mapped_bytes = 0
        """What the result of a map has lately taken."""
        self.leaf_bytes = 0
        self._longest_span = 0
        self._stored_leaf_bytes = 0
        self._copied_leaves = 0
        """How many of those in a row `fn` has not made in their place."""
        self._guessed_item_s = 0.0
        self._dealt = 0
        """The most items that have waited here at once."""

    def precedent(self) -> Precedent:
        is_short = self.item_s < TURN_S and self._work.partial_bytes <= SMALL_VALUE_BYTES and not self._work.written
        item_s, leaf_bytes = self.item_s * is_short, self.output_bytes((0, 1))
        return Precedent(self._admit.count, least_bytes(self._admit), item_s, self.lightness.item_s, leaf_bytes)

    def follow(self, last: Precedent) -> None:
        admit, self.lightness.recalled_item_s = self._admit, last.light_item_s
        has_places = admit.in_order or admit.keeps or admit.reads or admit.has_state  # Those decide its tasks.
        is_alike = admit.count == last.count and least_bytes(admit) <= SAME_INPUTS * last.least_bytes
        if is_alike and not (has_places or admit.streamed or admit.has_on_error or admit.ranks):
            self._guessed_item_s = last.item_s
            self._stored_leaf_bytes = self.mapped_bytes = last.leaf_bytes

    def measure(self, span: Span, form: Form, seconds: float, checking: Checking) -> None:
        item_s, self._look_s = max((seconds - checking.seconds) / length(span), 1e-9), checking.look_s
        self.lightness.measure(length(span), item_s)
        weight = min(1.0, max(0.3, length(span) / (self._longest_span or 1) - 1)) if self.item_s else 1.0
        self.item_s += weight * (item_s - self.item_s)
        self._longest_span = max(self._longest_span, length(span))
        self.mapped_bytes = max(form.nbytes, self.mapped_bytes // 2)
        self.leaf_bytes = form.leaf_bytes and max(form.leaf_bytes, self.leaf_bytes // 2)
        is_whole_leaf = 2 * form.leaf_bytes > form.nbytes >= IN_PLACE_BYTES
        self._stored_leaf_bytes = form.nbytes if is_whole_leaf else 0
        self._copied_leaves = 0 if form.made_in_place else self._copied_leaves + is_whole_leaf
        self._work.longest_item_s = max(self._work.longest_item_s, seconds / length(span))

    def output_bytes(self, span: Span) -> int:
        """What a map gets beforehand, so that `fn` can make a large leaf in its place. A new worker's is copied."""
        return self._stored_leaf_bytes if length(span) == 1 and self._copied_leaves <= 3 * self._slots else 0

    def add_threads(self, nbytes: int) -> int:
        """Threads that wait for memory still take cores from `fn`, so an add gets only enough to keep up with it."""
        return ceil(nbytes / (ADD_RATE * (self.item_s or inf))) or 1

    def longest_s(self, task: Task) -> float:
        """Spans are sized by what earlier items cost, and the next ones may cost far more."""
        item_s = self.item_s or self._guessed_item_s
        return max(OVERRUN * length(task.span) * item_s, TURN_S) if task.is_divisible else inf

    def most_items(self, task_s: float, unstarted: int) -> int:
        if self.output_bytes((0, 1)) >= SMALL_PARTIAL_BYTES:
            return 1
        if self._guessed_item_s and not self.item_s:
            return self._first_items(task_s, unstarted)
        items = max(self._items_in(task_s, unstarted), self._items_for_a_look(unstarted))
        if self.leaf_bytes:
            if self.leaf_bytes > COSTLY_RATE * self.item_s:
                items = max(items, min(HELD_COSTLY_LEAVES, unstarted / self._slots + 1))
            most = min(self.most_held_bytes() // self.leaf_bytes, MOST_HELD_LEAVES)
        else:  # folding 2**k items holds k + 1 partials, and one more while the result is stored
            most = 1 << min(max(self.most_held_bytes() // max(self.mapped_bytes, 1) - 3, 0), 40)
        return floor_power_of_two(min(items, most, MOST_GROWTH * self._longest_span))

    def most_held_bytes(self) -> int:
        share, dense_bytes = self._spare_bytes // self._slots, self._work.dense_bytes
        if not self.has_large_leaves():
            return min(PRIVATE_PARTIAL_BYTES, share)
        if self.leaf_bytes <= COSTLY_RATE * self.item_s or self.output_bytes((0, 1)) >= SMALL_PARTIAL_BYTES:
            return min(PRIVATE_PARTIAL_BYTES, share, dense_bytes)
        return min(max(PRIVATE_PARTIAL_BYTES, HELD_COSTLY_LEAVES * self.leaf_bytes), 2 * share, 2 * dense_bytes)

    def most_in_flight_bytes(self) -> int:
        """The maps may run ahead of the merges by one wave of results, or by less if workers hold leaves."""
        partial_bytes = self.partial_bytes
        waves = 1.25 if self.has_large_leaves() and self.most_held_bytes() > partial_bytes else 2
        own_bytes = self._own_bytes() if partial_bytes >= SMALL_PARTIAL_BYTES else 0
        return max(int(waves * self._slots * partial_bytes) - own_bytes, min(PRIVATE_PARTIAL_BYTES, self._spare_bytes))

    def most_stored_bytes(self) -> int:
        """The values that wait for the loop of an `imap` come on top. Its driver limits them."""
        return self._peak_bytes() + WAITING_VALUES_BYTES * self._admit.in_order

    def _peak_bytes(self) -> int:
        """The manual's peak, less what the processes take of it. Workers hold small partials on top of it."""
        peak = int((3 * self._slots + log2(self._admit.count)) * self.partial_bytes)
        if self.partial_bytes < SMALL_PARTIAL_BYTES:
            return max(peak, PRIVATE_PARTIAL_BYTES)
        held_bytes = max(self.mapped_bytes, self.most_held_bytes() * self.has_large_leaves())
        workers = self._slots + (not self._work.dense_bytes)  # one more may merge, and each keeps its last heap
        return peak - self._own_bytes() - workers * held_bytes

    @property
    def partial_bytes(self) -> int:
        return max(self._work.dense_bytes, self.mapped_bytes)

    def has_large_leaves(self) -> bool:
        return bool(self.leaf_bytes) and self._work.dense_bytes >= SMALL_PARTIAL_BYTES

    def _own_bytes(self) -> int:
        return DAEMON_BYTES + self._slots * WORKER_BYTES

    def _first_items(self, task_s: float, unstarted: int) -> int:
        """A worker's whole share, if that is short. Each further task costs it a look and a trip to the node."""
        self._dealt = max(self._dealt, unstarted)
        workers = self.lightness.workers_for(self._dealt)
        share = ceil_power_of_two(self._dealt) if workers == 1 else self._dealt / workers
        return floor_power_of_two(min(share, task_s / self._guessed_item_s, MOST_GROWTH))

    def _items_for_a_look(self, unstarted: int) -> float:
        """Every task ends with one. So tasks are long enough to hide it, but for the last, which even out the end."""
        items = self._look_s / (self.item_s or inf)
        return min(max(min(items / LOOK_SHARE, unstarted / self._slots / 2), items), self._admit.count / self._slots)

    def _items_in(self, task_s: float, unstarted: int) -> float:
        left_s = unstarted * self.item_s
        long_s = min(left_s / self._slots / LONG_TASKS_LEFT, LONG_TASK_S)
        if task_s == TASK_S and long_s > TASK_S:
            return long_s / self.item_s
        # Such an item hides the cost of a task by itself. Persisted values add to that cost.
        if not 0 < self.item_s < (task_s if self._admit.keeps or self._admit.reads else TURN_S):
            return 1
        # The rest in n tasks takes left_s / n of a worker and n * NODE_S of the node, so shorter ones would not help.
        seconds = min(max(left_s / self._slots, sqrt(left_s * NODE_S)), task_s)
        if self._admit.page_items >= LONG_PAGE_ITEMS:  # each worker that gets a part of a page unpickles all of it
            seconds = max(seconds, LEAST_LONG_PAGE_TASK_S)
        if self._admit.in_order:  # it is dealt only a few at a time, and more are to come
            seconds = max(seconds, LEAST_RUN_TASK_S)
        # A few items tell little of the others.
        return min(seconds / self.item_s, self._admit.count / self.lightness.workers)
