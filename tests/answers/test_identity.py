"""An object is itself wherever it has been, and no change to it is lost."""

import operator
import textwrap
import types

import numpy as np
from program_tables import table

import treefold
from treefold._shipping.call import iterators

SERIAL = types.SimpleNamespace(map_reduce=treefold.serial_map_reduce)
SHOT = """
class Shot:
    def __init__(self, number):
        self.number, self.picks, self.peak = number, {"near": 2.0, "far": 1.0}, None
shots = [*map(Shot, range(COUNT))]
"""

CHANGES = {
    "order of a dict": "shot.picks = dict(sorted(shot.picks.items()))",
    "list for a tuple": "shot.pair = [*shot.pair]",
    "attribute of an object like an array": "shot.trace.peak = 4.0",
    "type of a number": "shot.count = np.int64(1)",
    "function of the same name": "shot.gain = lambda: 2",
    "sign of a zero": "shot.trace.samples[0] = -0.0",
}

CHANGED = {
    name: f"""
        class Trace:
            def __init__(self):
                self.samples, self.peak = np.zeros(2), None
            def __array__(self, dtype=None, copy=None):
                return self.samples
        class Shot:
            def __init__(self):
                self.picks, self.pair, self.count, self.trace = dict(near=2, far=1), (1, 2), 1, Trace()
                self.gain = lambda: 1
        def fn(shot):
            {change}
            return [shot]
        def program(run):
            shots = run(fn, operator.add, [Shot() for _ in range(COUNT)])
            return [(s.picks, s.pair, s.count, s.trace.peak, s.trace.samples, s.gain()) for s in shots]
    """
    for name, change in CHANGES.items()
}

