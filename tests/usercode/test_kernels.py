"""numba's kernels outlive a job, unless they could point into it. Caches never do."""

import array
import dataclasses
import functools
import operator

import numpy as np
import pytest


@dataclasses.dataclass
class Work:
    x: float = 0.0

    def __setitem__(self, place, x):
        self.x = x

    def __getitem__(self, place):
        return self.x


@pytest.mark.parametrize(
    "make", [lambda: np.zeros(4), lambda: [0.0], lambda: {0: 0.0}, lambda: array.array("d", [0]), Work]
)
def test_a_cache_that_holds_a_work_buffer_sees_each_jobs_writes(one_worker, make):
    work = make()

    @functools.cache
    def plan():
        return functools.partial(operator.getitem, work[:2] if type(work) is np.ndarray else work, 0)

    def fn(item):
        work[0] = item
        value, work[0] = plan()(), 0.0
        return value

    assert [one_worker.map_reduce(fn, operator.add, range(5), scratch=[work]) for _ in range(2)] == [10, 10]
    jobs = [one_worker.submit(fn, operator.add, range(5), scratch=[work]) for _ in range(4)]
    assert [job.result() for job in jobs] == [10] * 4


def test_numbas_stencils_callbacks_and_classes_travel_and_are_kept(one_worker):
    numba = pytest.importorskip("numba")
    neighbours = numba.stencil(lambda values: values[-1] + values[1], cval=5.0)
    successor = numba.cfunc("f8(f8)")(lambda x: x + 1)

    @numba.experimental.jitclass([("x", numba.float64)])
    class Twice:
        def __init__(self, x):
            self.x = 2 * x

    @numba.njit
    def kernel(x):
        return neighbours(np.full(3, x)).sum() + successor(x) + Twice(x).x

    def fn(item):
        return [(len(kernel.signatures), kernel(1.0))]

    assert [one_worker.map_reduce(fn, operator.add, range(1)) for _ in range(2)] == [[(0, 16.0)], [(1, 16.0)]]
