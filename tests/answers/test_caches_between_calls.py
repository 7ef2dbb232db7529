"""A cache's entry lasts one call, so each call gives what a fresh loop would."""

import contextlib
import csv
import functools
import operator
import secrets
import socket
import subprocess
import sys
import textwrap
import time

import numpy as np
import psutil
import pytest
from program_tables import Program, loaded

import treefold

PROGRAM = """
    # file: survey.py
    GAIN = 1
    class Shot:
        def delay(self):
            return DELAY
    DELAY = 1
    # main
    import ctypes, sqlite3, time, survey
    from timeit import default_timer
    Made = collections.namedtuple("Made", "serial value")
    def build(value):
        threading.Event().wait(0.11)  # It would be worth keeping.
        return Made(default_timer(), value)
    {before}

    @functools.cache
    def table({parameters}):
        return build({value})

    def fn(shot):
        made = table({arguments})
        return [(os.getpid(), made.serial, {use})]

    def change():
        {change}
"""


def program(before="", value="1", change="pass", use="made.value", parameters="", arguments=""):
    text = textwrap.dedent(PROGRAM)
    return Program(
        text.format(**locals() | {"before": textwrap.dedent(before), "change": change.replace("\n", "\n    ")})
    )


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(1, 1) as cluster:
        yield cluster


class Calls:
    def __init__(self, cluster, names):
        self._cluster, self.names = cluster, names

    def __call__(self, **options):
        """The build that served it, once its values have proved to be a fresh loop's."""
        options = self.names.get("options", {}) | options
        rows = self._cluster.map_reduce(self.names["fn"], operator.add, range(2), **options)
        self.pid = rows[0][0]
        if setup := options.get("setup"):
            setup()
        fresh = {**self.names, "table": self.names["table"].__wrapped__}
        loop = type(self.names["fn"])(self.names["fn"].__code__, fresh)
        assert [row[2] for row in rows] == [loop(shot)[0][2] for shot in range(2)]
        return rows[0][:2]


@pytest.fixture
def calls(cluster, tmp_path, request):
    def start(home="script", **parts):
        scope = loaded(program(**parts), tmp_path, home, 2)
        request.addfinalizer(lambda: scope.__exit__(None, None, None))
        return Calls(cluster, scope.__enter__())

    return start


