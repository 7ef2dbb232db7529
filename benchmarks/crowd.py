"""Many callers keep one cluster full. Prints how busy it is, the slowest calls, and any false alarms.

By default each caller and node has a host on the test bed. A tenth of the users run large jobs and the rest short ones,
on models of very uneven popularity, and a fifth change their model for every call. The sizes are the main job's at
1/250 of its bytes and a tenth of its time. With --items every call is the same size. A group's busiest hour is:

    python -m benchmarks.crowd --users 100 --busy-users 4 --environments 2 [--faults kill]

With --cluster the nodes are running already. Each of several machines runs some users, and --merge reads their files:

    python -m benchmarks.crowd --cluster HOST:7420 --nodes 300 --here 0:10 --start-at UNIX_TIME --save first.jsonl
    python -m benchmarks.crowd --merge *.jsonl
"""

from __future__ import annotations

import argparse
import functools
import hashlib
import json
import multiprocessing
import operator
import os
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, fields
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import treefold
from testbed import Testbed
from testbed.cluster import BedCluster, connection
from testbed.environments import Environment

MB = 1e6
SHORT_ITEMS = (16, 16, 64, 64, 256)
POPULARITY = [rank**-1.5 for rank in range(1, 13)]
RAMP_S = 5.0  # left out of the share of busy workers
SCRIPTS = 5  # of a busy user
Call = dict[str, Any]


@dataclass(frozen=True)
class Load:
    users: int = 40
    """How many callers there are."""
    busy_users: int = 0
    """Each of these people has several of the callers, which never pause."""
    seconds: float = 60.0
    shot_s: float = 0.3
    think_s: float = 2.0
    """The mean pause between a user's calls."""
    model_mb: float = 8.0
    image_mb: float = 1.6
    items: int = 0
    large_waves: int = 8
    """A large job has so many items for each of the cluster's workers."""
    seed: int = 1
    hang_s: float = 300.0
    """A call that takes longer has failed."""

    def person(self, user: int) -> str:
        busy = (self.users - 1 - user) // SCRIPTS
        return f"busy{busy}" if busy < self.busy_users else f"user{user}"

    def pause_s(self, user: int, rng: random.Random) -> float:
        return rng.expovariate(1) * self.think_s * self.person(user).startswith("user")

    def draw(self, user: int, workers: int, rng: random.Random) -> Call:
        is_large, is_new = not self.items and user < self.users // 10, user % 5 == 0
        return {
            "user": user,
            "person": self.person(user),
            "items": self.items or (self.large_waves * workers if is_large else rng.choice(SHORT_ITEMS)),
            "shot_s": self.shot_s * (3 if is_large else 1),
            "model": rng.getrandbits(48) if is_new else rng.choices(range(len(POPULARITY)), POPULARITY)[0],
        }

    def images(self, call: Call) -> Any:
        model = np.random.default_rng([self.seed, call["model"]]).random(int(self.model_mb * MB / 4), np.float32)
        cells = int(self.image_mb * MB / 4)
        return lambda i: model[(start := i * 7919 % (model.size - cells)) : start + cells] * np.float32(1 + i / 257)


def _tree(image: Any, start: int, stop: int) -> np.ndarray:
    """Written apart from the library's, as a check on it."""
    split = start + (1 << max((stop - start - 1).bit_length() - 1, 0))
    return image(start) if stop - start == 1 else _tree(image, start, split) + _tree(image, split, stop)


def _timed(cluster: treefold.Cluster, load: Load, call: Call, since: float, until: float) -> Call:
    """The image's last cell sums the seconds of the shots that lie between those times."""
    image, shot_s = load.images(call), call["shot_s"]

    def shot(i: int) -> np.ndarray:
        began, value = time.time(), image(i)
        time.sleep(max(began + shot_s * (0.5 + i * 0.618034 % 1) - time.time(), 0))
        value[-1] = max(min(time.time(), until) - max(began, since), 0)
        return value

    began = time.time()
    try:
        total = cluster.map_reduce(shot, operator.add, range(call["items"]), progress=False, timeout=load.hang_s)
    except treefold.JobError as error:
        outcome = {"ended": time.time(), "error": repr(error)}
    else:
        outcome = {"ended": time.time(), "digest": hashlib.sha256(total[:-1]).hexdigest(), "busy_s": float(total[-1])}
    report = cluster.last_report
    mapped = sum(node.items_mapped for node in report.nodes)
    notes = Counter(node.note[:40] for node in report.nodes if node.note)
    return call | outcome | {"began": began, "mapped": mapped, "rounds": report.rounds, "notes": notes}


