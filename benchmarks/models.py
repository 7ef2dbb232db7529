"""3-D velocity models of any size that compress as real ones do. No two slices are alike.

smooth    Folded layers, smoothed for migration. It shrinks 2.9 times, as the smoothed Marmousi model does.
inverted  The same with band-limited detail, as an inversion leaves it. It shrinks 2.1 times.
noise     Random but for two bits of the exponent, which is too little for a codec to gain

They are made with exactly rounded operations alone, so they have the same bits on any processor.
"""

from __future__ import annotations

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np

SHRINKS = {"smooth": 2.9, "inverted": 2.1, "noise": 1}
KINDS = tuple(SHRINKS)
WIDTH, DEPTH = 851, 176
_SECTIONS = 4  # of which each slice is a blend


def make_model(kind: str, nbytes: int, seed: int) -> np.ndarray:
    """Float32, of shape (slices, WIDTH, DEPTH) and at least `nbytes`. Noise is from 2 ** -63 to 2 in size."""
    if kind not in KINDS:
        raise ValueError(f"{kind!r} is none of {KINDS}")
    model = np.empty((-(-nbytes // (4 * WIDTH * DEPTH)), WIDTH, DEPTH), np.float32)
    sections = [_section(seed, number) for number in range(_SECTIONS * (kind != "noise"))]
    shares = _smooth(_uniform([seed, 1], (len(model) + 120, _SECTIONS)), 0, 41)
    shares /= sum(shares.T)[:, None]
    detail = 0.088 * _uniform([seed, 6], (4 * WIDTH - 9, DEPTH))  # real models are as rough in their last bits
    if kind == "inverted":
        detail += _smooth(_smooth(_uniform([seed, 2], (4 * WIDTH, DEPTH + 9)) - 0.5, 0, 4), 1, 4) * 1000

    def fill(y: int) -> None:
        if kind == "noise":
            bits = np.random.PCG64([seed, 3, y]).random_raw(WIDTH * DEPTH // 2).view(np.uint32)
            model[y] = (bits & np.uint32(0xBFFFFFFF) | np.uint32(1 << 29)).view(np.float32).reshape(WIDTH, DEPTH)
            return
        total = sections[0] * shares[y, 0]
        for section, share in zip(sections[1:], shares[y, 1:], strict=True):
            total += section * share
        model[y] = total + detail[y * 997 % (len(detail) - WIDTH) :][:WIDTH]

    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 8)) as pool:
        list(pool.map(fill, range(len(model))))
    return model


def _section(seed: int, number: int) -> np.ndarray:
    """Layers that get faster with depth, bent by folds and smoothed."""
    folds = _smooth(_uniform([seed, 4, number], (WIDTH + 204,)) - 0.5, 0, 61) * 600
    depth = np.arange(DEPTH + 24)
    layer = np.floor((depth + folds[:, None] * depth / DEPTH) / 6).astype(int)
    speeds = 1500 + 100 * layer + 600 * _uniform([seed, 5, number], (64,))[layer % 64]
    return _smooth(_smooth(speeds, 0, 9), 1, 9)


def _uniform(seed: list[int], shape: tuple[int, ...]) -> np.ndarray:
    return (np.random.PCG64(seed).random_raw(shape) >> np.uint64(11)) / 2**53


def _smooth(values: np.ndarray, axis: int, length: int) -> np.ndarray:
    """Three running means, which shorten the axis by 3 * (length - 1)."""
    values = np.moveaxis(values, axis, 0)
    for _ in range(3):
        values = sum(values[k : len(values) - length + 1 + k] for k in range(length)) / length
    return np.ascontiguousarray(np.moveaxis(values, 0, axis))
