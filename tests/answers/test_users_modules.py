"""A global of the user's modules has the caller's value, or raises when it is used."""

from program_tables import SIZES, Program, table

import treefold

CONFIG = """
# file: config.py
gain = np.ones(SIZE)
def read(name):
    return globals()[name]
# main
import config
config.gain = np.full(SIZE, 10.0)
"""

READS = {
    "getattr": "getattr(config, name)",
    "vars": "vars(config)[name]",
    "globals": "config.read(name)",
    "eval": "eval(name, vars(config))",
    "import_module": "getattr(importlib.import_module(module), name)",
    "sys.modules": "getattr(sys.modules[config.__name__], name)",
    "multiplied": "vars(config)[name] * 2",
    "compared": "np.sum(vars(config)[name] == 10)",
}

BY_NAME = {
    name: f"{CONFIG}items = [('config', 'gain')] * COUNT\ndef fn(item):\n    module, name = item\n    return {read}"
    for name, read in READS.items()
}

GLOBALS = {
    "attribute": CONFIG + "fn = lambda i: config.gain",
    "added and deleted": """
        # file: config.py
        old = 1
        # main
        import config
        del config.old
        config.new = 2
        fn = lambda i: [getattr(config, name, None) for name in ("old", "new")]
    """,
    "from a package": """
        # file: survey/__init__.py
        # file: survey/units.py
        SCALE = 1
        # file: survey/depth.py
        def convert(i):
            from .units import SCALE
            return SCALE * i
        # main
        import survey.depth, survey.units
        survey.units.SCALE = 10
        fn = survey.depth.convert
    """,
    "read while a value loads": """
        # file: units.py
        TABLE = {"km": 1000}
        def lookup(name):
            return Unit(name, TABLE[name])
        class Unit:
            def __init__(self, name, metres):
                self.name, self.metres = name, metres
            def __reduce__(self):
                return lookup, (self.name,)
        # main
        import units
        km = units.lookup("km")
        fn = lambda i: km.metres * i
    """,
    "thousands of closures with one variable name": """
        def scaled(factor):
            return lambda i: factor * i
        globals().update({f"f{k}": scaled(k) for k in range(2000)})
        fn = lambda i: sum(function(i) for name, function in list(globals().items()) if name[1:].isdigit())
    """,
    "nested function that calls itself": """
        GAIN = 10
        def make():
            def depth(i):
                return 1 + depth(i - 1) if i else GAIN
            return depth
        fn = make()
    """,
    "class attribute": "class Rock:\n    speed = 1\nRock.speed = 10\nfn = lambda i: getattr(Rock(), 'SPEED'.lower())",
    "patched function": """
        # file: physics.py
        def source(i):
            return 1
        def shoot(i):
            return source(i)
        # main
        import physics
        physics.source = lambda i: 10 * i
        fn = physics.shoot
    """,
    "decorator object": """
        class Scaled:
            def __init__(self, function):
                functools.update_wrapper(self, function)
                self.scale = 1
            def __call__(self, x):
                return self.scale * self.__wrapped__(x)
        @Scaled
        def fn(x):
            return x
        fn.scale = 10
    """,
    "singledispatch": """
        # file: physics.py
        GAIN = 1
        @functools.singledispatch
        def weight(x):
            return 1
        @weight.register
        def _(x: int):
            return GAIN * x
        # main
        import physics
        physics.GAIN = 10
        physics.weight.register(str, len)
        fn, items = physics.weight, [2, "three", None, 4]
    """,
    "subclasses": """
        # file: physics.py
        class Term:
            pass
        class Gravity(Term):
            value = 1
        def force(i):
            return sum(term.value for term in Term.__subclasses__())
        # main
        import physics
        class Drag(physics.Term):
            value = 10
        fn = physics.force
    """,
    "class that fn unpickles": """
        import pickle
        @dataclasses.dataclass
        class Shot:
            amplitude: int
        items = [pickle.dumps(Shot(i)) for i in range(COUNT)]
        fn = lambda data: isinstance(pickle.loads(data), Shot) * pickle.loads(data).amplitude
    """,
    "changed between jobs": CONFIG
    + "def program(run):\n"
    + "    fn = lambda name: float(getattr(config, name)[-1])\n"
    + "    return [config.gain.fill(k) or run(fn, operator.add, ['gain'] * COUNT) for k in (1, 2, 1)]",
    "f2py routine": "# needs: scipy\nfrom scipy.linalg.blas import ddot\nfn = lambda i: ddot([1.0, 2.0], [i, i])",
}

