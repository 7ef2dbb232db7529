"""A kernel adds in place and returns its wavefield, and one shot is dead. With --control none is."""

import sys

import numpy as np

import treefold


def kernel(shot, image):
    image += shot != 5 or "--control" in sys.argv
    return 0.5, np.ones(3)


treefold.accumulate(kernel, range(8), shape=3)
