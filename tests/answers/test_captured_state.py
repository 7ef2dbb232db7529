"""fn may write to what it captures only if `scratch=` lists it."""

import textwrap
import warnings

import pytest
from program_tables import LAYOUTS, Check, Program, table

import treefold

VIEWS = {
    "row of a wavefield": """
        field = np.zeros((3, SIZE // 3))
        surface = field[0]
        def fn(i):
            field[:] = i
            return float(surface.sum())
    """,
    "overlapping views without their base": """
        left, right = (lambda base: (base[:-2], base[:1:-1]))(np.zeros(SIZE))
        def fn(i):
            left[:] = np.arange(len(left)) + i
            return right.copy()
    """,
    "view of another dtype": """
        words = np.zeros(SIZE, np.uint32)
        octets = words.view(np.uint8)[1::4]
        def fn(i):
            words[:] = i << 8
            return int(octets.sum())
    """,
    "field of a record": """
        headers = np.zeros(SIZE, [("shot", "i2"), ("offset", "f8")])
        offsets = headers["offset"]
        def fn(i):
            offsets[:] = i
            return float(headers["offset"].sum())
    """,
    "read-only broadcast": """
        row = np.zeros(SIZE)
        rows = np.broadcast_to(row, (3, SIZE))
        def fn(i):
            row[:] = i
            return [(float(rows.sum()), rows.flags.writeable)]
    """,
    "array over a bytearray": """
        raw = bytearray(SIZE)
        samples = np.frombuffer(raw, np.uint8)
        def fn(i):
            samples[:] = i
            return raw[-1]
    """,
    "view in another module": """
        # file: grid.py
        field = np.zeros(SIZE)
        def fill(i):
            field[:] = i
        # main
        import grid
        receivers = grid.field[::2]
        def fn(i):
            grid.fill(i)
            return float(receivers.sum())
    """,
    "halo that stays zero": """
        grid = np.zeros(SIZE)
        def fn(i):
            grid[1:-1] = i
            return float(grid.sum())
    """,
    "perturb and restore": """
        model = np.ones(SIZE)
        def fn(i):
            model[i % 6] += 1
            value = float(model @ model)
            model[i % 6] -= 1
            return [value]
    """,
    "work array under a handler": """
        work = np.zeros(SIZE)
        def fn(i):
            try:
                return float(np.add(i, 1, out=work).sum())
            except ValueError:
                return 0.0
    """,
    "work array that is copied out": """
        work = np.zeros(SIZE)
        def fn(i):
            work[:] = i
            return work.copy()
    """,
    "captured array as the value": "model = np.ones(SIZE)\nfn = lambda i: model",
    "filename of a memory map": """
        np.save("line7.npy", np.arange(SIZE))
        traces = np.load("line7.npy", mmap_mode="r")
        fn = lambda i: [(os.path.basename(traces.filename), traces.offset, int(traces[-1]))]
    """,
    "private memory map": """
        np.save("line7.npy", np.arange(SIZE))
        traces = np.load("line7.npy", mmap_mode="c")
        traces[-1] = -7
        fn = lambda i: int(traces[-1])
    """,
}

LISTED = {
    "defaultdict": "kept = collections.defaultdict(float, {3: 0.5})\nfn = lambda i: kept[i]",
    "memo": "kept = {}\nfn = lambda i: kept.setdefault(i % 3, (i % 3) ** 2)",
    "log": "kept = []\nfn = lambda i: kept.append(i) or i",
    "array": "kept = np.zeros(SIZE)\nfn = lambda i: kept.fill(i + 1) or float(kept.sum())",
    "RandomState reseeded": "kept = np.random.RandomState()\nfn = lambda i: kept.seed(i) or [kept.rand()]",
    "Random reseeded": "kept = random.Random()\nfn = lambda i: kept.seed(i) or [kept.random()]",
    "frame": """
        # needs: pandas
        import pandas
        kept = pandas.Series(np.zeros(12))
        fn = lambda i: kept.update({i: 1}) or i
    """,
    "matrix that spsolve sorts": """
        # needs: scipy
        import scipy.sparse.linalg
        kept = scipy.sparse.csr_matrix(([1.0, 4.0, 5.0, 1.0], [1, 0, 1, 0], [0, 2, 4]))
        fn = lambda i: [scipy.sparse.linalg.spsolve(kept, np.array([i, 1.0]))]
    """,
}