def keep_calling(cluster: treefold.Cluster, load: Load, user: int, workers: int, start_at: float) -> list[Call]:
    calls, rng, until = [], random.Random(load.seed * 1000 + user), start_at + load.seconds
    time.sleep(max(start_at - time.time(), 0))
    while time.time() < until:
        calls.append(_timed(cluster, load, load.draw(user, workers, rng), start_at + RAMP_S, until))
        time.sleep(min(load.pause_s(user, rng), max(until - time.time(), 0)))
    return [call | {"workers": workers, "from": start_at + RAMP_S, "until": until} for call in calls]


def checked(load: Load, calls: list[Call]) -> list[Call]:
    @functools.cache
    def digest(model: int, items: int) -> str:
        return hashlib.sha256(_tree(load.images({"model": model}), 0, items)[:-1]).hexdigest()

    return [call | {"right": call.get("digest") == digest(call["model"], call["items"])} for call in calls]


def equal_shares_s(calls: list[Call]) -> np.ndarray:
    """The time that each call's shots would take if the people with calls at that time shared the workers equally."""
    began, ended, person = (np.array([call[key] for call in calls]) for key in ("began", "ended", "person"))
    edges = np.sort([*began, *ended])
    is_on = (began[:, None] <= edges[:-1]) & (edges[1:] <= ended[:, None])
    calls_of = {name: is_on[person == name].sum(axis=0) for name in {*person}}
    people = sum(count > 0 for count in calls_of.values())
    shares_s = []
    for call, during in zip(calls, is_on, strict=True):
        crowd = np.average(people * calls_of[call["person"]], weights=during * np.diff(edges))
        shots = max(call["items"] * crowd / call["workers"], 1.5)  # no call beats its longest shot
        shares_s.append(shots * call["shot_s"])
    return np.array(shares_s)


def summarise(calls: list[Call]) -> bool:
    workers, since, until = (calls[0][key] for key in ("workers", "from", "until"))
    began, ended, items = (np.array([call[key] for call in calls]) for key in ("began", "ended", "items"))
    seconds, fair_s = ended - began, equal_shares_s(calls)
    workers -= calls[0].get("dead_s", 0.0) / (until - since)
    busy_s = sum(call.get("busy_s", 0.0) for call in calls)
    notes = sum((Counter(call["notes"]) for call in calls), Counter())
    wrong = Counter(call.get("error", "wrong bits") for call in calls if not call["right"])
    for title, column in {"seconds": seconds, "times an equal share": seconds / fair_s}.items():
        print("{}: median {:.2f}, slowest 1% {:.2f}, worst {:.2f}".format(title, *np.percentile(column, [50, 99, 100])))
    worst = (f"{size} items {(seconds / fair_s)[items == size].max():.2f}" for size in sorted({*items}))
    print("the worst of each size:", ", ".join(worst))
    print(f"busy: {busy_s / workers / (until - since):.1%} of {workers:.0f} live workers")
    print(f"the last call ended {ended.max() - until:.1f} s after the last could begin")
    print(f"shots run twice: {sum(max(call['mapped'] - call['items'], 0) for call in calls)} of {items.sum()}")
    print(f"most rounds of a call: {max(call['rounds'] for call in calls)}; notes on nodes: {dict(notes) or 'none'}")
    print(f"{len(calls) - wrong.total()} of {len(calls)} results have the tree's bits", *wrong, sep="\n")
    return not wrong


def _call_from_here(address: str, nodes: int, load: Load, start_at: float, user: int) -> list[Call]:
    os.environ["LOGNAME"] = load.person(user)
    with treefold.Cluster(address, min_nodes=nodes, connect_timeout=60 + nodes) as cluster:
        workers = sum(node.get("workers", 0) for node in cluster.status())
        if (late_s := time.time() - start_at) > 0:
            print(f"user {user} connected {late_s:.0f} s after the start", file=sys.stderr)
        calls = keep_calling(cluster, load, user, workers, start_at)
    time.sleep(RAMP_S)  # checking takes cores from the callers that have not finished
    return checked(load, calls)