SQL = "(db := sqlite3.connect('gains.db')).execute({!r}).fetchall(), db.commit(), db.close()"
QUIET_CHANGES = {
    "a global": ("DT = 1", "DT", "global DT; DT = 2"),
    "an array in place": ("v = np.ones(9)", "v.sum()", "v[3] = 5"),
    "a large array in place": ("v = np.ones(400_000)", "v.sum()", "v[300_001] = 5"),
    "a large table": ("rows = {n: (n, n) for n in range(9000)}", "rows[70][0]", "rows[70] = 1, 1"),
    "a default argument": ("def gain(by=1): return by", "gain()", "gain.__defaults__ = (2,)"),
    "a helper's code": ("def gain(): return 1", "gain()", "gain.__code__ = (lambda: 2).__code__"),
    "a closure": ("gain = (lambda by: lambda: by)(1)", "gain()", "gain.__closure__[0].cell_contents = 2"),
    "a class's attribute": ("class Grid: step = 1", "Grid().step", "Grid.step = 2"),
    "a module's global": ("", "survey.GAIN", "survey.GAIN = 2"),
    "a global that a method reads": ("shot = survey.Shot()", "shot.delay()", "survey.DELAY = 2"),
    "a reloaded module": (
        "",
        "survey.GAIN",
        "pathlib.Path('survey.py').write_text('GAIN = 22'); importlib.reload(survey)",
    ),
    "a variable": ("os.environ['GAIN'] = '1'", "os.environ['GAIN']", "os.environ['GAIN'] = '2'"),
    "a variable that C reads": (
        "os.environ['GAIN'] = '1'",
        "bool(ctypes.CDLL(None).getenv(b'GAIN'))",
        "del os.environ['GAIN']",
    ),
    "a setting": ("", "np.geterr()['under']", "np.seterr(under='warn')"),
    "a file": ("np.save('v.npy', 1)", "int(np.load('v.npy'))", "np.save('v.npy', 2)"),
    "a file that C reads": (
        SQL.format("create table g as select 1 a"),
        f"({SQL.format('select a from g')})[0]",
        SQL.format("update g set a = 2"),
    ),
    "a file after many calls": (
        "np.save('v.npy', 1)",
        "sum(map(os.path.exists, ['.'] * 1500)) + os.path.getsize('v.npy')",
        "np.save('v.npy', [2, 2])",
    ),
    "a file through a map": (
        "v = np.memmap('v', 'u1', 'w+', shape=1); v[0] = 1",
        "pathlib.Path('v').read_bytes()",
        "v[0] = 2",
    ),
    "a file that appears": ("", "os.path.exists('mute')", "pathlib.Path('mute').touch()"),
    "a folder's names": ("os.mkdir('shots')", "os.listdir('shots')", "pathlib.Path('shots/1').touch()"),
    "a link": (
        "np.save('a', 1), np.save('b', 2), os.symlink('a.npy', 'v')",
        "int(np.load('v'))",
        "os.remove('v'), os.symlink('b.npy', 'v')",
    ),
    "a file that a program reads": (
        "pathlib.Path('v').write_text('1')",
        "(p := os.popen('cat v')).read() + str(p.close())",
        "pathlib.Path('v').write_text('2')",
    ),
    "what setup does": (
        "import csv; size = 1000; options = {'setup': lambda: csv.field_size_limit(1 << 20 | size)}",
        "csv.field_size_limit()",
        "global size; size = 2000",
    ),
    "cache_clear": ("", "1", "table.cache_clear()"),
}


@pytest.fixture(autouse=True)
def settings_are_put_back():
    limit = csv.field_size_limit()
    with np.errstate():
        yield
    csv.field_size_limit(limit)


@pytest.mark.parametrize(("before", "value", "change"), QUIET_CHANGES.values(), ids=QUIET_CHANGES)
def test_a_call_follows_what_its_cached_function_uses(calls, before, value, change):
    call = calls(before=before, value=value, change=change)
    first = call()
    call.names["change"]()
    assert call() != first


@pytest.mark.parametrize("home", ["script", "module"])
def test_its_objects_have_each_calls_classes(calls, home):
    before = """
        model = np.ones(400_000)
        @dataclasses.dataclass
        class Solver:
            size: int
            def solve(self):
                return self.size * model[7]
    """.replace("model[7]", "2")
    use = "(isinstance(made.value, Solver), made.value == Solver(3), made.value.solve() * model[7])"
    call = calls(home, before=before, value="Solver(3)", use=use, change="model[7] += 1")
    first = call()
    call.names["change"]()
    assert call() != first


def test_scratch_space_serves_no_later_call(calls):
    call = calls(
        before="writes = True", value="np.ones(3)", use="made.value.fill(shot) if writes else made.value.sum()"
    )
    first = call(scratch=[call.names["table"]])
    call.names["writes"] = False
    assert call() != first


def test_entries_that_share_an_object_still_do(calls):
    before = "grid = functools.cache(lambda: np.ones(3))"
    call = calls(before=before, value="grid()", use="made.value is grid()", parameters="_", arguments="grid().size")
    run = lambda: call._cluster.map_reduce(call.names["fn"], operator.add, [0])[0]  # noqa: E731
    assert (first := run())[2]
    call.names["grid"].cache_clear()
    assert (later := run()) != first and later[2]


