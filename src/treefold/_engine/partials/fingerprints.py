"""A node combines partials with its own numpy, which has to give the same bits as the one that its workers have."""

import functools
import itertools
import zlib

import numpy as np

from treefold._engine.partials.operations import CHOOSE_A_NAN, UFUNCS, is_allowed

_EDGES = (0.0, -0.0, 1.0, -1.0, 1e-7, 1e-40, 1e-310, 6e4, 3e38, 1e308, float("inf"), -float("inf"), float("nan"))


@functools.cache
def fingerprints() -> dict[str, int]:
    """Of each operation on floats. IEEE 754 leaves `hypot`, `logaddexp` and the larger of two zeros to the build."""
    numbers = np.array([*_EDGES, *((number * 0.6180339887 % 1 - 0.5) * number for number in range(1, 52))])
    left, right = (each.ravel() for each in np.meshgrid(numbers, numbers))
    found = {}
    with np.errstate(all="ignore"):
        for name, ufunc in UFUNCS.items():
            for dtype in map(np.dtype, "efd"):
                if is_allowed(name, first := left.astype(dtype)):
                    result = ufunc(first, right.astype(dtype))
                    found[f"np.{name} of {dtype}"] = zlib.crc32(result.tobytes())
    return found


@functools.cache
def nans_fingerprint() -> int:
    """Which of two NaNs sums and products keep. That follows the place in numpy's loop, so lengths vary."""
    found = 0
    with np.errstate(all="ignore"):
        for name, code, size in itertools.product(CHOOSE_A_NAN, "efdFD", range(1, 130)):
            if is_allowed(name, nans := np.full(size, np.nan, code)):
                found = zlib.crc32(UFUNCS[name](nans, -nans).tobytes(), found)
    return found