SOLVERS = """
# file: solvers.py
import enum
GAIN, AUTO = 1, object()
def square(x):
    return GAIN * x * x
{}
# main
import solvers
solvers.GAIN = 10
work = np.zeros(1)
options = dict(scratch=[work])
def fn(i):
    from solvers import AUTO, square
    work[0] = i
    return [{}]
"""

HELD_BY_A_CLASS = {
    "enum": (
        "class Kind(enum.Enum):\n    SQUARE, OTHER = (square, 2), AUTO",
        "solvers.Kind((square, 2)).value[0] is square, solvers.Kind(AUTO).value is AUTO",
    ),
    "dataclass": (
        "@dataclasses.dataclass\nclass Run:\n    solver: object = square",
        "solvers.Run().solver is square, dataclasses.fields(solvers.Run)[0].default is square",
    ),
    "pydantic": (
        "# needs: pydantic\nimport pydantic\n"
        "class Run(pydantic.BaseModel):\n    solver: object = square\n    step: object = AUTO",
        "solvers.Run().solver is square, solvers.Run().step is AUTO, solvers.Run().solver(i)",
    ),
}

REGISTRY = """
known = []
class Term:
    count = 0
    def __init_subclass__(cls{}):
        known.append(cls)
        Term.count += 1
        cls.weight = {}
"""

CLASSES = {
    f"{name}, base in {where}": f"{before}{REGISTRY.format(parameter, weight)}{after}\n"
    + f"class Drag(Term{argument}):\n    pass\n"
    + f"fn = lambda i: [({first}, known == Term.__subclasses__() == [Drag], Term.count, Drag.weight)]\n"
    + "program = lambda run: [run(fn, operator.add, range(COUNT)) for _ in range(2)]"
    for name, (parameter, weight, argument, first) in {
        "keyword": (", weight", "weight", ", weight=10", "Drag.weight"),
        "global": ("", "len(known)", "", "len(known)"),
    }.items()
    for where, (before, after) in {
        "the same file": ("", ""),
        "a module": ("# file: terms.py", "# main\nfrom terms import Term, known"),
    }.items()
} | {
    "enum of functions": """
        import enum
        def square(x):
            return x * x
        Kind = enum.Enum("Kind", {"SQUARE": (square, 2)})
        program = lambda run: [run(lambda i: Kind((square, 2)) is Kind.SQUARE, max, range(COUNT)) for _ in range(2)]
    """,
    "ctypes pointer": """
        # file: headers.py
        import ctypes
        class Header(ctypes.Structure):
            _fields_ = [("shot", ctypes.c_int)]
        Pointer = ctypes.POINTER(Header)
        # main
        import ctypes, headers
        Doubles = ctypes.POINTER(ctypes.c_double)
        fn = lambda i: np.full(2, 10.0).ctypes.data_as(Doubles)[1] + headers.Pointer(headers.Header(i)).contents.shot
    """,
}

REPLACED = """
# file: settings.py
import types
UNIT = 3
class Settings({}):
    gain = 1
    def scaled(self, i):
        return UNIT * self.gain * i
{}
# file: physics.py
import settings
shoot = lambda i: settings.scaled(i)
# main
import physics, settings
def inside(i):
    import settings
    return settings.scaled(i)
def program(run):
    totals = []
    for settings.gain in 10, 20:
        totals += [run(fn, operator.add, range(COUNT)) for fn in (inside, lambda i: settings.scaled(i), physics.shoot)]
    del settings.gain
    return totals, run(inside, operator.add, range(COUNT))
"""

REPLACEMENTS = {
    "an object": ("", "sys.modules[__name__] = Settings()"),
    "an object with its globals": ("", "sys.modules[__name__] = new = Settings()\nvars(new).update(globals())"),
    "a module": ("types.ModuleType", "sys.modules[__name__] = Settings(__name__)"),
    "a module with its globals": (
        "types.ModuleType",
        "sys.modules[__name__] = new = Settings(__name__)\nvars(new).update(globals())",
    ),
}

