"""What the examples share: their options, the velocity model, and a synthetic survey in a SEG-Y file."""

import argparse
import functools
import hashlib
import itertools
import operator
from pathlib import Path

import numpy as np
import segyio
from acoustic import SPACING, STEP, WORK_SPACE, Shot, solver_for
from PIL import Image
from scipy.ndimage import gaussian_filter
from segyio import TraceField

import treefold

SPREAD_CELLS = 301


def option_parser(description, can_resume=True):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--velocity", type=Path, required=True, help="m/s as little-endian float32, in 20 m cells")
    parser.add_argument("--shape", type=int, nargs=2, default=(851, 176), metavar=("X", "Z"))
    parser.add_argument("--shots", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=3.5, help="the length of each record")
    parser.add_argument("--out", type=Path, default=Path(), help="the folder for the SEG-Y file and the picture")
    parser.add_argument(
        "--serial",
        dest="map_reduce",
        action="store_const",
        const=treefold.serial_map_reduce,
        default=treefold.map_reduce,
        help="run in this process, to compare the digests",
    )
    if can_resume:
        parser.add_argument(
            "--checkpoint",
            dest="map_reduce",
            type=lambda folder: functools.partial(treefold.map_reduce, checkpoint=folder),
            metavar="FOLDER",
            help="save the work there, so that the same command resumes after any death",
        )
    return parser


def read_velocity(options):
    """The true model, and a smooth one to start from that has the same water layer, in km/s."""
    true = np.fromfile(options.velocity, "<f4").reshape(options.shape) / 1000
    return true, np.where(is_water(true), true, 1 / gaussian_filter(1 / true, 8))


def is_water(velocity):
    return np.logical_and.accumulate(velocity == velocity[0, 0], axis=1)


def write_survey(path, velocity, frequency, options):
    """Model the shots, each with a spread of receivers around its source."""
    samples, spread = round(1000 * options.seconds / STEP), min(SPREAD_CELLS, len(velocity))

    def model_shot(source_cell):
        first = np.clip(source_cell - spread // 2, 0, len(velocity) - spread)
        receiver_x = SPACING * np.arange(first, first + spread, 2)
        shot = Shot(SPACING * source_cell, receiver_x, np.empty((samples, len(receiver_x)), np.float32))
        shot.traces = solver_for(velocity, shot).forward(velocity, shot, frequency)
        return [shot]

    source_cells = np.linspace(5, len(velocity) - 6, options.shots).round().astype(int)
    shots = options.map_reduce(model_shot, operator.add, source_cells, scratch=WORK_SPACE)

    spec = segyio.spec()
    spec.format, spec.samples = segyio.SegySampleFormat.IEEE_FLOAT_4_BYTE, STEP * np.arange(samples)
    spec.tracecount = sum(len(shot.receiver_x) for shot in shots)
    path.parent.mkdir(parents=True, exist_ok=True)
    with segyio.create(path, spec) as file:
        numbers = itertools.count()
        for record, shot in enumerate(shots, 1):
            for x, trace in zip(shot.receiver_x, shot.traces.T.copy(), strict=True):
                number = next(numbers)
                file.trace[number] = trace
                file.header[number] = {
                    TraceField.FieldRecord: record,
                    TraceField.SourceX: round(shot.source_x),
                    TraceField.GroupX: round(x),
                }


def read_shots(path):
    with segyio.open(path, ignore_geometry=True) as file:
        records, source_x, receiver_x = (
            file.attributes(field)[:] for field in (TraceField.FieldRecord, TraceField.SourceX, TraceField.GroupX)
        )
        starts = np.flatnonzero(np.diff(records, prepend=0)).tolist()
        for start, stop in itertools.pairwise([*starts, len(records)]):
            yield Shot(float(source_x[start]), receiver_x[start:stop], file.trace.raw[start:stop].T)


def save_picture(path, section, low, high):
    grey = np.interp(section.T, [low, high], [0, 255]).astype(np.uint8)
    Image.fromarray(grey).resize((2 * grey.shape[1], 2 * grey.shape[0]), Image.Resampling.BICUBIC).save(path)


def digest(array):
    return hashlib.sha256(array.tobytes()).hexdigest()[:16]
