"""Functions for tests that start many workers. Each would import pytest with a test's own module, under its tracer."""

import os


def crash():
    os._exit(1)


def miss_a_file():
    os.stat("/missing/shot")


def first_unless(bad, fail, trace):
    return fail() if trace[0] in bad else trace[0]


def zero(*_):
    return 0
