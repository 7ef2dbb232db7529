"""A module's global that no code names outright has the caller's value, or the job is refused."""

import importlib

import numpy as np
import pytest

import treefold

GRIDS = """
def spacing_of_the_base(): return vars(BASE)["spacing"]
class Grid:
    def __init__(self, spacing): self.spacing = spacing
    def __setstate__(self, state): vars(self).update(state, ratio=state["spacing"] / {read})
BASE = Grid(1)
"""


@pytest.mark.parametrize("read", ["vars(BASE)['spacing']", "spacing_of_the_base()"])
def test_an_object_that_loads_by_the_imports_value_of_its_own_global_is_refused(one_worker, write_module, read):
    write_module("grids.py", GRIDS.format(read=read))
    grids = importlib.import_module("grids")
    grids.BASE = grids.Grid(4)
    with pytest.raises(treefold.NotSerializable, match=r"reads `grids\.BASE`"):
        one_worker.map_reduce(lambda _: grids.BASE.ratio, max, [0])


def is_numpys(value):
    return type(value).__module__ == "numpy"


def test_a_large_one_has_its_type(one_worker, write_module):
    def count_arrays(_):
        return sum(map(is_numpys, vars(earth).values()))

    write_module("earth.py")
    earth = importlib.import_module("earth")
    earth.SPEEDS = np.ones(10**7)
    assert one_worker.map_reduce(count_arrays, max, [0]) == 1
    with pytest.raises(treefold.NotSerializable, match=r"earth\.SPEEDS.* Name it in fn"):
        one_worker.submit(count_arrays, max, [0]).result()