NOT_KEPT = {
    "holds an input": {"before": "v = np.ones(3)", "value": "v", "use": "made.value is v"},
    "views a large input": {
        "before": "v = np.ones(400_000)",
        "value": "v[::2]",
        "use": "np.shares_memory(made.value, v)",
    },
    "holds a function": {"before": "def gain(): pass", "value": "gain", "use": "made.value is gain"},
    "computes a global's name": {"before": "DT = 1", "value": "getattr(sys.modules[__name__], 'dt'.upper())"},
    "reads the clock": {"value": "time.time() > 0"},
    "writes a file": {"value": "pathlib.Path('done').touch()", "use": "os.remove('done') if shot else 0"},
    "keeps a file open": {"value": "open('survey.py')", "use": "made.value.name"},
    "sets a variable": {"value": "os.environ.update(MODE='a')", "use": "os.environ.get('MODE') or 1 / 0"},
}


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("parts", NOT_KEPT.values(), ids=NOT_KEPT)
def test_each_call_makes_its_own(cluster, calls, parts):
    fn = calls(**parts).names["fn"]
    rounds = [cluster.map_reduce(fn, operator.add, range(2)) for _ in range(3)]
    assert len({rows[0][:2] for rows in rounds}) == 3
    assert len({repr([row[2] for row in rows]) for rows in rounds}) == 1


def test_nor_one_that_has_asked_a_server(calls):
    with socket.create_server(("127.0.0.1", 0)) as server:
        call = calls(before="import socket", value=f"socket.create_connection({server.getsockname()}).close()")
        assert len({call() for _ in range(3)}) == 3


def test_setup_changes_only_its_own_calls_value(cluster, calls):
    names = calls(value="[]", use="len(made.value)").names
    table, run = names["table"], functools.partial(cluster.map_reduce, names["fn"], operator.add, [0])
    assert [run(setup=lambda: table().value.append(1))[0][2] for _ in range(3)] == [1, 1, 1]


def test_a_task_that_fails_takes_the_entry_that_it_may_have_changed(cluster, calls):
    call = calls(value="[1]", use="len(made.value)")
    table, first = call.names["table"], call()
    with pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(lambda shot: table().value.append(shot) or 0, operator.add, [0])
    assert call() != first


def test_the_report_sets_building_apart_and_names_the_remedies(cluster, calls):
    calls()()
    assert cluster.last_report.building_s > 0.11 and "% building" in (text := str(cluster.last_report))
    assert "`table` is cached for one call only" in text and "capture" in text and "live=True" in text


MIXED = """
    # file: survey.py
    GAIN = 1
    # main
    import survey
    model, unused = np.ones(400_000), np.zeros(400_000)
    np.save("gain.npy", 1), os.environ.update(GAIN="1")
    def scale(by=1):
        return by
    @functools.cache
    def table(group):
        threading.Event().wait(0.11)
        return model.sum() * group * scale() * int(os.environ["GAIN"]) * np.load("gain.npy") * survey.GAIN
    def fn(shot, dies=None):
        if dies == shot and not os.path.exists(mark := f"died {unused[0]}"):
            pathlib.Path(mark).touch(), os.kill(os.getpid(), 9)
        return table(shot % 2 + 1) + unused[shot]
    CHANGES = [
        lambda: None,
        lambda: model.put(7, 3),
        lambda: np.save("gain.npy", 2),
        lambda: os.environ.update(GAIN="5"),
        lambda: setattr(scale, "__defaults__", (7,)),
        lambda: (pathlib.Path("survey.py").write_text("GAIN = 11"), importlib.reload(survey)),
    ]
    def fresh_loop():
        return sum(table.__wrapped__(group) * 4 for group in (1, 2)) + unused[:8].sum()
"""


def test_warm_and_new_workers_agree_with_a_fresh_loop_while_some_are_killed(tmp_path):
    with loaded(Program(MIXED), tmp_path, "script", 8) as names, treefold.Cluster.local(1, 3) as cluster:
        for change in names["CHANGES"]:
            for dies in (None, 5):
                names["unused"] += 1
                fn = functools.partial(names["fn"], dies=dies)
                assert cluster.map_reduce(fn, operator.add, range(8)) == names["fresh_loop"]()
                change() if dies is None else None
        assert len([*tmp_path.glob("died *")]) == len(names["CHANGES"])


