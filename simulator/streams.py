"""The overhead of the main job with a streamed model: `python -m simulator.streams --nodes 30 --workers 32`."""

import argparse
from dataclasses import replace

from .scale import healthy_job
from .scenario import KB, Scenario
from .world import World

MODEL_BYTES, LINK_RATE = 200_000_000, 125e6
TRAVEL_S = MODEL_BYTES / LINK_RATE


def streamed_job(nodes: int = 8, workers: int = 2, waves: int = 8, item_s: float = 0.25, **changes) -> Scenario:
    """Its partials are tiny unless `changes` say otherwise, since those of the simulator do not grow as Windows do."""
    scenario = healthy_job(nodes, workers, nodes * workers * waves, item_s, "even")
    changes = {"buffer_sizes": [KB, MODEL_BYTES], "partial_bytes": KB, "aperture": 0.2, "had_waves": True} | changes
    return replace(scenario, jobs=[replace(scenario.jobs[0], **changes)], link_rate=LINK_RATE)


def play(scenario: Scenario) -> tuple[float, World]:
    """Its overhead, as a share of the model's time on a link."""
    (world := World(scenario)).run_jobs()
    math_s = scenario.jobs[0].elapsed_s[-1] / sum(node.workers for node in scenario.nodes)
    return (world.clock.now - scenario.jobs[0].starts_at - math_s) / TRAVEL_S, world


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m simulator.streams", description=__doc__)
    for name, default in (("nodes", 16), ("workers", 2), ("waves", 8), ("item-s", 0.25)):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    size = vars(parser.parse_args())
    for changes in (
        *({"aperture": aperture, "had_waves": False} for aperture in (0, 1, 0.2)),
        *({"aperture": aperture} for aperture in (0.2, 0.1)),
        {"lines": "backwards"},
        {"lines": "scattered"},
        {"rebalance": False},
        *({"aperture": aperture, "partial_bytes": MODEL_BYTES // 5, "had_waves": False} for aperture in (0, 1, 0.2)),
    ):
        overhead, world = play(streamed_job(**size, **changes))
        pieces = len(world.ended["job0"].coordinator.reduction.holders) / size["nodes"]
        print(f"{overhead:.2f} broadcasts, {pieces:.1f} pieces a node: {changes}", flush=True)


if __name__ == "__main__":
    main()