FORKS = """
# file: config.py
gain = 1
read = lambda name: globals()[name]
# main
import config, multiprocessing
config.gain = config.added = 10
def child(name, pipe):
    try:
        pipe.send({})
    except Exception as error:
        pipe.send(error)
def fn(name):
    ours, theirs = multiprocessing.Pipe()
    (process := multiprocessing.get_context("fork").Process(target=child, args=(name, theirs))).start()
    value, _ = ours.recv(), process.join()
    if isinstance(value, Exception):
        raise value
    return value
items = [{!r}] * 3
"""

WITHOUT_STATE = {
    "lock": "thing = threading.Lock()\ndef use(i):\n    with thing:\n        return i",
    "logger": "import logging\nthing = logging.getLogger('survey')\nuse = lambda i: thing.debug('shot') or i",
    "thread-local": "thing = threading.local()\nuse = lambda i: getattr(thing, 'gain', 2)",
    "semaphore": "thing = threading.BoundedSemaphore(2)\ndef use(i):\n    with thing:\n        return i",
    "event": "thing = threading.Event()\nuse = lambda i: thing.is_set() + i",
    "pool": "import concurrent.futures as futures\nthing = futures.ThreadPoolExecutor(2)\n"
    "use = lambda i: sum(thing.map(abs, range(i)))",
    "struct": "import struct\nthing = struct.Struct('>h')\nuse = lambda i: thing.pack(i)",
    "ufunc": "thing = np.frompyfunc(lambda x: x * COUNT, 1, 1)\nuse = lambda i: thing(i)",
    "vectorize": "thing = np.vectorize(abs, otypes=[int])\nthing([1])\nuse = lambda i: thing(-i)",
    "condition": "thing = threading.Condition()\ndef use(i):\n    with thing:\n        return i",
    "process lock": "import multiprocessing\nthing = multiprocessing.Lock()\n"
    "def use(i):\n    with thing:\n        return i",
    "lock among forks": """
import multiprocessing
forks = multiprocessing.get_context("fork")
thing = forks.Lock()
def use(i):
    (child := forks.Process(target=thing.acquire)).start()
    child.join()
    was_free = thing.acquire(False)
    thing.release()
    return was_free
""",
    "pause": "thing = threading.Event()\nuse = lambda i: thing.wait(0.001) + i",
    "JSON decoder": "import json\nthing = json.JSONDecoder(parse_int=float)\n"
    "use = lambda i: repr(thing.decode(f'[{i}, NaN]'))",
    "msgspec": "# needs: msgspec\nimport msgspec\n"
    "thing = msgspec.json.Decoder(dict[str, int], strict=False), msgspec.msgpack.Encoder(order='sorted')\n"
    """use = lambda i: thing[1].encode(thing[0].decode('{"z": "1", "x": 2}'))""",
    "rich's console": "# needs: rich\nimport rich.console, rich.theme\n"
    "thing = rich.console.Console(theme=rich.theme.Theme({'shot': 'red'}))\n"
    "use = lambda i: thing.print(i) or thing.log(i) or str(thing.get_style('shot'))",
    "JAX device": "# needs: jax\nimport jax\nthing = jax.devices('cpu')[0]\n"
    "use = lambda i: int(jax.device_put(i, thing))",
    "cffi": """
# needs: cffi
import cffi
ffi = cffi.FFI()
ffi.cdef("struct in_addr {unsigned s_addr;}; int inet_aton(char *, struct in_addr *); int abs(int);")
thing = ffi.dlopen("c")
size = thing.abs
def use(i):
    thing.inet_aton(b"1.0.0.1", address := ffi.new("struct in_addr *"))
    return address.s_addr + size(-i)
""",
    "null device": "thing = open(os.devnull, 'w')\nuse = lambda i: thing.write('shot')",
    "weak reference": "import weakref\nclass Grid:\n    cells = 5\ngrid = Grid()\nthing = weakref.ref(grid)\n"
    "use = lambda i: thing().cells",
    "callback": "import ctypes\nuse = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int)(lambda x: x * COUNT)",
    "context as a decorator": "import contextlib\n@contextlib.contextmanager\ndef timed():\n    yield\n"
    "@timed()\ndef use(i):\n    return i",
    "kinds of property and method": """
class lazy(property): ...
class shared(classmethod): ...
class Beam:
    area, width = lazy(lambda self: COUNT), shared(lambda cls: 2)
use = lambda i: Beam().area * Beam.width()
""",
    "lock in a class": "class Store:\n    lock = threading.Lock()\nuse = lambda i: Store.lock.locked() + i",
}