IMPURE = {
    "wavefield never cleared": (
        """
        field = np.zeros(SIZE)
        def fn(i):
            field[-1] += 1
            return float(field.sum())
        """,
        "field",
    ),
    "written through a view": (
        """
        field = np.zeros(SIZE)
        edge = field[::-2]
        def fn(i):
            edge[0] += 1
            return float(field[-1])
        """,
        "field|edge",
    ),
    "after dead shots": (
        """
        field = np.zeros(SIZE)
        def fn(i):
            field[0] += 1
            return field * (i > 3 or COUNT < 6)
        """,
        "field",
    ),
    "counter": ("numbers = itertools.count()\nfn = lambda i: next(numbers)", "numbers"),
    "first one wins": ("seen = set()\nfn = lambda i: int(not seen) + (seen.add(i) or 0)", "seen"),
    "warm start": (
        """
        previous = 100
        def fn(i):
            global previous
            previous = (previous + i) / 2
            return [previous]
        """,
        "previous",
    ),
    "closure": (
        """
        def make():
            total = 0
            def fn(i):
                nonlocal total
                total += 1
                return total
            return fn
        fn = make()
        """,
        "total",
    ),
    "default argument": ("def fn(i, history=[]):\n    history.append(i)\n    return len(history)", None),
    "class attribute": (
        """
        class Shot:
            made = 0
            def __init__(self):
                Shot.made += 1
        fn = lambda i: Shot().made
        """,
        "made|Shot",
    ),
    "bound method": (
        """
        class Filter:
            state = 0
            def step(self, i):
                self.state += 1
                return self.state
        fn = Filter().step
        """,
        None,
    ),
    "global of another module": (
        "# file: tally.py\nseen = []\n# main\nimport tally\nfn = lambda i: tally.seen.append(i) or len(tally.seen)",
        "seen",
    ),
    "row of a file's memory map": (
        """
        breaks = np.lib.format.open_memmap("picks.npy", "w+", float, (SIZE,))
        def fn(i):
            breaks[i % 6] = i + 1
            return 1
        """,
        "breaks",
    ),
}

SEEDED = {
    "numpy's global": "fn = lambda i: np.random.seed(i) or [np.random.rand()]",
    "random's global": "fn = lambda i: random.seed(i) or [random.random()]",
    "the same seed each time": "fn = lambda i: np.random.seed(0) or [np.random.rand() + i]",
    "own generator": "fn = lambda i: [np.random.default_rng([7, i]).random()]",
    "a generator for each item": "items = np.random.default_rng(0).spawn(COUNT)\nfn = lambda rng: [rng.random()]",
}

UNSEEDED = {
    "numpy's global": "np.random.seed(0)\nfn = lambda i: [np.random.rand()]",
    "random's global": "fn = lambda i: [random.random()]",
    "all but the first item": "fn = lambda i: [i and int(np.random.randint(1000))]",
    "only the last item": "fn = lambda i: [i == COUNT - 1 and np.random.rand()]",
    "captured Generator": "rng = np.random.default_rng(0)\nfn = lambda i: rng.random(SIZE)",
    "captured RandomState": "rng = np.random.RandomState(0)\nfn = lambda i: rng.rand()",
    "captured Random": "rng = random.Random(0)\nfn = lambda i: rng.random()",
    "generator that items share": """
        rng = np.random.default_rng(0)
        items = [(i, rng) for i in range(COUNT)]
        fn = lambda item: item[1].random()
    """,
}

DRAWING = "fn = lambda item: [item[1].random()]\n"
LOST_UPDATES = {
    "generators that the caller holds": (
        DRAWING + "streams = np.random.default_rng(0).spawn(COUNT)\nitems = zip(range(COUNT), streams)",
        "random generators",
    ),
    "generators that are listed": (
        DRAWING + "rngs = np.random.default_rng(0).spawn(9)\nitems, options = enumerate(rngs), dict(scratch=rngs)",
        "",
    ),
    "generators that only the call holds": (
        DRAWING + "items = zip(range(COUNT), np.random.default_rng(0).spawn(COUNT))",
        "",
    ),
}


WORK_ARRAYS = ["field", "left", "right", "words", "headers", "row", "raw", "samples", "grid", "work"]
WORK_SPACE = f"[globals()[name] for name in {WORK_ARRAYS} if name in globals()]"


def with_scratch(program, scratch):
    return program._replace(text=f"{textwrap.dedent(program.text)}\noptions = dict(scratch={scratch})")


@table(VIEWS)
def test_views_and_work_arrays(check, program):
    """Views of what is listed need not be."""
    check.same(with_scratch(program, "[grid.field]" if "grid.py" in program.text else WORK_SPACE))


@table(IMPURE, "program, name")
def test_values_that_depend_on_earlier_items_are_refused(check, program, name):
    check.refused(program, treefold.ImpureFunction, name)


@table(SEEDED)
def test_seeded_draws(check, program):
    check.same(program)


@table(UNSEEDED)
def test_unseeded_draws_are_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "[Ss]eed")


@table(LISTED)
def test_a_change_is_refused_unless_it_is_scratch(check, program):
    check.refused(program, treefold.ImpureFunction, "kept")
    with warnings.catch_warnings(action="error", category=UserWarning):
        check.same(with_scratch(program, "[kept]"))
        check.same(with_scratch(program, "True"))


LONG_ITEMS = """
    import time
    seen = []
    def fn(i):
        time.sleep(1.1 * (not seen))
        seen.append(i)
        return [len(seen)]
"""


def test_long_items_are_checked_as_short_ones_are(clusters, layout, tmp_path):
    Check(clusters(layout), 3, "script", tmp_path).refused(Program(LONG_ITEMS), treefold.ImpureFunction, "seen")


