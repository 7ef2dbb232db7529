"""What a real driver also tells a job: heads, lags, unlike and unfit nodes, earlier losses and a slow receiver."""

from dataclasses import replace
from random import Random

from .scenario import FIRST_AS_IF_LARGE, FIRST_WITH_DEPARTURES, FIRST_WITH_IMAP, Scenario, Site, draw

FIRST_WITH_SITES = 900_000_000
"""From here on a seed is one of an earlier range, at such a site."""


def draw_at_a_site(seed: int) -> Scenario:
    """The first node stays fit."""
    random = Random(f"{seed} site")
    scenario = draw(random.randrange(0, FIRST_WITH_IMAP + 1, FIRST_WITH_DEPARTURES) + seed % FIRST_AS_IF_LARGE)
    has_kinds = random.random() < 0.4 and all(not job.sections or job.sections.cadence for job in scenario.jobs)
    lags_s, unfit = random.choice([[0], [0, 0, 0.01, 0.05, 0.3]]), random.choice([0, 0, 0.3])
    nodes = [
        replace(
            node,
            lag_s=random.choice(lags_s),
            is_unfit=index > 0 and random.random() < unfit,
            processor=random.choice("ab") * has_kinds,
        )
        for index, node in enumerate(scenario.nodes)
    ]
    nodes = [replace(node, is_abler=node.processor == "b" and seed % 2 == 1) for node in nodes]
    site = Site(random.random() < 0.3, random.choice(lags_s), random.choice([0, 0.05, 3]))
    return replace(scenario, nodes=nodes, site=site)
