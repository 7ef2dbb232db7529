import contextlib
import gc
import os

import pytest

from testbed import Testbed, Unavailable
from tests import lane_plugin, lanes
from tests.patience import LONGEST_S, is_patient, long_patience, may_take_long
from treefold._engine.wire.lag import PRETENDED_LAG
from treefold._launch.resources import available_cores, available_memory

LANE, RECORD, IS_FULL = os.getenv("CI_LANE"), os.getenv("CI_RECORD"), bool(os.getenv("CI_FULL"))


def pytest_addoption(parser):
    parser.addoption("--all-layouts", action="store_true", default=IS_FULL, help="run tests/answers on every layout")


def pytest_configure(config):
    if LANE:
        config.pluginmanager.register(lane_plugin.Selection(LANE, RECORD, IS_FULL))
        if hasattr(config, "workerinput"):
            # Linux shares cores by session, and each node has one. All of CI's tests together would get one's share.
            os.setsid()
        else:
            config.pluginmanager.register(lane_plugin.Recording(RECORD))


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Each of xdist's processes collects all the tests, and makes hardly any garbage. No later pass need walk them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    yield
    for item in items:
        if may_take_long(item.path) and not item.get_closest_marker("timeout"):
            item.add_marker(pytest.mark.timeout(LONGEST_S))
    if hasattr(config, "workerinput"):
        seconds = {result.test: float(result.seconds) for result in lanes.read(lanes.HERE / "longest.tsv")}
        items[:] = lanes.longest_first(items, seconds, config.workerinput["workercount"])


def pytest_xdist_auto_num_workers():
    """Most tests start a cluster, so beyond eight at once each gets two cores and 6 GB."""
    cores = available_cores()
    if LANE:
        return max(int(cores * lanes.LANES[LANE].tests_per_core), 1)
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


@pytest.fixture(scope="module", autouse=True)
def _patience_without_faults(request):
    with long_patience() if is_patient(request.path) else contextlib.nullcontext():
        yield


@pytest.fixture
def usual_patience(monkeypatch):
    """For the clusters, nodes and scripts that the test itself starts."""
    monkeypatch.delenv(PRETENDED_LAG, raising=False)
