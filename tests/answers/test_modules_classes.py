"""Nothing that a worker's import has made stands in for the caller's, unless it is the same."""

import textwrap

from program_tables import table

import treefold


def program(module, script):
    return f"# file: physics.py\nimport abc, enum, typing\n{textwrap.dedent(module)}\n# main\nimport physics\n" + (
        textwrap.dedent(script)
    )


ROCK = """
SPACING = 10
class Rock(enum.Enum):
    SALT = {"density": 2200}
    def __init__(self, value):
        self._speed = 4500
    @functools.cached_property
    def cell(self):
        return SPACING**3
Rock.colours = {Rock.SALT: "white"}
"""

MEMBERS = {
    "static ufunc": program(
        "class Misfit:\n    norm = staticmethod(np.square)",
        "physics.Misfit.norm = staticmethod(np.abs)\nfn = lambda i: physics.Misfit.norm(i)",
    ),
    "table with a special name": program(
        "class Misfit:\n    __weights__ = {'p': 1}",
        "physics.Misfit.__weights__['p'] = 10\nfn = lambda i: physics.Misfit.__weights__['p']",
    ),
    "keyword default": program(
        """
        class Settings:
            def __init__(self):
                self.gain = 1
        SETTINGS = Settings()
        @dataclasses.dataclass(kw_only=True)
        class Shot:
            settings: Settings = SETTINGS
        """,
        "physics.SETTINGS.gain = 10\nfn = lambda i: physics.Shot().settings.gain",
    ),
    "enum": program(
        ROCK,
        """
        salt = physics.Rock.SALT
        salt._speed, salt.value["density"], physics.Rock.colours[salt] = 4700, 2100, "pink"
        fn = lambda i: [salt._speed, salt.value, salt.colours[salt], physics.Rock({"density": 2100}) is salt]
        """,
    ),
    "what an earlier job left on an enum's member": program(
        ROCK,
        """
        def program(run):
            run(lambda i: physics.Rock.SALT.cell, max, range(COUNT))
            vars(physics.Rock.SALT).pop("cell", None)
            physics.SPACING = 5
            return run(lambda i: physics.Rock.SALT.cell, max, range(COUNT))
        """,
    ),
    "object that is pickled by its name": program(
        "class Settings:\n    gain = 1\n    def __reduce__(self):\n        return 'SETTINGS'\nSETTINGS = Settings()",
        "physics.SETTINGS.gain = 10\nfn = lambda i: physics.SETTINGS.gain",
    ),
    "details of a dataclass's fields": program(
        """
        @dataclasses.dataclass
        class Run:
            owner: int = os.getpid()
            line: list = dataclasses.field(default_factory=list, metadata={"of": np.full(2, os.getpid()), "by": abs})
        """,
        "fn = lambda i: [(repr(each.default)[:9], dict(each.metadata)) for each in dataclasses.fields(physics.Run)]",
    ),
    "limits that are the same": program(
        """
        # needs: pydantic attrs
        import attrs, pydantic
        class Run(pydantic.BaseModel):
            name: str = pydantic.Field(pattern="^a", description=str(os.getpid()))
            line: "typing.Annotated[Line | None, pydantic.AfterValidator(lambda x: x)]" = None
            gain: "Gain" = 1
        class Line(pydantic.BaseModel):
            axis: typing.Literal["x", "z"] = "x"
        Gain = pydantic.conint(gt=0)
        @attrs.define
        class Shot:
            axis: str = attrs.field(validator=attrs.validators.in_({"x", "y", "z"}))
        """,
        "fn = lambda i: [physics.Run(name='a').gain, physics.Shot('x').axis]\nfn(0)",
    ),
    "options that have grown since the import": program(
        """
        # needs: attrs
        import attrs
        AXES = ["x"]
        @attrs.define
        class Shot:
            axis: str = attrs.field(validator=attrs.validators.in_(AXES))
        """,
        "physics.AXES.append('z')\nfn = lambda i: [physics.Shot('x').axis]",
    ),
    "default of a pydantic model": program(
        """
        # needs: pydantic
        import pydantic
        class Run(pydantic.BaseModel):
            owner: int = os.getpid()
        @pydantic.dataclasses.dataclass
        class Line:
            run: Run
        class Survey(pydantic.BaseModel):
            line: Line
        """,
        "fn = lambda i: [physics.Run().owner, physics.Survey(line={'run': {}}).line.run.owner]",
    ),
    "default of a pydantic model that only another names": program(
        """
        # needs: pydantic
        import pydantic
        class Run(pydantic.BaseModel):
            owner: int = os.getpid()
        class Survey(pydantic.BaseModel):
            runs: list[Run]
        """,
        "fn = lambda i: physics.Survey(runs=[{}]).runs[0].owner",
    ),
    "defaults of a pydantic model that are no atoms": program(
        """
        # needs: pydantic
        import pydantic
        class Run(pydantic.BaseModel):
            owners: tuple = (0, os.getpid())
            limits: dict = {"pid": [os.getpid()]}
            folder: pathlib.Path = pathlib.Path(str(os.getpid()))
        class Survey(pydantic.BaseModel):
            run: Run | None = None
        """,
        "fn = lambda i: [repr(physics.Survey()), repr(physics.Survey(run={}))]",
    ),
    "virtual subclass": program(
        "class Point(abc.ABC):\n    pass", "physics.Point.register(tuple)\nfn = lambda i: isinstance((), physics.Point)"
    ),
    "accessor": program(
        """
        # needs: pandas
        import pandas as pd
        import warnings
        with warnings.catch_warnings(action="ignore"):
            @pd.api.extensions.register_series_accessor("well")
            class Well:
                datum = 0
                def __init__(self, series):
                    self.depth = int(series.sum()) - self.datum
        depth = lambda i: pd.Series([i]).well.depth
        """,
        "physics.Well.datum = 250\nfn = physics.depth",
    ),
    "base with no name": program(
        """
        def stencil():
            class Stencil:
                order = 2
                def weight(self):
                    return self.order
            return Stencil
        class Solver(stencil()):
            pass
        """,
        "physics.Solver.__base__.order = 8\nfn = lambda i: physics.Solver().weight()",
    ),
    "reloaded base": program(
        "import base\nclass Acoustic(base.Solver):\n    pass\n# file: base.py\nclass Solver:\n    gain = 1",
        """
        import base
        pathlib.Path(base.__file__).write_text("class Solver:\\n    gain = 100")
        importlib.reload(base)
        fn = lambda i: physics.Acoustic().gain + base.Solver.gain
        """,
    ),
    "reloaded twice, with another job between": program(
        "class Speed(enum.Enum):\n    WATER = 1500",
        """
        def program(run):
            speeds = [run(lambda i: physics.Speed.WATER.value, max, range(COUNT))]
            importlib.reload(physics)
            run(abs, max, range(COUNT))
            source = pathlib.Path(physics.__file__)
            source.write_text(source.read_text().replace("1500", "1480.5"))
            importlib.reload(physics)
            return speeds, run(lambda i: physics.Speed.WATER.value, max, range(COUNT))
        """,
    ),
    "order of subclasses": program(
        """
        class Filter:
            pass
        names = lambda i: [each.__name__ for each in Filter.__subclasses__()]
        # file: gain.py
        import physics
        class Gain(physics.Filter): ...
        # file: shift.py
        import physics
        class Shift(physics.Filter): ...
        """,
        """
        import gain, shift
        def program(run):
            run(lambda i: len(shift.Shift.__name__), max, range(COUNT))
            return run(physics.names, max, range(COUNT))
        """,
    ),
}

