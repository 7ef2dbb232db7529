"""A healthy job whose fn changes nothing calls it once for each item, as the loop does."""

from program_tables import table

COUNTED = """
def counted(item):
    with open("calls.txt", "a") as file:
        file.write(f"{item}\\n")
    return fn(item)

def program(run):
    try:
        value = run(counted, op, items, **options)
    except ZeroDivisionError as error:
        value = str(error)
    calls = collections.Counter(pathlib.Path("calls.txt").read_text().split())
    return value, len(calls), sorted(item for item, times in calls.items() if times > 1)

op, items, options = operator.add, range(COUNT), {}
"""

PROGRAMS = {
    "plain": "fn = abs",
    "many items": "fn, items = abs, range(3000)",
    "iterator": "fn, items = abs, iter(range(COUNT))",
    "reads a model": "model = np.ones(SIZE)\nfn = lambda i: model * i",
    "reads containers": "table = {i: [str(i)] for i in range(COUNT)}\nfn = lambda i: table[i]",
    "unknown op": "fn, op, options = lambda i: np.full(SIZE, i), lambda a, b: a + b, dict(initial=0)",
    "seeds numpy": "fn = lambda i: np.random.seed(i) or int(np.random.randint(100))",
    "seeds random": "fn = lambda i: random.seed(i) or random.randrange(100)",
    "seeds both": "fn = lambda i: random.seed(i) or np.random.seed(i) or [random.random(), np.random.rand()]",
    "seeds many items": "fn, items = lambda i: np.random.seed(i) or int(np.random.randint(100)), range(1000)",
    "own generator": "fn = lambda i: int(np.random.default_rng(i).integers(100))",
    "functools cache": "square = functools.cache(lambda i: i * i)\nfn = lambda i: square(i % 3)",
    "imports inside": "# file: late.py\nGAIN = 3\n# main\ndef fn(i):\n    import late\n    return late.GAIN",
    "logs": "import logging\nlog = logging.getLogger('survey')\nfn = lambda i: log.debug('shot') or i",
    "listed scratch": "work = np.zeros(SIZE)\nfn, options = lambda i: work.fill(i) or i, dict(scratch=[work])",
    "raises": "model = np.ones(SIZE)\nfn, items = lambda i: len(model) // i, [0]",
}


@table({name: COUNTED + text for name, text in PROGRAMS.items()})
def test_each_item_is_mapped_once(check, program):
    check.same(program)
