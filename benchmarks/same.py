"""Whether two answers are exactly equal."""

import dataclasses

import numpy as np
import pandas as pd
import scipy.sparse

import treefold


def same(a, b) -> bool:
    if dataclasses.is_dataclass(a) or (type(a).__eq__ is object.__eq__ and hasattr(a, "__dict__")):
        return same(vars(a), vars(b))
    if isinstance(a, dict):
        return a.keys() == b.keys() and all(same(a[key], b[key]) for key in a)
    if type(a) in (list, tuple):
        return len(a) == len(b) and all(map(same, a, b))
    if isinstance(a, pd.DataFrame):
        return a.equals(b)
    if scipy.sparse.issparse(a):
        return not (a != b).nnz
    return np.array_equal(a, b) if isinstance(a, np.ndarray | treefold.Window) else a == b
