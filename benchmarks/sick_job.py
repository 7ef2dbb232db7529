"""The main job, on nodes that may be sick. It is apart so that healthy runs ship none of the test bed to workers."""

import numpy as np

from benchmarks.job import Job
from testbed.sickness import fail_if_sick


class SickJob(Job):
    def map(self, model: np.ndarray, i: int) -> np.ndarray:
        fail_if_sick()
        return super().map(model, i)
