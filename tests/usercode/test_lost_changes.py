"""A change that the result would silently miss is an error."""

import operator
import os
import tempfile

import numpy as np
import pytest

import treefold


def adds_to_a_copy(shot, image):
    image = image.copy()
    image += 1
    return image, 0.5


def adds_in_one_branch(shot, image):
    if shot:
        return image + 1, 0.5
    image += 1
    return image, 0.5


def adds_the_image_to_another(shot, image):
    patch = np.ones(3)
    patch += image
    return patch, 0.5


@pytest.mark.parametrize(
    ("kernel", "shape"),
    [
        (lambda shot, image: (image + 1, 0.5), 3),
        (lambda shot, images: images["pp"] + 1, {"pp": 3}),
        (adds_to_a_copy, 3),
        (adds_in_one_branch, 3),
        (adds_the_image_to_another, 3),
    ],
)
def test_a_new_image_is_refused_wherever_the_kernel_returns_it(cluster, kernel, shape):
    with pytest.raises(TypeError, match="new image"):
        treefold.accumulate(kernel, range(5), shape=shape, cluster=cluster)


def test_a_kernel_that_has_added_may_return_what_it_added(cluster):
    def kernel(shot, image):
        image += (patch := np.full(3, shot))
        return patch, 0.5

    assert treefold.accumulate(kernel, range(5), shape=3, cluster=cluster).tolist() == [10] * 3


@pytest.mark.parametrize("place", [".", "/dev/shm"])
def test_a_write_through_another_map_ends_the_job(one_worker, tmp_path, place):
    if not os.access(folder := tmp_path / place, os.W_OK):
        pytest.skip(f"{place} is not writable")
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        writer = np.memmap(file.name, float, "w+", shape=2_200_000)
        writer[:] = 1  # Its pages are dirty from here on.
        model = np.memmap(file.name, float, "r")

        def read(index):
            (tmp_path / "begun").touch()
            while index and not (tmp_path / "written").exists():
                os.sched_yield()
            return [model[index]]

        def write(_):
            if (tmp_path / "begun").exists():
                writer[:] = 2
                (tmp_path / "written").touch()

        with pytest.raises(treefold.InputChanged, match="memory map"):
            one_worker.map_reduce(read, operator.add, range(2), progress=write, timeout=120)
