"""What the caller has registered with a library, or has made it forget, holds for workers too."""

from program_tables import Program, table

ACCESSOR = """
# needs: {0}
# file: geo.py
import {0}
@{0}.{1}("geo")
class Geo:
    def __init__(self, data):
        self.data = data
    def depth(self, row):
        return int(self.data["z"][row]) * FEET
FEET = 1
# main
import geo, {0}
geo.FEET, wells = 3, {0}.{2}(dict(z=np.arange(COUNT)))
fn = lambda row: wells.geo.depth(row)
"""
PROGRAMS = {
    "a script's curried function": """
        # needs: toolz
        import toolz
        @toolz.curry
        def power(base, exponent):
            return base * power(base)(exponent - 1) if exponent else gain
        gain, of_two = 3, power(2)
        fn = lambda i: power(i)(2) + of_two(i)
    """,
    "absl's flags": """
        # needs: absl
        # file: survey.py
        import enum
        from absl import flags
        Wave = enum.Enum("Wave", "P S")
        GAIN, _ = flags.DEFINE_integer("gain", 1, ""), flags.DEFINE_multi_enum_class("waves", ["P"], Wave, "")
        flags.FLAGS(["survey"])
        def fn(i):
            return [i * GAIN.value, flags.FLAGS.gain, flags.FLAGS.waves == [Wave.S]]
        # main
        import survey
        def program(run):
            results = []
            for gain, wave in (5, "S"), (7, "P"):
                survey.flags.FLAGS.gain, survey.flags.FLAGS.waves = gain, [survey.Wave[wave]]
                results += run(survey.fn, operator.add, range(COUNT))
            return results
    """,
    "jinja2 templates that the caller has loaded": """
        # needs: jinja2
        # file: decks.py
        import jinja2
        env = jinja2.Environment(loader=jinja2.DictLoader({"deck": "{{ shot * gain }},", "end": ";"}))
        # main
        import decks
        decks.env.get_template("deck", globals={"gain": 3}).render(shot=0)
        fn = lambda i: "".join(decks.env.get_template(name).render(shot=i) for name in ("deck", "end"))
    """,
    "pandas accessor": ACCESSOR.format("pandas", "api.extensions.register_dataframe_accessor", "DataFrame"),
    "xarray accessor": ACCESSOR.format("xarray", "register_dataset_accessor", "Dataset"),
    "hdf5plugin under xarray": """
        # needs: xarray h5netcdf hdf5plugin
        import hdf5plugin, xarray
        model = xarray.Dataset({"v": (("x", "z"), np.ones((COUNT, 5000)))})
        model.to_netcdf("model.nc", engine="h5netcdf", encoding={"v": dict(hdf5plugin.Bitshuffle())})
        model = xarray.open_dataset("model.nc", engine="h5netcdf")
        fn = lambda row: int(model.v[row].sum())
    """,
    "sympy's cache": """
        # needs: sympy
        import sympy
        class Response(sympy.Function):
            @classmethod
            def eval(cls, x):
                return x * gain
        def program(run):
            global gain
            sums = []
            for gain in (1, 2, 3):
                sympy.core.cache.clear_cache()
                sums.append(run(lambda i: int(Response(1 + i % 2)), operator.add, range(COUNT)))
            return sums
    """,
    "patch that an import makes": """
        # file: fixes.py
        import statistics
        plain = statistics.mean
        statistics.mean = lambda values: plain(values) + 1
        def mean(values):
            return statistics.mean(values)
        # main
        import fixes
        fn = lambda i: fixes.mean([i])
    """,
    "limit that fn sets itself": """
        import statistics
        def fn(i):
            statistics.tau = 6.0
            return statistics.tau * i
        fn(0)
    """,
    "libraries' own names for open": """
        import bz2, tarfile, tokenize
        pathlib.Path("gain.bz2").write_bytes(bz2.compress(b"3"))
        tarfile.open("empty.tar", "w").close()
        def fn(i):
            with bz2.open("gain.bz2") as file, tarfile.open("empty.tar"), tokenize.open(__file__):
                return i * int(file.read())
    """,
    "patch that a library makes of another": """
        # needs: torch
        import inspect, torch.package
        fn = lambda i: [inspect.getsourcefile(inspect)]
    """,
    "script's classes that JAX knows": """
        # needs: jax
        from jax import tree_util as trees
        @trees.register_dataclass
        @dataclasses.dataclass
        class Layer:
            depth: int
            name: str = dataclasses.field(metadata={"static": True})
        @trees.register_pytree_node_class
        class Pair:
            tree_flatten = lambda self: ([1, 2], None)
            tree_unflatten = classmethod(lambda kind, _, parts: sum(parts) * gain)
        @trees.register_static
        class Fixed: ...
        class Other: ...
        def register():
            trees.register_pytree_node(Other, lambda _: ([3, 4], None), lambda *_: Other())
        register()
        def fn(i):
            return [str(trees.tree_leaves_with_path([Layer(i, "top"), Fixed()])), trees.tree_map(abs, Pair())]
        count = lambda i: len(trees.tree_leaves(Other()))
        def program(run):
            global gain
            seen = []
            for gain in (1, 5):
                seen += run(fn, operator.add, range(COUNT))
            try:
                assert run(count, max, range(COUNT)) == 2
            except treefold.NotSerializable as error:
                assert "setup=" in str(error)
            return seen, run(count, max, range(COUNT), **{"setup": register} if run is treefold.map_reduce else {})
    """,
    "write to an unset entry of OmegaConf's": """
        # needs: omegaconf
        import omegaconf
        config = omegaconf.OmegaConf.create({"best": None})
        def program(run):
            try:
                run(lambda i: setattr(config, "best", i + 1) or 0, max, range(COUNT))
            except treefold.ImpureFunction:
                return COUNT
            return config.best
    """,
    "class that a cached function registers with JAX": """
        # needs: jax
        import jax
        Layer = dataclasses.make_dataclass("Layer", ["top", "bottom"])
        register = functools.cache(lambda: bool(jax.tree_util.register_dataclass(Layer)))
        register()
        fn = lambda i: register() and jax.tree.leaves(Layer(i, 1))
    """,
    "filecmp": """
        import filecmp
        def program(run):
            verdicts = []
            for text in "12":
                for name, held in ("a", "1"), ("b", text):
                    pathlib.Path(name).write_text(held), os.utime(name, (0, 0))
                filecmp.clear_cache()
                verdicts.append(run(lambda i: int(filecmp.cmp("a", "b", shallow=False)), operator.add, range(COUNT)))
            return verdicts
    """,
    "class among the subclasses of a library's": """
        # file: formats.py
        import json
        class Encoder(json.JSONEncoder):
            gain = 1
        def gain():
            return sum(getattr(each, "gain", 0) for each in json.JSONEncoder.__subclasses__())
        # main
        import formats
        formats.Encoder.gain = 5
        fn = lambda i: formats.gain()
    """,
    "converters that sqlite3 holds, beside a class that no library does": """
        # file: units.py
        import contextlib, sqlite3, typing, numpy as np
        class Depth:
            scale = 1
            @classmethod
            def parse(cls, text):
                return int(text) * cls.scale
        class Gain:
            table = np.ones(3, int)
            def __call__(self, text):
                return int(text) * int(self.table[0])
        class Secret:
            pickles = []
            def __reduce__(self):
                return self.pickles.append(1) or (Secret, ())
        class Account:
            secret = None
            def filter(self, record): ...
            def renew(self, event):
                event.wait()
        def log_in(account: typing.Optional[Account]): ...
        sqlite3.register_converter("depth", Depth.parse)
        sqlite3.register_converter("gain", Gain())
        def read(i):
            with contextlib.closing(sqlite3.connect(":memory:", detect_types=sqlite3.PARSE_COLNAMES)) as wells:
                return wells.execute('select ? as "d [depth]", ? as "g [gain]"', [i, i]).fetchall()
        # main
        import collections.abc, logging, threading, units
        logging.getLogger("survey").addFilter(units.Account())
        threading.Thread(target=units.Account().renew, args=[threading.Event()], daemon=True).start()
        units.Account.secret = units.Secret()
        assert not isinstance(units.Account(), collections.abc.Mapping)
        def program(run):
            seen = []
            for scale in (1, 5, 1):
                units.Depth.scale = units.Gain.table[0] = scale
                seen += run(units.read, operator.add, range(COUNT))
            return seen, units.Secret.pickles
    """,
    "classes that a library hands over": """
        # file: formats.py
        import json, threading, weakref
        class Listed:
            gain = 1
        class Weak:
            def gain():
                return 1
        class Derived(json.JSONDecoder):
            class Meta:
                gains = [1]
        class Unused(json.JSONEncoder):
            lock = threading.Lock()
        json.listed, json.weak, json.derived = [Listed()], weakref.ref(Weak), json.JSONDecoder.__subclasses__
        def gains(i):
            return [json.listed[0].gain, json.weak().gain(), json.derived()[-1].Meta.gains[0]]
        # main
        import formats
        def program(run):
            seen = []
            for gain in (1, 5, 1):
                formats.Listed.gain = formats.Derived.Meta.gains[0] = gain
                formats.Weak.gain = lambda gain=gain: gain
                seen += run(formats.gains, operator.add, range(COUNT))
            return seen
    """,
    "count that is put back, and a shim": """
        def fn(i):
            math.depth, math.old_pi = 0, math.pi + 0
            math.depth += 1
            found = math.depth * math.old_pi
            del math.depth
            return found
    """,
    "linecache": """
        import linecache
        def program(run):
            sums = []
            for gain in (1, 2, 3):
                pathlib.Path("table.txt").write_text(f"{gain}\\n" * COUNT)
                linecache.clearcache()
                sums.append(run(lambda i: int(linecache.getline("table.txt", i + 1)), operator.add, range(COUNT)))
            return sums
    """,
}


