"""A cached value travels without what its call did to a library. With --control it holds no array."""

import functools
import mimetypes

import numpy as np
from _compare import CONTROL, compare


@functools.cache
def load():
    mimetypes.add_type("seismic/gather", ".gather")
    return [1] if CONTROL else np.ones(1)


load()
compare(lambda _: load()[0] * bool(mimetypes.guess_type("a.gather")[0]))
