"""Sharing is judged between items, wherever the pages begin and end."""

from program_tables import table

import treefold

TRACES = "traces = [np.ones(4) for _ in range(20_000)]\n"
GAIN = "gain = lambda trace: np.multiply(trace, 2, out=trace)[0]\n"
FRAMES = """
# needs: pandas
import pandas
items = [pandas.DataFrame({"depth": [1.0, 2.0]}) for _ in range(600)]
items[598] = items[3]
"""
CELLS = """
items = [pandas.DataFrame({"depth": [1.0, 2.0], "picks": [[], []]}) for _ in range(600)]
items[598].at[0, "picks"] = items[3].at[0, "picks"]
"""

CHANGED = {
    "array that is listed twice": TRACES + GAIN + "traces[7] = traces[3]\nfn, items = gain, traces",
    "array in a dict that is listed twice": TRACES
    + GAIN
    + "items = [{0: trace} for trace in traces]\nitems[7] = items[3]\nfn = lambda item: gain(item[0])",
    "frame of two distant items": FRAMES + "def fn(frame):\n    frame['depth'] += 10\n    return frame.depth.sum()",
    "list in the cells of two frames": FRAMES + CELLS + "fn = lambda frame: frame.picks[0].append(1) or 0",
    "list in two of argparse's namespaces": """
        import argparse
        lists = [[] for _ in range(20_000)]
        lists[15_001] = lists[7]
        fn, items = lambda shot: shot.picks.append(1) or 0, [argparse.Namespace(picks=each) for each in lists]
    """,
    "list in two of any library's plain objects": """
        import optparse
        lists = [[] for _ in range(20_000)]
        lists[15_001] = lists[7]
        fn, items = lambda shot: shot.picks.append(1) or 0, [optparse.Values({"picks": each}) for each in lists]
    """,
    "list of two partials": """
        lists = [[] for _ in range(20_000)]
        lists[15_001] = lists[7]
        fn, items = lambda task: task() or 0, [functools.partial(list.append, each, 1) for each in lists]
    """,
    **{
        f"list in two of {kind}": f"""
            lists = [[] for _ in range(20_000)]
            lists[15_001] = lists[7]
            fn, items = lambda shot: shot[0].append(1) or 0, [collections.{kind}({held}) for each in lists]
        """
        for kind, held in {"UserDict": "{0: each}", "UserList": "[each]", "ChainMap": "{0: each}"}.items()
    },
    **{
        f"list in two of a subclass of {base}": f"""
            class Gather({base}):
                pass
            lists = [[] for _ in range(20_000)]
            lists[15_001] = lists[7]
            fn, items = lambda shot: shot[0].append(1) or 0, [Gather([each]) for each in lists]
        """
        for base in ("list", "collections.deque")
    },
    "list in two arrays of objects": """
        items = [np.array([None, []], object) for _ in range(600)]
        items[598][1] = items[3][1]
        fn = lambda cells: cells[1].append(1) or len(cells[1])
    """,
}

HARMLESS = {
    "own map before defaults": "shared = {0: [1]}\nitems = [collections.ChainMap({}, shared) for _ in range(600)]\n"
    + "fn = lambda shot: shot.update({0: [2]}) or shot[0]",
    "shared UserDict in scratch": "work = collections.UserDict({0: []})\noptions = {'scratch': [work]}\n"
    + "fn, items = lambda item: item[1][0].append(1) or item[0], [(i, work) for i in range(600)]",
    "list of one partial": "fn, items = operator.call, [functools.partial(list.pop, [i]) for i in range(COUNT)]",
    "lists in the cells of one frame": FRAMES + CELLS + "fn = lambda frame: frame.picks[1].append(1) or 0",
    "column beside a shared cell": FRAMES + CELLS + "fn = lambda frame: frame.insert(0, 'x', 1) or len(frame.picks[0])",
    "array that one item holds twice": TRACES + GAIN + "fn, items = lambda item: gain(item[0]), [*zip(traces, traces)]",
    "frame that is only read": FRAMES + "fn = lambda frame: frame.loc[1, 'depth'] + frame.depth.sum()",
}


@table(CHANGED)
def test_a_change_to_what_two_items_share_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "other items")


@table(HARMLESS)
def test_other_uses_are_not(check, program):
    check.same(program)


@table(
    {
        kind: f"""
            def read():
                buffer = {make}
                for _ in range(COUNT):
                    buffer[:] = [1, 2]
                    yield buffer
            def fn(buffer):
                buffer[0] *= 2
                return buffer[0]
            items = read()
        """
        for kind, make in {"list": "[]", "array": "np.zeros(2)"}.items()
    }
)
def test_so_is_a_change_to_a_buffer_that_is_refilled_with_equal_content(check, program):
    check.refused(program, treefold.ImpureFunction, "items share")
