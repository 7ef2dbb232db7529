"""The caller keeps a large saved value only in its file."""

import operator
import shutil
import tracemalloc

import numpy as np
import pytest

import treefold
from tests.checkpoints.test_losses import Gated, assert_mapped
from tests.memory.gauge import wait_until

CELLS = 600_000


def image(item):
    return np.full(CELLS, item / 7)


def half_saved(cluster, gated, op):
    job = gated.submit(cluster, op)
    wait_until(lambda: job.done() or (job._progress and job._progress.items_saved == 32))
    return job


def test_the_caller_holds_no_image_between_two_saves(cluster, tmp_path):
    gated = Gated(tmp_path, image)
    tracemalloc.start()
    try:
        job = half_saved(cluster, gated, operator.add)
        held = [trace for trace in tracemalloc.take_snapshot().traces if trace.size >= 8 * CELLS]
    finally:
        tracemalloc.stop()
    assert job.cancel() and not held


@pytest.mark.parametrize("op", [operator.add, lambda a, b: np.where(a > b, a, b)], ids=["here", "on a worker"])
@pytest.mark.parametrize("harm", ["removed", "overwritten"])
def test_the_result_is_right_whatever_becomes_of_the_saved_files(cluster, tmp_path, harm, op):
    job = half_saved(cluster, gated := Gated(tmp_path, image), op)
    if harm == "removed":
        shutil.rmtree(gated.saved)
    for file in gated.saved.glob("*/*.value"):
        file.write_bytes(file.read_bytes()[:-8] + b"damaged!")
    with gated.opened():
        assert job.result().tobytes() == treefold.serial_map_reduce(image, op, range(64)).tobytes()
    assert_mapped(job.report, 64 if harm == "removed" else 96)
    assert treefold.read_checkpoint(gated.saved).value.tobytes() == job.result().tobytes()
