"""A script is run, changed in one way, and run again. It may resume only if no value can differ."""

import importlib.util
import json
import subprocess
import textwrap

import numpy as np
import pytest

SCRIPT = """
import argparse, dataclasses, decimal, enum, functools, glob, json, operator, os, pathlib, sys, time, warnings
import numpy as np
import treefold
import earth

warnings.simplefilter("ignore")
started = time.time()
op, items, options = operator.add, range(40), {}

BODY

if "kernel" in dir():
    got = treefold.accumulate(kernel, items, checkpoint="saved", **options)
    report, expected = treefold.last_report(), treefold.accumulate(kernel, items, **options)
else:
    got = treefold.map_reduce(fn, op, items, checkpoint="saved", **options)
    shared = {name: options[name] for name in ("initial", "setup") if name in options}
    report, expected = treefold.last_report(), treefold.serial_map_reduce(fn, op, items, **shared)
assert np.asarray(got).tobytes() == np.asarray(expected).tobytes(), (got, expected)
print(json.dumps([report.items_resumed, report.items]))
"""
EARTH = "SPEED = 1.5\ndef slowness(x):\n    return x / 3\nclass Rock:\n    density = 2.5\n"
EARTH += "import threading\nFILE, LOCK = open('earth.log', 'a'), threading.Lock()\n"


def row(name, body, before, after, said=None, needs=None):
    """`@` in the body is first `before` and then `after`. With nothing `said`, it must resume."""
    lacks = pytest.mark.skipif(bool(needs) and not importlib.util.find_spec(needs), reason=f"needs {needs}")
    return pytest.param(
        *(textwrap.dedent(body).replace("@@", each) for each in (before, after)), said, id=name, marks=lacks
    )


