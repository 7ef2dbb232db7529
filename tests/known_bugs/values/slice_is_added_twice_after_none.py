"""`op` copies the first value in the place of None, and adds an image and its slice. --control copies the slice."""

import functools
import sys

import numpy as np

import treefold


def migrate(shot):
    image = np.zeros((300, 5))
    image[max(shot - 10, 0) : shot + 10] = 1
    return image, image[200].copy() if "--control" in sys.argv else image[200]


def stack(totals, parts):
    if totals is None:
        return [part.copy() for part in parts]
    for total, part in zip(totals, parts, strict=True):
        total += part
    return totals


expected = functools.reduce(stack, map(migrate, range(300)), None)
np.testing.assert_array_equal(treefold.map_reduce(migrate, stack, range(300), initial=None)[1], expected[1])