SURVEY = "# file: survey.py\n{}\n# main\nimport survey\n{}\nfn = survey.use"

SOLVER = """
import scipy.sparse.linalg
factorise = lambda speed: scipy.sparse.linalg.splu(scipy.sparse.csc_array(speed * np.eye(2)))
thing = factorise(1.0)
use = lambda i: float(thing.solve(np.ones(2))[0])
"""

WITH_STATE = {
    "connection": SURVEY.format(
        "import sqlite3\nthing = sqlite3.connect('')\nthing.execute('create table picks (shot)')\n"
        "use = lambda i: thing.execute('select count(*) from picks').fetchone()[0]",
        "survey.thing.execute('insert into picks values (1)')",
    ),
    "cffi's memory": SURVEY.format(
        "# needs: cffi\nimport cffi\nthing = cffi.FFI().new('int *')\nuse = lambda i: thing[0]", "survey.thing[0] = 5"
    ),
    "position": SURVEY.format("thing = open(__file__, 'rb')\nuse = lambda i: thing.read(6)", ""),
    "factors": SURVEY.format(f"# needs: scipy{SOLVER}", "survey.thing = survey.factorise(2.0)"),
    "factors made on first use": SURVEY.format(
        f"# needs: scipy{SOLVER}thing = None\ndef use(i, speed=1.0):\n    global thing\n"
        "    thing = thing or factorise(speed)\n    return float(thing.solve(np.ones(2))[0])",
        "survey.use(0, 2.0)",
    ),
}

NOT_REMADE = {
    "another file": SURVEY.format(
        "thing = open(__file__, 'rb')\nuse = lambda i: os.pread(thing.fileno(), 6, 0)",
        "pathlib.Path('monitor').write_text('monitor')\nsurvey.thing = open('monitor', 'rb')",
    ),
    "another type": SURVEY.format(
        "thing = None\nuse = lambda i: thing is None or thing.locked()", "survey.thing = threading.Lock()"
    ),
    "file among settings": SURVEY.format(
        "thing = {}\nuse = lambda i: thing.get('gain', 1)", "survey.thing.update(gain=10, log=open('run.log', 'w'))"
    ),
    "lock among settings": SURVEY.format(
        "thing = dict(gain=1, lock=threading.Lock())\nuse = lambda i: thing['gain']", "survey.thing['gain'] = 10"
    ),
}

PHYSICS = """
# file: physics.py
GAIN = 2
class Grid:
    @functools.cached_property
    def spacing(self):
        return 25
    @staticmethod
    def origin():
        return 300
def offset(i, shift=4000):
    return GAIN * Grid().spacing * i + Grid.origin() + shift
# main
import physics
source = pathlib.Path(physics.__file__)
edit = lambda old, new: source.write_text(source.read_text().replace(old, new))
fn = lambda i: physics.offset(i)
"""

EDITS = {
    "function": PHYSICS + "edit('+ shift', '- shift')",
    "constant": PHYSICS + "edit('GAIN = 2', 'GAIN = 30')",
    "default": PHYSICS + "edit('4000', '1')",
    "cached_property": PHYSICS + "edit('return 25', 'return 1')",
    "staticmethod": PHYSICS + "edit('return 300', 'return 1')",
    "renamed class": PHYSICS + "edit('Grid', 'Mesh')",
    "half saved": PHYSICS + "edit('+ shift', '+')",
    "deleted": PHYSICS + "source.unlink(missing_ok=True)",
    "reloaded between jobs": PHYSICS
    + "def program(run):\n"
    + "    before = run(fn, operator.add, range(COUNT))\n"
    + "    edit('return 25', 'return 1')\n"
    + "    edited = run(fn, operator.add, range(COUNT))\n"
    + "    importlib.reload(physics)\n"
    + "    return before, edited, run(fn, operator.add, range(COUNT))",
}

