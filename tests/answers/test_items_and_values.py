"""An item is what it was when it was drawn, and a value means the same wherever it has been."""

from program_tables import table

import treefold

TRACES = "data = np.zeros((COUNT + 1) * SIZE, np.float32)\n"

ITEMS = {
    "refilled view with gaps": """
        def gathers():
            buffer = np.zeros((300, 1000), "f")
            for i in range(COUNT):
                buffer[:] = np.random.default_rng(i).random(buffer.shape)
                yield buffer[::-1, :777]
        items, fn = gathers(), lambda gather: [gather.sum()]
    """,
    "refilled buffer": """
        def read():
            buffer = np.empty(SIZE)
            for i in range(COUNT):
                buffer[:] = i
                yield buffer
        fn, items = lambda buffer: [float(buffer.sum())], read()
    """,
    "buffer with one changed cell": """
        def read():
            buffer = np.zeros(SIZE)
            for i in range(COUNT):
                buffer[SIZE // 2 + 1] = i // 2
                yield i, buffer
        fn, items = lambda item: [float(item[1].sum())], read()
    """,
    "rows of a refilled block": """
        def read():
            block = np.empty((1500, 2))
            for i in range(3):
                block[:] = i
                yield from block
        fn, items = lambda row: float(row[0]), read()
    """,
    "reused dict": """
        def read():
            header = {}
            for header["shot"] in range(COUNT):
                yield header
        fn, items = lambda header: [header["shot"]], read()
    """,
    "reused dict that fn empties, with equal fillings": """
        def read():
            header = {}
            for i in range(COUNT):
                header["line"] = i // 3
                yield header
        fn, items = lambda header: [header.pop("line")], read()
    """,
    "reused list inside an item": """
        def read():
            picks = []
            for i in range(COUNT):
                picks[:] = [i % 2]
                yield i, {"picks": picks}
        fn, items = lambda item: [item[1]["picks"].pop()], read()
    """,
    "model that items share": """
        model = np.arange(SIZE)
        fn, items = lambda item: item[0] * int(item[1][-1]), [(i, model) for i in range(COUNT)]
    """,
    "windows of one array": """
        items = np.lib.stride_tricks.sliding_window_view(np.arange(SIZE + COUNT), SIZE)
        fn = lambda window: [int(window.sum())]
    """,
    "item that fn overwrites": """
        items = [np.full(SIZE, i) for i in range(COUNT)]
        fn = lambda trace: np.multiply(trace, 2, out=trace)
    """,
    "overlapping slices of a frame, which copy on write": """
        # needs: pandas
        import pandas
        frame = pandas.DataFrame({"gain": np.zeros((COUNT + 1) * 100_000)})
        items = [frame.iloc[i * 100_000 : (i + 2) * 100_000] for i in range(COUNT)]
        items = items if pandas.__version__ >= "3" else [rows.copy() for rows in items]
        def fn(rows):
            rows.iloc[:, 0] += 1
            return float(rows.gain.sum())
    """,
    "item with a view of its own array": """
        items = [(data, data[1:]) for data in map(np.zeros, [SIZE] * COUNT)]
        fn = lambda item: item[0].fill(1) or float(item[1].sum())
    """,
    "columns that fn overwrites": TRACES
    + "fn, items = lambda view: float(np.add(view, 1, out=view).sum()), list(data.reshape(SIZE, -1).T)",
    "item that is also captured": """
        class Station:
            pass
        items = [Station() for _ in range(COUNT)]
        depths = {station: 10 * i for i, station in enumerate(items)}
        fn = lambda station: [depths[station]]
    """,
    "dict's items": "fn, items = lambda pair: [pair], {str(i): i for i in range(COUNT)}.items()",
}

