"""One shot returns the same Series under two keys, and `op` adds both in place. --control copies it."""

import sys

import pandas as pd

import treefold


def energy(shot):
    raw = pd.Series([1.0])
    return {"raw": raw, "scaled": raw if shot == 26 and "--control" not in sys.argv else raw.copy()}


def stack(total, part):
    for key in part:
        total[key] += part[key]
    return total


zeros = {"raw": pd.Series([0.0]), "scaled": pd.Series([0.0])}
assert treefold.map_reduce(energy, stack, range(100), initial=zeros)["raw"].sum() == 100
