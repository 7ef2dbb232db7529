"""A kernel adds through a call and returns its wavefield, and one shot is dead. With --control none is."""

import sys

import numpy as np

import treefold


def kernel(shot, image):
    np.add(image, shot != 5 or "--control" in sys.argv, out=image)
    return 0.5, np.ones(3)


treefold.accumulate(kernel, range(8), shape=3)