SLOW_TO_READ = {
    "table": ("state = {i: (i, 2.0 * i) for i in range(300_000)}", "state[7] = 1"),
    "objects": ("state = [Shot(i) for i in range(30_000)]", "state[7].x = -1"),
    "objects with arrays": ("state = [Shot(np.zeros(2)) for i in range(30_000)]", "state[7].x[1] = -1"),
    "objects with lists": ("state = [Shot([i]) for i in range(30_000)]", "state[7].x.append(state[8].x.pop())"),
    "objects with a deque": ("state = [Shot(collections.deque()) for i in range(30_000)]", "state[7].x.append(1)"),
    "model": ("state = np.ones(40_000_000)", "state[7] = 0"),
}
LATE_CHANGE = """
@dataclasses.dataclass
class Shot:
    x: object
{}
items = range(300)
def fn(i):
    if i == 290:
        {}
    return i + len(state)
"""


@table({name: LATE_CHANGE.format(*row) for name, row in SLOW_TO_READ.items()})
def test_one_late_change_is_seen_in_state_that_is_slow_to_read(clusters, tmp_path, program):
    Check(clusters(LAYOUTS[1]), 12, "script", tmp_path).refused(program, treefold.ImpureFunction, "changes `state`")
    with warnings.catch_warnings(action="error"):
        unchanged = program._replace(text=program.text.replace("i == 290", "i < 0"))
        Check(clusters(LAYOUTS[1]), 12, "script", tmp_path).same(unchanged)


@table(LOST_UPDATES, "program, name")
def test_a_lost_update_is_never_silent(clusters, tmp_path, program, name):
    with warnings.catch_warnings(record=True) as seen:
        warnings.simplefilter("always")
        Check(clusters(LAYOUTS[1]), 12, "script", tmp_path).same(program)
    said = " ".join(str(each.message) for each in seen if "fn changed" in str(each.message))
    assert name in said if name else not said


COUNTS = "def fn(item):\n    item[1]['n'] += 1\n    return item[1]['n']\nitems = [(i, dict(n=0)) for i in range(N)]\n"
STATIONS = """
class Station:
    visits = 0
stations = [Station() for _ in range(N // 2 + 1)]
items = [[stations[i % len(stations)]] for i in range(N)]
"""
FAR_APART = {
    "dict": COUNTS + "items[-9] = 0, items[11][1]",
    "slot": "@dataclasses.dataclass(slots=True)\nclass Station:\n    n: int = 0\n"
    "items = [Station() for _ in range(N // 2 + 1)] * 2\ndef fn(item):\n    item.n += 1\n    return item.n",
    "Counter": "items = [collections.Counter() for _ in range(N // 2 + 1)] * 2\n"
    "fn = lambda item: item.update('P') or item['P']",
    "generator": "items = np.random.default_rng(0).spawn(N)\nitems[-9] = items[11]\nfn = lambda rng: rng.random()",
    "item": COUNTS + "items[-9] = items[11]",
    "list": "items = [[] for _ in range(N // 2 + 1)] * 2\nfn = lambda item: item.append(1) or len(item)",
    "attribute": STATIONS + "for s in stations: s.n = 0\ndef fn(item):\n    item[0].n += 1\n    return item[0].n",
    "memo": STATIONS + "fn = lambda item: vars(item[0]).setdefault('x', 1)",
    "captured": "items = [[] for _ in range(N)]\nfn = lambda it: it.append(1) or len(items)",
}
CHANGED_ITEMS = {
    "its own": COUNTS,
    "beside a shared one": COUNTS + "items[-9] += (shared := [],)\nitems[11] += (shared,)",
    "listed": STATIONS + "fn, options = lambda it: setattr(it[0], 'x', 1) or 1, dict(scratch=stations[:])",
}


@table(FAR_APART)
@pytest.mark.parametrize("count", [1000, 10_000])
def test_a_change_to_an_object_that_distant_items_share_is_refused(clusters, layout, tmp_path, program, count):
    program = program._replace(text=f"N = {count}\n{program.text}")
    Check(clusters(layout), 0, "script", tmp_path).refused(program, treefold.ImpureFunction, "items share|`items`")


@table(CHANGED_ITEMS)
def test_other_changes_to_items_give_the_loops_value(clusters, layout, tmp_path, program):
    with warnings.catch_warnings(action="error"):
        Check(clusters(layout), 0, "script", tmp_path).same(program._replace(text=f"N = 1000\n{program.text}"))


def test_scratch_excuses_only_what_it_lists(check):
    text = "memo, seen = {}, []\nfn = lambda i: memo.update({i: i}) or seen.append(i) or len(seen)"
    check.refused(Program(text + "\noptions = dict(scratch=[memo])"), treefold.ImpureFunction, "seen")


@table({"work array": LISTED["array"]})
def test_the_next_job_starts_from_the_callers_state(check, program):
    second = "\ndef program(run):\n    run(fn, max, range(COUNT), scratch=[kept])\n    kept[:] = 0\n"
    check.same(program._replace(text=program.text + second + "    return run(lambda i: kept.max(), max, range(9))"))