@table(PROGRAMS)
def test_a_library_is_as_in_the_caller(script, program):
    script(program)


PATCHED = """
# needs: {needs}
import {needs}
from unittest import mock
def patch():
    {patch}
def program(run):
    unpatched = run(lambda i: i, operator.add, range(COUNT))
    patch()
    if run is treefold.map_reduce:
        try:
            sys.exit(f"got {{run(fn, operator.add, range(COUNT))}}")
        except treefold.NotSerializable as error:
            assert "{name}` is" in str(error) and "setup=" in str(error), error
    beside = run(lambda i: [{needs}.__name__, i], operator.add, range(COUNT))
    return unpatched, beside, run(fn, operator.add, range(COUNT), setup=patch)
fn = lambda i: {use}
"""
PATCHES = {
    "new function": ("numpy", "np.twice = lambda x: 2 * x", "numpy.twice", "np.twice(i)"),
    "shim": ("numpy", "if not hasattr(np, 'twice'): np.twice = lambda x: 2 * x", "twice", "patch() or np.twice(i)"),
    "function": ("numpy", "np.median = lambda x: 7", "numpy.median", "np.median([i])"),
    "alias": ("numpy", "np.median = np.nanmax", "numpy.median", "np.median([i, np.nan])"),
    "mock": ("time", "mock.patch('time.ctime', return_value='x').start()", "time.ctime", "time.ctime(i)"),
    "constant": ("math", "math.tau = 6.0", "math.tau", "i * math.tau"),
    "method": ("fractions", "fractions.Fraction.__abs__ = lambda _: 7", "__abs__", "abs(fractions.Fraction(i))"),
    "property": ("pandas", "pandas.Series.size = property(lambda _: 7)", "size", "pandas.Series([i]).size"),
    "ufunc": ("numpy", "np.log = lambda x: 7", "numpy.log", "math.log(1) + np.log(i + 1)"),
    "ufunc of either": ("numpy", "np.log = lambda x: 7", "numpy.log", "(np if i else math).log(i + 1)"),
    "inner alias": ("statistics", "statistics.fsum = max", "statistics.fsum", "statistics.fmean([i, 2])"),
    "by its text": ("statistics", "vars(statistics)['fsum'] = max", "statistics.fsum", "statistics.fmean([i, 2])"),
    "computed name": ("statistics", "setattr(statistics, 'musf'[::-1], max)", "sum", "statistics.fmean([i, 2])"),
    "namesake": ("statistics", "statistics.median = np.median", "median", "type(statistics.median([i])).__name__"),
    "inner function": ("statistics", "statistics._convert = lambda *_: 7", "_convert", "statistics.mean([i])"),
}


