"""Velocity models: arrays of metres a second, with axes (x, z)."""

import math
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Grid = NDArray[np.float32]

MIN_CELLS = 16
MAX_SHAPE = (1000, 200)
"""Time grows with the width and with the cube of the depth, so a larger model is coarsened."""


def layered_model() -> Grid:
    """Water over folded layers, cut by a fault, with a fast lens."""
    x, z = np.ogrid[:600, :150]
    fold = 22 * np.exp(-(((x - 190) / 70) ** 2)) + 5 * np.sin(x / 45) - 0.02 * x
    throw = np.where(x > 370 + 0.6 * z, 9, 0)
    depth = z + (fold - throw) * np.minimum(z / 70, 1)
    tops = np.array([12, 24, 33, 47, 56, 70, 78, 93, 105, 114, 130, 141, 155])
    speeds = np.array([1500, 1750, 2000, 1850, 2250, 2550, 2300, 2800, 3150, 2850, 3400, 3800, 3450, 4100])
    velocity = speeds[np.searchsorted(tops, depth)].astype(np.float32)
    velocity[((x - 500) / 50) ** 2 + ((z - 68) / 9) ** 2 < 1] = 3300
    return np.asarray(velocity)


def read_model(path: Path, shape: tuple[int, int] | None) -> Grid:
    """A .npy file, or raw little-endian float32 values of the given shape."""
    if path.suffix == ".npy":
        velocity = np.load(path)
        if shape not in (None, velocity.shape):
            raise ValueError(f"{path} has shape {velocity.shape}, not {shape}")
    elif shape is None:
        raise ValueError(f"{path} is read as raw float32 values, so it needs --shape NX NZ")
    elif (size := path.stat().st_size) != (expected := 4 * math.prod(shape)):
        raise ValueError(f"{path} has {size:,} bytes, but float32 values of shape {shape} take {expected:,}")
    else:
        velocity = np.fromfile(path, "<f4").reshape(shape)
    if velocity.ndim != 2 or min(velocity.shape) < MIN_CELLS or velocity.dtype.kind not in "iuf":
        raise ValueError(f"{path} must hold a grid of numbers with two axes of at least {MIN_CELLS} cells")
    if not np.all((velocity >= 100) & (velocity <= 20_000)):
        raise ValueError(f"{path} must hold speeds from 100 to 20,000 m/s; check its units and byte order")
    return np.asarray(velocity, np.float32)


def coarsening(shape: tuple[int, ...]) -> int:
    """The smallest step between cells that brings a model within `MAX_SHAPE`, or as near as `MIN_CELLS` allows."""
    return min(
        max(math.ceil(size / most) for size, most in zip(shape, MAX_SHAPE, strict=True)), min(shape) // MIN_CELLS
    )


def smooth(grid: Grid, radius: int) -> Grid:
    """A triangular average over `radius` cells each way."""
    weights = np.bartlett(2 * radius + 3)[1:-1]
    total = np.pad(grid, radius, mode="edge")
    for axis in (0, 1):
        total = np.apply_along_axis(np.convolve, axis, total, weights / weights.sum(), "valid")
    return total.astype(np.float32)
