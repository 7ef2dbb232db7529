"""The memory of large zeros is used again, and must then be zeros."""

import operator
import os

import numpy as np
import pytest


def scattered(i, share, write):
    """In many places and ways, so that memory that is used again must have been cleared."""
    image, length = np.zeros(40 << 20, "B"), int(share * (40 << 20)) // 20
    for start in np.random.default_rng(i).integers(0, (2 << 20) - length + 1, 20) + (np.arange(20) << 21):
        write(image[start : start + length], 1 + i % 3)
    return image


def by_the_kernel(part, number):
    with open("/dev/urandom", "rb", buffering=0) as file:
        file.readinto(part)
    part[1::2] = part[::2] = number


def beside_a_fork(part, number):
    part[:] = number
    if part.ctypes.data % 7 == 0:
        if not (child := os.fork()):
            part[:] = 99
            os._exit(int(np.zeros(40 << 20, "B").any()))
        assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("write", [np.ndarray.fill, by_the_kernel, beside_a_fork])
def test_zeros_that_are_used_again_show_every_write(one_worker, write):
    def fn(i):
        return scattered(i, [0.04, 0.04, 0.3, 0.001, 0.9, 0.04, 0.04][i // 9], write)

    expected = sum(fn(i) for i in range(63))
    assert np.array_equal(one_worker.map_reduce(fn, np.add, range(63)), expected)


def test_large_zeros_can_be_resized_and_kept_by_the_hundred(one_worker):
    def fn(i):
        images = [np.zeros(32 << 20, "B") for _ in range(70)]
        for number, image in enumerate(images):
            image[number] = i
        images[0].resize(33 << 20, refcheck=False)
        return sum(int(image[:100].sum()) for image in images) + int(images[0][100:].any())

    assert one_worker.map_reduce(fn, operator.add, range(3)) == 210
