"""Functions whose results show the grouping. Each new worker imports their module, so it does without pytest."""

import hashlib

import numpy as np


def rough_floats(size):
    """Of such different magnitudes that any other grouping rounds differently."""

    def fn(item):
        random = np.random.default_rng(item)
        return random.standard_normal(size) * 10.0 ** random.integers(-6, 6, size)

    return fn


def label(item):
    return str(item).encode()


def chain(left, right):
    """Neither associative nor commutative."""
    return hashlib.sha256(left + b"|" + right).digest()
