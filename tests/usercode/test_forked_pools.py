"""A pool's child looks up by name what it is given, and cannot ask the caller."""

import importlib
import multiprocessing

import pytest

HELPERS = """
import functools
SCALE = 1
def plain(shot): return SCALE * shot
@functools.cache
def cached(shot): return SCALE * shot
class Scaled:
    def __init__(self, shot): self.real = SCALE * shot
"""


@pytest.mark.parametrize("name", ["plain", "cached", "Scaled"])
def test_a_forked_pool_may_be_given_what_the_job_has_without_its_module(one_worker, write_module, name):
    def fn(shot):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply_async(given, [shot]).get(30).real

    write_module("helpers.py", HELPERS)
    helpers = importlib.import_module("helpers")
    helpers.SCALE, given = 2, getattr(helpers, name)
    assert one_worker.map_reduce(fn, max, range(3)) == 4
