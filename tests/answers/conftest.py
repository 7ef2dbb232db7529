import contextlib
import functools
import secrets
import warnings

import pytest
from program_tables import LAYOUTS, Check, run_script, standing_node

import treefold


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