ITSELF = {
    "in a global that its method reads": SHOT
    + "Shot.fold = lambda self: self in DEAD\nDEAD = set(shots[::3])\nfn, items = lambda s: [s.fold()], shots",
    "in a global that a late item's method reads": """
        class Shot:
            def fold(self):
                return self in DEAD
        def program(run):
            global DEAD
            items = [0] * 20_000
            items[12_345] = Shot()
            DEAD = {items[12_345]}
            return run(lambda item: item and int(item.fold()), operator.add, items)
    """,
    "view of a global that its method reads": """
        survey = np.zeros((COUNT, 4))
        class Shot:
            def __init__(self, row):
                self.row = row
            def is_a_view(self):
                return np.shares_memory(self.row, survey)
        fn, items = lambda shot: [shot.is_a_view()], [*map(Shot, survey)]
    """,
    "with a part that points back": SHOT
    + "for shot in shots:\n    shot.peak = Shot([shot])\n"
    + "def program(run):\n"
    + "    counts = run(lambda shot: {shot: 1}, treefold.add, shots * 3)\n"
    + "    return [*map(counts.get, shots)], run(lambda shot: [shot], operator.add, shots) == shots",
    "unchanged part of a changed object": SHOT
    + "for shot in shots:\n    shot.station = Shot([shot.number])\n"
    + "def program(run):\n"
    + "    done = run(lambda shot: [setattr(shot, 'peak', 1) or shot], operator.add, shots)\n"
    + "    return [(new.peak, new.station is old.station) for new, old in zip(done, shots)]",
    "holder of a changed object": SHOT
    + "for shot in shots:\n    shot.station = Shot([shot])\n"
    + "program = lambda run: [\n"
    + "    (shot.station.peak, shot.station.number[0] is shot)\n"
    + "    for shot in run(lambda shot: [setattr(shot.station, 'peak', 1) or shot], operator.add, shots)]",
    **{
        f"among many captured {name}": f"traces = [{each} for i in range(300)]\n"
        + "fn, items = lambda trace: sum(other is not trace for other in traces), traces"
        for name, each in {
            "arrays": "np.full(3, i)",
            "dicts": "{0: i}",
            "tuples": "(i, 0)",
            "texts": "f'{i} m'",
        }.items()
    },
    "in a pair, and in a captured table": "points = {i: (i, [0]) for i in range(9000)}\n"
    + "fn, items = lambda pair: int(points[pair[0]] is pair[1]), [*points.items()]",
    "in a record, and in a captured list": "points = [(i, 0) for i in range(COUNT)]\n"
    + "fn, items = lambda item: [each is item['at'] for each in points], [{'at': each} for each in points]",
    "in a list that setup sorts": "points = [(i, 0) for i in range(400)]\n"
    + "fn, items = lambda point: [(point, sum(each is point for each in points))], points[:]\n"
    + "options = {'setup': lambda: points.sort(reverse=True)}",
    "functions": """
        wavelets = [lambda k=k: k for k in range(3)]
        def program(run):
            scores = run(lambda item: {item[1]: item[1]()}, treefold.add, [*itertools.product(range(400), wavelets)])
            return [*map(scores.get, wavelets)]
    """,
    "with slots": """
        class Shot:
            __slots__ = ("trace",)
            def __init__(self):
                self.trace = np.zeros(3)
        shots = [Shot() for _ in range(COUNT)]
        program = lambda run: run(lambda shot: [shot], operator.add, shots) == shots
    """,
    "with its own hash": SHOT
    + "Shot.__hash__ = lambda self: self.number\n"
    + "program = lambda run: [*map(run(lambda i: {shots[i % 2]: 1}, treefold.add, range(COUNT)).get, shots)]",
    "key that has filled a cached property": SHOT
    + "class Station(Shot):\n    gain = functools.cached_property(lambda self: [2])\n"
    + "stations = [*map(Station, range(COUNT))]\n"
    + "program = lambda run: [*map(run(lambda s: {s: s.gain[0]}, treefold.add, stations).get, stations)]",
    "in a list and as a key of one value": SHOT
    + "def fn(i):\n    found = [Shot(i), Shot(i)]\n    return [(found, dict.fromkeys(found, 2))]\n"
    + "program = lambda run: [[*map(b.get, a)] for a, b in run(fn, operator.add, range(COUNT))]",
    "in the closure of its own function": """
        class Stack:
            def __init__(self, shot):
                self.trace = trace = np.full(3, shot)
                self.first, self.last, self.log = lambda: self.trace[0], lambda: trace[-1], []
                self.note = self.log.append
        def op(total, other):
            total.trace += other.trace
            return total
        def program(run):
            total = run(Stack, op, range(COUNT), check_op=False)
            return total.first(), total.last(), total.note(1), total.log
    """,
    "in a closure that op changes": """
        def fn(i):
            seen, total = [i], i
            def collect(more=(), also=[i]):
                nonlocal total
                seen.extend(more), also.extend(more)
                total += sum(more)
                return seen, also, total
            return collect
        program = lambda run: run(fn, lambda a, b: [a(b()[0]), a][1], range(COUNT))()
    """,
    "not with a changed cached property": """
        class Shot:
            samples = functools.cached_property(lambda self: 1)
        def fn(shot):
            shot.samples *= 10
            return [shot]
        program = lambda run: [shot.samples for shot in run(fn, operator.add, [Shot() for _ in range(COUNT)])]
    """,
    "new keys that nothing else holds": SHOT
    + "def fn(i):\n    shot = Shot(i)\n    shot.peak = Shot([shot])\n    return {shot: i, float('nan'): i}\n"
    + "program = lambda run: [*run(fn, treefold.add, range(COUNT)).values()]",
    "keys that equal their copies": """
        Line = dataclasses.make_dataclass("Line", ["name"], frozen=True)
        line = functools.cache(Line)
        fn, op = lambda i: {line(i % 2): 1, (Line, math.nan): 1, np.add: 1, os.getcwd: 1}, treefold.add
    """,
}

