"""Time and check one run of the job, on any system."""

from __future__ import annotations

import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal

from benchmarks.figures import floor_seconds, summarise_report
from benchmarks.job import MB, Job, digest, make_model
from benchmarks.systems import Setup
from testbed.driver import Driver, kept

LIMIT_SECONDS = 300  # beyond the serial time of the longest equal block
Change = Literal["new", "unchanged", "edited"]
Row = dict[str, Any]


def _prepare_model(job: Job, change: Change, seed: int) -> None:
    if change == "new":
        kept()["model"] = make_model(job.kind, job.model_bytes, seed)
    elif change == "edited":
        model = kept()["model"]
        length = len(model) // 100
        start = seed * 2654435761 % (len(model) - length)
        model[start : start + length] = make_model(job.kind, 4 * length, seed)


def _time_job(job: Job) -> float:
    start = time.monotonic()
    result = kept()["run"](job, kept()["model"])
    wall = time.monotonic() - start
    kept()["result"] = result
    return wall


def _check_result(job: Job) -> Row:
    model, result, report = kept()["model"], kept().pop("result"), kept().pop("report", None)
    if not job.is_close(model, result):
        raise AssertionError("the result is wrong")
    if report and not job.has_tree_bits(model, result):
        raise AssertionError("the result does not have the tree's bits")
    return {"digest": digest(result), **(summarise_report(report) if report else {})}


@dataclass
class Bench:
    """A started system."""

    setup: Setup
    driver: Driver
    seed: int = 0

    def warm_up(self) -> Row:
        """Run a tenth-size job that reaches every worker."""
        job, workers = self.setup.job, self.setup.nodes * self.setup.workers
        sizes = {"model_bytes": job.model_bytes // 40 * 4, "result_bytes": job.result_bytes // 40 * 4}
        return self.run(job=replace(job, items=8 * workers, seconds=0.125, skewed=False, **sizes))

    def run(self, change: Change = "new", job: Job | None = None, watch: Callable[[float], None] | None = None) -> Row:
        """`watch` is called every few milliseconds with the time since the start."""
        job, bed, workers = job or self.setup.job, self.setup.site.bed, self.setup.nodes * self.setup.workers
        self.seed += 1
        self.driver.run(_prepare_model, job, change, self.seed)
        time.sleep(0.3)  # let the system free the last job's data
        Path(job.log).write_text("")
        limit = LIMIT_SECONDS + job.items / workers * max(map(job.cost, range(job.items)))
        before = [bed.bytes(i) for i in range(bed.hosts)]
        started, timed = time.monotonic(), self.driver.submit(_time_job, job)
        while watch and not timed.done() and (elapsed := time.monotonic() - started) < limit:
            watch(elapsed)
            time.sleep(0.002)
        wall = timed.result(timeout=started + limit - time.monotonic())
        after = [bed.bytes(i) for i in range(bed.hosts)]

        received, sent = ([(a[k] - b[k]) / MB for a, b in zip(after, before, strict=True)] for k in (0, 1))
        calls = [tuple(map(float, line.split())) for line in Path(job.log).read_text().splitlines()]
        mapping = max(end for _, end in calls) - min(start for start, _ in calls)
        overhead = wall - job.ideal_seconds(workers)
        return {
            "wall_s": wall,
            "overhead_s": overhead,
            "times_floor": overhead / floor_seconds(job.model_bytes, job.result_bytes, bed.mbit),
            "busy": sum(end - start for start, end in calls) / (workers * mapping),
            "mapped_again": len(calls) - job.items,
            "driver_sent_mb": sent[0],
            "driver_received_mb": received[0],
            "node_most_sent_mb": max(sent[1:]),
            "node_most_received_mb": max(received[1:]),
            **self.driver.run(_check_result, job),
        }

    def unroutable(self) -> int:
        """How often anything on host 0 or 1 has looked for an address outside the test bed."""
        total = 0
        for host in (0, 1):
            snmp = subprocess.check_output(
                self.setup.site.bed.command(host, ["head", "-2", "/proc/net/snmp"]), text=True
            )
            total += int(dict(zip(*map(str.split, snmp.splitlines()), strict=True))["OutNoRoutes"])
        return total