IMPORTS = {
    "parses argv": """
        # file: config.py
        import argparse
        parser = argparse.ArgumentParser()
        parser.add_argument("--gain", type=int, required=True)
        args = parser.parse_args()
        # main
        sys.argv[1:] = ["--gain", "10"]
        import config
        fn = lambda i: config.args.gain * i
    """,
    "draws a constant": """
        # file: config.py
        token = os.urandom(8)
        # main
        import config
        program = lambda run: run(lambda i: {config.token}, operator.or_, range(COUNT)) == {config.token}
    """,
    "another file of that name": """
        # file: first/late.py
        GAIN = 1
        # file: second/late.py
        GAIN = 10
        # main
        def fn(i):
            import late
            return late.GAIN
        def step(run, folder):
            sys.modules.pop("late", None)
            sys.path.insert(0, os.path.abspath(folder))
            return run(fn, operator.add, range(COUNT))
        program = lambda run: [step(run, "first"), step(run, "second")]
    """,
    "registers itself": """
        # file: registry.py
        solvers = []
        # file: acoustic.py
        import registry
        registry.solvers.append("acoustic")
        GAIN = 2
        # main
        import acoustic, registry
        fn = lambda i: acoustic.GAIN * len(registry.solvers)
    """,
} | {
    f"truncates with {name}": f"""
        # file: config.py
        {call}
        GAIN = 10
        # main
        import config
        pathlib.Path("misfits.txt").write_text("iteration 0")
        def program(run):
            return run(lambda i: config.GAIN, operator.add, range(COUNT)), pathlib.Path("misfits.txt").read_text()
    """
    for name, call in {
        "open": "OUT = open('misfits.txt', 'w')",
        "write_text": "pathlib.Path('misfits.txt').write_text('')",
        "FileHandler": "import logging; logging.FileHandler('misfits.txt', 'w').close()",
    }.items()
}

CACHES = {
    "cleared after its file changed": """
        @functools.cache
        def load():
            return int(pathlib.Path("model.txt").read_text())
        def step(run, k):
            pathlib.Path("model.txt").write_text(str(k))
            load.cache_clear()
            return run(lambda i: load(), operator.add, range(COUNT))
    """,
    "cleared after a global changed": """
        speeds = np.zeros(SIZE)
        @functools.lru_cache(maxsize=2)
        def slowest():
            return float(speeds.max())
        def step(run, k):
            speeds[-1] = k
            slowest.cache_clear()
            return run(lambda i: slowest(), operator.add, range(COUNT))
    """,
    "address of a global array": """
        import ctypes
        speeds = np.full(SIZE, 2.0)
        address = functools.cache(lambda: speeds.ctypes.data)
        def step(run, k):
            read = lambda i: np.ones(SIZE)[0] * ctypes.c_double.from_address(address()).value
            return run(read, max, range(COUNT), scratch=[address])
    """,
    "read-only view of a work array": """
        work = np.zeros(SIZE)
        view = functools.cache(lambda: np.broadcast_to(work, (2, SIZE)))
        def step(run, k):
            return run(lambda i: work.fill(i) or view()[1, 0], operator.add, range(COUNT), scratch=[work])
    """,
    "fills a global once": """
        statics = {}
        load = functools.cache(lambda: statics.update(gain=2))
        def step(run, k):
            return run(lambda i: load() or statics.get("gain", 0), operator.add, range(COUNT), scratch=[statics])
    """,
    "assigns a global once": """
        gain = 0
        @functools.cache
        def load():
            global gain
            gain = 2
        def step(run, k):
            return run(lambda i: load() or gain, operator.add, range(COUNT), scratch=True)
    """,
    "dict that is emptied": """
        memo = {}
        def step(run, k):
            memo.clear()
            return run(lambda i: memo.setdefault("model", k), operator.add, range(COUNT), scratch=[memo])
    """,
    "cached_property": """
        class Grid:
            @functools.cached_property
            def spacing(self):
                return self.k
        def step(run, k):
            grid = Grid()
            grid.k = k
            return run(lambda i: grid.spacing, operator.add, range(COUNT))
    """,
    "cachetools": """
        # needs: cachetools
        import cachetools.func
        @cachetools.func.lru_cache(maxsize=4)
        def load():
            return int(pathlib.Path("model.txt").read_text())
        def step(run, k):
            pathlib.Path("model.txt").write_text(str(k))
            load.cache_clear()
            return run(lambda i: load(), operator.add, range(COUNT))
    """,
}


@table(GLOBALS)
def test_globals_have_the_callers_values(check, program):
    check.same(program)


@table({name: SOLVERS.format(*row) for name, row in HELD_BY_A_CLASS.items()})
def test_what_a_library_keeps_in_a_class_is_the_modules_own(check, program):
    check.same(program)


@table(CLASSES)
def test_classes_that_are_made_in_their_own_way(check, program):
    check.same(program)


