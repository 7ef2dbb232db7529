"""What a fault costs a job of minutes: `python -m benchmarks.churn replaced --life 30`.

Items sleep, so any number of nodes fits on one machine. Each finished attempt is counted from outside treefold.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import operator
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, fields, replace
from pathlib import Path

import numpy as np

import treefold
from testbed import Testbed
from testbed.bed import Undo
from testbed.cluster import BedCluster

CALLER = 0
PATTERN = 1009  # a prime, so that a chunk in the wrong place changes the result


@dataclass(frozen=True)
class Setup:
    fault: str = "none"
    nodes: int = 8
    workers: int = 2
    mbit: int = 1000
    ideal_s: float = 60.0
    item_s: float = 1.0
    model_mb: float = 5.0
    partial_mb: float = 1.0
    checkpoint: int = 0
    limit_s: float = 300.0
    at: float = 0.5
    """The share of the items that is mapped when a single fault strikes."""
    life: float = 60.0
    lasting: int = 0
    standby: int = 0
    """So many successors start early and are cut off until their turn, so that a slow start shortens no life."""
    notice: float = 0.0
    slow_mbit: float = 5.0
    away_s: float = 30.0

    @property
    def items(self) -> int:
        return round(self.ideal_s * self.nodes * self.workers / self.item_s)


def _pattern(item: int) -> np.ndarray:
    return np.random.default_rng(item).standard_normal(PATTERN, np.float32)


def _tree(items: range) -> np.ndarray:
    if len(items) == 1:
        return _pattern(items[0])
    half = 1 << (len(items) - 1).bit_length() - 1
    return _tree(items[:half]) + _tree(items[half:])


def _call(cluster: treefold.Cluster, setup: Setup, folder: Path) -> tuple[str, treefold.Report]:
    model, cells = np.random.default_rng(0).bytes(int(setup.model_mb * 1e6)), int(setup.partial_mb * 1e6) // 4

    def shot(item: int) -> np.ndarray:
        time.sleep(setup.item_s * bool(model))
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as counter:  # a checkpoint would watch a file
            counter.sendto(f"{item} {socket.gethostname()}".encode(), f"{folder}/attempts")
        return np.resize(_pattern(item), cells)

    options = {"checkpoint": folder / "saved"} if setup.checkpoint else {}
    try:
        image = cluster.map_reduce(shot, operator.add, range(setup.items), timeout=setup.limit_s, **options)
    except treefold.JobError as error:
        return f"{type(error).__name__}: {error}", cluster.last_report
    is_right = np.array_equal(image, np.resize(_tree(range(setup.items)), cells))
    return "right" if is_right else "WRONG", cluster.last_report


class Trial:
    def __init__(self, setup: Setup, bed: Testbed, folder: Path, counter: socket.socket) -> None:
        self.setup, self.bed, self.lost = setup, bed, list[int]()
        self.live, self._unused = list(range(1, setup.nodes + 1)), list(range(setup.nodes + 1, bed.hosts))
        self.nodes = BedCluster(bed, folder, workers=setup.workers, memory="4GB", hosts=self.live)
        self._successors: dict[int, Undo] = {}
        for _ in range(setup.standby):
            self._start_a_successor()
        self.attempts: list[list[str]] = []
        """The item and the host of each."""
        self.evictions = ThreadPoolExecutor(bed.hosts)
        threading.Thread(target=self._count, args=[counter], daemon=True).start()
        self.nodes.run(_call, replace(setup, ideal_s=0.1, item_s=0.1, checkpoint=0), folder)
        self.attempts.clear()
        self.call = self.nodes.submit(_call, setup, folder)

    def _count(self, counter: socket.socket) -> None:
        while attempt := counter.recv(64):
            self.attempts.append(attempt.decode().split())

    def _start_a_successor(self) -> None:
        earlier, host = [*self.live, *self._successors], self._unused.pop(0)
        self._successors[host] = self.bed.reset(host)
        self.nodes.start_node(host, join=earlier[: self.setup.lasting] + earlier[-4:])

    def goes_on_for(self, seconds: float) -> bool:
        return bool(wait([self.call], max(seconds, 0)).not_done)

    def wait_until_due(self) -> None:
        while len(self.attempts) < self.setup.at * self.setup.items and self.goes_on_for(0.01):
            pass

    def evict(self, host: int) -> None:
        def give_notice_and_power_off() -> None:
            if self.setup.notice:
                self.nodes.processes[host].terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.nodes.processes[host].wait(self.setup.notice)
            self.bed.isolate(host)
            self.bed.kill(host)

        self.live.remove(host)
        self.lost.append(host)
        self.evictions.submit(give_notice_and_power_off)

    def lose_one(self) -> None:
        self.wait_until_due()
        self.evict(self.live[1])

    def slow_down_a_link(self) -> None:
        self.wait_until_due()
        self.bed.set_rate(self.live[1], self.setup.slow_mbit)

    def cut_the_caller_off(self) -> None:
        """With `notice`, half of the nodes leave meanwhile."""
        self.wait_until_due()
        undo = self.bed.isolate(CALLER)
        for host in self.live[1::2] if self.setup.notice else ():
            self.evict(host)
        self.goes_on_for(self.setup.away_s)
        undo()

    def keep_replacing(self) -> None:
        """The oldest node that is not `lasting` goes, and one with a new address starts."""
        due, setup = time.monotonic(), self.setup
        while self._unused and self.goes_on_for((due := due + _gap_s(setup)) - time.monotonic()):
            self._start_a_successor()
            self._successors.pop(new := min(self._successors))()
            self.live.append(new)
            self.evict(self.live[setup.lasting])


FAULTS: dict[str, Callable[[Trial], None]] = {
    "none": lambda _: None,
    "lost": Trial.lose_one,
    "replaced": Trial.keep_replacing,
    "slow-link": Trial.slow_down_a_link,
    "caller-away": Trial.cut_the_caller_off,
}


def _gap_s(setup: Setup) -> float:
    return setup.life / (setup.nodes - setup.lasting)


def measure(setup: Setup) -> tuple[dict[str, object], treefold.Report]:
    newcomers = int(setup.limit_s / _gap_s(setup)) * (setup.fault == "replaced")
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        bed = stack.enter_context(Testbed(1 + setup.nodes + setup.standby + newcomers, setup.mbit))
        counter = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        counter.bind(f"{folder}/attempts")
        stack.callback(counter.shutdown, socket.SHUT_RD)
        trial = Trial(setup, bed, folder, counter)
        with trial.evictions:
            FAULTS[setup.fault](trial)
            outcome, report = trial.call.result()
    wasted = Counter(host for _, host in trial.attempts) - Counter(dict(trial.attempts).values())
    figures = {
        "outcome": outcome,
        "wall_s": round(report.wall_s, 1),
        "losses": len(trial.lost),
        "items": setup.items,
        "mapped_again": wasted.total(),
        "redone_s": [wasted[bed.hostname(host)] * setup.item_s / setup.workers for host in trial.lost],
        "load": round(os.getloadavg()[0], 1),
    }
    return {name: value for name, value in asdict(setup).items() if value != getattr(Setup, name)} | figures, report


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.churn", description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    for each in fields(Setup)[1:]:
        option = "--" + each.name.replace("_", "-")
        parser.add_argument(option, type=type(each.default), default=each.default, help="default: %(default)s")
    figures, report = measure(Setup(**vars(parser.parse_args())))
    print(report, json.dumps(figures), sep="\n")


if __name__ == "__main__":
    main()