CONFIG = "import config\n{}\n# file: config.py\nORDER, AXES = 2, ['x', 'z']"
MODEL = "# needs: pydantic\nimport pydantic\nclass Solver(pydantic.BaseModel):\n"
SHAPES = {
    "bases": ("class Two: ...\nclass Four: ...\nclass Solver(Four if config.ORDER == 4 else Two): ...", "bases"),
    "enum": ("class Solver(enum.IntEnum):\n    ORDER = config.ORDER", "members"),
    "namedtuple": ("Solver = collections.namedtuple('Solver', config.AXES)", "fields"),
    "dataclass": ("Solver = dataclasses.make_dataclass('Solver', config.AXES)\nSolver.__module__ = __name__", "fields"),
    "pydantic": (
        "# needs: pydantic\nimport pydantic\n"
        "Solver = pydantic.create_model('Solver', __module__=__name__, **dict.fromkeys(config.AXES, (int, 0)))",
        "fields",
    ),
    "limit": (f"{MODEL}    order: int = pydantic.Field(le=config.ORDER)", "limits"),
    "nested limit": (f"{MODEL}    orders: list[pydantic.conint(le=config.ORDER)] | None", "limits"),
    "pattern": (f"{MODEL}    axis: str = pydantic.Field(pattern='x|%d' % config.ORDER)", "limits"),
    "choice": (f"{MODEL}    axis: typing.Literal[config.AXES[0]]", "limits"),
    "limit of attrs": (
        "# needs: attrs\nimport attrs\n@attrs.define\n"
        "class Solver:\n    order: int = attrs.field(validator=attrs.validators.le(config.ORDER))",
        "limits",
    ),
}