SHOT = "@dataclasses.dataclass\nclass Shot:\n    x: float\n"
JAX = "import jax\nby = jax.numpy.ones(3) * @@\nstep = jax.jit(lambda i: i / by)\nfn = lambda i: np.asarray(step(i))"
DEVITO = """
from devito import Eq, Function, Grid, Operator, TimeFunction, configuration
configuration["log-level"] = "ERROR"
grid = Grid(shape=(20, 20))
u, speed = TimeFunction(name="u", grid=grid, space_order=2), Function(name="speed", grid=grid)
speed.data[:] = 1e-4
@@
diffuse = Operator(Eq(u.forward, u + speed * u.laplace))
options = {"scratch": [u]}
def fn(i):
    u.data[:] = 0
    u.data[0, i % 20, 10] = 1
    diffuse.apply(time_M=3)
    return np.array(u.data[0])
"""
PYDANTIC = """
import pydantic
class Layer(pydantic.BaseModel):
    by: int = @@
class Settings(pydantic.BaseModel):
    top: Layer = pydantic.Field(default_factory=Layer)
    others: list[Layer] = []
    @pydantic.field_validator("others")
    @classmethod
    def keep(cls, layers):
        return layers
fn = lambda i: i / Settings().top.by
"""
UNIT = "from astropy import units\nunit = units.@@\nunit.to('J')\nfn = lambda i: unit.to('J') * i"
CHANGES = [
    row("model", "model = np.arange(5.0) * @@\nfn = lambda i: model / (i + 1)", "1", "2", "`model`"),
    row("one cell", "model = np.ones(3_000_000)\n@@\nfn = lambda i: model.sum() / 7", "", "model[-2] = 2", "`model`"),
    row(
        "one cell of a view", "m = np.ones((3000, 3000))[::2, ::3]\n@@\nfn = lambda i: m[-1]", "", "m[-1, 9] = 2", "`m`"
    ),
    row("sign of zero", "zero = @@\nfn = lambda i: np.copysign(i, zero)", "0.0", "-0.0", "`zero`"),
    row("dtype", "model = np.zeros(4, @@)\nfn = lambda i: model + 1", "'f8'", "'i8'", "`model`"),
    row("order", "m = np.ones((4, 4), order=@@)\nfn = lambda i: m.strides[0]", "'C'", "'F'", "`m`"),
    row("constant", "fn = lambda i: i / @@", "7", "9", "fn"),
    row("operator", "fn = lambda i: i @@ 7", "/", "*", "fn"),
    row("helper", "def helper(x):\n    return x @@ 7\nfn = lambda i: helper(i)", "/", "*", "`helper`"),
    row("default", "def fn(i, by=@@):\n    return i / by", "7", "9", "`by`"),
    row("captured", "fn = (lambda by: lambda i: i / by)(@@)", "7", "9", "`by`"),
    row("partial", "fn = functools.partial(operator.mul, @@)", "0.7", "0.9", "fn"),
    row("deep", "c = {'a': [{'b': (1, {@@})}]}\nfn = lambda i: i / max(c['a'][0]['b'][1])", "7", "9", "`c`"),
    row("shadowed builtin", "@@\nfn = lambda i: abs(i - 9)", "", "abs = float", "fn"),
    row("method", "class A:\n    def f(self, i):\n        return i / @@\nfn = A().f", "7", "9", "class `A`"),
    row("class attribute", "class A:\n    by = @@\nfn = lambda i: i / A.by", "7", "9", "class `A`"),
    row("enum", "class E(enum.Enum):\n    A = @@\nfn = lambda i: i / E.A.value", "7", "9", "class `E`"),
    row("cached", "@functools.cache\ndef by():\n    return @@\nfn = lambda i: i / by()", "7", "9", "`by`"),
    row("module's global", "earth.SPEED = @@\nfn = lambda i: i / earth.SPEED", "7", "9", "`earth.SPEED`"),
    row("module's class", "earth.Rock.density = @@\nfn = lambda i: i / earth.Rock.density", "7", "9", "Rock`"),
    row("late global", "earth.W9 = @@\nfn = lambda i: getattr(earth, f'W{i * 0 + 9}')", "7", "9", "`earth.W9`"),
    row("new late global", "@@\nfn = lambda i: getattr(earth, f'W{i}', 1)", "", "earth.W9 = 9", "`earth.W9`"),
    row("by globals()", "del started\nw9 = @@\nfn = lambda i: globals()[f'w{i * 0 + 9}']", "7", "9", "`w9`"),
    row("op", "fn, op = float, @@", "operator.add", "max", "op"),
    row("item", "fn, items = float, [*range(40)]\nitems[20] = @@", "7", "9", "item"),
    row("range", "fn, items = float, range(@@)", "40", "1, 41", "item"),
    row("fewer items", "fn, items = float, range(@@)", "40", "30", "number of items"),
    row("row", "fn, items = np.sum, np.ones((40, 5000))\n@@", "", "items[39, -1] = 2", "item"),
    row("record", SHOT + "fn, items = lambda s: s.x, [Shot(i * @@) for i in range(40)]", "7", "9", "item"),
    row(
        "items' class",
        SHOT + "    def f(self):\n        return self.x / @@\nfn, items = lambda s: s.f(), [*map(Shot, range(40))]",
        *("7", "9", "class `Shot`"),
    ),
    row(
        "items' array",
        "m = np.ones(9000) * @@\nfn, items = lambda p: p[1][0], [(i, m) for i in range(40)]",
        "7",
        "9",
        "item",
    ),
    row("marker", "A, B = object(), object()\nfn, items = lambda m: int(m is A), [@@] * 40", "A", "B", "item"),
    row("setup", "fn, options = float, {'setup': lambda: @@}", "7", "9", "setup"),
    row(
        "initial", "fn, options = lambda i: np.float32(i / 7), {'initial': np.zeros((), @@)}", "'f4'", "'f8'", "initial"
    ),
    row("threads", "fn, options = float, {'threads_per_worker': @@}", "1", "2", "threads_per_worker"),
    row("on_error", "fn, options = float, {'on_error': lambda *_: @@}", "7.0", "9.0", "on_error"),
    row("checks", "fn, options = float, {'check_op': @@}", "False", "True", "check_op"),
    row(
        "block",
        "kernel = lambda i, image: image.__iadd__(i / 7)\noptions = {'shape': 3, 'block': @@}",
        "2",
        "1",
        "item",
    ),
    row("variable", "os.environ['BY'] = '@@'\nfn = lambda i: i / int(os.environ['BY'])", "7", "9", "$BY"),
    row("setting", "decimal.getcontext().prec = @@\nfn = lambda i: float(decimal.Decimal(i) / 7)", "7", "9", "decimal"),
    row("arguments", "sys.argv[1:] = ['@@']\nfn = lambda i: i / int(sys.argv[1])", "7", "9", "sys.argv"),
    row("frame", "import pandas\nf = pandas.DataFrame({'a': [@@]})\nfn = lambda i: f.a[0]", "7", "9", "`f`", "pandas"),
    row("tensor", "import torch\nt = torch.ones(9) * @@\nfn = lambda i: t / (i + 1)", "7", "9", "`t`", "torch"),
    row("numba", "import numba\nby = @@\nfn = numba.njit(lambda i: i / by)", "7", "9", "`by`", "numba"),
    row("devito", DEVITO, "", "speed.data[3, 10] = 2e-4", "`diffuse`", "devito"),
    row(
        "routine", "from scipy.linalg.blas import @@ as norm\nfn = lambda i: norm([i, 1.0])", "dnrm2", "dasum", "`norm`"
    ),
    row("pydantic", PYDANTIC, "7", "9", "class `Layer`", "pydantic"),
    row("unit", UNIT, "eV", "keV", "`unit`", "astropy"),
    row("jax", JAX, "7", "9", "`by`", "jax"),
    row(
        "subclass",
        "class A: by = 1\n@@\nfn = lambda i: sum(each.by for each in A.__subclasses__())",
        *("class B(A): by = 7", "class B(A): by = 9", "class `B`"),
    ),
    row("new subclass", "class A: pass\n@@\nfn = lambda i: len(A.__subclasses__())", "", "class B(A): pass", "`A`"),
    row("annotation", "def f(x: @@): pass\nfn = lambda i: f.__annotations__['x'](i / 7)", "int", "float", "`f`"),
    row("docstring", "class A:\n    '@@'\nfn = lambda i: int(A.__doc__)", "7", "9", "class `A`"),
    row("order of a set", "s = set([@@])\nfn = lambda i: len(s)", "0, 8", "8, 0", "`s`"),
    row(
        "ignoring filter",
        "warnings.filterwarnings('error', 'loud')\n@@\nfn = float",
        *("", "warnings.filterwarnings('ignore', 'louder')", "warnings"),
    ),
    row(
        "level",
        "import logging\nlogging.root.setLevel(@@)\nfn = lambda i: int(logging.getLogger().isEnabledFor(8))",
        *("7", "9", "level"),
    ),
    # None of these can change a value.
    row(
        "generic",
        "import typing\nT = typing.TypeVar('T')\nclass A(typing.Generic[T]): by = 7\nfn = lambda i: i / A.by",
        *("", ""),
    ),
    row(
        "padding",
        "items = np.full(640, @@, 'u1').view(np.dtype('i1,f8', align=True))\nitems[:] = 1, 2.5\nfn = lambda r: r[1]",
        *("7", "9"),
    ),
    row("long doubles", "w = np.arange(5, dtype=np.longdouble) / 3\nfn = lambda i: float(w[1])", "", ""),
    row("comment", "@@\nfn = lambda i: i / 7", "", "# A comment.\n\n"),
    row("other code", "def plot():\n    return @@\nfn = lambda i: earth.slowness(i)", "7", "9"),
    row("unread global", "earth.OTHER = other = @@\nfn = lambda i: i / earth.SPEED", "7", "9"),
    row("unread arguments", "sys.argv[1:] = ['@@']\nfn = float", "7", "9"),
    row("initial's value", "fn, options = float, {'initial': @@}", "7.0", "9.0"),
    row("hints", "fn, options = float, @@", "{}", "{'costs': range(40), 'retries': 5, 'timeout': 99}"),
    row("same late global", "earth.W9 = np.ones(@@)\nfn = lambda i: getattr(earth, f'W{i * 0 + 9}')", "7", "7"),
    row("same globals()", "del started\nw9 = 7\nfn = lambda i: globals()[f'w{i * 0 + 9}']", "", ""),
    row("same routine", "from scipy.linalg.blas import dnrm2\nfn = lambda i: dnrm2([i, 1.0])", "", ""),
    row("open file and lock", "fn = lambda i: len(earth.FILE.mode) + earth.LOCK.locked()", "", ""),
    row("same jax", JAX, "7", "7", None, "jax"),
    row("sets", "names = {*'abcdefgh'}\nfn = lambda i: len(names) + (str(i) in {'1', '2', '3', '4'})", "", ""),
    row("records", SHOT + "fn, items = lambda s: s.x, [Shot(i / 7) for i in range(40)]", "", ""),
    row("same enum", "class E(enum.Enum):\n    A = 7\nfn = lambda i: i / E.A.value", "", ""),
    row(
        "same frame",
        "import pandas\nf = pandas.DataFrame({'a': [7], 'b': 'x'})\nfn = lambda i: f.a[0]",
        "",
        "",
        None,
        "pandas",
    ),
    row(
        "same net",
        "import torch\ntorch.manual_seed(0)\nn = torch.nn.Linear(1, 1)\nfn = lambda i: n(torch.ones(1)).item()",
        "",
        "",
        None,
        "torch",
    ),
    row("same pydantic", PYDANTIC, "7", "7", None, "pydantic"),
    row("same unit", UNIT, "eV", "eV", None, "astropy"),
    row("same numba", "import numba\nfn = numba.njit(lambda i: i / 7)", "", "", None, "numba"),
    row("same devito", DEVITO, "", "", None, "devito"),
]


