"""A cached frame loses an attribute on its way, once the script has tried an item. `--control` tries none."""

import functools

import pandas as pd
from _compare import CONTROL, compare


@functools.cache
def geometry():
    table = pd.DataFrame({"samples": range(8)})
    table.dt = 0.25
    return table


def duration(shot):
    return geometry().samples[shot] * getattr(geometry(), "dt", 1.0)


if not CONTROL:
    duration(0)
compare(duration)
