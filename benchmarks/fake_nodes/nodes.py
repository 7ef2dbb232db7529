"""Nodes on virtual time. They obey real orders and send real statuses, but have no memory or sockets."""

import heapq
import itertools
from bisect import bisect_right
from collections import deque
from math import inf

import msgspec

from treefold._engine.core import ranges
from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, Beat, Orders, Running, Status, Traffic, Work
from treefold._engine.core.node.backlog import Backlog
from treefold._engine.core.summary import may_only_beat, summarize
from treefold._engine.core.timings import beat_s, status_s
from treefold._engine.core.tree import children, cover, length, parent

JOB = "0" * 12
MODEL_BYTES = 2_000_000_000
BROADCAST_S, LATE_BROADCAST_S, ADD_S = 0.8, 10.0, 0.05
BEAT, READY, MAIL = -1, -2, -3  # the events other than an item's end


class Cluster:
    image_bytes = 400_000_000

    def __init__(self, nodes, workers, seconds, window_bytes, link_rate):
        self.workers, self.seconds, self.count = workers, seconds.data, len(seconds)
        self.link_rate, self.beat_s, self._window_bytes = link_rate, beat_s(nodes), window_bytes
        self.admit = Admit(JOB, self.count, [MODEL_BYTES], 0, 0, 0, b"", beat_s=self.beat_s, status_s=status_s(nodes))
        self.nodes = [Node(self, at) for at in range(nodes)]
        self.events, self.serials = [], itertools.count()
        self.statuses = deque()
        self.last_item_at = 0.0
        self._with_sources = 0

    def form(self, span):
        """A Window lies as far into the image as its items lie among all."""
        image_bytes = self.image_bytes
        if not self._window_bytes:
            return Form(image_bytes, bytes(16), image_bytes)
        start, stop = (each * image_bytes // self.count for each in span)
        nbytes = min(stop - start + self._window_bytes, image_bytes)
        start = min(start, image_bytes - nbytes)
        blank = tuple(ranges.subtract([(0, image_bytes)], [(start, start + nbytes)]))
        return Form(nbytes, bytes(16), image_bytes, sparse=True, blank=blank)

    def note_sources(self, now):
        """The broadcast takes a fixed time from when the last node knows its sources."""
        self._with_sources += 1
        for node in self.nodes if self._with_sources == len(self.nodes) else ():
            heapq.heappush(self.events, (now + BROADCAST_S + node.at % 16 * 0.005, node.at, READY))

    def replace(self, node, now):
        """Gives the node that starts as this one is evicted."""
        node.dies_at = now
        self.nodes.append(new := Node(self, len(self.nodes), is_late=True))
        heapq.heappush(self.events, (now + LATE_BROADCAST_S, new.at, READY))
        return new

    def run_until(self, now):
        events, nodes = self.events, self.nodes
        while events and events[0][0] <= now:
            at, node, event = heapq.heappop(events)
            nodes[node].handle(event, at)


class Node:
    def __init__(self, cluster, at, *, is_late=False):
        self.at, self.name, self.dies_at, self.slowdown = at, f"{at:016x}", inf, 1.0
        self._cluster, self._backlog, self._mail = cluster, Backlog(cluster.count), []
        self._queue, self._begun, self._running = deque(), [], {}
        self._pieces, self._asked_for, self._merged = {}, set(), 0
        self._targets, self._items_left = [], []
        self._timings, self._work, self._item_s = [], Work(), 0.0
        self._orders, self._padding, self._has_sources, self._is_ready = None, b"", is_late, False
        self._reported, self._last_status, self._beat_at, self._progress_at = None, (None, 0.0), 0.0, 0.0

    def post(self, message, at):
        """`message` may also be a span, which then becomes a piece."""
        heapq.heappush(self._mail, (at, next(self._cluster.serials), message))
        heapq.heappush(self._cluster.events, (at, self.at, MAIL))

    def handle(self, event, now):
        if now >= self.dies_at or (event >= 0 and not self._finish(event, now)):
            return
        if event == READY:
            self._is_ready, self._progress_at = True, now
        elif event == MAIL:
            message = heapq.heappop(self._mail)[2]
            if isinstance(message, Orders):
                self._obey(message, now)
            elif isinstance(message, tuple):
                self._pieces[message] = self._cluster.form(message)
        self._start(now)
        if self._orders and self._orders.piece_items and not self._orders.round:
            self._merge_siblings()
        news = self._is_ready, len(self._pieces), bool(self._queue), self._backlog.changes, bool(self._running)
        if news != self._reported or self._padding or (now >= self._beat_at and not self._is_steady(now)):
            self._reported, self._last_status = news, (self._orders, now)
            self._report(now)
        elif now >= self._beat_at:
            self._send(Beat(self._cluster.admit.job, now), now)

    def _merge_siblings(self):
        """As a node does once its job guards its work."""
        for span in sorted(self._pieces, key=length) if len(self._pieces) != self._merged else ():
            while (above := parent(span, self._cluster.count)) and self._pieces.keys() >= {*children(above)}:
                for half in children(above):
                    del self._pieces[half]
                self._pieces[span := above] = self._cluster.form(above)
        self._merged = len(self._pieces)

    def _is_steady(self, now):
        (orders, at), cluster = self._last_status, self._cluster
        waves = ranges.size(self._queue) / cluster.workers
        return orders and orders is self._orders and may_only_beat(cluster.admit, orders, waves, self._item_s, now - at)

    def _send(self, message, now):
        self._cluster.statuses.append((self.name, msgspec.msgpack.encode(message)))
        self._beat_at = now + self._cluster.beat_s
        heapq.heappush(self._cluster.events, (self._beat_at, self.at, BEAT))

    def _obey(self, orders, now):
        cluster, self._begun = self._cluster, ranges.union(self._begun)
        self._backlog.obey(orders)
        for span in orders.surplus:
            self._pieces.pop(span, None)
        if stopped := ranges.subtract(self._mapping(), orders.wanted):
            self._begun = ranges.subtract(self._begun, stopped)
            self._running = {it: at for it, at in self._running.items() if not ranges.contains(stopped, (it, it + 1))}
        self._backlog.refill(self._begun, None)
        self._queue, self._orders, self._padding = deque(self._backlog.queue), orders, orders.padding
        unfinished = ranges.subtract(orders.wanted, ranges.union(self._pieces))
        targets = [span for items in unfinished for span in cover(*items, cluster.count, orders.piece_items)]
        if targets != self._targets:
            done = ranges.subtract(self._begun, self._mapping())
            self._targets, self._items_left = targets, [ranges.size(ranges.subtract([span], done)) for span in targets]
            self._pieces |= {span: cluster.form(span) for span in targets if ranges.contains(done, span)}
        if orders.sources and not self._has_sources:
            self._has_sources = True
            cluster.note_sources(now)
        copies = [(copy.span, copy.form.nbytes / cluster.link_rate) for copy in orders.copies]
        for span, seconds in (*copies, (orders.add, ADD_S)):
            if span and span not in self._asked_for:
                self._asked_for.add(span)
                self.post(span, now + seconds)

    def _mapping(self):
        return ranges.union((item, item + 1) for item in self._running)

    def _start(self, now):
        cluster, queue = self._cluster, self._queue
        while queue and len(self._running) < cluster.workers and self._is_ready:
            item, stop = queue.popleft()
            if item + 1 < stop:
                queue.appendleft((item + 1, stop))
            self._running[item] = now
            self._begun.append((item, item + 1))
            heapq.heappush(cluster.events, (now + cluster.seconds[item] * self.slowdown, self.at, item))

    def _finish(self, item, now):
        """Whether that may be news."""
        if self._running.get(item, inf) + self._cluster.seconds[item] * self.slowdown > now:  # it was stopped
            return False
        seconds, work = now - self._running.pop(item), self._work
        self._timings.append((item, item + 1, seconds))
        work.items, work.busy_s = work.items + 1, work.busy_s + seconds
        if seconds > work.longest_task_s:
            work.longest_task_s = work.longest_item_s = seconds
        self._item_s += (seconds - self._item_s) * (0.3 if self._item_s else 1)
        self._progress_at = self._cluster.last_item_at = now
        at = bisect_right(self._targets, (item, inf)) - 1
        if at < 0 or item >= self._targets[at][1]:  # a copy of its piece has come
            return True
        self._items_left[at] -= 1
        if not self._items_left[at]:
            self._pieces[self._targets[at]] = self._cluster.form(self._targets[at])
        self._start(now)
        return not (self._items_left[at] and self._queue)

    def _traffic(self, now):
        return Traffic()

    def _report(self, now):
        cluster, work, self._begun = self._cluster, self._work, ranges.union(self._begun)
        running = [Running((it, it + 1), now - at, True, 1000, it, now - at) for it, at in self._running.items()]
        mapping = self._mapping()
        done = ranges.union(ranges.subtract(self._begun, mapping), self._pieces)
        if work.items:
            work.returned, work.sound, work.dense_bytes = work.items, done[:8], cluster.image_bytes
            work.partial_bytes = cluster.form((0, work.items // 2 + 1)).nbytes
        status = Status(
            job=cluster.admit.job,
            serial=self._orders.serial if self._orders else 0,
            clock=now,
            state="admitted",
            may_map=self._is_ready,
            has_inputs=self._is_ready,
            pieces=[*self._pieces.items()],
            unstarted=ranges.subtract(self._backlog.wanted, self._begun),
            mapping=mapping,
            done=done,
            running=running,
            item_s=max(self._item_s, now - sum(self._running.values()) / len(running) if running else 0.0),
            quiet_s=now - self._progress_at if running else 0.0,
            failed=[],
            broken=[],
            failure=None,
            traffic=self._traffic(now),
            work=work,
            timings=self._timings,
            padding=self._padding,
            cores=cluster.workers,
        )
        if self._orders:
            summarize(status, cluster.admit, self._orders)
        self._send(status, now)
        self._timings, self._padding = [], b""
