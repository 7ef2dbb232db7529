"""A late import asks for a global, after another worker has asked for one that needs the module being imported."""

import importlib
import operator
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

import treefold
from tests.memory.gauge import wait_until


@pytest.mark.parametrize("scales", ["[5]", "Scales([5])"])
def test_plain_data_arrives_and_anything_else_is_refused_by_name(write_module, tmp_path, scales):
    def fn(names):
        module, step, scales = names
        if module in sys.modules:
            wait_until((tmp_path / "begun").exists)
            getattr(sys.modules[module], step)
            (tmp_path / "asked").touch()
        else:
            (tmp_path / "begun").touch()
            wait_until((tmp_path / "asked").exists)
            with ThreadPoolExecutor(1) as pool:
                pool.submit(importlib.import_module, module).result()
        return get(scales)[0]

    write_module(
        "cfg.py",
        "import sys\nclass Scales(list): ...\nscales = [1]\nget = lambda name: getattr(sys.modules[__name__], name)",
    )
    write_module("plugin.py", "import cfg\ncfg.get('scales')\nclass Step: ...")
    cfg, _ = map(importlib.import_module, ("cfg", "plugin"))
    get, cfg.scales = cfg.get, eval(scales, vars(cfg))
    with treefold.Cluster.local(workers=2) as cluster:
        cluster.map_reduce(lambda name: bool(importlib.import_module(name)), max, ["plugin"])
        with nullcontext() if scales == "[5]" else pytest.raises(treefold.NotSerializable, match="import statement"):
            assert cluster.map_reduce(fn, operator.add, [("plugin", "Step", "scales")] * 2) == 10
