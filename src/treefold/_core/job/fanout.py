"""Who fetches the inputs from whom."""

from bisect import bisect_left
from collections.abc import Callable, Collection
from dataclasses import dataclass

from ..blocks import TREES
from ..messages import DRIVER, NodeId, Status

CRAWL_SHARE = 0.25  # of the usual rate
WINDOW_S = 0.3
WINDOW_CHUNKS = 16  # on slow links, a window must be long enough to be more than a few packets' luck


def choose_sources(
    relays: Collection[NodeId],
    late: Collection[NodeId],
    slow: Collection[NodeId],
    is_cut: Callable[[NodeId, NodeId], bool],
) -> dict[NodeId, tuple[NodeId, NodeId]]:
    """Each node's source in each tree.

    The relays form two binary heaps, one in rising and one in falling order of id, so a node has children in only one.
    Late and slow nodes hang off a neighbour in that order. Every source thus comes before its receiver, in every job
    and whatever has failed, so no node can wait for itself.
    """
    trees: list[dict[NodeId, NodeId]] = []
    for tree in TREES:
        sources = {}
        heap = sorted(relays, reverse=bool(tree))
        for position, node in enumerate(heap):
            above = (position - 1) // 2
            while above >= 0 and is_cut(node, heap[above]):
                above = (above - 1) // 2
            sources[node] = heap[above] if above >= 0 else DRIVER
        everyone = sorted([*relays, *late])
        for node in [*late, *slow]:
            at = bisect_left(everyone, node)
            before = everyone[at : at + 4] if tree else everyone[max(at - 3, 0) : at][::-1]
            sources[node] = next((other for other in before if other != node and not is_cut(node, other)), DRIVER)
        trees.append(sources)
    return {node: (source, trees[1][node]) for node, source in trees[0].items()}


@dataclass
class _Window:
    source: NodeId
    clock: float
    arrived: int
    starved_s: float
    was_fed: bool = False
    """Whether the source had data to send for most of the window before this one."""
    crawled_before: bool = False


class LinkWatch:
    """Measures the broadcast, and finds the nodes whose links hold others up."""

    def __init__(self, chunk_bytes: int) -> None:
        self._chunk_bytes = chunk_bytes
        self._windows: dict[tuple[NodeId, int], _Window] = {}
        self._rates: dict[tuple[NodeId, int], float] = {}
        self.usual_rate = 0.0
        """Bytes a second down one tree, which is half a link."""

    def observe(self, node: NodeId, status: Status, sources: tuple[NodeId, NodeId]) -> None:
        least_s = max(WINDOW_S, WINDOW_CHUNKS * self._chunk_bytes / self.usual_rate if self.usual_rate else 0)
        for tree, traffic in enumerate(status.traffic.trees):
            key, was_fed, arrived = (node, tree), False, traffic.received + traffic.borrowed
            window, before = self._windows.get(key), self._crawls(key)
            if window and window.source == sources[tree] and arrived:
                seconds = status.clock - window.clock
                # The first window may be short, so that a tree which is soon over still shows what a link can do.
                is_telling = key not in self._rates and arrived - window.arrived > WINDOW_CHUNKS * self._chunk_bytes
                if seconds < least_s and window.arrived and not traffic.done:
                    continue
                if (seconds >= least_s and not traffic.done) or (is_telling and seconds > 0):
                    self._rates[key] = (arrived - window.arrived) / seconds
                # Nothing is judged by the time that it took to connect.
                was_fed = window.arrived > 0 and traffic.starved_s - window.starved_s < seconds / 2
            if traffic.done:
                self._windows.pop(key, None)
            else:
                self._windows[key] = _Window(sources[tree], status.clock, arrived, traffic.starved_s, was_fed, before)

    def culprits(self) -> set[NodeId]:
        """A node that crawls in both trees has a slow link. If it goes on crawling in one, its source there has.

        A single slow window in a single flow is as likely to be TCP recovering from a lost packet.
        """
        if self._rates:
            self.usual_rate = sorted(self._rates.values())[len(self._rates) * 3 // 4]
        crawling = {key: window for key, window in self._windows.items() if self._crawls(key)}
        slow = {node for node, tree in crawling if (node, 1 - tree) in crawling}
        sources = {
            window.source for (node, _), window in crawling.items() if window.crawled_before and node not in slow
        }
        return (slow | sources) - {DRIVER}

    def crawl_rate(self, culprit: NodeId) -> float:
        """Bytes a second on its whole link, going by the slowest flow into or out of it."""
        flows = [key for key, window in self._windows.items() if culprit in (key[0], window.source)]
        return 2 * min(self._rates[key] for key in flows if self._crawls(key))

    def _crawls(self, key: tuple[NodeId, int]) -> bool:
        window = self._windows.get(key)
        return window is not None and window.was_fed and self._rates[key] < CRAWL_SHARE * self.usual_rate

    def forget(self, node: NodeId) -> None:
        for tree in TREES:
            self._windows.pop((node, tree), None)