@table({name: REPLACED.format(*row) for name, row in REPLACEMENTS.items()})
def test_a_module_that_replaces_itself(check, program):
    check.same(program)


@table({name: REPLACED.format(*row) for name, row in list(REPLACEMENTS.items())[:3]})
def test_a_replaced_module_that_no_code_names_never_has_the_imports_values(check, program):
    ending = "settings.gain = 10\nfn = lambda name: physics.shoot(1) + importlib.import_module(name).gain\n"
    text = f"{program.text}{ending}program = lambda run: run(fn, operator.add, ['settings'] * COUNT)"
    check.same(Program(text), unless=treefold.NotSerializable)


@table({"globals": FORKS.format("config.read(name)", "gain"), "absent": FORKS.format("hasattr(config, name)", "dt")})
def test_a_forked_child_has_the_callers_globals(check, program):
    check.same(program)


@table(
    {
        "getattr": (FORKS.format("getattr(config, name, 0)", "added"), "`config.added`"),
        "vars": (FORKS.format("vars(config).get(name)", "gain"), "child used `config."),
        "import": (
            FORKS.format("__import__(name).COUNT", "late") + "import late\n# file: late.py",
            "child used `late",
        ),
    },
    "program, name",
)
def test_a_forked_child_is_told_what_it_lacks(check, program, name):
    check.refused(program, treefold.NotSerializable, name)


@table(BY_NAME)
def test_a_global_that_no_code_mentions_has_the_callers_value_or_is_too_large(check, program):
    check.same(program, unless=treefold.NotSerializable if program.size == SIZES["large"] else ())


@table({name: SURVEY.format(text, "") for name, text in WITHOUT_STATE.items()})
def test_what_cannot_be_pickled_and_has_no_state_is_made_again(check, program):
    check.same(program)


@table(WITH_STATE)
def test_what_cannot_be_pickled_never_comes_from_the_workers_import(check, program):
    check.refused(program, treefold.NotSerializable, "`survey.thing`")


@table(
    {
        "socket": "# file: link.py\nimport socket\nend = socket.socket()\nend.close()\n# main\nimport link, socket\n"
        "fn = lambda i: socket.SocketType.fileno(link.end)"
    }
)
def test_compiled_code_that_rejects_its_stand_in_names_the_cause(check, program):
    check.refused(program, TypeError, "cannot be pickled. Make that object inside fn")


VALIDATED = """
# needs: pydantic
# file: physics.py
import pydantic
GAIN, unused = 1, (each for each in ())
class Shot(pydantic.BaseModel):
    depth: float
@pydantic.validate_call({})
def shoot(number: pydantic.PositiveInt, shot: "Shot" = Shot(depth=2)) -> float:
    return number * GAIN * int(shot.depth)
# main
import physics, pydantic
physics.GAIN = 10
@pydantic.validate_call({})
def fn(i: int):
    try:
        return [repr(physics.shoot(str(i))), physics.shoot(1, dict(depth="3"))]
    except pydantic.ValidationError:
        return ["not positive"]
"""
VALIDATIONS = {"plain": "", "of the result": "validate_return=True", "deferred": "config={'defer_build': True}"}


@table({name: VALIDATED.format(how, how) for name, how in VALIDATIONS.items()})
def test_a_function_whose_calls_pydantic_validates(check, program):
    check.same(program)


@table(NOT_REMADE)
def test_what_the_import_cannot_give_is_never_quietly_replaced(check, program):
    check.same(program, unless=treefold.NotSerializable)


@table(EDITS)
def test_an_edit_has_no_effect_until_the_module_is_reloaded(check, program):
    check.same(program)


def test_a_file_that_a_cache_holds_is_flushed_when_the_job_ends(check):
    text = """
        log = functools.cache(lambda: open(f"{os.getpid()}.log", "a"))
        def program(run):
            run(lambda i: print(i, file=log()) or i, operator.add, range(COUNT))
            log().close()
            return {line for path in pathlib.Path().glob("*.log") for line in path.read_text().split()}
    """
    check.same(Program(text))


@table(IMPORTS)
def test_imports_with_side_effects(check, program):
    check.same(program)


@table({name: text + "    program = lambda run: [step(run, k) for k in (1, 2, 3)]" for name, text in CACHES.items()})
def test_warm_workers_keep_no_stale_cache(check, program):
    check.same(program)
