"""The three calls take one list of options."""

import inspect
import operator
import re
from pathlib import Path

import pytest

import treefold

CALLS = [treefold.map_reduce, treefold.Cluster.map_reduce, treefold.Cluster.submit]


@pytest.mark.parametrize("call", CALLS)
def test_help_shows_each_option_of_the_manual(call):
    manual = (Path(__file__).parent.parent / "docs/api.md").read_text()
    table = manual.partition("| Option |")[2].partition("\n\n")[0]
    names = set(re.findall(r"^\| `(\w+)`", table, re.MULTILINE)) - {"cluster"}
    parameters = inspect.signature(call).parameters
    assert set(parameters) - {"self", "fn", "op", "items", "cluster"} == names
    assert parameters["retries"].default == 2
    assert all(f"\n{name}: " in call.__doc__ for name in names)


def test_a_misspelt_option_is_refused():
    with treefold.Cluster.local(workers=1) as cluster:
        for call in (cluster.map_reduce, cluster.submit):
            with pytest.raises(TypeError, match="unexpected keyword argument 'retires'"):
                call(abs, operator.add, range(4), retires=1)
