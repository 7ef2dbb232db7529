"""A job whose nodes are replaced in turn: `python -m simulator.churn --fault terminate --life 100`."""

import argparse
from collections import Counter
from dataclasses import replace

from .scale import healthy_job
from .scenario import DEPARTURES, Fault
from .world import World

NODES, WORKERS, ITEMS, ITEM_S = 12, 4, 4800, 1.5
CHURN_S, NOTICE_S, RESTART_S = 300, 30, 1


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m simulator.churn", description=__doc__)
    parser.add_argument("--fault", choices=[*DEPARTURES, "kill"], help="default: none")
    parser.add_argument("--life", type=float, default=100, help="seconds between two faults on one machine")
    parser.add_argument("--kind", choices=["striped", "whole"], default="striped")
    parser.add_argument("--gbit", type=float, default=10)
    options = parser.parse_args()
    gap_s = options.life / NODES
    turns = range(int(CHURN_S / gap_s) if options.fault else 0)
    faults = [Fault(options.fault, "map", gap_s * (k + 1), RESTART_S, (5 * k % NODES,), 0, NOTICE_S) for k in turns]
    scenario = healthy_job(NODES, WORKERS, ITEMS, ITEM_S, "noisy")
    jobs = [replace(scenario.jobs[0], kind=options.kind)]
    world = World(replace(scenario, jobs=jobs, faults=faults, heal_at=CHURN_S, link_rate=options.gbit * 125e6))
    world.run_jobs()
    members = world.ended["job0"].coordinator.members.values()
    mapped, outcomes = sum(member.heard.work.items for member in members), Counter(member.outcome for member in members)
    print(f"{world.clock.now:.0f} s, each item mapped {mapped / ITEMS:.2f} times, nodes {dict(outcomes)}")


if __name__ == "__main__":
    main()
