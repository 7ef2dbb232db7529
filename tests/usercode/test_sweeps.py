"""A sweep of submitted jobs is refused only if a job's last step reads a global that was swept."""

import importlib
import operator
import os
import time

import pytest

import treefold

MODEL = """
    import dataclasses, types
    depth, options, table = 0, types.SimpleNamespace(swept=0, fixed=1), {"swept": 0, "fixed": 1}

    class Unrelated:
        depth = 0

    @dataclasses.dataclass
    class Value:
        depth: int
        def __add__(self, other): return Value(self.depth + other.depth * %s)

    def fn(i): return Value(i + depth + options.swept + table["swept"])
"""


@pytest.mark.parametrize(
    ("factor", "is_refused"),
    [
        ("1", False),
        ("options.fixed", True),
        ("table['fixed']", True),
        ("(options.swept + 1)", True),
        ("(table['swept'] + 1)", True),
        ("(vars(options)['swept'] + 1)", True),
        ("(Unrelated.depth + 1)", True),
    ],
)
def test_the_last_step_may_read_what_has_not_changed(cluster, write_module, tmp_path, factor, is_refused):
    write_module("model.py", MODEL % factor)
    model, gate = importlib.import_module("model"), str(tmp_path / "open")

    def fn(item):
        while not os.path.exists(gate):
            time.sleep(0.01)
        return model.fn(item)

    job = cluster.submit(fn, operator.add, range(4), initial=model.Value(0))
    model.depth = model.Unrelated.depth = model.options.swept = model.table["swept"] = 5
    open(gate, "w").close()
    if is_refused:
        assert isinstance(job.exception(), treefold.InputChanged)
    else:
        assert job.result() == model.Value(6)