@pytest.fixture
def run(tmp_path, run_script):
    """It gives the items resumed, the number of items, and what the script said."""
    (tmp_path / "earth.py").write_text(EARTH)

    def run(body, **variables):
        if not (script := tmp_path / "job.py").exists() or script.read_text() != SCRIPT.replace("BODY", body):
            script.write_text(SCRIPT.replace("BODY", body))
        printed, said = run_script(**variables)
        return *json.loads(printed), said

    return run


@pytest.mark.parametrize(("before", "after", "word"), CHANGES)
def test_a_change_to_the_script(run, before, after, word, request):
    run(before)
    resumed, count, said = run(after)
    if request.node.callspec.id in ("item", "row", "fewer items") and resumed:
        assert resumed < count  # The parts without that item are used, and the script checks the value.
    elif word:
        assert resumed == 0
        assert word in said.partition("starting afresh, since")[2]
    else:
        assert resumed == count, said


@pytest.mark.parametrize(
    ("reads", "word"),
    [
        ("np.load(f'{\"mod\"}el' + '.npy')[0]", "model.npy"),
        ("np.fromfile(f'model{i * 0 * \"\"}.npy', offset=128)[0]", "model.npy"),
        ("os.read(os.open(f'model{i * 0 * \"\"}.npy', os.O_RDONLY), 999)[-2]", "model.npy"),
        ("load(f'model{i * 0 * \"\"}.npy')[0]", "model.npy"),
        ("len(glob.glob('shots/*'))", "shots"),
        ("optional(f'shots/{i}')", "shots/9"),
        ("through_c(pathlib.Path('.').absolute() / 'model.npy')", "model.npy"),
        ("through_c(FOLDER / 'inner.bin')", "inner.bin"),
        ("through_c('line7'.encode())", "line7"),
        ("earth.slowness(i)", "source of `earth`"),
        ("__import__('la' + 'te'[: i + 2]).BY", "source of `late`"),
        ("__import__('rea' + 'der'[: i + 3]).MODEL[0]", "model.npy"),
    ],
)
def test_a_change_to_a_file(run, tmp_path, reads, word):
    body = f"""
FOLDER = pathlib.Path("shots")
load = functools.cache(lambda path: np.load(path))
def optional(path):
    try:
        return len(open(path).read())
    except FileNotFoundError:
        return 0
def through_c(path):
    import ctypes
    libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(999)
    libc.read(file := libc.open(bytes(path), 0), buffer, 999)
    libc.close(file)
    return sum(buffer.raw)
fn = lambda i: {reads}
treefold.map_reduce(fn, op, items)  # Workers may keep what this has read.
"""
    (tmp_path / "shots").mkdir()
    (tmp_path / "reader.py").write_text("import numpy\nMODEL = numpy.load('model.npy')")

    def write(number):
        np.save(tmp_path / "model.npy", np.full(1, number, float))
        (tmp_path / "shots" / "inner.bin").write_text(str(number))
        (tmp_path / "shots" / str(number)).write_text("x")
        (tmp_path / "line7").write_text(str(number))
        (tmp_path / "late.py").write_text(f"BY = {number}")
        if "earth" in word:
            (tmp_path / "earth.py").write_text(EARTH.replace("3", str(number)))

    write(7)
    run(body)
    assert run(body)[0] == 40
    write(9)
    resumed, _, said = run(body)
    assert resumed == 0
    assert word in said.partition("starting afresh, since")[2]


