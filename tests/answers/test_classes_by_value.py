"""A class and its objects are in a worker what they are in the caller, wherever the class was defined."""

from program_tables import table

import treefold

CLASSES = {
    "a member that a base has too": """
        class Solver:
            order = 2
            def step(self): return "euler"
        class Acoustic(Solver): pass
        class Accurate:
            order = 8
            def step(self): return "rk4"
        class Production(Acoustic, Accurate):
            order, step = 8, Accurate.step
        fn = lambda i: [(Production.order, Production().step(), "order" in vars(Production))]
    """,
    "the order of members": """
        class Layers:
            water, sediment, basement = 1500, 2200, 5000
            class Top: pass
        fn = lambda i: [[name for name in vars(Layers) if name[0] != "_"], Layers.Top.__qualname__]
    """,
    "an enum whose members are other numbers than their values": """
        import enum
        class Rock(float, enum.Enum):
            def __new__(cls, code, velocity):
                member = float.__new__(cls, velocity)
                member._value_ = code
                return member
            SHALE = 1, 2400.0
            SALT = 2, 4500.0
        fn = lambda i: 0.5 * Rock(1 + i % 2)
    """,
    "aliases and named flags": """
        import enum
        class Part(enum.Flag):
            NONE, Z, N, E = 0, 1, 2, 4
            FLAT = N | E
        class Unit(enum.StrEnum):
            METRE = METER = "m"
        class Pair(tuple, enum.Enum):
            A = 1, 2
        class Bits(enum.IntFlag):
            LOW = 1
        fn = lambda i: [str(Part(i % 8)), Part.N in Part.FLAT, str(~Part.Z), Unit.METER + "!", Pair.A[1], int(Bits(9))]
    """,
    "an enum whose base takes arguments": """
        import enum
        class Weighed(enum.Enum):
            def __init__(self, code, weight): self.weight = weight
        class Phase(Weighed):
            P, S = (1, 0.5), (2, 2.0)
        fn = lambda i: [Phase((2, 2.0)).weight, Phase.P.name]
    """,
    "an enum with several values for a member": """
        import enum
        class Phase(enum.Enum):
            def __new__(cls, first, *others):
                member = object.__new__(cls)
                member._value_ = first
                cls._value2member_map_.update(dict.fromkeys(others, member))
                return member
            P, S = ("P", "Pn"), ("S", "Sn")
        fn = lambda i: [Phase("Sn").name]
    """,
    "enums with other types mixed in": """
        import datetime, decimal, enum
        @dataclasses.dataclass
        class Size:
            legs: int
        class Rig(Size, enum.Enum):
            JACK_UP = 3
        class Day(datetime.date, enum.Enum):
            FIRST = 2020, 1, 2
        class Gain(np.float64, enum.Enum):
            LOW = 0.5
        class Step(decimal.Decimal, enum.Enum):
            FINE = "0.25"
        class Part:
            __slots__ = ("of",)
            def __init__(self, of): self.of = of
        class Share(Part, enum.Enum):
            HALF = 2
        rig = Rig.JACK_UP
        fn = lambda i: [rig.legs, repr(rig.value), Day.FIRST.day, 2 * Gain.LOW, 2 * Step.FINE, Share.HALF.of]
    """,
    "a metaclass with a registry": """
        FILTERS = []
        class Registered(type):
            def __new__(meta, name, bases, members):
                FILTERS.append(kind := super().__new__(meta, name, bases, members))
                return kind
        class Gain(metaclass=Registered):
            factor = 3
        fn = lambda i: FILTERS[0].factor * i * len(FILTERS)
    """,
    "a NewType in a module's class": """
        # file: units.py
        import typing
        Km = typing.NewType("Km", float)
        @dataclasses.dataclass
        class Line:
            length: Km
        # main
        import units
        fn = lambda i: [dataclasses.fields(units.Line)[0].type is units.Km]
    """,
    "a pydantic default that was changed and not rebuilt": """
        # needs: pydantic
        # file: settings.py
        import pydantic
        class Config(pydantic.BaseModel):
            gain: float = 2.0
        # main
        import settings
        settings.Config.model_fields["gain"].default = 5.0
        fn = lambda i: settings.Config().gain
    """,
    "weak containers": """
        import weakref
        @dataclasses.dataclass(frozen=True)
        class Station:
            name: int
        stations = [Station(i) for i in range(COUNT)]
        by_name = weakref.WeakValueDictionary(enumerate(stations))
        gains, live = weakref.WeakKeyDictionary(dict.fromkeys(stations, 10)), weakref.WeakSet(stations)
        fn = lambda i: [i in by_name, gains.get(Station(i)), Station(i) in live]
    """,
    "a frame that fills its caches when it is read": """
        # needs: pandas
        import pandas as pd
        picks = pd.DataFrame({"time": np.arange(240.0)}, index=np.arange(240) % 24)
        fn = lambda i: float(picks.loc[i, "time"].sum())
    """,
    "keys that are attributes": """
        class Header(dict):
            def __init__(self, **fields):
                super().__init__(**fields)
                self.__dict__ = self
        items = [Header(time=i) for i in range(COUNT)]
        def fn(header):
            header.time += 10
            return header["time"]
    """,
    "a value that delegates": """
        class Trace:
            def __init__(self, samples): self.samples = samples
            def __getattr__(self, name): return getattr(self.samples, name)
        def program(run):
            return [each.sum() for each in run(lambda i: [Trace(np.ones(3) * i)], operator.add, range(COUNT))]
    """,
    "an array from Cython": """
        # needs: scipy
        from scipy.spatial.transform import Rotation
        turn = Rotation.from_euler("z", 90, degrees=True)
        items = [turn.as_matrix() for _ in range(COUNT)]
        fn = lambda matrix: matrix + turn.as_matrix()
    """,
}

FINALIZED = """
import gc
class Workspace:
    def __init__(self, name):
        self.path = pathlib.Path(name).absolute()
        self.path.touch()
    def __del__(self):
        self.path.unlink(missing_ok=True)
def program(run):
    {}
    run(lambda i: gc.collect() and 0, operator.add, range(COUNT))  # by now the first job has been unloaded
    return sorted(path.name for path in pathlib.Path().glob("*.work")), len(kept)
"""
FINALIZERS = {
    "captured": 'kept = [Workspace("a.work")]; run(lambda i: kept[0].path.exists(), max, range(COUNT))',
    "items": 'kept = [Workspace(f"{i}.work") for i in range(COUNT)]; run(lambda item: 1, max, kept)',
    "returned": 'kept = run(lambda i: [Workspace(f"{i}.work")], operator.add, range(COUNT))',
    "made and dropped by fn": 'kept = run(lambda i: [Workspace(f"{i}.work").path.name], operator.add, range(COUNT))',
}


@table(CLASSES)
def test_a_class_is_the_callers(check, program):
    check.same(program)


@table({name: FINALIZED.format(line) for name, line in FINALIZERS.items()})
def test_no_copy_gives_up_what_its_original_owns(check, program):
    check.same(program)


@table({"struct": "import msgspec\nclass Shot(msgspec.Struct):\n    x: int\nfn = lambda i: Shot(i).x"})
def test_a_struct_class_must_be_a_modules(check, program):
    if check.home == "script":
        check.refused(program, treefold.NotSerializable, "`Shot.* top level of a module")
    else:
        check.same(program)
