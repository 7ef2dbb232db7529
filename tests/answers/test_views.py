"""Arrays that share memory still do wherever they have been, and what lies between their elements is not theirs."""

import operator

import numpy as np
import pytest
from program_tables import table

import treefold
from treefold._options import with_defaults
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.pack.buffers import memory_of

IN_VALUES = {
    "fields of an object": """
        class Gradient:
            def __init__(self, shot):
                self.flat = np.ones(2 * SIZE)
                self.velocity, self.density = self.flat[:SIZE], self.flat[SIZE:][::-1]
            def __iadd__(self, other):
                self.flat += other.flat
                return self
        program = lambda run: vars(run(Gradient, operator.iadd, range(COUNT), check_op=CHECK))
    """,
    "entries of a dict": """
        def fn(shot):
            flat = np.full(SIZE, shot)
            return {"odd": flat[1::2], "flat": flat, "tiny": [np.ones(1) for _ in range(20)], "last": flat[-1:]}
        def op(total, part):
            total["flat"] += part["flat"]
            return total
        options = {"check_op": CHECK}
    """,
    "views that use little of the memory between them": """
        def fn(shot):
            image = np.full((300, 300), shot)
            return {"line": image[7], "well": image[:, 9], "corner": image[-1, -2:]}
        def op(total, part):
            total["line"] += part["line"]
            return total
        options = {"check_op": CHECK}
    """,
    "large views that op writes and reads under other names": """
        def fn(shot):
            flat = np.full(200_000, shot)
            return {"flat": flat, "head": flat[:2]}
        def op(total, part):
            total["flat"][:2] += part["head"]
            return total
        items, options = range(20), {"check_op": CHECK, "initial": fn(0)}
    """,
    "None, which the first value replaces": """
        def fn(shot):
            flat = np.full(SIZE, shot)
            return 1, 0.5, {"flat": flat, "last": flat[-1:]}
        def op(total, part):
            if total[2] is not None:
                total[2]["flat"] += part[2]["flat"]
            return total[0] + part[0], total[1] + part[1], total[2] or part[2]
        options = {"check_op": CHECK, "initial": (0, 0.0, None)}
    """,
}

EACH_IN_PLACE = """
        def fn(shot):
            image = np.full((3, SIZE), shot)
            return {"image": image, "well": image[1]COPY, "again": imageCOPY}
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
    "an empty dict, which takes copies": """
        def fn(shot):
            image = np.full((3, SIZE), shot)
            return {"image": image, "well": image[1]COPY}
        def op(total, part):
            for key, each in part.items():
                total[key] = operator.iadd(total[key], each) if key in total else each.copy()
            return total
        options = {"initial": {}}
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


HELD_TWICE = r"(?s)holds in two places.*\.copy\(\).*check_op=False"


@table(IN_VALUES)
def test_views_in_a_value_stay_together_if_op_may_change_them(check, program):
    check.refused(program._replace(text=program.text.replace("CHECK", "True")), treefold.NotAssociative, HELD_TWICE)
    check._replace(folder=check.folder / "remedy").same(program._replace(text=program.text.replace("CHECK", "False")))


@table(BESIDE_INITIAL)
def test_an_op_that_adds_to_each_view_needs_copies(check, program):
    check.refused(program._replace(text=program.text.replace("COPY", "")), treefold.NotAssociative, HELD_TWICE)
    check._replace(folder=check.folder / "remedy").same(program._replace(text=program.text.replace("COPY", ".copy()")))


@table(BESIDE_GAPS)
def test_an_array_in_anothers_gaps_has_its_own_elements(check, program):
    check.same(program)


@pytest.mark.parametrize(("op", "is_captured"), [(operator.or_, False), (lambda a, b: {**b, **a}, True)])
def test_cuttings_that_nothing_writes_through_leave_their_array_behind(op, is_captured):
    def fn(shot):
        image = model if is_captured else model + shot
        return {shot: (image[shot], image[:, shot])}

    model = np.ones((1000, 1000))
    with treefold.Cluster.local(1, 1) as cluster:
        for run in (treefold.serial_map_reduce, cluster.map_reduce):
            assert not any(np.shares_memory(*each) for each in run(fn, op, range(4), check_op=False).values())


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
            program = lambda run: run(fn, op, range(COUNT), check_op=False)["bias"].tolist()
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
