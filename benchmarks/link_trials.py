"""Alternates the switches of `_core/trial.py` on one cluster: python -m benchmarks.link_trials --broadcast - lanes=2"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import psutil

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--broadcast", nargs="*", default=[])
parser.add_argument("--round", nargs="*", default=[])
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--mbit", type=int, default=25000)
parser.add_argument("--mb", type=int, default=2000)
parser.add_argument("--kind", default="noise")
parser.add_argument("--runs", type=int, default=3)
parser.add_argument("--trace", nargs="*", default=[])
parser.add_argument("--perf", nargs="*", default=[])
args = parser.parse_args()


def show(values):
    return "/".join(f"{each:.2f}" for each in sorted(values))


def timed(cluster, nodes):
    from benchmarks import broadcast

    return time.monotonic(), broadcast.time_call(cluster, nodes)[0]


with tempfile.TemporaryDirectory() as logs:
    os.environ["TREEFOLD_TRIALS"] = f"{logs}/switches"  # before treefold is imported
    Path(logs, "switches").write_bytes(bytes(512))
    log = Path(logs, "switches.log")

    from benchmarks import broadcast, last_round
    from testbed import Testbed
    from testbed.cluster import BedCluster
    from treefold._core import trial

    with Testbed(args.nodes + 1, args.mbit or None) as bed:
        for host, own in enumerate(np.array_split(sorted(os.sched_getaffinity(0)), args.nodes + 1)):
            if len(own) > 1:
                bed.set_cores(host, own.tolist())
        nodes = BedCluster(bed, Path(logs), memory="5GB" if args.broadcast else "16GB")
        seconds, cpu_s, traces = defaultdict(list), defaultdict(list), defaultdict(list)
        if args.broadcast:
            nodes.driver.run(broadcast.prepare, args.kind, "c", args.mb * 10**6)
            broadcast.touch_free_memory(6 * args.mb * 10**6)
        for way in ["warm"] * 2 * bool(args.broadcast) + args.broadcast * args.runs:
            trial.choose(way)
            nodes.driver.run(broadcast.change)
            log.write_text("")
            before = broadcast.cpu_seconds(nodes)
            began, took = nodes.run(timed, args.nodes)
            seconds[way].append(took)
            cpu_s[way].append(max(broadcast.cpu_seconds(nodes) - before) / args.mb * 1000)
            marks = defaultdict(list)
            for pid, what, at in map(str.split, log.read_text().splitlines()):
                marks[pid].append(f"{what[0]}{(float(at) - began) * 1000:.0f}")
            traces[way].append((took, [" ".join(marks[pid]) for pid in sorted(marks)]))
        for way in cpu_s:
            print(way, show(seconds.pop(way)), f"cpu {statistics.median(cpu_s[way]):.2f}")
            if way in args.trace:
                took, lines = sorted(traces[way])[len(traces[way]) // 2]
                print(*lines, sep="\n")
        for way in args.perf:
            trial.choose(way)
            nodes.driver.run(broadcast.change)
            middle = psutil.Process(list(nodes.processes.values())[1].pid)
            argv = f"perf record -q -e cpu-clock -F 2000 -o {logs}/perf --no-buildid-cache -p {middle.pid}"
            perf = subprocess.Popen(argv.split())
            time.sleep(0.5)
            took = nodes.run(timed, args.nodes)[1]
            perf.send_signal(2)
            perf.wait()
            counts = Counter()
            for line in subprocess.getoutput(f"perf script -i {logs}/perf -F ip,sym,dso").splitlines():
                dso = line.rpartition("/")[2] if "kernel.kallsyms" not in line else line.split()[1]
                counts[dso[:22]] += 1
            print("P", way, f"{took:.2f}", counts.total() // 2, *(f"{k} {n // 2}," for k, n in counts.most_common(14)))
        job = argparse.Namespace(runs=2, layout="scattered", pieces=None, nodes=args.nodes, data="noise", mb=400)
        for way in args.round * args.runs:
            trial.choose(way)
            seconds[way] += [row[0] for row in nodes.run(last_round.time_rounds, job)]
            marks = [line.split() for line in log.read_text().splitlines()]
            marks = marks[max(at for at, each in enumerate(marks) if each[1] == "root") :]
            traces[way] = [f"{(float(each[2]) - float(marks[0][2])) * 1000:.0f}" for each in marks[1:]], round(seconds[way][-1], 3)
        for way in args.round:
            print(*traces[way][0], traces[way][1], end=" ")
            print("R", way, f"{statistics.median(seconds[way]):.3f} ({min(seconds[way]):.3f}-{max(seconds[way]):.3f})")
