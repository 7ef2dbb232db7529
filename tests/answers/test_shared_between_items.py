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

CHANGED = {
    "array that is listed twice": TRACES + GAIN + "traces[7] = traces[3]\nfn, items = gain, traces",
    "array in a dict that is listed twice": TRACES
    + GAIN
    + "items = [{0: trace} for trace in traces]\nitems[7] = items[3]\nfn = lambda item: gain(item[0])",
    "frame of two distant items": FRAMES + "def fn(frame):\n    frame['depth'] += 10\n    return frame.depth.sum()",
}

HARMLESS = {
    "array that one item holds twice": TRACES + GAIN + "fn, items = lambda item: gain(item[0]), [*zip(traces, traces)]",
    "frame that is only read": FRAMES + "fn = lambda frame: frame.loc[1, 'depth'] + frame.depth.sum()",
}


@table(CHANGED)
def test_a_change_to_what_two_items_share_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "other items")


@table(HARMLESS)
def test_other_uses_are_not(check, program):
    check.same(program)
