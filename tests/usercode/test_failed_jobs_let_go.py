"""A `Job` that is kept for its exception keeps no copy of its inputs."""

import gc
import operator

import numpy as np
import pytest

from tests.answers.test_imap import wait_until


@pytest.mark.parametrize("where", ["an item", "the last step"])
def test_a_failed_job_frees_its_copies(one_worker, where):
    model, copies = np.random.default_rng().random(1 << 20), one_worker._copies._kept
    before = {*copies}
    job = one_worker.submit(lambda at: model[at], operator.add, [0, -1 if where != "an item" else 1 << 30], initial={})
    assert job.exception()
    wait_until(lambda: gc.collect() >= 0 and {*copies} <= before)
    assert job.report.error
