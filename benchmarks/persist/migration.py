"""Least-squares Kirchhoff migration along straight rays, by conjugate gradients. Records are 7.7 MB, and images 0.6."""

import time

import numba
import numpy as np

COLUMNS, DEPTHS, CELL_M = 851, 176, 20.0
TRACES, SAMPLES, TRACE_M, SAMPLE_S = 480, 4000, 6.25, 0.001


@numba.njit(fastmath=True, nogil=True)
def kirchhoff(image, record, slowness, source_x, aperture, is_adjoint):
    for trace in range(TRACES):
        receiver_x = source_x + (trace - TRACES // 2) * TRACE_M
        middle = int((source_x + receiver_x) / 2 / CELL_M)
        for x in range(max(0, middle - aperture), min(COLUMNS, middle + aperture)):
            down, up = (x * CELL_M - source_x) ** 2, (x * CELL_M - receiver_x) ** 2
            for z in range(DEPTHS):
                depth = (z * CELL_M) ** 2
                sample = int((np.sqrt(down + depth) + np.sqrt(up + depth)) * slowness[x, z] / SAMPLE_S)
                if sample < SAMPLES:
                    if is_adjoint:
                        image[x, z] += record[trace, sample]
                    else:
                        record[trace, sample] += image[x, z]


def model(image, slowness, aperture, source_x):
    record = np.zeros((TRACES, SAMPLES), "f4")
    kirchhoff(image, record, slowness, source_x, aperture, False)
    return record


def migrate(slowness, aperture, record, source_x):
    image = np.zeros((COLUMNS, DEPTHS), "f4")
    kirchhoff(image, record, slowness, source_x, aperture, True)
    return image


def energy(array):
    return float(np.vdot(array, array))


def subtract(step, residual, record):
    return residual - np.float32(step) * record


def place_sources(shots):
    return np.linspace(1500, 15500, shots).tolist()


def invert(way, sources, iterations, aperture, note_iteration):
    """The image, and the seconds of the iterations. `way` is one of those in ways.py."""
    true = np.random.default_rng(0).standard_normal((COLUMNS, DEPTHS), "f4")
    slowness = np.tile(1 / np.linspace(1500, 2800, DEPTHS, dtype="f4"), (COLUMNS, 1))
    fixed = way.share(slowness), aperture
    residuals = way.keep(model, (way.share(true), *fixed), sources)
    direction = gradient = way.sum(migrate, fixed, residuals, sources)
    image, began = np.zeros_like(true), time.perf_counter()
    for iteration in range(iterations):
        note_iteration(iteration)
        records = way.keep(model, (way.share(direction), *fixed), sources)
        step = (before := energy(gradient)) / way.sum(energy, (), records)
        image += step * direction
        residuals = way.keep(subtract, (step,), residuals, records)
        gradient = way.sum(migrate, fixed, residuals, sources)
        direction = gradient + np.float32(energy(gradient) / before) * direction
    return image, time.perf_counter() - began
