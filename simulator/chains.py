"""What a seed of `persist` stands for: a chain of calls, each over earlier ones' values, and faults all along it."""

from dataclasses import dataclass, replace
from random import Random

from treefold._engine.core.node.ledger import DAEMON_BYTES

from .scenario import (
    DEPARTURES,
    KB,
    MB,
    NETWORK_FAULTS,
    Churn,
    Fault,
    JobSpec,
    NodeSpec,
    Scenario,
    item_costs,
)

FIRST_WITH_PERSIST = 600_000_000
_FAULTS = ("kill", "power_off", "pause", "slow_link", "flap", "gray_in", "gray_out", *NETWORK_FAULTS, *DEPARTURES)
_FAULTS += ("pause_driver", "pause_and_reset_driver", "cut_driver")


@dataclass(frozen=True)
class Step:
    """One for each of the scenario's jobs. Others are known by their numbers."""

    reads: tuple[int, ...] = ()
    value_bytes: int = 0
    """If not 0, it is a `persist`."""
    releases: tuple[int, ...] = ()
    pause_s: float = 0.0
    """Those two come after it."""


@dataclass(frozen=True)
class Chain:
    scenario: Scenario
    steps: list[Step]
    is_one_kind: bool = False
    """Whether a repair's task can go through several links."""


def draw_chain(seed: int) -> Chain:
    random = Random(seed)

    def between(low: float, high: float) -> float:
        return low * (high / low) ** random.random()

    size, workers = random.choice([1, 2, 3, 3, 4, 4, 6]), random.choice([1, 2, 4])
    count, value_bytes = round(between(1, 8) * size * workers), round(between(100, 8 * MB))
    steps, jobs, live = [], [], []
    for number in range(length := random.choice([2, 3, 5, 8, 14])):
        reads = {*live[-1:], *random.sample(live, min(len(live), random.randrange(2)))}
        is_kept = not live or (number < length - 1 and random.random() < 0.75)
        releases = [each for each in live if random.random() < 0.7] if is_kept else []
        live = [*(each for each in live if each not in releases), *[number] * is_kept]
        pause_s = random.choice([0, 0, 0, between(0.01, 8)])
        steps.append(Step(tuple(sorted(reads)), value_bytes * is_kept, tuple(releases), pause_s))
        costs = item_costs(random, count, between(0.02, 2) * size * workers / count, random.choice(["even", "noisy"]))
        partial_bytes = 64 if is_kept else round(between(8, 20 * MB))
        job = JobSpec(count, costs, [KB, round(between(20 * KB, 30 * MB))], partial_bytes, model=number)
        job = replace(job, kind="whole" if is_kept else "striped", scratch_bytes=partial_bytes + value_bytes)
        pages = {"page_items": random.choice([1, 1, 2, 8]), "page_bytes": random.choice([0, KB])} if reads else {}
        jobs.append(replace(job, rebalance=random.random() < 0.9, speculate=random.random() < 0.1, **pages))
    spare = max(job.enough_memory for job in jobs) - DAEMON_BYTES
    nodes = [NodeSpec(workers, DAEMON_BYTES + round(spare * random.choice([between(1, 3), 1000]))) for _ in range(size)]
    seconds = sum(job.elapsed_s[-1] for job in jobs) / size / workers + sum(step.pause_s for step in steps) + length / 3
    kinds = random.sample(_FAULTS, random.randint(1, 4))
    faults = [
        Fault(
            random.choice(kinds),
            "map",
            random.uniform(0, seconds),
            between(0.05, 15) if random.random() < 0.7 else None,
            tuple(random.sample(range(size), random.choice([1, 1, 1, random.randint(1, size)]))),
            0,
            notice_s=between(0.05, 200),
        )
        for _ in range(round(between(1, 8)) * (random.random() < 0.9))
    ]
    churn = Churn(between(4, 60), random.choice([0, 10])) if random.random() < 0.1 else None
    link_rate = between(30 * MB, 1000 * MB)
    return Chain(
        Scenario(seed, nodes, jobs, link_rate, between(5e-5, 0.01), faults, seconds + between(1, 30), churn=churn),
        steps,
        is_one_kind=seed % 3 > 0,
    )
