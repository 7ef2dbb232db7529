"""The records of all drivers, and of the faults if there is one, joined into calls."""

import traceback
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple

from soak.jobs import Spec
from soak.record import Event

HARMLESS_NOTES = ("", "its link was slow")  # load alone can cause these
STALL_S = 1.5
AFTERMATH_S = 5.0  # connections are made again, and suspicion ends, some time after a fault does


def describe_error(error: BaseException) -> Event:
    kinds = [kind.__name__ for kind in type(error).__mro__]
    return {"types": kinds, "message": str(error), "traceback": "".join(traceback.format_exception(error))}


class Attempt(NamedTuple):
    """One run of `fn`. If it was killed, `stop` is when it was last known to be alive."""

    start: float
    stop: float
    host: str


@dataclass
class Call:
    driver: str
    number: int
    spec: Spec
    start: float
    later: dict[str, Event] = field(default_factory=dict)
    """Its "cancel", "end", "progress" and "report" events, and its last "saved"."""

    def __str__(self) -> str:
        return f"driver {self.driver}, call {self.number} ({self.spec['kind']}, {self.spec['trouble'] or 'plain'})"

    @property
    def stop(self) -> float:
        return self.later["end"]["at"] if "end" in self.later else float("inf")

    @property
    def result(self) -> str | None:
        return self.later.get("end", {}).get("result")

    @property
    def error(self) -> Event | None:
        return self.later.get("end", {}).get("error")

    @property
    def report(self) -> Event | None:
        return self.later.get("report", {}).get("report")

    @property
    def nodes(self) -> list[Event]:
        return self.report["nodes"] if self.report else []

    def raised(self, name: str) -> bool:
        return bool(self.error) and name in self.error["types"]

    @property
    def was_hit(self) -> bool:
        """Whether the report shows a fault in mid-job. A node that was silent from the start doesn't count."""
        return any(
            (node["worker_crashes"] and "crashes" not in (self.spec["trouble"], self.spec["replaced"]))
            or (
                node["note"] not in HARMLESS_NOTES
                and any(activity["kind"] != "silent" for activity in node["timeline"])
            )
            for node in self.nodes
        )


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        self.by_driver: dict[str, list[Call]] = defaultdict(list)
        self._times: dict[str, list[float]] = defaultdict(list)
        calls: dict[tuple[str, int], Call] = {}
        alive_at: dict[tuple[int, int, str, int, float], float] = {}
        for event in events:
            if event["event"] == "attempt":  # there are millions, so only the last of each is kept
                alive_at[tuple(event["name"])] = event["at"]
                continue
            self.events[event["event"]].append(event)
            if "driver" in event:
                insort(self._times[event["driver"]], event["at"])
            if event["event"] == "call":
                call = Call(event["driver"], event["call"], event["spec"], event["at"])
                calls[call.driver, call.number] = call
                self.by_driver[call.driver].append(call)
            elif "call" in event:
                calls[event["driver"], event["call"]].later[event["event"]] = event
        self.calls = list(calls.values())
        self.faults = self.events["fault"]
        self.attempts: dict[int, dict[int, list[Attempt]]] = defaultdict(lambda: defaultdict(list))
        """By the job's seed, and by item."""
        for (seed, item, host, _, start), stop in alive_at.items():
            self.attempts[seed][item].append(Attempt(start, stop, host))

    @cached_property
    def succeeded(self) -> list[Call]:
        return [call for call in self.calls if call.result]

    def last_seen(self, driver: str) -> float:
        return max(self._times[driver])

    def start_of(self, driver: str) -> Event:
        (start,) = (event for event in self.events["start"] if event["driver"] == driver)
        return start

    def driver_named(self, owner: str) -> str | None:
        """The one that `status()` calls so."""
        names = {f"{start['host']}, pid {start['pid']}": start["driver"] for start in self.events["start"]}
        return names.get(owner.partition("@")[2])

    def was_killed(self, driver: str) -> bool:
        pid = self.start_of(driver)["pid"]
        return any(fault["kind"].endswith("driver killed") and fault["pid"] == pid for fault in self.faults)

    def stalled_s(self, driver: str, start: float, stop: float) -> float:
        """For how much of this time the driver's process was not running."""
        times = self._times[driver]
        nearby = times[max(bisect_left(times, start) - 1, 0) : bisect_right(times, stop) + 1]
        return sum(max(min(b, stop) - max(a, start), 0) for a, b in pairwise(nearby) if b - a > STALL_S)

    def faults_during(self, start: float, stop: float) -> list[Event]:
        return [fault for fault in self.faults if fault["start"] <= stop and start <= fault["at"] + AFTERMATH_S]

    def received(self, start: float, stop: float) -> dict[str, int]:
        """Each node's bytes by the kernel, between the samples just outside this time. Empty if there are none."""
        samples, when = self.events["counters"], itemgetter("at")
        first, last = bisect_left(samples, start, key=when) - 1, bisect_left(samples, stop, key=when)
        if first < 0 or last == len(samples):
            return {}
        return {node: count - samples[first]["received"][node] for node, count in samples[last]["received"].items()}

    def calm_s(self, call: Call) -> float:
        """For how long an ended call ran while no fault was in force."""
        calm_s, since = 0.0, call.start
        for fault in sorted(self.faults_during(call.start, call.stop), key=lambda fault: fault["start"]):
            calm_s, since = calm_s + max(fault["start"] - since, 0), max(since, fault["at"])
        return calm_s + max(call.stop - since, 0)

    def was_healthy(self, call: Call) -> bool:
        """By the record of faults, or without one by the call's own report."""
        if self.stalled_s(call.driver, call.start, call.stop):
            return False
        if self.faults:
            return not self.faults_during(call.start, call.stop)
        redone = any(activity["kind"] == "redo" for node in call.nodes for activity in node["timeline"])
        noted = any(node["note"] or node["waited"] or node["worker_crashes"] for node in call.nodes)
        return not (redone or noted or (call.report and call.report["rounds"] > 1))
