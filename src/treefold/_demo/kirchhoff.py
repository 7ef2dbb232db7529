"""A small two-dimensional Kirchhoff depth migration, of shots that it models itself."""

from dataclasses import dataclass

import numpy as np

from treefold._demo.traveltimes import travel_times
from treefold._demo.velocity import Grid, smooth
from treefold._values.window import Window

STATION_STEP = 2
"""Cells between stations. Each station fires one shot, and records those of its neighbours."""

_SAMPLES_A_PERIOD = 32


@dataclass(frozen=True)
class Survey:
    """What every shot reads. Times are in samples, and the source's period is `_SAMPLES_A_PERIOD` of them."""

    reflectivity: Grid
    times: Grid
    """Axes (station, x from `reach` cells before the station, z)."""
    weights: Grid
    """How strongly a station sees each of those points: less at steep angles, and not at all at the edges."""
    reach: int

    @property
    def shots(self) -> range:
        return range(len(self.times))


def plan_survey(velocity: Grid, spacing: float) -> Survey:
    depth = velocity.shape[1]
    reach = 3 * depth // 4
    # About seven cells to a wavelength near the surface: any fewer, and the image is aliased.
    period_s = 7 * spacing / float(np.percentile(velocity, 10))
    times = travel_times(smooth(np.reciprocal(velocity), radius=12), spacing, STATION_STEP, reach)
    times *= _SAMPLES_A_PERIOD / period_s
    x, z = np.ogrid[-reach : reach + 1, 1 : depth + 1]
    weights = z**2 / (x**2 + z**2) * np.minimum(1, 4 * (1 - abs(x) / reach))
    reflectivity = np.diff(np.log(velocity), axis=1, prepend=np.log(velocity[:, :1])) / 2
    return Survey(reflectivity.astype(np.float32), times, weights.astype(np.float32), reach)


def migrate_shot(survey: Survey, shot: int) -> Window:
    """One shot's image. It touches only the ground within reach of the source."""
    reach, (length, depth) = survey.reach, survey.reflectivity.shape
    source = shot * STATION_STEP
    left, right = max(source - reach, 0), min(source + reach + 1, length)
    image = np.zeros((right - left, depth), np.float32)
    spread = reach // (2 * STATION_STEP)
    for station in survey.shots[max(shot - spread, 0) : shot + spread + 1]:
        receiver = station * STATION_STEP
        start, stop = max(left, receiver - reach), min(right, receiver + reach + 1)
        down = slice(start - source + reach, stop - source + reach)
        up = slice(start - receiver + reach, stop - receiver + reach)
        arrivals = np.rint(survey.times[shot, down] + survey.times[station, up]).astype(np.intp)
        weights = survey.weights[down] * survey.weights[up]
        # Modelling: every point scatters to the receiver. Migration: every sample goes back to where it may be from.
        trace = _record(np.bincount(arrivals.ravel(), (survey.reflectivity[start:stop] * weights).ravel()))
        image[start - left : stop - left] += trace[arrivals] * weights
    return Window(image, offset=(left, 0), shape=(length, depth))


def _record(echoes: np.ndarray) -> Grid:
    """The echoes through a Ricker wavelet, and the ramp filter that undoes the blur of summing along curves."""
    samples = 1 << (len(echoes) + 4 * _SAMPLES_A_PERIOD).bit_length()
    frequency = np.fft.rfftfreq(samples) * _SAMPLES_A_PERIOD
    ricker = frequency**2 * np.exp(-(frequency**2))
    return np.fft.irfft(np.fft.rfft(echoes, samples) * ricker * frequency).astype(np.float32)
