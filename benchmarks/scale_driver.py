"""Times treefold's control work on a running cluster: python -m benchmarks.scale_driver HOST:PORT NODES

Items sleep, so a small machine can run `treefold node --workers 32`. The key is $TREEFOLD_KEY. All values are small
whole numbers, so every answer is checked exactly. "first item" and "last item" compare the nodes' clocks with this
machine's; the "clocks" line says how far that can be trusted. The phases use this machine's clock alone.
It uses only public names and no other benchmark, so the file also runs against an earlier release.
"""

import argparse
import functools
import json
import operator
import os
import socket
import time

import numpy as np

import treefold

STRIPS = 25  # an item adds to one such part of the image, as a window of 16 MB does to 400 MB


def node_name():
    return socket.gethostname(), os.getppid()


def roll_call(seconds, _):
    time.sleep(seconds)
    return {node_name(): time.time()}


def sleep_of(item, seconds, hot, count):
    """A twentieth of the items lie together and take `hot` times as long, as in benchmarks.target_job."""
    is_hot = (item >= count * 37 // 100) & (item < count * 42 // 100)
    return seconds[item % len(seconds)] * (1 + (hot - 1) * is_hot)


def shot(model, seconds, hot, places, cells, count, item):
    """A strip of the image, and stamps whose maximum is each node's first start (negated) and last end."""
    stamps = np.full((2, len(places)), -np.inf)
    began = time.time()
    time.sleep(float(sleep_of(item, seconds, hot, count)))
    strip = np.full(cells // STRIPS, model[item * 7919 % len(model)] % 4 + 1, np.float32)
    if (place := places.get(node_name())) is not None:
        stamps[:, place] = -began, time.time()
    return treefold.Window(strip, offset=(offset_of(item, cells, count),), shape=(cells,)), stamps


def offset_of(item, cells, count):
    return item * (cells - cells // STRIPS) // count


def combine(a, b):
    return a[0] + b[0], np.maximum(a[1], b[1])


def right_image(model, cells, count):
    items = np.arange(count)
    values, offsets = (model[items * 7919 % len(model)] % 4 + 1).astype(np.int32), offset_of(items, cells, count)
    steps = np.zeros(cells + 1, np.int32)
    np.add.at(steps, offsets, values)
    np.add.at(steps, offsets + cells // STRIPS, -values)
    return steps.cumsum(dtype=np.int32)[:cells]


def check(is_right, what):
    if not is_right:
        raise SystemExit(f"WRONG ANSWER from {what}")


def show(what, **figures):
    rounded = {name: round(float(each), 4) if isinstance(each, float) else each for name, each in figures.items()}
    print(f"{what:<10}", json.dumps(rounded), flush=True)


def timed(cluster, fn, op, count):
    """The result, when the call began and ended, and this process's CPU seconds, with a moment for the last words."""
    cpu, began = time.process_time(), time.time()
    result = cluster.map_reduce(fn, op, range(count), progress=False, timeout=500)
    ended = time.time()
    cluster.last_report  # noqa: B018
    return result, began, ended, time.process_time() - cpu


def start_workers(cluster, workers):
    """Gives each node a place in the stamps."""
    names = {}
    for what in ("cold", "warm"):
        found, began, ended, cpu_s = timed(cluster, functools.partial(roll_call, 0.5), operator.or_, 4 * workers)
        names |= found
        show(what, wall_s=ended - began, ideal_s=2.0, nodes_used=len(found), driver_cpu_s=cpu_s)
    return {name: place for place, name in enumerate(sorted(names))}


def compare_clocks(cluster, workers):
    """A node reads its clock between the call and the result, which bounds how far ahead that is."""
    least, most = {}, {}
    for _ in range(3):
        found, began, ended, _ = timed(cluster, functools.partial(roll_call, 0), operator.or_, 2 * workers)
        for name, at in found.items():
            least[name], most[name] = max(least.get(name, -np.inf), at - ended), min(most.get(name, np.inf), at - began)
    proved_s = max(max(least[name], -most[name], 0.0) for name in least)
    show("clocks", off_by_at_least_s=proved_s, at_most_s=max(max(-least[name], most[name]) for name in least))


def tiny_calls(cluster, count, repeats):
    walls, cpus, reports = [], [], []
    for _ in range(repeats + 1):
        total, began, ended, cpu_s = timed(cluster, abs, operator.add, count)
        check(total == count * (count - 1) // 2, f"a call of {count} items")
        walls.append(1e3 * (ended - began))
        cpus.append(1e3 * cpu_s)
        reports.append(cluster.last_report)
    first, *walls = walls
    return {
        "items": count,
        "first_ms": first,
        "median_ms": np.median(walls),
        "worst_ms": max(walls),
        "driver_cpu_ms": np.median(cpus),
        **{f"{name}_ms": 1e3 * np.median([each.phases_s[name] for each in reports]) for name in reports[0].phases_s},
        "nodes_a_call": np.median([len(each.nodes) for each in reports]),
        "nodes_that_mapped": len({node.address for each in reports for node in each.nodes if node.items_mapped}),
    }


def survey(cluster, places, workers, options, seed):
    random, count, cells = np.random.default_rng(seed), options.waves * workers, int(options.image_mb * 250_000)
    model = random.integers(0, 1 << 32, max(int(options.model_mb * 250_000), 1), np.uint32)
    seconds = np.random.default_rng(0).lognormal(0, options.spread, 10_007)  # as in an inversion, each call's are alike
    seconds *= options.item_s / seconds.mean()
    fn = functools.partial(shot, model, seconds, options.hot, places, cells, count)
    (image, stamps), began, ended, cpu_s = timed(cluster, fn, combine, count)
    check(np.array_equal(image, right_image(model, cells, count)), "the survey")
    report, (firsts, lasts) = cluster.last_report, stamps[:, np.isfinite(stamps[0])]
    ideal_s = sleep_of(np.arange(count), seconds, options.hot, count).sum() / workers
    return dict(
        items=count,
        ended_at=ended,
        wall_s=ended - began,
        ideal_s=ideal_s,
        **{f"{phase}_s": each for phase, each in report.phases_s.items()},
        first_item_on_last_node_s=-firsts.min() - began,
        median_node_idle_at_end_s=lasts.max() - np.median(lasts),
        last_item_to_result_s=ended - lasts.max(),
        driver_cpu_s=cpu_s,
        reduction=report.reduction,
        rounds=report.rounds,
        pieces_a_node=sum(node.partials for node in report.nodes) / len(report.nodes),
        items_run_twice=sum(node.items_mapped for node in report.nodes) - count,
        nodes_with_notes=sum(bool(node.note) for node in report.nodes),
    )


def show_summary(tiny, surveys):
    def row(title, values, digits):
        print(f"{title:<52}", "; ".join(f"{value:.{digits}f}" for value in values))

    row("seconds over the ideal, in each call", (each["wall_s"] - each["ideal_s"] for each in surveys), 1)
    row("seconds from the last item to the result", (each["last_item_to_result_s"] for each in surveys), 2)
    row("pieces a node", (each["pieces_a_node"] for each in surveys), 1)
    row("the driver's share of a core", (each["driver_cpu_s"] / each["wall_s"] for each in surveys), 2)
    row("ms for a call of one item; of two for each worker", (each["median_ms"] for each in tiny), 0)


def add_options(parser):
    parser.add_argument("--waves", type=int, default=125, help="items for each worker, as in the target job (125)")
    parser.add_argument("--item-s", type=float, default=0.5, help="an ordinary item's mean sleep (0.5)")
    parser.add_argument("--spread", type=float, default=0.2, help="the sigma of the sleeps' logarithm (0.2)")
    parser.add_argument(
        "--hot", type=float, default=10, help="a twentieth of the items take so many times as long (10)"
    )
    parser.add_argument("--model-mb", type=float, default=2, help="small, so that slow links hide nothing (2)")
    parser.add_argument("--image-mb", type=float, default=10, help="from 8.4 on, the round has all its 32 phases (10)")
    parser.add_argument("--runs", type=int, default=3, help="of the survey (3)")
    parser.add_argument("--repeats", type=int, default=10, help="of each tiny call (10)")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", metavar="HOST:PORT[,...]", help="one node is enough, if all have joined it")
    parser.add_argument("nodes", type=int)
    add_options(parser)
    options = parser.parse_args()
    began, cpu = time.time(), time.process_time()
    with treefold.Cluster(options.addresses, min_nodes=options.nodes, connect_timeout=300) as cluster:
        show("connect", wall_s=time.time() - began, driver_cpu_s=time.process_time() - cpu)
        workers = sum(node.get("workers", 0) for node in cluster.status())
        show("cluster", nodes=options.nodes, workers=workers)
        places = start_workers(cluster, workers)
        compare_clocks(cluster, workers)
        tiny, surveys = [], []
        for count in (1, 2 * workers):
            tiny.append(tiny_calls(cluster, count, options.repeats))
            show("tiny", **tiny[-1])
        for run in range(options.runs):
            surveys.append(survey(cluster, places, workers, options, run))
            show("survey", **surveys[-1])
        show("driver", threads=len(os.listdir("/proc/self/task")), descriptors=len(os.listdir("/proc/self/fd")))
    show_summary(tiny, surveys)
    print("all answers were right")


if __name__ == "__main__":
    main()
