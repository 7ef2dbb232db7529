"""A cached function sets an installed library up and returns a value, and the script has tried an item."""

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
def level(): return max(_loaded, default=0)
def write(path): open(path, "x").close()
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
    return ready()[0] + orbits.level()
fn(0)
"""

PROGRAMS = {
    "function of a module": READY.format(step="orbits.load(5)"),
    "imported name": "from orbits import load" + READY.format(step="load(level=5)"),
    "import inside": READY.format(step="import orbits as o\n    o.load(*[5])"),
    "helper": "def start():\n    orbits.load(5)" + READY.format(step="start()"),
    "value that the caller has changed": READY.format(step="orbits.load(5)") + "ready()[0] = 100",
    "draws": READY.format(step="orbits.load(5); np.random.rand()")
    + "def fn(i):\n    np.random.seed(i)\n    return [ready()[0], orbits.level(), np.random.rand()]",
    "cleared": READY.format(step="orbits.load(5)")
    + "ready()[0] = 100\ndef fn(i):\n    ready.cache_clear()\n    return ready()[0]",
    "output is not made again": "RUN = os.getpid()" + READY.format(step="orbits.write(str(RUN))"),
    "with is no set-up": "RUN = os.getpid()" + READY.format(step="with orbits.reading(str(RUN)): pass"),
}


@table({name: LIBRARY + program for name, program in PROGRAMS.items()})
def test_workers_have_the_set_up_and_the_callers_value(script, program):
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
