"""The main job's map on thousands of fake nodes, beside a central queue: its end, its pieces and the driver's load.

Time is virtual, but the driver's processor time advances its clock, so a slow driver falls behind as a real one would.
The broadcast takes a fixed time, and a run ends once every node has its part in the round.
"""

import argparse
import gc
import json
from collections import Counter
from pathlib import Path

import numpy as np

from simulator.survey import SHAPES, draw_costs, queue_s
from treefold._engine.core.job.layout import count_pieces

from ..figures import positive, save
from .driver import Driver
from .nodes import BROADCAST_S, Cluster


def play(options):
    random = np.random.default_rng(options.seed)
    seconds = draw_costs(options.shape, options.items, random) * options.item_s
    hint = seconds * random.lognormal(0, 0.1, options.items) if options.hint else None
    cluster = Cluster(options.nodes, options.workers, seconds, int(options.window_mb * 1e6), options.gbit * 125e6)
    for at in random.permutation(options.nodes)[: round(options.slow * options.nodes)]:
        cluster.nodes[at].slowdown = 1 / 0.7
    for node in (lost := cluster.nodes[options.nodes // 2 :][: options.lose]):
        node.dies_at = options.lose_at * seconds.sum() / options.nodes / options.workers
    gap_s, end_s = options.evict_s, seconds.sum() / options.nodes / options.workers - 5
    times = np.arange(min(gap_s, 10), end_s, gap_s).tolist() if gap_s else []
    evictions = [(now, cluster.nodes[at]) for now, at in zip(times, random.permutation(options.nodes), strict=False)]
    slowdowns = np.repeat([node.slowdown for node in cluster.nodes if node not in lost], options.workers)
    driver = Driver(cluster, hint, options.speed, evictions)
    gc.disable()  # or the driver would be charged for the nodes' objects too
    driver.run()
    members = driver.coordinator.members.values()
    central_s = BROADCAST_S + queue_s(seconds, slowdowns.tolist())
    in_round = Counter(driver.coordinator.reduction.holders.values())
    return {
        "wall_s": driver.now,
        "ideal_s": max(seconds.sum() / (1 / slowdowns).sum(), seconds.max()),
        "queue_s": central_s,
        "after_queue_s": driver.now - central_s,
        "last_item_to_round_s": driver.now - cluster.last_item_at,
        "pieces_made": np.mean([count_pieces(each.ordered.wanted, options.items) for each in members if each.live]),
        "pieces_in_round": in_round.total() / options.nodes,
        "most_in_round": max(in_round.values()),
        "driver_cores": driver.spent_s.total() / driver.now,
        "longest_turn_in_map_s": max(driver.turns_s[:-1]),
        "rounds_turn_s": driver.turns_s[-1],
        "heartbeat_bytes": driver.counts["bytes heard"] // driver.counts["hear"],
        "falsely_suspected": sum(bool(member.past_causes) for member in members) - options.lose - len(evictions),
    }, driver


def make_parser():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fake_nodes", description=__doc__)
    for name in ("nodes", "workers", "items"):
        parser.add_argument(name, type=positive)
    parser.add_argument("--shape", default="hot", choices=SHAPES, help="of the costs, as in simulator.survey (hot)")
    parser.add_argument("--item-s", type=float, default=3.0, help="the mean (3)")
    parser.add_argument("--window-mb", type=float, default=16, help="with 0, every partial is a dense 400 MB (16)")
    parser.add_argument("--gbit", type=float, default=25, help="each link's rate (25)")
    parser.add_argument("--hint", action="store_true", help="costs are known to 10%%, as in a repeated call")
    parser.add_argument("--slow", type=float, default=0, help="the share of the nodes that are 30%% slower")
    parser.add_argument("--lose", type=int, default=0, help="so many neighbouring nodes go silent")
    parser.add_argument("--lose-at", type=float, default=0.5, help="at this share of the ideal time (0.5)")
    parser.add_argument("--evict-s", type=float, default=0, help="a node is evicted and replaced so often")
    parser.add_argument("--speed", type=float, default=1, help="with 0 the driver takes no time, and runs repeat (1)")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--save", type=Path, metavar="FILE")
    return parser


def main():
    options = make_parser().parse_args()
    figures, driver = play(options)
    for name, seconds in driver.spent_s.most_common():
        calls, longest_ms = driver.counts[name], 1e3 * driver.longest_s[name]
        print(f"{name:<9}{calls:>9} times {seconds:7.2f} s, {1e6 * seconds / calls:7.0f} us, most {longest_ms:.0f} ms")
    print(json.dumps({name: round(float(value), 3) for name, value in figures.items()}))
    save(options.save, {name: value for name, value in vars(options).items() if name != "save"} | figures)


if __name__ == "__main__":
    main()
