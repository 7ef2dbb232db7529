import collections
import contextlib
import functools
import secrets
import warnings
import zlib

import pytest
from program_tables import LAYOUTS, Check, Layout, run_script, standing_node

import treefold

ABOUT_THE_SCHEDULE = {"test_call_counts", "test_draws_of_imports", "test_random_jobs", "test_shared_between_items"}


@pytest.hookimpl(trylast=True)  # after `-k`, which may name a layout
def pytest_collection_modifyitems(config, items):
    """Keep one layout for each case. A program meets one as a script and the next as a module."""
    if config.getoption("all_layouts"):
        return
    cases, spare = collections.defaultdict(list), set()
    for item in items:
        params = item.callspec.params if hasattr(item, "callspec") else {}
        if isinstance(params.get("layout"), Layout) and item.path.stem not in ABOUT_THE_SCHEDULE:
            home = params.get("home", "")
            cases[item.nodeid.replace(str(params["layout"]), "").replace(home, ""), home].append(item)
    for (program, home), runs in cases.items():
        del runs[(zlib.crc32(program.encode()) + (home == "module")) % len(runs)]
        spare.update(runs)
    config.hook.pytest_deselected(items=list(spare))
    items[:] = [item for item in items if item not in spare]


@pytest.fixture(scope="module")
def clusters():
    """`clusters(layout)` starts one when it is first wanted. Later programs meet the workers that earlier ones used."""
    with contextlib.ExitStack() as stack:
        yield functools.cache(lambda layout: stack.enter_context(treefold.Cluster.local(layout.nodes, layout.workers)))


@pytest.fixture(params=LAYOUTS, ids=str)
def layout(request):
    return request.param


@pytest.fixture(params=["script", "module"])
def home(request):
    return request.param


@pytest.fixture
def check(clusters, layout, home, tmp_path):
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Pickle, copy.* itertools", DeprecationWarning)
        yield Check(clusters(layout), layout.items, home, tmp_path)


@pytest.fixture(scope="module")
def standing():
    """The variables that lead a script to a running node."""
    key = {"TREEFOLD_KEY": secrets.token_hex(32)}
    with standing_node(key, workers=2) as address:
        yield key | {"TREEFOLD_CLUSTER": address}


@pytest.fixture
def script(standing, tmp_path):
    """`script(program, **variables)` is for programs that change their process, or import large libraries."""
    return lambda program, **variables: run_script(program, tmp_path, standing | variables)
