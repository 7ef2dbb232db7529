import importlib
import sys
import textwrap

import in_process
import pytest

import treefold
from treefold._usercode.serial import serial_map_reduce


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(nodes=1, workers=2) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "runner", "cluster"])
def anywhere(request):
    """Each way to compute a reduction."""
    if request.param == "cluster":
        return request.getfixturevalue("cluster").map_reduce
    return serial_map_reduce if request.param == "serial" else in_process.run


@pytest.fixture(params=["runner", "cluster"])
def remotely(request):
    """Each way that pickles its arguments."""
    return request.getfixturevalue("cluster").map_reduce if request.param == "cluster" else in_process.run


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
