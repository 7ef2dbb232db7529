"""What a module draws or seeds as a worker imports it in mid-item is no part of that item."""

from program_tables import table

MODULE = "import random, numpy\nrandom.random(), numpy.random.rand(), numpy.random.seed(42)"
LIBRARY = f"""
import os, pathlib, sys
site = pathlib.Path("site-packages").absolute()
(site / "styles").mkdir(parents=True, exist_ok=True)
(site / "styles-1.dist-info").mkdir(exist_ok=True)
(site / "styles-1.dist-info/METADATA").write_text("Name: styles\\nVersion: 1\\n")
(site / "styles-1.dist-info/RECORD").write_text("styles/__init__.py,,\\nstyles/bold.py,,\\n")
for name in "__init__", "bold":
    (site / f"styles/{{name}}.py").write_text({MODULE!r})
sys.path.append(str(site))
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), str(site)]))
del os.environ["TREEFOLD_CLUSTER"]
import styles.bold
"""
SEEDED = """
def fn(i):
    random.seed(i), np.random.seed(i), np.random.randn()
    {step}
    return [random.random(), np.random.randn(), np.random.rand()]
"""

PROGRAMS = {
    "library": LIBRARY + "def fn(i):\n    import styles.bold\n    return i",
    "library in a seeded item": LIBRARY + SEEDED.format(step="import styles.bold"),
    "module of a saved model": "import models, pickle\nsaved = pickle.dumps(models.Model())"
    + SEEDED.format(step="pickle.loads(saved)")
    + f"# file: models.py\n{MODULE}\nclass Model: pass",
}


@table(PROGRAMS)
def test_the_item_draws_what_it_does_in_a_loop(script, program):
    script(program)
