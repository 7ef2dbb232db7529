"""The image so far: `read_checkpoint(...).preview` and `job.peek()`."""

import operator
import time

import numpy as np
import pytest

import treefold
from tests.checkpoints.test_saving import Driver
from tests.memory.gauge import wait_until
from treefold._stores.checkpoint.previews import Previews

COUNT, SLOW = 48, 9


def in_a_tuple(left, right):
    return left[0] + right[0], left[1] + right[1]


def gated(gate, value_of):
    def shot(index):
        while index == SLOW and not gate.exists():
            time.sleep(0.02)
        return value_of(index)

    return shot


def image(index):
    return np.random.default_rng(index).normal(size=20_000)


def items_of(seen):
    return [item for each in seen.ranges for item in each] if seen else []


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("op", [operator.add, in_a_tuple])
def test_a_slow_early_item_hides_no_later_one_and_a_look_changes_no_bit(cluster, tmp_path, op, has_checkpoint):
    value_of = image if op is operator.add else lambda index: (image(index), [index])
    shot, folder = gated(gate := tmp_path / "gate", value_of), tmp_path / "saved" if has_checkpoint else None
    initial = value_of(1000)
    job = cluster.submit(shot, op, range(COUNT), initial=initial, checkpoint=folder, same_inputs=has_checkpoint)
    try:
        wait_until(lambda: max(items_of(job.peek()), default=0) > SLOW)
        looks = [job.peek()]
        if folder:
            wait_until(lambda: [*folder.glob("*/*.index")] and max(items_of(treefold.read_checkpoint(folder))) > SLOW)
            looks.append(treefold.read_checkpoint(folder))
    finally:
        gate.touch()
    for seen in filter(None, looks):
        total, listed = (seen.preview, items_of(seen)) if op is operator.add else seen.preview
        assert SLOW not in listed and (listed, seen.count) == (items_of(seen), COUNT)
        np.testing.assert_allclose(total, sum(map(image, listed)), atol=1e-12)
        total[:] = 0
        with pytest.raises(TypeError, match="is no result"):
            np.asarray(seen)
    result, serial = job.result(), treefold.serial_map_reduce(value_of, op, range(COUNT), initial=initial)
    assert np.hstack(result).tobytes() == np.hstack(serial).tobytes()
    assert job.peek() is None


def test_every_look_at_a_quick_job_is_of_the_items_that_it_names(cluster):
    job = cluster.submit(lambda index: time.sleep(0.002) or [index], operator.iadd, range(2000))
    while not job.done():
        if seen := job.peek():
            assert seen.preview == items_of(seen)
        time.sleep(0.01)
    assert job.result() == [*range(2000)]


def test_work_shows_long_before_any_node_has_finished_its_span(cluster):
    job = cluster.submit(lambda index: time.sleep(0.05) or np.full(9, index), operator.add, range(1 << 20))
    try:
        seen = wait_until(job.peek)
    finally:
        job.cancel()
    assert seen.preview.tolist() == [sum(items_of(seen))] * 9


def saving(folder, op, fold):
    (driver := Driver(folder, 16)).work._previews = Previews(op, fold)
    return driver.finish((0, 2), (4, 6), (8, 9))


def test_a_known_sum_is_left_to_the_reader(tmp_path):
    driver = saving(tmp_path, operator.add, None)
    read = treefold.read_checkpoint(tmp_path)
    assert (read.preview, read.ranges) == ("(job0 job1)(job4 job5)job8", [range(2), range(4, 6), range(8, 9)])
    assert (read.value, read.items) == ("(job0 job1)", range(2))
    assert len([*driver.work.path.glob("*.value")]) == 3


def test_no_run_resumes_from_a_preview(tmp_path):
    saving(tmp_path, max, lambda values: ["+".join(values)]).die()
    assert treefold.read_checkpoint(tmp_path).preview == "(job0 job1)+(job4 job5)+job8"
    Driver(tmp_path, 16).finish_the_rest()


def test_an_op_that_refuses_a_gap_costs_only_the_preview(tmp_path):
    driver = saving(tmp_path, max, lambda values: 1 / 0)
    read = treefold.read_checkpoint(tmp_path)
    assert (read.preview, read.ranges) == ("(job0 job1)", [range(2)])
    assert driver.work.saved == [(0, 2), (4, 6), (8, 9)]
