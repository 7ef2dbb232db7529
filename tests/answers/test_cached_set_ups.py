"""A cached function calls an installed library and returns a value, and the script has tried an item."""

from program_tables import table

LIBRARY = """
import functools, os, pathlib, sys
site = pathlib.Path("site-packages").absolute()
(site / "orbits-1.dist-info").mkdir(parents=True, exist_ok=True)
(site / "orbits-1.dist-info/METADATA").write_text("Name: orbits\\nVersion: 1\\n")
(site / "orbits-1.dist-info/RECORD").write_text("orbits.py,,\\n")
(site / "orbits.py").write_text('''
import contextlib, os, sys
_loaded = set()
def load(level): _loaded.add(level)
def write(path): open(path, "x").close()
def create(path): open(path, "w").close()
def reading(path): return contextlib.nullcontext(write(path))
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
FILLED = """
pathlib.Path("out/first").write_text("the caller's")
def fn(i):
    return [ready()[0], pathlib.Path("out/first").read_text() == "the caller's"]
assert treefold.map_reduce(fn, operator.add, range(2)) == [1, True] * 2
"""

PROGRAMS = {
    "value that the caller has changed": READY.format(step="orbits.load(5)") + "ready()[0] = 100",
    "cleared": READY.format(step="orbits.load(5)")
    + "ready()[0] = 100\ndef fn(i):\n    ready.cache_clear()\n    return ready()[0]",
    "output is not made again": "RUN = os.getpid()" + READY.format(step="orbits.write(str(RUN))"),
    "volume is not created again": "os.mkdir('out')" + READY.format(step="orbits.create('out/first')") + FILLED,
    "folder is not cleared again": "import shutil"
    + READY.format(step="shutil.rmtree('out', ignore_errors=True); os.mkdir('out'); orbits.load(5)")
    + FILLED,
    "with is no set-up": "RUN = os.getpid()" + READY.format(step="with orbits.reading(str(RUN)): pass"),
}


@table({name: LIBRARY + program for name, program in PROGRAMS.items()})
def test_workers_have_the_callers_value_and_do_not_repeat_its_effects(script, program):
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