SOLVER = """
import config
class Solver:
    damping = 1
    def __init__(self):
        self.factorise()
    def factorise(self):
        self.factors = {}
    {}
# file: config.py
FREQUENCY = 1
class Grid:
    def __init__(self, cells):
        self.cells = cells
    def __reduce__(self):
        return Grid, (self.cells,)
    def size(self):
        return self.cells * FREQUENCY
GRID = Grid(1)
"""
SETSTATE = "def __setstate__(self, state):\n        self.factorise()"
CHANGES = "import config\nconfig.FREQUENCY, config.GRID, physics.Solver.damping = 3, config.Grid(5), 7\n"
HOOKS = {
    f"{hook} reads {read}, {holder}": program(SOLVER.format(value, method), CHANGES + use)
    for hook, method in {"setstate": SETSTATE, "reduce": "def __reduce__(self):\n        return Solver, ()"}.items()
    for read, value in {"data": "config.FREQUENCY * self.damping", "an object": "config.GRID.size()"}.items()
    for holder, use in {
        "captured": "fn = lambda i, solver=physics.Solver(): solver.factors",
        "global": "physics.solver = physics.Solver()\nfn = lambda i: physics.solver.factors",
    }.items()
} | {
    "hash": program(
        "SCALE = 1\nclass Key:\n    def __hash__(self):\n        return SCALE",
        "physics.SCALE, key = 12345, physics.Key()\ntable = {key: 10}\nfn = lambda i: table.get(key, 1)",
    )
}


def refused_in_a_script(check, program, words):
    """A worker repeats what a module has done, and so comes to the caller's state."""
    check.refused(program, treefold.NotSerializable, words) if check.home == "script" else check.same(program)


@table(MEMBERS)
def test_a_modules_class_is_as_the_caller_has_it(check, program):
    check.same(program)


@table(
    {
        name: (
            "import config\nconfig.ORDER, config.AXES = 4, ['z', 'x']\n"
            + program(CONFIG.format(text), "fn = lambda i: physics.Solver.__name__"),
            word,
        )
        for name, (text, word) in SHAPES.items()
    },
    "program, word",
)
def test_a_class_that_the_import_makes_otherwise_is_refused(check, program, word):
    refused_in_a_script(check, program, f"`physics.Solver` has other .*{word}")


@table(
    {
        "time": program(
            f"import time\n{MODEL}    begun: float = pydantic.Field(0, le=time.time())",
            "fn = lambda i: physics.Solver().begun",
        )
    }
)
def test_a_limit_from_the_clock_is_refused(check, program):
    check.refused(program, treefold.NotSerializable, "has other limits for `begun`")


@table(HOOKS)
def test_code_that_runs_as_a_job_loads_reads_the_callers_globals(check, program):
    check.same(program)


@table({"setstate": program(SOLVER.format("getattr(config, 'frequency'.upper())", SETSTATE), CHANGES)})
def test_it_is_refused_if_it_has_read_the_imports_by_a_computed_name(check, program):
    text = program.text + "fn = lambda i, solver=physics.Solver(): solver.factors"
    refused_in_a_script(check, program._replace(text=text), "`config.FREQUENCY` was read")


HOLDER = """
class Grid:
    def __init__(self, spacing):
        self.spacing, self.ratio, self.name = spacing, 1, "grid"
    def __setstate__(self, state):
        vars(self).update(state, ratio=state["spacing"] // BASE.spacing)
BASE = Grid(1)
"""


@table({"setstate": program(HOLDER, "physics.BASE.spacing = 4\nfn = lambda i: physics.BASE.ratio")})
def test_so_it_is_if_it_has_read_the_global_that_holds_its_object(check, program):
    refused_in_a_script(check, program, "reads `physics.BASE`, which holds its object")
    check._replace(folder=check.folder / "same").same(
        program._replace(text=program.text.replace("spacing = 4", "spacing = 1"))
    )


PYBIND11 = """
# needs: contourpy
import contourpy
LINES = contourpy.LineType.Separate
def draw(i):
    return i + int(LINES)
"""


@table({"pybind11": program(PYBIND11, "fn = physics.draw")})
def test_a_global_whose_setstate_is_compiled(check, program):
    check.same(program)


PICKS_ARRAYS = "fn = lambda i: sum(each.sum() for each in vars(physics).values() if type(each) is np.ndarray)"


@table({"large array": program("vp = np.ones(200_000)", PICKS_ARRAYS)})
def test_a_global_that_is_picked_by_its_exact_type_travels(check, program):
    check.same(program)


@table(
    {
        "large array": program(
            "vp = np.ones(200_000)",
            "fn = lambda i: sum(each.sum() for each in vars(physics).values() if isinstance(each, np.ndarray))",
        ),
        "handle": program(
            "import io\nfile = open(__file__)\ndef fn(i):\n"
            "    return [each.name for each in globals().values() if isinstance(each, io.IOBase)]",
            "fn = physics.fn",
        ),
    }
)
def test_a_global_that_has_not_travelled_is_not_passed_over_by_its_type(check, program):
    check.refused(program, treefold.NotSerializable)
