"""A cached function calls an installed library and returns a value, and the script has tried an item."""

from program_tables import table

LIBRARY = """
import functools, os, pathlib, sys
site = pathlib.Path("site-packages").absolute()
(site / "orbits-1.dist-info").mkdir(parents=True, exist_ok=True)
(site / "orbits-1.dist-info/METADATA").write_text("Name: orbits\\nVersion: 1\\n")
(site / "orbits-1.dist-info/RECORD").write_text("orbits.py,,\\n")
(site / "orbits.py").write_text('''
import os, sys
_loaded = set()
def load(level): _loaded.add(level)
def write(path): open(path, "x").close()
def create(path): open(path, "w").close()
def first_folder_is_searched_first(): return sys.path[0] == next(iter(sys.path))
''')
sys.path.append(str(site))
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), str(site)]))
del os.environ["TREEFOLD_CLUSTER"]
import orbits
"""
READY = """
@functools.cache
def ready():
    {step}
    return [1]
def fn(i):
    return ready()[0]
fn(0)
"""
REFUSED = """
for path in pathlib.Path("out").iterdir():
    path.write_text("the caller's")
files = [*pathlib.Path("out").iterdir()]
try:
    sys.exit(f"it gave {treefold.map_reduce(fn, operator.add, range(2))}")
except (treefold.ImpureFunction, FileExistsError) as error:
    assert "`value = ready()`" in str([error, error.__notes__]), error
assert all(path.read_text() == "the caller's" for path in files)
value = ready()
fn = lambda i: value[0]
"""

PROGRAMS = {
    "value that the caller has changed": READY.format(step="orbits.load(5)") + "ready()[0] = 100",
    "output is not made again": READY.format(step="orbits.write('out/first')"),
    "volume is not created again": READY.format(step="orbits.create('out/first')"),
    "folder is not cleared again": "import shutil"
    + READY.format(step="shutil.rmtree('out', ignore_errors=True); os.mkdir('out'); orbits.create('out/first')"),
}


@table({name: LIBRARY + "os.mkdir('out')\n" + program + REFUSED for name, program in PROGRAMS.items()})
def test_a_call_that_cannot_be_repeated_is_refused_until_its_value_is_captured(script, program):
    script(program)


@table({"loaded": LIBRARY + READY.format(step="orbits.load(5)") + "fn = lambda i: ready() + [*orbits._loaded]"})
def test_workers_set_the_library_up_too(script, program):
    script(program)


COPIED_PATH = """
import copy
def fn(i):
    sys.path = copy.copy(sys.path)
    return [orbits.first_folder_is_searched_first(), os.path.exists(os.path.join(sys.path[0], "site-packages"))]
"""


@table({"as OpenCV does": LIBRARY + COPIED_PATH})
def test_a_library_sees_the_real_search_path_and_may_put_a_copy_in_its_place(script, program):
    script(program)