HDF5 = """
import h5py
def write(path, number):
    with h5py.File(path, "w") as file:
        file["speed"] = np.full(3, number)
def read(path):
    with h5py.File(path) as file:
        return file["speed"][0]
"""
SEGY = """
import segyio
def write(path, number):
    segyio.tools.from_array2D(path, np.full((3, 5), number, np.float32))
def read(path):
    with segyio.open(path, ignore_geometry=True) as file:
        return file.trace[0][0]
"""


@pytest.mark.parametrize(("library", "code"), [("h5py", HDF5), ("segyio", SEGY)], ids=["h5py", "segyio"])
def test_a_file_that_a_library_opens_under_a_computed_name(run, library, code):
    pytest.importorskip(library)
    body = f"""{code}
def fn(i):
    write(own := f"wavefield{{i}}", i)
    return read(own) * read(f"model{{i % 2}}")
"""
    run(f"{body}write('model0', 7), write('model1', 7)")
    assert run(body)[0] == 40
    resumed, _, said = run(f"{body}write('model1', 9)")
    assert (resumed, "model1" in said) == (0, True)


def test_a_file_behind_an_external_link(run):
    pytest.importorskip("h5py")
    body = f"{HDF5}fn = lambda i: read('survey')\n"
    link = "with h5py.File('survey', 'w') as file: file['speed'] = h5py.ExternalLink('model0', 'speed')"
    run(f"{body}write('model0', 7)\n{link}")
    assert run(body)[0] == 40
    resumed, _, said = run(f"{body}write('model0', 9)")
    assert (resumed, "model0" in said) == (0, True)


