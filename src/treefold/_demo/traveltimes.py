"""Travel times from stations on the surface to the points below them."""

from math import gcd, hypot

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from treefold._demo.velocity import Grid

_STEPS = [(across, down) for down in (1, 2, 3) for across in range(-5, 6) if gcd(across, down) == 1]
"""The straight steps, in cells, that a ray is made of."""


def travel_times(slowness: Grid, spacing: float, station_step: int, reach: int) -> Grid:
    """Seconds along the fastest downward path, with axes (station, x from `reach` cells before the station, z)."""
    width = 2 * reach + 1
    padded = np.pad(slowness.T * np.float32(spacing), ((0, 0), (reach, reach)), mode="edge")
    seconds_a_cell = sliding_window_view(padded, width, axis=1)[:, ::station_step]
    times = np.full(seconds_a_cell.shape, np.inf, np.float32)
    times[0] = seconds_a_cell[0] * abs(np.arange(width) - reach)
    for z in range(1, len(times)):
        for across, down in _STEPS:
            if down <= z:
                start = np.s_[z - down, :, max(-across, 0) : width - max(across, 0)]
                end = np.s_[z, :, max(across, 0) : width - max(-across, 0)]
                step = (seconds_a_cell[start] + seconds_a_cell[end]) * (hypot(across, down) / 2)
                np.minimum(times[end], times[start] + step, out=times[end])
    return np.ascontiguousarray(times.transpose(1, 2, 0))