@table({key: PATCHED.format(needs=a, patch=b, name=c, use=d) for key, (a, b, c, d) in PATCHES.items()})
def test_a_patch_of_a_library_is_refused_until_setup_repeats_it(script, program):
    script(program)


def test_so_is_an_alias_that_a_finished_import_has_made(script):
    text = PATCHED.format(needs="statistics", patch="import fixes", name="sum", use="statistics.fmean([i, 2])")
    script(Program(f"{text}# file: fixes.py\nimport statistics\nstatistics.fsum = max"))


def test_a_patch_does_not_refuse_the_same_name_in_another_module(script):
    text = """
        np.log, math.e = lambda x: 7, 3.0
        def program(run):
            return run(lambda i: np.sqrt(i * i) + int(math.log(i + 1) + np.e), operator.add, range(COUNT))
    """
    script(Program(text))


COUNTS = {"new": 'math.calls = getattr(math, "calls", 0) + 1', "its own": "math.tau += 1"}
COUNTS["in a list"] = 'vars(math).setdefault("shots", []).append(i); i = len(math.shots)'
COUNTING = """
def fn(i):
    {}
    return i
def program(run):
    if run is treefold.map_reduce:
        with treefold.Cluster.local(workers=1) as cluster:  # Its worker is spoiled.
            try:
                sys.exit(f"got {{cluster.map_reduce(fn, max, range(COUNT))}}")
            except treefold.ImpureFunction as error:
                assert "`math." in str(error), error
"""


@table({name: COUNTING.format(count) for name, count in COUNTS.items()})
def test_a_count_in_a_library_is_refused(script, program):
    script(program)
