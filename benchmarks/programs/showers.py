"""Particle physics: showers in a calorimeter, from a steep energy spectrum. Dataclasses that hold histograms."""

import math
import random
from dataclasses import dataclass

import numpy as np

import treefold

CRITICAL_MEV = 10.0
EDGES = np.linspace(0, 30, 121), np.linspace(0, 4, 81)


@dataclass
class Event:
    number: int
    particle: str
    mev: float


@dataclass
class Tally:
    events: int
    tracks: int
    deposits: dict[str, np.ndarray]


def simulate(event):
    rng = random.Random(event.number)
    pending, hits = [(event.mev, 0.0, 0.0, 0.0)], []
    while pending:
        mev, x, y, depth = pending.pop()
        step = rng.expovariate(1.0)
        spread = step * min(21 / mev, 1.0)
        x, y, depth = x + rng.gauss(0, spread), y + rng.gauss(0, spread), depth + step
        if mev < CRITICAL_MEV:
            hits.append((depth, math.hypot(x, y), mev))
        else:
            share = rng.random()
            pending += [(mev * share, x, y, depth), (mev * (1 - share), x, y, depth)]
    depths, radii, energies = np.transpose(hits)
    return Tally(1, len(hits), {event.particle: np.histogram2d(depths, radii, EDGES, weights=energies)[0]})


def job():
    rng = random.Random(0)
    particles = rng.choices(["electron", "photon", "positron", "pion"], [70, 20, 9, 1], k=3000)
    events = [Event(n, particle, min(1000 * rng.paretovariate(1.1), 150_000)) for n, particle in enumerate(particles)]
    return simulate, treefold.add, events