IN_OP = {
    "compared with is": "fn, op = lambda i: shots[i], lambda a, b: a if a is shots[2] else b",
    "in a captured set": "DEAD = set(shots[::2])\n"
    + "fn, op, items = lambda shot: [shot], lambda a, b: [each for each in a + b if each not in DEAD], shots",
    "repeats are dropped": "fn, op = lambda i: [shots[i % 3]], lambda a, b: a + [each for each in b if each not in a]",
    "repeats among items": "fn, op, items = lambda shot: [shot], lambda a, b: [*dict.fromkeys(a + b)], shots[:3] * 400",
    "looked up": "FOLD = {shot: shot.number % 4 for shot in shots}\n"
    + "fn, op, items = lambda shot: shot, lambda a, b: a if FOLD[a] >= FOLD[b] else b, shots",
    "by a library's function": "FOLD = collections.Counter(shots[3:4])\n"
    + "fn, op, items = lambda shot: shot, functools.partial(max, key=FOLD.__getitem__), shots",
    "by a holder that op changes": """
@dataclasses.dataclass
class Seen:
    shots: list
    def __iadd__(self, other):
        self.shots += [each for each in other.shots if each not in self.shots]
        return self
fn, op = lambda i: Seen([shots[i % 3]]), operator.iadd
""",
    "as initial": "EMPTY = Shot(-1)\n"
    + "fn, op = lambda i: shots[i], lambda a, b: b if a is EMPTY else a\n"
    + "options = dict(initial=EMPTY, check_op=False)",
    "not one that op changes": """
def op(a, b):
    a.picks = {name: a.picks[name] + b.picks.get(name) for name in a.picks}
    return a
fn, items = lambda shot: shot, shots
""",
    **{
        f"but op {name} only once": f"""
import tempfile
def fn(i):
    (path := pathlib.Path(tempfile.mkdtemp(dir="."), "part")).write_text(str(i))
    return path, shots[0]
def op(a, b):
    assert a[1].number == b[1].number
    {join}
    return a
program = lambda run: sorted(run(fn, op, range(COUNT), check_op=False)[0].read_text())
"""
        for name, join in {
            "appends": "print(b[0].read_text(), end='', file=open(a[0], 'a'), flush=True), os.remove(b[0])",
            "makes a folder": "os.mkdir(f'{b[0]}.done'), a[0].write_text(a[0].read_text() + b[0].read_text())",
        }.items()
    },
    "not a key that op changes": """
def op(a, b):
    (ours,), (theirs,) = a[0], b[0]
    ours.number[0] += theirs.number[0]
    return a[0], a[1] + [each for each in b[1] if each not in a[1]]
def program(run):
    keys, seen = run(lambda i: ({Shot([i])}, [shots[i % 2]]), op, range(COUNT), check_op=False)
    return [each.number for each in (*keys, *seen)]
""",
}
NUMBERS_OF_THE_RESULT = """
def by_numbers(run):
    total = run(fn, op, globals().get("items", range(COUNT)), **globals().get("options", {}))
    found = [total] if type(total) is Shot else getattr(total, "shots", total)
    return [(each.number, each.picks) for each in found]
program = globals().get("program", by_numbers)
"""

STRAY_KEYS = {
    "from a cache": SHOT + "shot = functools.cache(Shot)\nfn, op = lambda i: {shot(i % 2): 1}, treefold.add",
    "in a tuple": SHOT + "shot = functools.cache(Shot)\nfn, op = lambda i: [{(0, shot(0))}], operator.add",
    "the NaN of json": "import json\nfn, op = lambda i: {json.loads('NaN'): 1}, treefold.add",
    "equal only to itself by its own method": """
        class Line:
            __eq__, __hash__ = lambda self, other: self is other, lambda self: 0
        line = Line()
        fn, op = lambda i: {line: 1}, treefold.add
    """,
}


@table(CHANGED)
def test_a_changed_item_comes_back_with_the_change(check, program):
    check.same(program)


