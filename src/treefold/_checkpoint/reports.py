"""One report for a call, from those of its stages. Their times are all counted from the call."""

import dataclasses
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from treefold._report.model import Activity, IdleCause, NodeReport
from treefold._report.report import Report

_Data = TypeVar("_Data", Report, NodeReport)
_LARGEST = {"wall_s", "longest_item_s", "model_bytes", "result_bytes", "rounds"}
_LARGEST |= {"workers", "peak_memory_bytes", "model_bytes_cached", "partials"}
_AT_THE_ENDS: tuple[IdleCause, ...] = ("no items left", "late inputs")
"""Between stages, those workers have another stage's items."""


class StageReports:
    def __init__(self, empty: Report) -> None:
        self._so_far, self._waiting = empty, list[tuple[Future[Callable[[], Report]], bool]]()
        self._lock = threading.Lock()

    def add(self, reporter: Future[Callable[[], Report]], *, is_a_merge: bool = False) -> None:
        """A stage's reporter holds its coordinator until it is called, and a call may have thousands of stages."""
        while self._waiting and self._waiting[0][0].done():
            self._take_next()
        self._waiting.append((reporter, is_a_merge))

    def whole(self, wall_s: float, fields: Callable[[], dict[str, Any]]) -> Report:
        """It waits for the stages' own. The last merges and the last save count as part of the reduction."""
        with self._lock:
            while self._waiting:
                self._take_next()
        report = self._so_far
        phases_s = report.phases_s | {"map": 0.0}
        phases_s["reduce" if report.nodes else "prepare"] += max(wall_s - report.wall_s, 0)
        phases_s["map"] = max(wall_s - sum(phases_s.values()), 0)
        nodes = tuple(_within_its_time(node, phases_s["map"]) for node in report.nodes)
        return dataclasses.replace(report, wall_s=wall_s, phases_s=phases_s, nodes=nodes, **fields())

    def _take_next(self) -> None:
        reporter, is_a_merge = self._waiting.pop(0)
        report = dataclasses.replace(reporter.result()(), item_costs=())
        report = _as_a_merge(report, self._so_far) if is_a_merge else report
        self._so_far = _combine(self._so_far, report) if self._so_far.nodes else report


def _as_a_merge(report: Report, so_far: Report) -> Report:
    """Its one item is none of the call's, and its workers were not waiting for any."""
    nodes = tuple(
        dataclasses.replace(node, items_mapped=0, partials=0, idle_s={}, timeline=()) for node in report.nodes
    )
    reduction = {name: getattr(so_far, name) for name in ("reduction", "reduction_reason", "longest_item_s")}
    return dataclasses.replace(report, nodes=nodes, **reduction)


def _combine(earlier: Report, later: Report) -> Report:
    """The broadcast is the first stage's, the reduction the last one's, and all between them is the map."""
    nodes = {(node.address, node.id): node for node in earlier.nodes}
    for node in later.nodes:
        key = node.address, node.id
        nodes[key] = _combine_nodes(nodes[key], node) if key in nodes else node
    first = min(earlier, later, key=lambda each: each.phases_s["prepare"])
    phases_s = first.phases_s | {"reduce": max(earlier, later, key=lambda each: each.wall_s).phases_s["reduce"]}
    return _sum(earlier, later, phases_s=phases_s, nodes=tuple(nodes.values()))


def _combine_nodes(earlier: NodeReport, later: NodeReport) -> NodeReport:
    idle_s = {
        cause: earlier.idle_s.get(cause, 0) + later.idle_s.get(cause, 0) for cause in earlier.idle_s | later.idle_s
    }
    for cause, source in zip(_AT_THE_ENDS, (later, earlier), strict=True):
        idle_s[cause] = source.idle_s.get(cause, 0)
    return _sum(
        earlier,
        later,
        model_bytes_cached=earlier.model_bytes_cached,
        timeline=_joined([*earlier.timeline, *later.timeline]),
        idle_s={cause: seconds for cause, seconds in idle_s.items() if seconds},
    )


def _sum(earlier: _Data, later: _Data, **given: Any) -> _Data:
    """Counts and lists add up, and any other field has its latest value."""
    for name in {field.name for field in dataclasses.fields(earlier)} - given.keys():
        first, second = getattr(earlier, name), getattr(later, name)
        if name in _LARGEST:
            given[name] = max(first, second)
        else:
            given[name] = first + second if type(first) in (int, float, tuple) else second or first
    return dataclasses.replace(earlier, **given)


def _joined(activities: list[Activity]) -> tuple[Activity, ...]:
    """One after another. A stage's broadcast or round is not shown while the node maps another stage."""
    joined: list[Activity] = []
    for each in sorted(activities, key=lambda each: each.start_s):
        if joined and each.start_s <= (last := joined[-1]).stop_s:
            if each.kind == last.kind:
                joined[-1] = Activity(last.kind, last.start_s, max(last.stop_s, each.stop_s))
            elif each.stop_s > last.stop_s:
                joined.append(Activity(each.kind, last.stop_s, each.stop_s))
        else:
            joined.append(each)
    return tuple(joined)


def _within_its_time(node: NodeReport, map_s: float) -> NodeReport:
    """A stage takes the call's other stages for other jobs."""
    idle_s = dict(node.idle_s)
    others_s = idle_s.pop("other jobs", 0)
    unexplained_s = node.workers * map_s - node.busy_s - sum(idle_s.values())
    if (others_s := min(others_s, unexplained_s)) > 0:
        idle_s["other jobs"] = others_s
    return dataclasses.replace(node, idle_s=idle_s)
