"""An item is what it was when it was drawn, and drawing may change nothing else that the job reads."""

import operator

from program_tables import table

import treefold
from treefold._python.mentions import overwritten_in

STATIONS = """
class Station:
    def __init__(self):
        self.picks = []
stations = [Station(), Station()]
gains = dict.fromkeys([*stations, np.nan], 2)
"""

RESTORED = {
    "object beside a refilled buffer": STATIONS
    + """
def read():
    buffer = np.empty(SIZE)
    for i in range(COUNT):
        buffer[:] = i
        yield stations[i % 2], np.nan, buffer
fn, items = lambda item: [gains[item[0]] * gains[item[1]] * item[2][0]], read()
""",
    "object in a refilled dict": STATIONS
    + """
def read():
    header = {}
    for i in range(COUNT):
        header.update(station=stations[i % 2], line=i // 4)
        yield header
fn, items = lambda header: [gains[header["station"]] * header.pop("line")], read()
""",
    "closures of the loop's variable": """
        def wavelets():
            for frequency in range(COUNT):
                yield lambda t: frequency * t
        fn, items = lambda wavelet: [wavelet(1)], wavelets()
    """,
    "closures inside items": """
        def program(run):
            items = ({"work": (lambda: x * x,)} for x in range(COUNT))
            return run(lambda item: [item["work"][0]()], operator.add, items)
    """,
    "generator that is seeded for each item": """
        def read():
            rng = random.Random()
            for i in range(COUNT):
                rng.seed(i)
                yield rng
        fn, items = lambda rng: [rng.random()], read()
    """,
    "global that only the reading of an item changes": """
        READ = []
        class Shot:
            count = 0
            def __init__(self):
                Shot.count += 1
            @classmethod
            def read(cls, number):
                READ.append(number)
                return cls()
            def fold(self):
                return 1
        fn, items = lambda shot: shot.fold(), map(Shot.read, range(COUNT))
    """,
    "the same, under a callable that is no function": """
        READ = []
        class Shot:
            fold = 1
            @classmethod
            def read(cls, number):
                READ.append(number)
                return cls()
        fn, items = operator.attrgetter("fold"), map(Shot.read, range(COUNT))
    """,
    "counter of a class that fn names too": """
        class Shot:
            made = 0
            def __init__(self):
                Shot.made += 1
                self.is_first = Shot.made == 1
        fn, items = lambda shot: int(isinstance(shot, Shot)), (Shot() for _ in range(COUNT))
    """,
    **{
        f"counter that an unused method of a {base} names": f"""
            import json
            class Shot({base}):
                made = 0
                def __init__(self, x):
                    self.x, Shot.made = x, Shot.made + 1
                def how_many(self):
                    return self.made
            fn, items = lambda shot: shot.x, (Shot(x) for x in range(COUNT))
        """
        for base in ("object", "json.JSONEncoder")
    },
    "counter of a method that only a reader calls": """
        class Shot:
            made = 0
            @classmethod
            def parse(cls, x):
                (shot := cls()).x, cls.made = x, cls.made + 1
                return shot
        class Reader:
            def read(self, x):
                return Shot.parse(x)
            def __iter__(self):
                return (self.read(x) for x in range(COUNT))
        fn, items = lambda shot: shot.x, Reader()
    """,
    "place of a reader whose method is fn": """
        class Survey:
            def __init__(self):
                self.place = 0
            def __iter__(self):
                for self.place in range(COUNT):
                    yield self.place
            def backwards(self):
                for self.place in reversed(range(COUNT)):
                    yield self.place
            def migrate(self, shot):
                return [shot]
        def doubled(survey):
            for shot in survey:
                yield 2 * shot
        survey = Survey()
        fn, items = survey.migrate, doubled(survey)
    """,
    "counter that a constructor only sets": """
        class Survey:
            def __init__(self):
                self.count, self.gain = 0, 2
            def shots(self):
                for shot in range(COUNT):
                    self.count += 1
                    yield f"{shot}.sgy"
        survey = Survey()
        fn = lambda name: [name.replace(".sgy", "") * survey.gain, type(survey) is Survey]
        items = survey.shots()
    """,
    "work list of an iterable that comes second": """
        class Line:
            gain = 2
            def __init__(self):
                self.left = [*range(COUNT)]
            def __iter__(self):
                while self.left:
                    yield self.left.pop()
        line = Line()
        fn, items = lambda shot: [shot * line.gain], itertools.chain((i for i in range(3)), line)
    """,
    "changed object on two paths": STATIONS
    + """
def read():
    for stations[0].gain in range(COUNT):
        yield stations[0], {"active": [stations[0]]}
fn, items = lambda item: [(item[0].gain, item[0] is item[1]["active"][0])], read()
""",
    "cached property that the iterator sets": """
        class Survey:
            frequency = functools.cached_property(lambda self: 0)
        survey = Survey()
        fn, items = lambda each: [each.frequency], (survey for survey.frequency in range(COUNT))
    """,
    "decimal arithmetic, and a folder that is left before each item": """
        import contextlib, decimal
        def read():
            for i in range(COUNT):
                with contextlib.chdir("/"):
                    third = decimal.Decimal(i) / 3
                yield third
        fn, items = lambda third: [third], read()
    """,
    "maps of a file that is replaced": """
        def read():
            for i in range(3):
                np.save("new.npy", np.full(2_200_000, float(i)))
                os.replace("new.npy", "gather.npy")
                yield np.load("gather.npy", mmap_mode="r")
        fn, items = lambda gather: [float(gather[-1])], read()
    """,
}

