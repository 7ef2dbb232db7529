"""The main job from a caller that reaches only the head, in turn with one that reaches every node.

The last line is the ratio of their median times.
"""

import argparse
import operator
import statistics

from benchmarks.figures import positive, spread
from benchmarks.job import MB, Job
from benchmarks.measure import Bench
from benchmarks.options import add_main_job
from benchmarks.systems import Setup, fresh_site, on_treefold
from testbed.cluster import BedCluster, connection


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.gateway", description=__doc__)
    add_main_job(parser, "8x2", items=128)
    option = parser.add_argument
    option("--callers-mbit", type=positive, help="the rate of the callers' links (--mbit)")
    option("--round-trip-ms", type=float, default=0, help="between the callers and the cluster (0)")
    option("--runs", type=positive, default=3, help="of each caller (3)")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    nodes, workers = args.layout
    hosts, head, callers = range(1, nodes + 1), nodes + 1, {"gateway": 0, "direct": nodes + 2}
    with fresh_site(nodes + 3, args.mbit) as site:
        for host in hosts:
            site.bed.cut(callers["gateway"], host)
        for host in callers.values():
            site.bed.set_rate(host, args.callers_mbit or args.mbit)
        if args.round_trip_ms:
            site.bed.delay(callers.values(), [*hosts, head], args.round_trip_ms)
        sizes = args.model_mb * MB, args.result_mb * MB
        setup = Setup(
            site, "add", nodes, workers, Job(*sizes, args.items, args.seconds, False, log=f"{site.scratch}/maps")
        )
        memory = on_treefold.ample_memory(setup)
        cluster = BedCluster(
            site.bed, site.scratch, workers=workers, memory=memory, hosts=hosts, env=site.env, head=head
        )
        drivers = {"gateway": cluster.driver, "direct": cluster.start_driver(callers["direct"])}
        # Different seeds, so that neither finds the other's model on the nodes.
        benches = {name: Bench(setup, driver, seed=1000 * callers[name]) for name, driver in drivers.items()}
        for bench in benches.values():
            bench.driver.run(lambda: on_treefold.connect(connection(), operator.add))
            bench.warm_up()
        times: dict[str, list[float]] = {name: [] for name in callers}
        for name in [*callers] * args.runs:
            before = site.bed.bytes(callers[name])
            row = benches[name].run()
            received, sent = (
                (now - then) / MB for now, then in zip(site.bed.bytes(callers[name]), before, strict=True)
            )
            times[name].append(row["wall_s"])
            phases = ", ".join(f"{phase} {seconds:.2f}" for phase, seconds in row["phases_s"].items())
            print(f"{name}: {row['wall_s']:.2f} s ({phases}); sent {sent:.1f} MB, received {received:.1f}", flush=True)
    print("; ".join(f"{name} {spread(each)} s" for name, each in times.items()))
    print(f"{statistics.median(times['gateway']) / statistics.median(times['direct']):.3f} times as long")


if __name__ == "__main__":
    main()
