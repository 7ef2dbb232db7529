"""Times the last round alone, with the pieces scattered over the nodes as moves and repairs leave them.

python -m benchmarks.last_round --nodes 7 --pieces 26 --mb 8
python -m benchmarks.last_round --nodes 24 --mb 4 --mbit 500 --loss 1
"""

from __future__ import annotations

import argparse
import operator
import random
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np

import treefold
from benchmarks.figures import positive, spread
from testbed import Testbed
from testbed.cluster import BedCluster
from treefold._engine.core.job.roster import Roster


def holders(layout: str, pieces: int, nodes: int, seed: int) -> list[int]:
    """The node of each item."""
    if layout == "stolen":  # each node has lost the last of its items to another
        each = 1 << max(pieces // nodes - 1, 0)
        return [(item // each + 3 * (item % each == each - 1)) % nodes for item in range(each * nodes)]
    dealt = [item % nodes for item in range(pieces)]
    if pieces > nodes:
        random.Random(seed).shuffle(dealt)
    return dealt


def make_leaf(data: str, size: int, count: int):
    def leaf(item: int):
        rng = np.random.default_rng(item)
        if data == "windows":  # apertures that overlap and cover the image
            rows, side = size // 4096, round(count**0.5 + 0.49)
            box = (min(2 * rows // side, rows), min(2 * 4096 // side, 4096))
            at = [
                (whole - part) * i // max(side - 1, 1)
                for whole, part, i in zip((rows, 4096), box, divmod(item, side), strict=True)
            ]
            return treefold.Window(rng.random(box, "f4"), tuple(at), (rows, 4096))
        if data == "strips":  # each cell is in eight of them
            rows = size // 4096
            height = min(8 * rows // count, rows)
            at = ((rows - height) * item // max(count - 1, 1), 0)
            return treefold.Window(rng.standard_normal((height, 4096), "f4"), at, (rows, 4096))
        if data == "smooth":
            return np.resize(np.sin(np.arange(1_000_003) / (300 + item)).astype("f4") + 2, size)
        return np.resize(rng.integers(1 << 30, size=1_000_003, dtype="u4").view("f4"), size)

    return leaf


def time_rounds(cluster: treefold.Cluster, args: argparse.Namespace) -> list[tuple[float, float, int]]:
    """For each run: the round's seconds, the most bytes that a node sent or received, and the number of rounds."""
    give, rows = Roster.give, []
    for run in range(args.runs + 1):
        dealt = holders(args.layout, args.pieces or args.nodes, args.nodes, run)

        def deal(roster: Roster, member, span, dealt=dealt) -> None:
            members = sorted(roster.live, key=lambda each: each.address)
            for item in range(*span):
                give(roster, members[dealt[item] % len(members)], (item, item + 1))

        leaf, items = make_leaf(args.data, args.mb * 250_000, len(dealt)), range(len(dealt))
        with mock.patch.object(Roster, "give", deal):
            total = cluster.map_reduce(leaf, operator.add, items, rebalance=False)
        time.sleep(0.05)
        report = cluster.last_report
        if run == args.runs and not np.array_equal(total, treefold.serial_map_reduce(leaf, operator.add, items)):
            raise ValueError("the sum is wrong")
        busiest = max(max(node.partial_bytes_sent, node.partial_bytes_received) for node in report.nodes)
        rows.append((report.phases_s["reduce"], busiest, report.rounds))
    return rows[1:]  # the first opens the connections


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=positive, default=7)
    parser.add_argument("--pieces", type=positive, help="default: one for each node")
    parser.add_argument("--layout", choices=["scattered", "stolen"], default="scattered")
    parser.add_argument("--data", choices=["noise", "smooth", "strips", "windows"], default="noise")
    parser.add_argument("--mb", type=positive, default=8)
    parser.add_argument("--mbit", type=positive, help="default: loopback")
    parser.add_argument("--loss", type=float, default=0, help="per cent of all packets")
    parser.add_argument("--caller-ms", type=float, help="the round trip between the driver and the nodes")
    parser.add_argument("--runs", type=positive, default=5)
    args = parser.parse_args()
    if args.mbit:
        with Testbed(args.nodes + 1, args.mbit) as bed, tempfile.TemporaryDirectory() as logs:
            nodes = BedCluster(bed, Path(logs), memory="16GB")
            if args.caller_ms:
                bed.delay([0], nodes.hosts, args.caller_ms)
            if args.loss:
                bed.lose(None, None, args.loss / 100)
            rows = nodes.run(time_rounds, args)
    else:
        with treefold.Cluster.local(args.nodes, 1, "16GB") as cluster:
            rows = time_rounds(cluster, args)
    seconds, busiest, rounds = zip(*rows, strict=True)
    transfer = f"; one transfer {args.mb * 8 / args.mbit:.3f} s" if args.mbit else ""
    results = spread(nbytes / args.mb / 1e6 for nbytes in busiest)
    print(f"round {spread(seconds, 3)} s{transfer}; busiest node {results} results; at most {max(rounds)} rounds")


if __name__ == "__main__":
    main()