STATIONS = """
# needs: {needs}
import {module} as library
class Station:
    def __init__(self, part):
        self.part = part
    depths = functools.cached_property(lambda self: [1])
def fn(station):
    part = station.part
    {use}
    return [station]
def program(run):
    stations = [Station({make}) for _ in range(COUNT)]
    return [{look} for each in run(fn, operator.add, stations)]
"""
READS = {
    "date": ("pandas", "library.Series(1.0, library.date_range('2020', periods=8))", "part['2020-01-02']"),
    "distribution": ("scipy.stats", "library.norm(1)", "part.mean()"),
}
WRITES = {
    "its cached value": ("math", "Station(0)", "part.depths.append(2)", "each.part.depths"),
    "cached value that is only read": ("math", "Station(0)", "part.depths", "[*vars(each.part)]"),
    "cached value under another name": ("math", "0", "operator.iadd(station.depths, [2])", "each.depths"),
    "library's lazy array under another name": (
        "scipy.spatial",
        "library.Delaunay([[0, 0], [0, 1], [1, 0]])",
        "operator.imul(part.transform, 2)",
        "each.part.transform.tolist()",
    ),
    "another value": ("math", "Station(0)", "part.depths = 2", "each.part.depths"),
    "private note": ("optparse", "library.Values()", "vars(part).setdefault('_n', 1)", "each.part._n"),
    "setter": ("email.message", "library.Message()", "part.set_unixfrom('a')", "each.part.get_unixfrom()"),
}


def with_stations(module, make, use, look="each in stations"):
    return STATIONS.format(needs=module.partition(".")[0], module=module, make=make, use=use, look=look)


@table({name: with_stations(*row) for name, row in (READS | WRITES).items()})
def test_a_read_of_an_items_part_is_no_change_and_hides_none(script, program):
    script(program)


FILLS = ("its cached value", "cached value under another name", "library's lazy array under another name")


@table({name: with_stations(*WRITES[name][:3], f"(each in stations, {WRITES[name][3]})") for name in FILLS})
def test_an_item_that_has_only_cached_values_is_itself_and_has_them(check, program):
    check.same(program)


@table(
    {
        "many lists": "lines = [[(line, 0)] for line in range(400)]; first = lambda line: line[0]",
        "objects": """
            class Line:
                def __init__(self, number):
                    self.parts = {"points": [(number, 0)]}
            lines, first = [*map(Line, range(400))], lambda line: line.parts["points"][0]
        """,
    }
)
def test_an_item_is_itself_deep_in_what_fn_captures(check, program):
    rest = "fn, items = lambda point: int(first(lines[point[0]]) is point), [*map(first, lines)]"
    check.same(program._replace(text=f"{textwrap.dedent(program.text)}\n{rest}"))


@table(ITSELF)
def test_an_object_is_itself(check, program):
    check.same(program)


@table({name: SHOT + text + NUMBERS_OF_THE_RESULT for name, text in IN_OP.items()})
def test_an_object_is_itself_to_op(check, program):
    check.same(program)
    assert check._replace(cluster=SERIAL).by_cluster(program) == check.by_loop(program)


@table(STRAY_KEYS)
def test_a_key_that_would_be_counted_apart_is_refused(check, program):
    check.refused(program, treefold.NotSerializable, "as a key")


SKIPS_THE_DEAD = """
def op(a, b):
    a.picks["near"] = sum(each.picks["near"] for each in (a, b) if each not in DEAD)
    return a
fn, items, options = lambda shot: shot, shots, dict(check_op=False)
"""


@table({"a left operand": SHOT + "DEAD = {shots[2]}" + SKIPS_THE_DEAD + NUMBERS_OF_THE_RESULT})
def test_an_op_that_changes_what_it_looks_up_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "also a key of `DEAD`")


LOOKED_FOR = {
    "list": ("[shots[2]]", "not in DEAD"),
    "variable": ("shots[2]", "is not DEAD"),
    "field": ("Shot(0)\nDEAD.peak = {shots[2]}", "not in DEAD.peak"),
}


@table(
    {
        name: f"{SHOT}DEAD = {dead}{SKIPS_THE_DEAD.replace('not in DEAD', test)}{NUMBERS_OF_THE_RESULT}"
        for name, (dead, test) in LOOKED_FOR.items()
    }
)
def test_so_is_one_that_looks_for_it_in_another_way(check, program):
    check.refused(program, treefold.ImpureFunction, "also looks for in `DEAD")


