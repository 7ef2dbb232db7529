"""A `Job` that is kept for its exception keeps no copy of its inputs."""

import functools
import gc
import operator
import weakref

import numpy as np
import pytest

from tests.answers.test_imap import wait_until


@pytest.mark.parametrize("where", ["an item", "the last step"])
def test_a_failed_job_frees_its_inputs_and_their_copies(one_worker, where):
    model, copies = np.random.default_rng().random(1 << 20), one_worker._copies._kept
    before = {*copies}
    job = one_worker.submit(
        functools.partial(lambda model, at: model[at], model),
        operator.add,
        [0, -1 if where != "an item" else 1 << 30],
        initial={},
    )
    model = weakref.ref(model)
    assert job.exception()
    wait_until(lambda: gc.collect() >= 0 and {*copies} <= before)
    if where == "an item":
        wait_until(lambda: gc.collect() >= 0 and model() is None)
    assert job.report.error