SHARED_AND_CHANGED = {
    "overlapping work space": TRACES
    + "items = [(i, data[: SIZE + i]) for i in range(COUNT)]\n"
    + "fn = lambda item: [item[1].fill(item[0]) or float(item[1].sum())]",
    "overlapping windows of a private map": TRACES
    + "data.tofile('data')\ndata = np.memmap('data', data.dtype, 'c')\n"
    + "items = [data[i * SIZE : (i + 2) * SIZE] for i in range(COUNT)]\n"
    + "fn = lambda view: float(np.clip(view, 1, 2, out=view).sum())",
    "item that fn changes and reads by another name": """
        items = [[] for _ in range(COUNT)]
        ref = items[3]
        fn = lambda item: item.append(1) or [len(ref) if item is ref else 0]
    """,
    "item that fn captures": """
        items = [{"uses": 0} for _ in range(1000)]
        ref = items[500]
        fn = lambda item: item.update(uses=1) or ref["uses"]
    """,
    "dict changed by one item": """
        params = {"gain": 1}
        items = [(i, params) for i in range(4000)]
        def fn(item):
            if item[0] == 3:
                item[1]["gain"] = 10
            return item[1]["gain"]
    """,
    "array changed by each item": """
        items = [np.zeros(SIZE)] * COUNT
        def fn(total):
            total[-1] += 1
            return float(total[-1])
    """,
} | {
    f"overlapping {name}": f"{TRACES}items = {items}\nfn = lambda view: float(np.add(view, 1, out=view).sum())"
    for name, items in {
        "windows": "[data[i * SIZE : (i + 2) * SIZE] for i in range(COUNT)]",
        "windows, drawn": "(data[i * SIZE : (i + 2) * SIZE] for i in range(COUNT))",
        "pairs of columns": "[data.reshape(SIZE, -1)[:, i : i + 2] for i in range(COUNT)]",
        "rows of one array": "np.lib.stride_tricks.as_strided(data, (COUNT, 2 * SIZE), (4 * SIZE, 4))",
        "views of thousands": "[data[i : i + 2] for i in range(50)] + [np.ones(50) for _ in range(4000)]",
    }.items()
}

SETS_STATE = {
    "for one late item": """
        gain = 1
        def shots():
            global gain
            for i in range(5000):
                gain = 2 if i == 3001 else 1
                yield i
        items, fn = enumerate(shots()), lambda item: gain
    """,
    "for one late item, in a helper": """
        model = np.ones(5_000_000)
        def perturb(by):
            model[7] += by
        def shots():
            for i in range(40):
                perturb(i == 30)
                yield i
                perturb(-(i == 30))
        items, fn = shots(), lambda i: model[7]
    """,
    "an attribute for one late item": """
        class Settings:
            def __init__(self):
                self.gain = 1
        settings = Settings()
        def prepare(i):
            settings.gain = 1 + (i == 3001)
        items, fn = map(prepare, range(5000)), lambda _: settings.gain
    """,
    "dict": """
        settings = {}
        def shots():
            for settings["frequency"] in (5, 10, 20):
                yield from range(4)
        fn, items = lambda i: settings["frequency"], shots()
    """,
    "array": """
        model = np.zeros(SIZE)
        def shots():
            for model[-1] in (5, 10, 0):
                yield from range(4)
        fn, items = lambda i: float(model[-1]), shots()
    """,
}

IDENTITY = {
    "captured list that is an item": "items = [[0] for _ in range(COUNT)]\nref = items[3]\nfn = lambda it: [it is ref]",
    "captured dict in one of many items": """
        def program(run):
            items = [(i, {"gain": 1}) for i in range(20_000)]
            ref = items[12_345][1]
            return run(lambda item: item[0] * (item[1] is ref), operator.add, items)
    """,
    "entry of a captured list": "items = [{0} for _ in range(COUNT)]\nfn = lambda item: [item is items[-1]]",
    "row of a captured table": """
        rows = [[0] * 100 for _ in range(100)]
        fn, items = lambda row: [row is rows[2]], iter(rows)
    """,
    "captured record and array": """
        Shot = dataclasses.make_dataclass("Shot", ["x"])
        items = [(Shot(0), np.zeros(SIZE)) for _ in range(COUNT)]
        shot, trace = items[1][0], items[2][1]
        fn = lambda item: [(item[0] is shot, item[1] is trace)]
    """,
    "sentinel": """
        NO_PICK = object()
        first = lambda a, b: b if a is NO_PICK else a
        def program(run):
            none = run(lambda i: NO_PICK, first, range(COUNT))
            return none is NO_PICK, run(lambda i: i if i == 3 else NO_PICK, first, range(COUNT))
    """,
    "objects as keys": """
        class Station:
            def __init__(self):
                self.trace = np.zeros(SIZE)
        stations = [Station(), Station()]
        def program(run):
            counts = run(lambda i: collections.Counter([stations[i % 2]]), operator.add, range(COUNT))
            return len(counts), [counts[station] for station in stations]
    """,
    "nan as a key": """
        def program(run):
            counts = run(lambda i: collections.Counter(["sand", np.nan, math.nan]), operator.add, range(COUNT))
            return len(counts), counts[np.nan], counts[math.nan]
    """,
    "enum members": """
        import enum
        Phase = enum.Enum("Phase", "P S")
        program = lambda run: run(lambda i: {Phase(1 + i % 2)}, operator.or_, range(COUNT)) == set(Phase)
    """,
    "classes and functions": """
        class Shot:
            pass
        def solver():
            pass
        program = lambda run: run(lambda i: {Shot, solver, type(Shot())}, operator.or_, range(COUNT)) == {Shot, solver}
    """,
    "two names for one list": "a = b = []\nholder = {'a': a}\nfn = lambda i: [a is b is holder['a']]",
}

