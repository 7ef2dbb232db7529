"""Python imports this only where the compiled module is absent. It has what `serial_map_reduce` needs, in numpy."""

import numpy as np

from treefold._system.platform import IS_SUPPORTED, refuse

if IS_SUPPORTED:
    raise ImportError("treefold's C module has not been built for this Python: install treefold with pip")

TILE_ELEMENTS = 4096
fold = find_nonzero = untrack = refuse


def describe(arrays, /):
    rows = [(each.__array_interface__["data"][0], each.nbytes, each.flags.num, True) for each in arrays]
    return np.array(rows, np.int64)  # To call every form new only costs time.


def is_normal(array, /):
    return False  # The caller then makes a normal copy.


def normalize(out, source, /):
    with np.errstate(invalid="ignore"):  # A signalling NaN is made quiet.
        np.add(source, source.dtype.type(0), out=out)
    return source.dtype.kind in "fc" and bool(np.isnan(out).any())


def is_a_tree(*arguments):
    return False  # The caller then looks at each part.


def have_values(*arguments):
    return False  # The caller then searches them again.


def find_sets_and_nans(frames, /):
    return True, True  # The caller then looks at each object.
