import contextlib
import os

import pytest

from testbed import Testbed, Unavailable
from treefold._launch.resources import available_cores, available_memory


def pytest_addoption(parser):
    parser.addoption("--all-layouts", action="store_true", help="run each case of tests/answers on every layout")


def pytest_xdist_auto_num_workers():
    """Most tests start a cluster, so beyond eight at once each gets two cores and 6 GB."""
    cores = available_cores()
    return max(min(cores, 8), min(cores // 2, available_memory() // (6 * 10**9)))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup():
    with skip_if_unavailable():
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    with skip_if_unavailable():
        return (yield)


@contextlib.contextmanager
def skip_if_unavailable():
    """Skip a test whose test bed this machine does not allow. In CI, let it fail."""
    try:
        yield
    except Unavailable as reason:
        if os.environ.get("CI") == "true":
            raise
        pytest.skip(str(reason))


@pytest.fixture
def testbed():
    """`testbed(hosts, mbit=None)` gives a running Testbed, which is removed after the test."""
    with contextlib.ExitStack() as beds:
        yield lambda hosts, mbit=None: beds.enter_context(Testbed(hosts, mbit))
