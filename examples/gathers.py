"""Kirchhoff migration into angle gathers, which the nodes sum straight into a Zarr array."""

import argparse
import hashlib
import operator
from pathlib import Path

import numpy as np
import zarr

import treefold

SPACING, STEP, VELOCITY, FREQUENCY = 20.0, 0.002, 2500.0, 12.0  # m, s, m/s and Hz
ANGLES, DEGREES_EACH = 40, 1.5
REACH_LINES, REACH_COLUMNS, RECEIVERS = 2, 60, 48

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--shape", type=int, nargs=3, default=(32, 400, 120), metavar=("LINES", "COLUMNS", "DEPTHS"))
parser.add_argument("--out", type=Path, default=Path("gathers.zarr"), help="it is replaced")
parser.add_argument("--serial", action="store_true", help="run in this process, to compare the digests")
options = parser.parse_args()
lines, columns, depths = options.shape
shape = (ANGLES, lines, columns, depths)
offsets = np.linspace(0, SPACING * depths, RECEIVERS)
times = np.arange(0, 3 * SPACING * depths / VELOCITY, STEP)


def record(shot):
    """A trace for each receiver, over one flat reflector at half the depth. A real survey would read its file here."""
    arrivals = np.hypot(offsets, 2 * SPACING * (depths // 2)) / VELOCITY
    phase = (np.pi * FREQUENCY * (times - arrivals[:, None])) ** 2
    return (1 - 2 * phase) * np.exp(-phase) + np.random.default_rng(shot).normal(0, 0.05, phase.shape)


def migrate(shot):
    line, column = shot
    near_lines = np.arange(max(line - REACH_LINES, 0), min(line + REACH_LINES + 1, lines))
    near_columns = np.arange(max(column - REACH_COLUMNS, 0), min(column + REACH_COLUMNS + 1, columns))
    cells = np.indices((len(near_lines), len(near_columns), depths), sparse=True)
    y, x, z = (SPACING * at for at in np.ix_(near_lines - line, near_columns - column, np.arange(depths) + 0.01))
    down = np.sqrt(x**2 + y**2 + z**2)
    patch = np.zeros((ANGLES, *down.shape), np.float32)
    for offset, trace in zip(offsets, record(shot), strict=True):
        up = np.sqrt((x - offset) ** 2 + y**2 + z**2)
        opening = np.arccos(np.clip((down**2 + up**2 - offset**2) / (2 * down * up), -1, 1))
        angle = (np.degrees(opening) / 2 / DEGREES_EACH).astype(int)
        amplitude = np.interp((down + up) / VELOCITY, times, trace, right=0) * z / up  # less at steep dips
        patch[(np.minimum(angle, ANGLES - 1), *cells)] += amplitude * (angle < ANGLES)
    return treefold.Window(patch, offset=(0, near_lines[0], near_columns[0], 0), shape=shape)


# Neighbours in the list are neighbours on the ground, so most of a chunk's sum is on the node that writes it.
shots = [(line, column) for line in range(0, lines, 2) for column in range(0, columns, 20)]
gathers = zarr.create_array(options.out, shape=shape, chunks=(ANGLES, 1, columns, depths), dtype="f4", overwrite=True)
print(f"migrating {len(shots)} shots into {gathers.nbytes / 1e6:.0f} MB of gathers", flush=True)
if options.serial:
    gathers[...] = treefold.serial_map_reduce(migrate, operator.add, shots)
else:
    treefold.map_reduce(migrate, operator.add, shots, out=gathers)

digest = hashlib.sha256()
for line in range(lines):  # one at a time, since they need not fit here either
    digest.update(gathers[:, line].tobytes())
print("gathers digest", digest.hexdigest()[:16])
middle = gathers[: ANGLES // 2, lines // 2].sum(axis=1)
print("the reflector's depth at each angle, in cells:", *middle.argmax(axis=1))