def test_a_compiled_library_that_is_built_again(run, tmp_path):
    def build(number):
        (tmp_path / "kernel.c").write_text(f"int speed(void) {{ return {number}; }}")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", "kernel0.so", "kernel.c"], cwd=tmp_path, check=True)

    body = "import ctypes\nfn = lambda i: ctypes.CDLL(f'./kernel{i * 0}.so').speed()"
    build(7)
    run(body)
    assert run(body)[0] == 40
    build(9)
    assert "kernel0.so" in run(body)[2]


def test_the_files_that_fn_writes_do_not_stop_it_resuming(run, tmp_path):
    body = """
def fn(i):
    with open("shots.log", "a") as log:
        print(i, file=log)
    np.save(name := f"wavefield{os.getpid()}.npy", np.full(3, i / 7))
    return np.load(name)
"""
    (tmp_path / "shots.log").write_text("an earlier run\n")
    (tmp_path / "log").write_text("named only as a variable is")
    run(body)
    (tmp_path / "log").write_text("")
    assert run(body)[0] == 40  # The script's serial run has added to the log.


def test_another_version_of_a_library(run, tmp_path):
    def run_with(version):
        (record := tmp_path / version / "site-packages" / f"rocks-{version}.dist-info").mkdir(
            parents=True, exist_ok=True
        )
        (record / "METADATA").write_text(f"Name: rocks\nVersion: {version}\n")
        (record.parent / "rocks.py").write_text(f"def speed(i):\n    return i * {version}")
        own_node = {"TREEFOLD_CLUSTER": "", "TREEFOLD_MIN_NODES": "", "PYTHONPATH": str(record.parent)}
        return run("fn = lambda i: __import__('roc' + 'ks'[: i + 2]).speed(i)", **own_node)

    run_with("1.5")
    assert run_with("1.5")[0] == 40
    resumed, _, said = run_with("2.5")
    assert (resumed, "the version of rocks" in said) == (0, True)


@pytest.mark.parametrize("text", ["'{BY}'.format(**os.environ)", "'%(BY)s' % dict(os.environ)"])
def test_a_variable_that_only_a_template_names(run, text):
    body = f"fn = lambda i: i / int({text})"
    run(body, BY="5", UNUSED="1")
    assert run(body, BY="5", UNUSED="2")[0] == 40
    assert run(body, BY="7")[0] == 0


def test_a_variable_from_the_shell(run):
    body = "fn = lambda i: i / int(os.environ.get('BY', 5))"
    run(body, UNUSED="1")
    assert run(body, UNUSED="2")[0] == 40
    assert run(body, BY="7")[0] == 0


@pytest.mark.parametrize("items", ["range(@)", "[i / 7 for i in range(@)]", "np.arange(@ * 3.0).reshape(-1, 3)"])
def test_more_items_at_the_end(run, items):
    run(f"fn, items = lambda x: np.sin(x), {items.replace('@', '75')}")
    resumed, count, _ = run(f"fn, items = lambda x: np.sin(x), {items.replace('@', '300')}")
    assert (count, resumed >= 64) == (300, True)
    assert run(f"fn, items = lambda x: np.sin(x), {items.replace('@', '75')}")[0] == 75


def test_an_inversion_whose_change_nothing_can_see_never_resumes_another_iteration(tmp_path, run_script):
    (tmp_path / "job.py").write_text("""
import operator, os, treefold
for iteration in range(3):
    if os.path.lexists("link"):
        os.unlink("link")
    os.symlink(str(iteration), "link")
    total = treefold.map_reduce(lambda i: int(os.readlink("link")), operator.add, range(20), checkpoint="saved")
    assert total == 20 * iteration
""")
    run_script()
    run_script()