TRACE = """
class Trace(np.ndarray):
    def __array_finalize__(self, source):
        self.dt = getattr(source, "dt", 1.0)
def record(i):
    trace = np.full(SIZE, i).view(Trace)
    trace.dt = 0.004
    return trace
described = lambda trace: (trace, trace.dt)
"""

SUBCLASSES = {
    "result": TRACE + "program = lambda run: described(run(record, operator.add, range(COUNT)))",
    "in a dict": TRACE
    + "program = lambda run: described(run(lambda i: {0: record(i)}, treefold.add, range(COUNT))[0])",
    "captured": TRACE + "trace = record(3)[::-2]\nfn = lambda i: [(type(trace).__name__, trace.dt, int(trace[0]))]",
    "items": TRACE + "fn, items = lambda trace: [(type(trace).__name__, trace.dt)], map(record, range(COUNT))",
    "masked result": "fn = lambda i: np.ma.masked_array(np.full(SIZE, i), np.arange(SIZE) == i % 3, fill_value=-9)",
    "hard mask": """
        model = np.ma.masked_array(np.ones(SIZE), np.arange(SIZE) % 2, hard_mask=True, fill_value=-9)
        fn = lambda i: [(model.hardmask, float(model.sum()), float(model.filled()[1]))]
    """,
    "recarray": "picks = np.rec.fromarrays([np.arange(SIZE)], names='time')\nfn = lambda i: int(picks.time[-1])",
    "named tuple": """
        Fit = collections.namedtuple("Fit", "misfit gradient")
        fn, op = lambda i: Fit(i, np.full(SIZE, i)), treefold.add
    """,
    "list with its own sum": """
        class Longest(list):
            def __add__(self, other):
                return max(self, other, key=len)
        fn = lambda i: Longest(range(i % 4))
    """,
}

INITIAL = {
    "float32 onto float64": ("np.full(SIZE, 2**24 if i == 0 else 1, np.float32)", "operator.add", "np.zeros(SIZE)"),
    "with np.add": ("np.full(SIZE, 2**24 if i == 0 else 1, np.float32)", "np.add", "np.zeros(SIZE)"),
    "in place": ("np.full(SIZE, 200, np.uint8)", "operator.iadd", "np.zeros(SIZE, int)"),
    "masks onto counts": ("np.arange(SIZE) > i % 3", "operator.add", "np.zeros(SIZE, int)"),
    "booleans onto zero": ("np.sin(i) > 0", "operator.add", "0"),
    "a zero among masks, onto zero": ("0 if i == 1 else np.arange(SIZE) > 1", "operator.add", "0"),
    "arrays onto zero": ("np.full(SIZE, i, np.float32)", "operator.add", "0"),
    "numbers onto an array": ("i", "operator.add", "np.ones(SIZE)"),
    "lists onto an array": ("[float(i)]", "operator.add", "np.zeros(1)"),
    "counted once": ("i", "operator.add", "1000"),
    "comes first": ("[i]", "operator.add", "['start']"),
    "argmax": ("(np.arange(i).sum(), i)", "lambda a, b: a if a[0] >= b[0] else b", "(-math.inf, None)"),
    "None": ("i", "lambda a, b: b if a is None else a + b", "None"),
}