NAMES_ONLY = """
class Names(dict):
    def __contains__(self, key):
        return super().__contains__(key.lower())
DEAD = Names()
""" + SKIPS_THE_DEAD.replace("each not in", "'All' not in")


@table(
    {
        "a right operand": SHOT + "DEAD = {shots[1]}" + SKIPS_THE_DEAD + NUMBERS_OF_THE_RESULT,
        "a table of names": SHOT + NAMES_ONLY + NUMBERS_OF_THE_RESULT,
    }
)
def test_it_may_look_up_what_it_leaves_alone(check, program):
    check.same(program)


@table({"in a set": SHOT + "fn, op, items = lambda shot: shot.picks.clear() or {shot}, operator.or_, shots"})
def test_a_changed_key_is_refused(check, program):
    check.refused(program, treefold.ImpureFunction, "used it as a key")


@table(
    {
        "parameters": """
            # needs: torch
            import torch
            keys = [*torch.nn.Linear(2, 1).parameters()]
            def program(run):
                captured = run(lambda i: dict.fromkeys(keys, 1), treefold.add, range(COUNT))
                return [*map(captured.get, keys)]
        """,
        "network with its gradients and its optimizer": """
            # needs: torch
            import torch
            def train(seed):
                net = torch.nn.Linear(2, 1)
                optimizer = torch.optim.Adam(net.parameters())
                net(torch.ones(2)).sum().backward()
                optimizer.step()
                return [(net, optimizer)]
            def program(run):
                pairs = run(train, operator.add, range(2), scratch=True)
                return [(net.bias in optimizer.state, net.bias.grad.item()) for net, optimizer in pairs]
        """,
        "figure with shared axes": """
            # needs: matplotlib
            from matplotlib.figure import Figure
            def plot(shot):
                (figure := Figure()).subplots(2, sharex=True)
                return [figure]
            program = lambda run: [len(figure.axes) for figure in run(plot, operator.add, range(2))]
        """,
    }
)
def test_a_librarys_objects_as_keys(script, program):
    script(program)


class Header:
    def __init__(self, number):
        self.number = number


def test_each_record_of_a_generator_is_a_key_of_its_own(clusters, layout, monkeypatch):
    monkeypatch.setattr(iterators, "_MOST_HELD_BYTES", 0)
    records = ((Header(number), np.full(100_000, number)) for number in range(100))
    firsts = clusters(layout).map_reduce(lambda record: {record[0]: record[1][0]}, treefold.add, records)
    assert [(header.number, first) for header, first in firsts.items()] == [*enumerate(range(100))]


def test_a_key_that_the_caller_changes_after_submit_is_itself(clusters, layout):
    headers = [Header([number]) for number in range(4)]
    job = clusters(layout).submit(lambda header: {header}, operator.or_, headers)
    headers[0].number.append(1)
    assert job.result() == {*headers}


TALLIES = """
    class Tally:
        def __init__(self, n):
            self.n = n
        def __iadd__(self, other):
            self.n += other.n
            return self
    def program(run):
        return run(lambda item: item, operator.iadd, [Tally(k) for k in range(20 * COUNT)]).n
"""


@table({"items that hold only numbers": TALLIES})
def test_op_may_add_into_an_item_that_fn_returns(check, program):
    check.same(program)


class Grid:
    def __init__(self):
        self.dx, self.x = 10.0, np.arange(3.0)


def test_an_op_that_compares_only_numbers_gets_no_copies():
    def add(a, b):
        merges.append(a.grid.dx == b.grid.dx)
        return a

    grid, merges = Grid(), []
    treefold.serial_map_reduce(lambda i: types.SimpleNamespace(grid=grid), add, range(8), check_op=False)
    assert merges == [True] * 7


def test_an_op_that_compares_a_field_with_an_object_in_it_gets_the_object():
    def add(a, b):
        return types.SimpleNamespace(grid=a.grid, count=a.count + b.count * (a.grid == b.grid))

    grid = Grid()
    assert treefold.serial_map_reduce(lambda i: types.SimpleNamespace(grid=grid, count=1), add, range(8)).count == 8
