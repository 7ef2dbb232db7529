"""A node adds partials with its own numpy, which keeps the other of two NaNs than its workers'. --control: no NaNs."""

import operator
import sys
import time

import numpy as np

from tests.usercode.test_kinds_of_nodes import DISPATCHED, OLDER, nodes

FILL = 1.0 if "--control" in sys.argv else np.nan


def migrate(shot):
    time.sleep(0.2)
    return np.random.default_rng(shot).choice([FILL, -FILL], 300_000)


def total(*wrappers):
    with nodes(*wrappers) as (cluster, _):
        return [cluster.map_reduce(migrate, operator.add, range(24)).tobytes() for _ in range(3)]


newer = ["env", f"NPY_DISABLE_CPU_FEATURES={DISPATCHED[-1]}"]
assert total(OLDER, OLDER, newer) == total(OLDER, OLDER)
