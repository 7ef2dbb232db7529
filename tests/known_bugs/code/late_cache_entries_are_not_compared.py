"""Two workers make up different values after a cache's first 65,536 entries. With --control it has few."""

import functools
import os

from _compare import CONTROL, compare


@functools.cache
def label(key):
    return key if key >= 0 else os.getpid()


def fn(_):
    for key in range(1 if CONTROL else 70_000):
        label(key)
    return label(-1)


compare(fn)