REFUSED = {
    **{
        f"{name} that a helper changes for one late item": f"""
            import types
            settings = {make}
            def override(target, gain):
                {change}
            def read():
                for i in range(2000):
                    override(settings, 5 if i == 1500 else 1)
                    yield i
            fn, items = lambda i: {read}, read()
        """
        for name, (make, change, read) in {
            "dict": ("dict(gain=1)", "target.update(gain=gain)", "settings['gain']"),
            "array": ("np.ones(3)", "np.copyto(target, gain)", "settings[0]"),
            "object": ("types.SimpleNamespace(gain=1)", "setattr(target, 'gain', gain)", "settings.gain"),
        }.items()
    },
    **{
        f"large array that {change} overwrites for one late item": f"""
            gains = np.ones(2000)
            def read():
                for i in range(2000):
                    gain = 5 if i == 1500 else 1
                    {change}
                    yield i
            fn, items = lambda i: gains[0], read()
        """
        for change in (
            "np.copyto(gains, gain)",
            "gains.fill(gain)",
            "np.multiply(gain, 1, out=gains)",
            "(lambda target: np.copyto(target, gain))(gains)",
        )
    },
    "lazy chunks": """
        def chunks(rest):
            for first in rest:
                yield first, rest
        fn, items = lambda chunk: chunk[0] + next(chunk[1]), chunks(iter(range(2 * COUNT)))
    """,
    "random generator that both draw from": """
        rng = np.random.default_rng(0)
        fn, items = lambda item: [item[0].random() + item[1]], ((rng, rng.random()) for _ in range(COUNT))
    """,
    "global that an item's method reads": """
        SETTINGS = {}
        class Shot:
            def migrate(self):
                return self.frequency()
            def frequency(self):
                return [SETTINGS["frequency"]]
        fn, items = lambda shot: shot.migrate(), (Shot() for SETTINGS["frequency"] in range(COUNT))
    """,
    "global that a method reads, which is called by its name": """
        SETTINGS = {}
        class Shot:
            def migrate(self):
                return [SETTINGS["frequency"]]
        fn, items = operator.methodcaller("migrate"), (Shot() for SETTINGS["frequency"] in range(COUNT))
    """,
    "global that a yielded method reads": """
        class Net:
            def predict(self):
                return [scale]
        def sweep():
            global scale
            for scale in range(COUNT):
                yield Net().predict
        fn, items = lambda method: method(), sweep()
    """,
    "global that a method reads, which only a library calls": """
        import json
        SETTINGS = {}
        class Encoder(json.JSONEncoder):
            def default(self, _):
                return SETTINGS["scale"]
        fn, items = lambda each: [each.encode(...)], (Encoder() for SETTINGS["scale"] in range(COUNT))
    """,
    "global that an item names": """
        def sweep():
            global GAIN
            for GAIN in range(COUNT):
                yield "gain".upper()
        fn, items = lambda name: [globals()[name]], sweep()
    """,
    "global that a yielded function reads": """
        def wavelets():
            global frequency
            for frequency in range(COUNT):
                yield lambda: frequency
        fn, items = lambda wavelet: [wavelet()], wavelets()
    """,
    "attribute of a yielded class": """
        class Shot:
            pass
        def sweep():
            for Shot.gain in range(COUNT):
                yield Shot
        fn, items = lambda shot: [shot.gain], sweep()
    """,
    "working folder": """
        def surveys(home=os.getcwd()):
            for i in range(COUNT):
                os.makedirs(f"{home}/{i}")
                os.chdir(f"{home}/{i}")
                yield i
        fn, items = lambda i: [os.path.basename(os.getcwd())], surveys()
    """,
    "environment variable": """
        fn, items = lambda i: [os.environ["SURVEY"]], (0 for os.environ["SURVEY"] in "abc")
    """,
    "decimal context": """
        import decimal
        def read():
            for i in range(COUNT):
                with decimal.localcontext(prec=3):
                    yield i
        fn, items = lambda i: [decimal.Decimal(i) / 7], read()
    """,
    "maps of a file that is written again": """
        def read():
            for i in range(3):
                np.save("gather.npy", np.full(2_200_000, float(i)))
                os.utime("gather.npy", (i, i))  # as the clock would, however coarse it is
                yield np.load("gather.npy", mmap_mode="r")
        fn, items = lambda gather: [float(gather[-1])], read()
    """,
}

