"""Arrays that share memory still do wherever they have been, and what lies between their elements is not theirs."""

import operator

import numpy as np
from program_tables import table

from treefold._call.packed_job import PackedJob
from treefold._options import with_defaults
from treefold._pack.buffers import memory_of

IN_VALUES = {
    "fields of an object": """
        class Gradient:
            def __init__(self, shot):
                self.flat = np.ones(2 * SIZE)
                self.velocity, self.density = self.flat[:SIZE], self.flat[SIZE:][::-1]
            def __iadd__(self, other):
                self.flat += other.flat
                return self
        program = lambda run: vars(run(Gradient, operator.iadd, range(COUNT)))
    """,
    "entries of a dict": """
        def fn(shot):
            flat = np.full(SIZE, shot)
            return {"odd": flat[1::2], "flat": flat, "tiny": [np.ones(1) for _ in range(20)], "last": flat[-1:]}
        def op(total, part):
            total["flat"] += part["flat"]
            return total
    """,
    "each added in place": """
        def fn(shot):
            flat = np.full(SIZE, shot)
            return flat, flat[:2]
        op = lambda a, b: (a[0] + b[0], a[1] + b[1])
    """,
}

EACH_IN_PLACE = """
        def fn(shot):
            image = np.full((3, SIZE), shot)
            return {"image": image, "well": image[1], "again": image}
        def op(total, part):
            for key in part:
                total[key] += part[key]
            return total
"""
BESIDE_INITIAL = {
    "arrays": f"""{EACH_IN_PLACE}
        options = {{"initial": {{key: np.zeros_like(each) for key, each in fn(0).items()}}}}
    """,
    "numbers": f"""{EACH_IN_PLACE}
        options = {{"initial": dict.fromkeys(fn(0), 0)}}
    """,
    "a defaultdict": f"""{EACH_IN_PLACE}
        import collections
        options = {{"initial": collections.defaultdict(int)}}
    """,
    "an empty dict, which takes copies of arrays and keeps objects": """
        class Gradient:
            def __init__(self, shot):
                self.flat = np.full(SIZE, shot)
                self.last = self.flat[-1:]
            def __iadd__(self, other):
                self.flat += other.flat
                return self
        def fn(shot):
            image = np.full((3, SIZE), shot)
            return {"image": image, "well": image[1], "gradient": Gradient(shot)}
        def op(total, part):
            for key, each in part.items():
                if key in total:
                    total[key] += each
                else:
                    total[key] = each if key == "gradient" else each.copy()
            return total
        def program(run):
            total = run(fn, op, range(COUNT), initial={})
            return total["image"], total["well"], total["gradient"].last
    """,
    "large views that op writes and reads under other names": """
        def fn(shot):
            flat = np.full(200_000, shot)
            return {"flat": flat, "head": flat[:2]}
        def op(total, part):
            total["flat"][:2] += part["head"]
            return total
        items, options = range(20), {"initial": fn(0)}
    """,
    "None, which the first value replaces": """
        def fn(shot):
            flat = np.full(SIZE, shot)
            return 1, 0.5, {"flat": flat, "last": flat[-1:]}
        def op(total, part):
            if total[2] is not None:
                total[2]["flat"] += part[2]["flat"]
            return total[0] + part[0], total[1] + part[1], total[2] or part[2]
        options = {"initial": (0, 0.0, None)}
    """,
}

BESIDE_GAPS = {
    "items in the gaps of a captured view": """
        panel = np.arange(COUNT * 4.0 * SIZE).reshape(COUNT, -1)
        left = panel[:, : 3 * SIZE]
        items = [(row[:SIZE], row[2 * SIZE :]) for row in panel]
        fn = lambda item: [item[0].sum(), item[1].sum(), left[-1, -1], np.shares_memory(item[0], left)]
    """,
}


@table(IN_VALUES)
def test_views_in_a_value_stay_together(check, program):
    check.same(program)


@table(BESIDE_INITIAL)
def test_a_value_shares_memory_as_the_total_of_a_loop_does(check, program):
    check.same(program)


@table(BESIDE_GAPS)
def test_an_array_in_anothers_gaps_has_its_own_elements(check, program):
    check.same(program)


def test_only_an_arrays_own_elements_decide_its_blocks():
    panel = np.ones((1000, 1000))
    current = panel[:, :700]

    def blocks():
        job = PackedJob(
            lambda i: current[i, 0], operator.add, range(2), with_defaults({}), is_submitted=False, workers=2
        )
        return [bytes(memory_of(block)) for block in job.blocks[1:]]

    before = blocks()
    panel[:, 700:] = 2
    assert blocks() == before
    current[-1, -1] = 2
    assert blocks() != before


@table(
    {
        "record of an array": """
            geometry = np.zeros(3, [("x", "f8"), ("z", "f8")])
            source = geometry[0]
            fn, options = lambda i: source.__setitem__("x", i) or [geometry["x"][0]], {"scratch": True}
        """,
        "ctypes arrays over an array": """
            import ctypes
            work = np.zeros(4)
            first, second = (ctypes.c_double * 2).from_buffer(work, 16), np.ctypeslib.as_ctypes(work)
            def fn(i):
                first[0] = second[0] = i
                return [work.tolist()]
            options = {"scratch": True}
        """,
    }
)
def test_a_captured_view_writes_through(check, program):
    check.same(program)


@table(
    {
        "tensors": """
            # needs: torch
            import torch
            def fn(shot):
                flat = torch.ones(6)
                return {"bias": flat[4:], "flat": flat}
            def op(total, part):
                total["flat"] += part["flat"]
                return total
            program = lambda run: run(fn, op, range(COUNT))["bias"].tolist()
        """,
        "frames that copy on write": """
            # needs: pandas
            import pandas
            picks = pandas.DataFrame({"time": np.arange(6.0)})
            trial = picks.reset_index(drop=True)
            def fn(shift):
                trial.loc[2, "time"] = shift
                return float(abs(trial["time"] - picks["time"]).sum())
            options = {"scratch": [trial]}
        """,
    }
)
def test_a_librarys_views_are_as_in_the_caller(script, program):
    script(program)
