"""Measures the broadcast, and finds the nodes whose links hold others up."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from treefold._engine.core.blocks import TREES
from treefold._engine.core.messages import DRIVER, NodeId, Status

CRAWL_SHARE = 0.25  # of the usual rate
STILL_SHARE = 1 / 64  # for a flow that stood still in its window, as while TCP waits to send again
WINDOW_S = 0.3
WINDOW_CHUNKS = 16  # on slow links, a window must be long enough to be more than a few packets' luck
MOST_RATIO = 8  # data that shrinks more than this does not fill a link, and so says nothing of its rate

_FlowKey = tuple[NodeId, int]
"""A receiver and a tree."""


class _Rate(NamedTuple):
    """Bytes a second."""

    decoded: float
    on_wire: float


@dataclass
class _Interval:
    source: NodeId
    clock: float
    decoded: int
    on_wire: int
    starved_s: float
    was_fed: bool = False
    """Whether the source had data to send for most of the window before this one."""
    crawled_before: bool = False


class LinkWatch:
    def __init__(self, chunk_bytes: int) -> None:
        self._chunk_bytes = chunk_bytes
        self._windows: dict[_FlowKey, _Interval] = {}
        self._rates: dict[_FlowKey, _Rate] = {}
        self._measured_from: dict[_FlowKey, NodeId] = {}
        self._usual = _Rate(0.0, 0.0)
        """Down one tree, which is half a link."""
        self.link_rate = 0.0
        """Bytes a second, or 0 until it is known."""

    def observe(self, node: NodeId, status: Status, sources: tuple[NodeId, NodeId]) -> None:
        telling_bytes = WINDOW_CHUNKS * self._chunk_bytes
        least_s = max(WINDOW_S, telling_bytes / self._usual.decoded if self._usual.decoded else 0)
        for tree, traffic in enumerate(status.traffic.trees):
            key, was_fed = (node, tree), False
            decoded, on_wire = traffic.received + traffic.borrowed, traffic.on_wire
            window, before = self._windows.get(key), self._crawls(key)
            if window and window.source == sources[tree] and decoded:
                seconds = status.clock - window.clock
                is_telling = decoded - window.decoded > telling_bytes
                # Its own bytes can end it, or a usual rate that is far too low would put off its own correction.
                is_full = seconds >= (WINDOW_S if is_telling else least_s)
                if not is_full and window.decoded and not traffic.done:
                    continue
                # One in which the flow began may have been all waiting, as it is deep in a tree.
                is_steady = is_full and not traffic.done and (is_telling or window.decoded > 0)
                # The first may be short, so that a tree which is soon over still shows what a link can do.
                if is_steady or (is_telling and key not in self._rates and seconds > 0):
                    self._rates[key] = _Rate((decoded - window.decoded) / seconds, (on_wire - window.on_wire) / seconds)
                    self._measured_from[key] = window.source
                # Nothing is judged by the time that it took to connect.
                was_fed = window.decoded > 0 and traffic.starved_s - window.starved_s < seconds / 2
            if traffic.done:
                self._windows.pop(key, None)
            else:
                starved_s = traffic.starved_s
                self._windows[key] = _Interval(
                    sources[tree], status.clock, decoded, on_wire, starved_s, was_fed, before
                )

    def culprits(self, rack_of: Callable[[NodeId], str]) -> set[NodeId]:
        """A node that crawls in both trees has a slow link. If it goes on crawling in one, its source there has.

        A single slow window in a single flow is as likely to be TCP recovering from a lost packet. A full uplink is
        no node's fault: it shows as a flow between racks, or as a source whose other child keeps up.
        """
        if self._rates:
            self._usual = _Rate(*(sorted(each)[len(each) * 3 // 4] for each in zip(*self._rates.values(), strict=True)))
            if MOST_RATIO * self._usual.on_wire >= self._usual.decoded:
                self.link_rate = 2 * self._usual.on_wire
        crawling = {key: window for key, window in self._windows.items() if self._crawls(key)}
        slow = {node for node, tree in crawling if (node, 1 - tree) in crawling}
        sources = {
            window.source
            for (node, _), window in crawling.items()
            if window.crawled_before and node not in slow and window.source != DRIVER
            if rack_of(node) == rack_of(window.source)
        }
        if sources:
            sources -= {source for key, source in self._measured_from.items() if self._keeps_up(key)}
        return slow | sources

    def crawl_rate(self, culprit: NodeId) -> float:
        """Decoded bytes a second on its whole link, going by the slowest flow into or out of it."""
        flows = [key for key, window in self._windows.items() if culprit in (key[0], window.source)]
        slowest = min(self._rates[key].decoded for key in flows if self._crawls(key))
        return 2 * (slowest or STILL_SHARE * self._usual.decoded)

    def rate_of(self, node: NodeId, tree: int) -> float:
        """Decoded bytes a second in that flow's last window, or 0."""
        return self._rates.get((node, tree), _Rate(0.0, 0.0)).decoded

    def measure_again(self, node: NodeId) -> None:
        for tree in TREES:
            self._windows.pop((node, tree), None)
            self._rates.pop((node, tree), None)
            self._measured_from.pop((node, tree), None)

    def keeps_up(self, node: NodeId) -> bool:
        """In either tree, since the other's source may be the one that is overloaded."""
        return bool(self._usual.decoded) and any((node, t) in self._rates and self._keeps_up((node, t)) for t in TREES)

    def forget(self, node: NodeId) -> None:
        for tree in TREES:
            self._windows.pop((node, tree), None)
            self._measured_from.pop((node, tree), None)

    def _crawls(self, key: _FlowKey) -> bool:
        """By both counts, since either alone also changes with how well that part of the inputs shrinks."""
        if (window := self._windows.get(key)) is None or not window.was_fed:
            return False
        rate, usual = self._rates[key], self._usual
        return rate.decoded < CRAWL_SHARE * usual.decoded and rate.on_wire <= CRAWL_SHARE * usual.on_wire

    def _keeps_up(self, key: _FlowKey) -> bool:
        return self._rates[key].decoded >= 2 * CRAWL_SHARE * self._usual.decoded
