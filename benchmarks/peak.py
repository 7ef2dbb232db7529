"""The calls of a hundred callers while nodes go and are replaced. Each stage follows the last on one cluster.

The load is `crowd`'s with fewer items and bytes, so that four cores carry it. A call counts for a stage if it ran at
any time in that stage's first five seconds, or for a healthy stage if it began in it. Nodes go all at once, and their
successors start then. `drain` tells them with SIGTERM.
"""

import argparse
import functools
import json
import math
import os
import random
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import psutil

import treefold
from benchmarks.crowd import Call, Load, checked, keep_calling
from benchmarks.loopback import Loopback

STAGES = {"healthy": 0, "kill-tenth": 0.1, "drain-tenth": 0.1, "kill-all": 1, "drain-all": 1}
STRUCK_S = 5.0


class LightLoad(Load):
    def is_busy(self, user: int) -> bool:
        return user >= self.users - self.busy_users

    def pause_s(self, user: int, rng: random.Random) -> float:
        return 0.0 if self.is_busy(user) else rng.expovariate(1) * self.think_s

    def draw(self, user: int, workers: int, rng: random.Random) -> Call:
        items = rng.choice((16, 32) if user < self.users // 10 else (1, 2, 2, 4, 8))
        return super().draw(user, workers, rng) | {"items": items, "shot_s": self.shot_s}


def be_a_user(head: str, nodes: int, user: int, pipe: Connection) -> None:
    os.environ["LOGNAME"] = f"user{user}"
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # Each caller tells of each node that goes.
    with treefold.Cluster(head, min_nodes=nodes, connect_timeout=120) as cluster:
        pipe.send("connected")
        pipe.send(keep_calling(cluster, *pipe.recv()))
        pipe.recv()


def strike(stage: str, nodes: list[psutil.Popen], start_node: Callable[[], psutil.Popen]) -> str:
    going, began = nodes[: math.ceil(STAGES[stage] * len(nodes))], time.monotonic()
    for node in going:
        node.send_signal(signal.SIGTERM if stage.startswith("drain") else signal.SIGKILL)
    nodes[:] = nodes[len(going) :] + [start_node() for _ in going]
    for node in going:
        node.wait()
    return f"; the nodes had stopped after {time.monotonic() - began:.1f} s" * stage.startswith("drain")


def describe(calls: list[Call]) -> str:
    seconds = [call["ended"] - call["began"] for call in calls] or [np.nan]
    twice = sum(max(call["mapped"] - call["items"], 0) for call in calls)
    figures = "median {:.2f} s, slowest 1% {:.2f}, worst {:.2f}".format(*np.percentile(seconds, [50, 99, 100]))
    return f"{len(calls)} calls, {figures}; {twice} items mapped twice"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.peak", description=__doc__)
    option = parser.add_argument
    option("--stages", nargs="+", choices=STAGES, default=["healthy", "kill-tenth", "drain-all"])
    option("--stage-s", type=float, default=15, help="of each (15)")
    option("--warm-up-s", type=float, default=12)
    option("--users", type=int, default=100)
    option("--busy-users", type=int, default=5, help="those of them that never pause (5)")
    option("--nodes", type=int, default=10)
    option("--workers", type=int, default=4)
    option("--shot-s", type=float, default=1)
    option("--think-s", type=float, default=200, help="the others' mean pause between calls (200)")
    option("--hang-s", type=float, default=300, help="after which a call has failed (300)")
    option("--seed", type=int, default=1)
    option("--save", type=Path, metavar="FILE", help="append a line for each call")
    args = parser.parse_args()
    seconds = args.warm_up_s + args.stage_s * len(args.stages)
    load = LightLoad(args.users, args.busy_users, seconds, args.shot_s, args.think_s, 0.4, 0.08)
    load = replace(load, seed=args.seed, hang_s=args.hang_s)
    with Loopback() as machine:
        head, address = machine.start_head()
        options = "--workers", args.workers, "--memory", "4GB", "--join", address
        start_node = functools.partial(machine.start_node, *options)
        nodes = [start_node() for _ in range(args.nodes)]
        with treefold.Cluster(address, min_nodes=args.nodes, connect_timeout=120) as cluster:
            cluster.map_reduce(abs, max, [1], progress=False)  # Callers inherit what this imports.
        callers = []
        for user in range(args.users):
            callers.append(machine.fork(be_a_user, address, args.nodes, user))
            if user % 4 == 3 or user == args.users - 1:
                [caller.recv() for caller in callers[user - user % 4 :]]
        start_at, stages = time.time(), []
        for user, caller in enumerate(callers):
            late_s = min((args.warm_up_s / 2 if load.is_busy(user) else args.think_s) * (user * 0.618034 % 1), seconds)
            caller.send((replace(load, seconds=seconds - late_s), user, args.nodes * args.workers, start_at + late_s))
        time.sleep(args.warm_up_s)
        for stage in args.stages:
            at, used = time.time(), sum(head.cpu_times()[:2])
            remark = strike(stage, nodes, start_node)
            time.sleep(max(at + args.stage_s - time.time(), 0))
            stages.append((stage, at, f"; the head used {sum(head.cpu_times()[:2]) - used:.1f} s{remark}"))
        calls = checked(load, [call for caller in callers for call in caller.recv()])
    for stage, at, remark in stages:
        if STAGES[stage]:
            chosen = [call for call in calls if call["began"] < at + STRUCK_S and at < call["ended"]]
        else:
            chosen = [call for call in calls if at <= call["began"] < at + args.stage_s - STRUCK_S]
        print(f"{stage}: {describe(chosen)}{remark}")
    if args.save:
        with args.save.open("a") as file:
            file.writelines(json.dumps(call | {"stages": stages}) + "\n" for call in calls)
    wrong = Counter(call.get("error", "wrong bits") for call in calls if not call["right"])
    print(f"{len(calls) - wrong.total()} of {len(calls)} results have the tree's bits", *wrong, sep="\n")
    return int(bool(wrong))


if __name__ == "__main__":
    sys.exit(main())