ASSOCIATIVE = {
    "concatenation": ("str(i)", "lambda a, b: a + b", None),
    "matrix product": ("np.array([[1, i], [i % 2, 1]])", "lambda a, b: a @ b", None),
    "last one": ("i", "lambda a, b: b", "-1"),
    "in-place sum": ("np.full(SIZE, i)", "lambda a, b: np.add(a, b, out=a)", None),
    "in-place list": ("[i]", "lambda a, b: a.extend(b) or a", "[]"),
    "stacking": ("np.full(SIZE, i)", "lambda a, b: np.vstack([a, b])", None),
    "top three": ("[i * 7 % 5]", "lambda a, b: sorted(a + b)[-3:]", None),
    "False among masks": ("i != 1 and np.arange(SIZE) > 1", "operator.add", None),
    "with nan": ("np.array([i, np.nan])", "lambda a, b: np.maximum(a, b)", None),
}

NOT_ASSOCIATIVE = {
    "sum of squares": ("i + 1.0", "lambda acc, x: acc + x * x", "0.0"),
    "without initial": ("i + 1.0", "lambda acc, x: acc + x * x", None),
    "squares of arrays": ("np.full(SIZE, i + 1.0)", "lambda acc, x: acc + x * x", "0.0"),
    "arrays without initial": ("np.full(SIZE, i + 1.0)", "lambda acc, x: acc + x * x", None),
    "a zero among masks": ("0 if i == 1 else np.arange(SIZE) > 1", "operator.add", None),
    "a later zero among masks": ("0 if i == COUNT - 3 else np.arange(SIZE) > 1", "treefold.add", None),
    "subtraction": ("i + 1.0", "operator.sub", "100.0"),
    "lengths": ("np.arange(3)", "lambda acc, x: acc + len(x)", "0"),
    "counting": ("i", "lambda acc, x: acc + 1", "0"),
    "running mean": ("float(i * i)", "lambda a, b: (a + b) / 2", None),
    "appending": ("i", "lambda acc, x: [*acc, x] if isinstance(acc, list) else [acc, x]", "[]"),
    "dicts into a Counter": ("{'P': 1}", "lambda acc, x: acc.update(x) or acc", "collections.Counter()"),
}


def folds(rows):
    return table(
        {
            name: f"fn = lambda i: {value}\nop = {op}\noptions = {f'dict(initial={initial})' if initial else {}}"
            for name, (value, op, initial) in rows.items()
        }
    )


@table(ITEMS)
def test_items(check, program):
    check.same(program)


@table(SHARED_AND_CHANGED)
def test_changing_what_items_share_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction)


@table(SETS_STATE)
def test_an_iterator_that_sets_what_fn_reads(check, program):
    check.same(program, unless=treefold.InputChanged)


@table(IDENTITY)
def test_identity(check, program):
    check.same(program)


@table(SUBCLASSES)
def test_subclasses(check, program):
    check.same(program)


@folds(INITIAL)
def test_initial(check, program):
    check.same(program)


@folds(ASSOCIATIVE)
def test_an_associative_op_is_accepted(check, program):
    check.same(program)


@folds(NOT_ASSOCIATIVE)
def test_an_op_that_depends_on_the_grouping_is_refused(check, program):
    check.refused(program, treefold.NotAssociative, "check_op=False")


@table(
    {
        "zeros": "fn, op, items = float, lambda acc, x: acc + x * x, [0] * 8 + [1, 2, 3, 4, 5]",
        "sorted": "fn, op, items, options = abs, lambda n, x: n + (x > 1000), range(3000), dict(initial=0)",
        "arrays": "fn, op, items = lambda i: np.full(9, 20 - i), lambda acc, x: acc + abs(x), range(40)",
    }
)
def test_an_op_whose_first_values_show_nothing_is_refused(check, program):
    check.refused(program, treefold.NotAssociative)


@table(
    {
        "rounding": "round(run(lambda i: 0.1 * 3**i, lambda a, b: a + b, range(COUNT)), 6)",
        "cancellation": "abs(run(lambda i: [0.1, 0.2, -0.3][i % 3], lambda a, b: a + b, range(6))) < 1e-9",
        "check_op": "[c for c in run(str, lambda a, b: f'({a} {b})', range(COUNT), check_op=False) if c.isdigit()]",
    },
)
def test_differences_that_are_allowed(check, program):
    check.same(program._replace(text=f"program = lambda run: {program.text}"))
