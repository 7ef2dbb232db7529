"""Astronomy: a survey image from a catalogue of galaxies, a few of them large and many in one cluster. Windows."""

import operator

import numpy as np
from scipy.signal import fftconvolve

import treefold

SHAPE = (2048, 2048)
OVERSAMPLING = 3


def job():
    rng, count = np.random.default_rng(0), 6000
    catalogue = np.zeros(count, [(name, float) for name in ("y", "x", "radius", "index", "angle", "ratio", "flux")])
    for axis in "yx":
        catalogue[axis] = np.where(rng.random(count) < 0.3, rng.normal(900, 120, count), rng.uniform(0, 2047, count))
    catalogue["radius"] = np.minimum(2 + 2.5 * rng.pareto(2.0, count), 24)
    catalogue["index"], catalogue["angle"], catalogue["ratio"] = rng.uniform((0.7, 0, 0.3), (4, np.pi, 1), (count, 3)).T
    catalogue["flux"] = rng.lognormal(5, 1, count)
    seeing = (1 + np.square(np.indices((15, 15)) - 7).sum(axis=0) / 6) ** -2.5

    def render(galaxy):
        centre, reach = np.array([galaxy["y"], galaxy["x"]]), 8 * galaxy["radius"]
        low, high = np.maximum(centre - reach, 0).astype(int), np.minimum(centre + reach, SHAPE).astype(int)
        y, x = (np.arange(low[k] * OVERSAMPLING, high[k] * OVERSAMPLING) / OVERSAMPLING - centre[k] for k in (0, 1))
        cos, sin = np.cos(galaxy["angle"]), np.sin(galaxy["angle"])
        r = np.hypot(x * cos + y[:, None] * sin, (y[:, None] * cos - x * sin) / galaxy["ratio"]) / galaxy["radius"]
        light = np.exp(-(2 * galaxy["index"] - 1 / 3) * r ** (1 / galaxy["index"]))
        light = light.reshape(high[0] - low[0], OVERSAMPLING, -1, OVERSAMPLING).sum(axis=(1, 3))
        stamp = fftconvolve(light, seeing, mode="same")
        return treefold.Window((stamp * galaxy["flux"] / stamp.sum()).astype(np.float32), low, SHAPE)

    return render, operator.add, catalogue