def on_a_cluster(options: argparse.Namespace, load: Load) -> list[Call]:
    users = range(*map(int, options.here.split(":"))) if options.here else range(load.users)
    work = functools.partial(
        _call_from_here, options.cluster, options.nodes, load, options.start_at or time.time() + 15
    )
    with ProcessPoolExecutor(len(users), multiprocessing.get_context("spawn")) as callers:
        return [call for calls in callers.map(work, users) for call in calls]


def _strike(nodes: BedCluster, kind: str, host: int) -> None:
    bed = nodes.bed
    mend = {"pause": bed.pause, "cut": bed.isolate, "kill": bed.kill, "restart": bed.kill}[kind](host)
    time.sleep(3 if kind == "restart" else 10)
    {"pause": lambda: bed.resume(host), "cut": mend, "kill": int, "restart": lambda: nodes.start_node(host)}[kind]()


def on_the_test_bed(options: argparse.Namespace, load: Load) -> list[Call]:
    hosts, workers = range(load.users, load.users + options.nodes), options.nodes * options.workers
    with tempfile.TemporaryDirectory() as logs, Testbed(hosts.stop, options.mbit) as bed:
        nodes = BedCluster(bed, Path(logs), workers=options.workers, memory=options.memory, hosts=hosts)
        others = (Environment(Path(logs, f"env{each}"), wavelib=each) for each in range(1, options.environments))
        pythons = [sys.executable, *(environment.python for environment in others)]

        def start_caller(user: int) -> Any:
            return nodes.start_driver(user, python=pythons[user % len(pythons)], env={"LOGNAME": load.person(user)})

        nodes.driver.process.kill()
        with ThreadPoolExecutor(8) as starters:
            callers = [*starters.map(start_caller, range(load.users))]
        start_at, dead_s = time.time() + 1, 0.0
        running = [
            caller.submit(lambda *args: keep_calling(connection(), *args), load, user, workers, start_at)
            for user, caller in enumerate(callers)
        ]
        for number, (kind, host) in enumerate(zip(options.faults, hosts[2:], strict=False)):
            timer = threading.Timer(load.seconds * (3 + number) / 9, _strike, (nodes, kind, host))
            timer.daemon = True
            timer.start()
            dead_s += options.workers * (load.seconds - max(timer.interval, RAMP_S)) * (kind == "kill")
        node, most = psutil.Process(nodes.processes[hosts[-1]].pid), Counter[str]()
        while wait(running, timeout=1).not_done:
            connections = Path(f"/proc/{node.pid}/net/tcp").read_text().count(" 01 ")
            most |= Counter(threads=node.num_threads(), connections=connections)
        cores = sum(node.cpu_times()[:2]) / (time.time() - start_at)
        print(f"a node's most: {most['threads']} threads, {most['connections']} connections; it took {cores:.2f} cores")
        checks = [each.submit(checked, load, calls.result()) for each, calls in zip(callers, running, strict=True)]
        return [call | {"dead_s": dead_s} for check in checks for call in check.result()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for field in fields(Load):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=type(field.default), default=field.default)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--workers", type=int, default=8, help="on each node of the test bed")
    parser.add_argument("--environments", type=int, default=1, help="that the test bed's callers have among them")
    parser.add_argument("--memory", default="3GB")
    parser.add_argument("--mbit", type=int, default=400)
    parser.add_argument("--faults", nargs="+", default=[], choices=["kill", "pause", "cut", "restart"])
    parser.add_argument("--cluster", metavar="HOST:PORT")
    parser.add_argument("--here", metavar="FIRST:STOP", help="the users that this machine runs; by default all")
    parser.add_argument("--start-at", type=float, help="in Unix time, with room for all to connect; by default in 15 s")
    parser.add_argument("--save", type=Path, metavar="FILE", help="append a line for each call")
    parser.add_argument("--merge", type=Path, nargs="+", metavar="FILE", help="only sum up the calls in these")
    options = parser.parse_args()
    load = Load(**{name: getattr(options, name) for name in asdict(Load())})
    if options.merge:
        calls = [json.loads(line) for path in options.merge for line in path.read_text().splitlines()]
    else:
        calls = (on_a_cluster if options.cluster else on_the_test_bed)(options, load)
    if options.save:
        with options.save.open("a") as file:
            file.writelines(json.dumps(call) + "\n" for call in calls)
    return int(not summarise(calls))


if __name__ == "__main__":
    sys.exit(main())
