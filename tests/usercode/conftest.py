import importlib
import sys
import textwrap

import pytest

import treefold
from treefold._options import with_defaults
from treefold._shipping.call.packed_job import PackedJob


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=1, workers=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def one_worker():
    """A cluster in which every item and every job meets the same process."""
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "one_worker", "cluster"])
def anywhere(request):
    """Each way to compute a reduction."""
    if request.param == "serial":
        return treefold.serial_map_reduce
    return request.getfixturevalue(request.param).map_reduce


@pytest.fixture(params=["one_worker", "cluster"])
def remotely(request):
    """Each way that pickles its arguments."""
    return request.getfixturevalue(request.param).map_reduce


@pytest.fixture(scope="session")
def packed():
    """`packed(fn, op, items)` gives what a blocking call would send to two workers."""
    return lambda *arguments, **options: PackedJob(*arguments, with_defaults(options), is_submitted=False, workers=2)


@pytest.fixture
def write_module(tmp_path, monkeypatch):
    """`write_module("pkg/mod.py", text)` writes into a folder on `sys.path`. Its modules are forgotten afterwards."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    before = set(sys.modules)

    def write(name, text=""):
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(text))
        importlib.invalidate_caches()
        return path

    yield write
    for name in sorted(sys.modules.keys() - before, reverse=True):
        if str(tmp_path) in repr(getattr(sys.modules[name], "__spec__", None)):
            del sys.modules[name]