BANDS = """
import contextlib, dataclasses
@dataclasses.dataclass(eq=False, repr=False)
class Band:
    frequency: int = 0
band = Band()
class Solver:
    def __init__(self, band):
        self.frequency = band.frequency
class Elastic(Solver):
    pass
def steps():
    yield band.frequency
@contextlib.contextmanager
def session():
    yield band.frequency
def in_a_session():
    with session() as value:
        return value
class Axis:
    def __iter__(self):
        yield band.frequency
    def ticks(self):
        yield band.frequency
axis = Axis()
class Shot:
    def migrate(self):
        return Solver(band)
def bands(make=int):
    for band.frequency in range(COUNT):
        yield make()
items = bands()
"""
READERS = {
    "a constructor": "fn = lambda _: [Solver(band)]",
    "an inherited constructor": "fn = lambda _: [Elastic(band)]",
    "a constructor in a table": "KINDS = {'a': Solver}\nfn = lambda _: [KINDS['a'](band)]",
    "a constructor that the items have too": "fn, items = lambda _: [Solver(band)], bands(lambda: Solver(band))",
    "a constructor that an item calls": "fn, items = lambda shot: [shot.migrate()], bands(Shot)",
    "a generator": "fn = lambda _: [*steps()]",
    "a generator under another name": "source = steps\nfn = lambda _: [*source()]",
    "a context manager": "fn = lambda _: [in_a_session()]",
    "a generator method": "fn = lambda _: [*axis.ticks()]",
    "a loop over an object": "fn = lambda _: [*axis]",
    "astuple": "fn = lambda _: [dataclasses.astuple(band)]",
}
REFUSED |= {f"setting that is read by {name}": BANDS + reader for name, reader in READERS.items()}


@table(RESTORED)
def test_only_what_has_changed_is_restored(check, program):
    check.same(program)


@table(REFUSED)
def test_what_no_copy_can_restore_is_refused(check, program):
    check.refused(program, treefold.InputChanged)


def test_an_array_that_is_filled_before_the_first_item_is_not_read_for_each():
    model, gains = bytearray(8), bytearray(8)

    def read(file):
        with file:
            for _ in range(2):
                file.readinto(model)
        for i in range(8):
            file.readinto(gains)
            yield i

    assert overwritten_in(read.__code__) == {"gains"}


class Rewinding:
    def __iter__(self):
        self.drawn = 0
        return self

    def __next__(self):
        self.drawn += 1
        if self.drawn > 3:
            raise StopIteration
        return self.drawn


def test_an_iterable_that_rewinds_gives_each_item_once():
    assert treefold.serial_map_reduce(str, operator.add, Rewinding()) == "123"
    with treefold.Cluster.local(workers=1) as cluster:
        assert cluster.map_reduce(str, operator.add, Rewinding()) == "123"
        assert [*cluster.imap(str, Rewinding(), timeout=300)] == ["1", "2", "3"]