def test_a_large_entry_costs_no_later_job_its_memory(tmp_path):
    with (
        loaded(program(value="np.ones(250_000_000, 'u1')", use="0"), tmp_path, "script", 1) as names,
        treefold.Cluster.local(1, 1, memory="600MB") as cluster,
    ):
        for _ in range(3):
            cluster.map_reduce(names["fn"], operator.add, [0], scratch=[names["table"]])
        assert cluster.map_reduce(lambda size: np.ones(size, "u1").sum(dtype=int), max, [350_000_000]) == 350_000_000


def test_a_worker_serves_no_other_caller_and_goes_with_its_own(tmp_path, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", secrets.token_hex(32))
    command = [sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", "1"]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node,
        contextlib.ExitStack() as stack,
        loaded(program(), tmp_path, "script", 2) as names,
    ):
        stack.callback(node.terminate)
        address = node.stdout.readline().split()[-1]
        with treefold.Cluster(address) as own, treefold.Cluster(address) as other:
            call, others_call = Calls(own, names), Calls(other, names)
            kept = call()
            pid, serial = others_call()
            assert pid != kept[0] and serial != kept[1]
        while psutil.pid_exists(pid):
            time.sleep(0.01)


READS_LATER = """
    # main
    import contextlib, operator, pandas, sqlite3, {library}
    def gain():
        with contextlib.closing(sqlite3.connect("gains.db")) as db:
            return db.execute("pragma user_version").fetchone()[0]
    def rewrite(value):
        with contextlib.closing(sqlite3.connect("gains.db")) as db:
            db.execute(f"pragma user_version = {{value}}")
    class Reading(int):  # Each call's equals the last one's.
        def __call__(self):
            return gain()
    reading = Reading()
    traced = jax.jit(gain) if 'jax' == '{library}' else None
    class Survey:
        @functools.cache
        def reader(self):
            threading.Event().wait(0.11)
            return {reader}
        @functools.cache
        def table(self):
            threading.Event().wait(0.11)
            return self.reader()()
    def fn(survey, shot):
        return {use}
"""
INNER_CACHE = "functools.cache(lambda: gain())"
LATE_READERS = {
    "an inner cache": (INNER_CACHE, "survey.reader()()", ""),
    "a value made from one": (INNER_CACHE, "survey.reader()() + survey.table()", ""),
    "a trace": ("jax.jit(lambda: gain())", "int(survey.reader()())", "jax"),
    "a value made from a global's trace": (
        "functools.partial(int, int(traced()))",
        "int(traced()) + survey.table()",
        "jax",
    ),
    "a cache in a record": (f"np.array([({INNER_CACHE},)], [('get', object)])", "survey.reader()['get'][0]()", ""),
    "a library's memo in a frame": (
        "pandas.Series([cachetools.cached({})(operator.call)])",
        "survey.reader()[0](reading)",
        "cachetools",
    ),
    "a memo in scratch space": ("{}", "survey.reader().setdefault('gain', gain())", ""),
}


@pytest.mark.parametrize(("reader", "use", "library"), LATE_READERS.values(), ids=LATE_READERS)
def test_a_value_that_reads_a_file_on_first_use_follows_that_file(cluster, tmp_path, reader, use, library):
    pytest.importorskip(library or "sqlite3")
    text = textwrap.dedent(READS_LATER).format(reader=reader, use=use, library=library or "os")
    with loaded(Program(text), tmp_path, "script", 2) as names:
        scratch, found = [names["Survey"].reader] * (reader == "{}"), []
        for value in (1, 2, 3):
            names["rewrite"](value)
            fn = functools.partial(names["fn"], names["Survey"]())
            found.append(cluster.map_reduce(fn, operator.add, range(2), scratch=scratch))
        assert found == [2 * value * (1 + ("table" in use)) for value in (1, 2, 3)]


def test_a_cached_numba_kernel_serves_every_call(calls):
    pytest.importorskip("numba")
    call = calls(before="import numba", value="numba.njit(lambda x: 2 * x)", use="made.value(shot)")
    call(), call(), call()
