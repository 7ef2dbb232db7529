"""A write to captured state ends the job with advice that fits it. A read never does, whatever it fills."""

import operator
import textwrap

import pytest
from program_tables import LAYOUTS, Check, Program, table

import treefold
from treefold._python.derived_fields import derived_fields


@pytest.fixture
def once(clusters, home, tmp_path):
    return Check(clusters(LAYOUTS[1]), 12, home, tmp_path)


SOLVER = """
class Solver:
    field = None
    def shoot(self, i):
        self.field = (self.field or 0) + i + 1
        return self.field
    def __getstate__(self):
        return {}
"""
LAZY = """
class Shot:
    @functools.cached_property
    def samples(self):
        return np.zeros(3)
shot = Shot()
"""
WARM_START = """
@functools.{}
def last(i):
    return np.zeros(3)
def fn(i):
    last(i)[:] += i + 1
    return float(last(i).sum())
"""
NUMBA = """
# needs: numba
import numba, threading
seed, draw = numba.njit(lambda i: np.random.seed(i)), numba.njit(lambda: np.random.random())
"""

# Each has the words of its message, and whether that may offer scratch=.
WRITES = {
    "few stations recur": (
        "seen, items = set(), [*range(300), 20]\nfn = lambda i: [i not in seen, seen.add(i)][0]",
        "`[\\w.]*seen`.*Return the value instead, or work on a copy",
        False,
    ),
    "work array": ("work = np.zeros(3)\nfn = lambda i: work.fill(i + 1) or work.sum()", "work`.*a copy.*no item", True),
    "a single item": ("kept, items = [], [1]\nfn = lambda i: kept.append(i)", "kept`", True),
    "cannot be repeated": ("seen = []\nfn = lambda i: os.mkdir(str(i)) or seen.append(i) or i", "seen`", False),
    "global built on first use": (
        "lookup = None\ndef fn(i):\n    global lookup\n    lookup = lookup or [1]\n    return lookup[0]",
        "lookup`.*functools.cache",
        False,
    ),
    "closure built on first use": (
        "def make(table=None):\n    def fn(i):\n        nonlocal table\n        table = 1\n        return i\n"
        "    return fn\nfn = make()",
        "`table`.*functools.cache",
        False,
    ),
    "cached function's value": (WARM_START.format("cache"), "what `last` has cached", False),
    "value that the cache has dropped": (WARM_START.format("lru_cache(1)"), "what `last` has cached", False),
    "cached generator": (
        "@functools.cache\ndef rng():\n    return np.random.default_rng(0)\nfn = lambda i: rng().random()",
        "what `rng` has cached",
        False,
    ),
    "cached property's value": (LAZY + "fn = lambda i: shot.samples.fill(1) or i", "`Shot.samples` has cached", True),
    "cached property assigned": (LAZY + "fn = lambda i: setattr(shot, 'samples', 1) or i", "shot.samples`", True),
    "field that getstate drops": (SOLVER + "fn = Solver().shoot", "`self`", False),
    "spawned generators": (
        "rng = np.random.default_rng(0)\nfn = lambda i: rng.spawn(1)[0].random()",
        "rng`.*Seed from the item",
        False,
    ),
    "seed sequence": ("seeds = np.random.SeedSequence(0)\nfn = lambda i: seeds.spawn(1)[0].spawn_key", "seeds`", False),
    "reseeded generator": ("rng = random.Random()\nfn = lambda i: rng.seed(i) or rng.random()", "Seed from", True),
    "draw that decides nothing": ("fn = lambda i: random.random() < 2", "`random`.*Seed from the item", False),
    "draw that is undone": (
        "def fn(i):\n    state, noise = np.random.get_state(), np.random.rand()\n"
        "    np.random.set_state(state)\n    return noise",
        "`numpy.random`",
        False,
    ),
    "draw under numba": (NUMBA + "fn = lambda i: draw()", "`numpy.random` under numba", False),
    "the same after a seed outside": (NUMBA + "fn = lambda i: np.random.seed(i) or draw()", "under numba", False),
    "the same before a seed": (NUMBA + "fn = lambda i: [draw(), seed(i)]", "under numba", False),
    "draw under numba in another thread": (
        NUMBA + "def fn(i):\n    seed(i), (other := threading.Thread(target=draw)).start(), other.join()\n    return i",
        "`numpy.random` under numba",
        False,
    ),
    "another item's seed under numba": (NUMBA + "fn = lambda i: [i == 7 or seed(i), draw()]", "under numba", False),
    "another item's seed": (
        "def fn(i):\n    if i != 701:\n        random.seed(0), random.seed(i)\n    return random.random()\n"
        "items = range(1000)",
        "`random`",
        False,
    ),
    "state behind a library's decorator": (
        "steps = [functools.singledispatch(lambda i, seen=[]: seen.append(i) or i)]\nfn = lambda i: steps[0](i)",
        "steps`",
        True,
    ),
    "options": (
        "import argparse\nargs = argparse.Namespace(n=0)\ndef fn(i):\n    args.n += 1\n    return args.n",
        "args`",
        False,
    ),
    "graph": (
        "# needs: networkx\nimport networkx\ngraph = networkx.Graph()\nfn = lambda i: graph.add_node(i) or i",
        "graph`",
        True,
    ),
    "matrix that sorts itself": (
        "# needs: scipy\nimport scipy.sparse\nkernel = scipy.sparse.random(300, 300, 0.05, 'csr', random_state=0)\n"
        "kernel = kernel @ kernel\nfn = lambda i: [kernel @ np.arange(300.0) / kernel.max()]",
        "kernel`.*sum_duplicates",
        False,
    ),
    "look-up in a defaultdict": (
        "import collections\nstatics = collections.defaultdict(float, {3: 0.5})\nfn = lambda i: statics[i]",
        r"statics`.*`\.get\(key, default\)`",
        True,
    ),
    "array that a library shifts and shifts back": (
        "# needs: sklearn\nimport sklearn.cluster\nx = np.random.default_rng(0).random((99, 2)) ** 9\n"
        "fn = lambda i: sklearn.cluster.KMeans(2, copy_x=False, random_state=i).fit(x).inertia_",
        r"x`.*shifts it back.*`\.copy\(\)`",
        None,
    ),
    "model that is fitted": (
        "# needs: sklearn\nimport sklearn.linear_model\nmodel = sklearn.linear_model.LinearRegression()\n"
        "fn = lambda i: model.fit([[0], [1]], [0, i]).coef_",
        "model`",
        True,
    ),
    "frame that is sorted": (
        "# needs: pandas\nimport pandas\nframe = pandas.DataFrame({'a': [2, 1]})\n"
        "fn = lambda i: frame.sort_values('a', inplace=True) or i",
        "frame`",
        True,
    ),
    "small array of a library's object": (
        "# needs: scipy\nimport scipy.optimize\nbounds = scipy.optimize.Bounds([0, 0], [1, 1])\n"
        "fn = lambda i: bounds.lb.put(1, -1) or i",
        "bounds`",
        True,
    ),
    "new axis in a library's object": (
        "import argparse\ngiven = argparse.Namespace(weights=np.ones(3))\n"
        "fn = lambda i: setattr(given, 'weights', given.weights[None]) or given.weights.ndim",
        "given`",
        False,
    ),
    "the program's cache in a library's object": (
        "import argparse\ngiven = argparse.Namespace(cache=set())\nfn = lambda i: given.cache.add(i) or i",
        "given`",
        True,
    ),
    "limits that the first item sets": (
        "# needs: matplotlib\nimport matplotlib.colors\nnorm = matplotlib.colors.Normalize()\n"
        "fn = lambda i: float(norm(np.arange(i + 2.0)).sum())",
        "norm`",
        None,
    ),
    **{
        name: (f"# needs: pandas xarray\nimport pandas, xarray\nline = {make}\nfn = lambda i: {write}", "line`", None)
        for name, (make, write) in {
            "first attribute of a Dataset": ("xarray.Dataset()", "line.attrs.setdefault('scale', i)"),
            "first encoding of a DataArray": ("xarray.DataArray([1])", "line.encoding.setdefault('scale', i)"),
            "name of a DataArray": ("xarray.DataArray([1])", "setattr(line, 'name', 'a') or i"),
            "name of a Series": ("pandas.Series([1])", "setattr(line, 'name', 'a') or i"),
        }.items()
    },
    "archive in memory": (
        "import io, zipfile\nown = functools.cache(lambda: zipfile.ZipFile(io.BytesIO(), 'w'))\n"
        "fn = lambda i: own().writestr(str(i), '') or len(own().namelist())",
        "`<lambda>` has cached",
        None,
    ),
    "archive that workers share": (
        "import tarfile\nout = functools.cache(lambda: tarfile.open('out.tar', 'w'))\n"
        "fn = lambda i: out().addfile(tarfile.TarInfo(str(i))) or i",
        "`<lambda>` has cached",
        None,
    ),
    "archive that is drained": (
        "import tarfile\nwith tarfile.open('shots.tar', 'w') as made:\n    made.addfile(tarfile.TarInfo('0'))\n"
        "shots = functools.cache(lambda: tarfile.open('shots.tar'))\nfn = lambda i: len([*iter(shots().next, None)])",
        "`<lambda>` has cached",
        None,
    ),
    "generator that is drained": (
        "shots = functools.cache(lambda: (i for i in range(8)))\nfn = lambda i: len([*shots()])",
        "`shots` has cached a generator",
        None,
    ),
    "position in an archive": (
        "import tarfile\nwith tarfile.open('shots.tar', 'w') as made:\n"
        "    for i in range(999):\n        made.addfile(tarfile.TarInfo(str(i)))\n"
        "shots = functools.cache(lambda: tarfile.open('shots.tar'))\nfn = lambda i: int(shots().next().name)",
        "`<lambda>` has cached",
        None,
    ),
    "image that loads later": (
        "# needs: astropy\nfrom astropy.io import fits\nfits.writeto('flat.fits', np.ones(4), overwrite=True)\n"
        "flat = functools.cache(lambda: fits.open('flat.fits'))\nfn = lambda i: flat()[0].data.fill(2) or i",
        "`<lambda>` has cached",
        None,
    ),
    "environment variable": (
        "def fn(i):\n    os.environ['LAST_SHOT'], last = str(i), os.getenv('LAST_SHOT', '0')\n    return int(last)",
        "leaves `LAST_SHOT` changed.*put the old value back",
        True,
    ),
    "op": ("log = []\nfn, op = int, lambda a, b: log.append(a) or a + b", "log`", None),
}


@table(WRITES, "program, words, offers_scratch")
def test_a_write_is_refused_with_its_remedy(once, program, words, offers_scratch):
    once.by_loop(program)
    with pytest.raises(treefold.ImpureFunction, match=words) as refusal:
        once.by_cluster(program)
    assert offers_scratch in (None, "scratch=" in str(refusal.value))


OWN_LAZY = """
class lazy_property:
    def __init__(self, compute):
        self.compute = compute
    def __get__(self, owner, kind=None):
        return self if owner is None else vars(owner).setdefault(self.compute.__name__, self.compute(owner))
class Survey:
    @lazy_property
    def seen(self):
        return set()
survey = Survey()
"""
LATE = "# file: late.py\n{}\n# main\ndef seen():\n    import late\n    return late.{}"
OWNER = """
class Owner:
    def __init__(self):
        self.seen = set()
    def get(self, _):
        return self.seen
"""
HOLDERS = {
    "attribute of a cache": "held = functools.cache(lambda: 1)\nheld.seen = set()\nseen = lambda: held.seen",
    "the same in a list": "held = [functools.cache(abs)]\nheld[0].seen = set()\nseen = lambda: held[0].seen",
    "cached closure": "make = functools.cache(lambda: lambda held=set(): held)\nseen = lambda: make()()",
    "tuple of closures": "make = functools.cache(lambda: (lambda held=set(): held,))\nseen = lambda: make()[0]()",
    "cached class": "make = functools.cache(lambda: type('Made', (), {'seen': set()}))\nseen = lambda: make().seen",
    "own lazy property": OWN_LAZY + "seen = lambda: survey.seen",
    "cache of a late module": LATE.format("seen = functools.cache(lambda: set())", "seen()"),
    "class of a late module": LATE.format("class Held:\n    seen = set()", "Held.seen"),
    "registered method": OWNER
    + "pick = functools.singledispatch(abs)\npick.register(int, Owner().get)\nseen = lambda: pick(1)",
    "decorated method": OWNER + "picks = [functools.lru_cache(0)(Owner().get)]\nseen = lambda: picks[0](1)",
    "attribute of a dispatcher": "pick = functools.singledispatch(abs)\npick.seen = set()\nseen = lambda: pick.seen",
}


@table(HOLDERS)
def test_a_write_is_seen_however_its_target_is_held(once, program):
    """Only a worker's first item changes it."""
    once.refused(Program(program.text + "\nfn = lambda i: [not seen(), seen().add(1)][0]"), treefold.ImpureFunction)
    once.same(Program(program.text + "\nfn = lambda i: len(seen()) + i"))


def test_a_write_to_a_value_of_a_cache_that_a_worker_made(once):
    text = "make = functools.cache(lambda: functools.cache(lambda: []))\nfn = lambda i: make()().append(i) or i"
    once.refused(Program(text), treefold.ImpureFunction)


def test_the_refusal_comes_before_the_other_items_run(clusters, tmp_path):
    seen = []

    def fn(i):
        (tmp_path / str(i)).touch()
        return seen.append(i) or i

    with pytest.raises(treefold.ImpureFunction):
        clusters(LAYOUTS[0]).map_reduce(fn, operator.add, range(1000))
    assert len([*tmp_path.iterdir()]) < 10


def test_only_the_writing_task_is_repeated(clusters, tmp_path):
    """An item of another task may be running elsewhere."""
    work = [0]

    def fn(i):
        with open(tmp_path / str(i), "a") as calls:
            calls.write(".")
        work[0] += i == 0
        return i

    with pytest.raises(treefold.ImpureFunction):
        clusters(LAYOUTS[2]).map_reduce(fn, operator.add, range(4))
    assert {path.name: path.read_text() for path in tmp_path.iterdir() if len(path.read_text()) > 1} == {"0": ".."}


def test_serial_map_reduce_refuses_no_write():
    seen = []
    assert treefold.serial_map_reduce(lambda i: seen.append(i) or len(seen), operator.add, range(4)) == 10


def test_a_refused_job_leaves_no_changed_value_in_a_cache(once):
    text = """
        @functools.cache
        def ones():
            return np.ones(3)
        def program(run):
            try:
                run(lambda i: ones().fill(0), max, [0])
            except treefold.ImpureFunction:
                return run(lambda i: float(ones().sum()), operator.add, range(COUNT))
    """
    assert once.by_cluster(Program(text)) == ("float", "36.0")


CACHED_WORK = "@functools.cache\ndef work():\n    return np.zeros(3)\nfn = lambda i: work().fill(i) or work().sum()\n"
NO_WRITES = {
    "cached function": "@functools.lru_cache(2)\ndef ramp(n):\n    return np.arange(n)\nfn = lambda i: sum(ramp(i))",
    "cached function that is listed": CACHED_WORK + "options = dict(scratch=[work])",
    "cached method": "class Grid:\n    @functools.cache\n    def x(self, i):\n        return [i]\nfn = Grid().x",
    "cached property": LAZY + "fn = lambda i: shot.samples + i",
    "cached property in a list": LAZY + "shots = [Shot() for _ in range(COUNT)]\nfn = lambda i: shots[i].samples + i",
    "cached property in a long list": LAZY + "shots = [Shot() for _ in range(2000)]\nfn = lambda i: shots[i].samples",
    "cached property of a cached value": LAZY + "make = functools.cache(lambda: Shot())\nfn = lambda i: make().samples",
    "cached property of shared items": LAZY + "items = [Shot() for _ in range(501)] * 2\nfn = lambda it: it.samples",
    "cached property that is listed": LAZY + "fn, options = lambda i: shot.samples.fill(i) or i, dict(scratch=[shot])",
    "own lazy property that is listed": OWN_LAZY
    + "fn, options = lambda i: survey.seen.add(i) or i, dict(scratch=[survey])",
    "late module's lazy parts": LATE.format(OWN_LAZY + "import enum\nMode = enum.Flag('Mode', 'A B C')", "survey.seen")
    + " or {late.Mode(3).value}\nfn = lambda i: sum(seen())",
    "cached factory": "make = functools.cache(lambda n: lambda x, w=[n]: x * w[0])\nfn = lambda i: make(i % 3)(i)",
    "some items seed": "fn, items = lambda i: i % 3 and (random.seed(i) or random.randrange(9)), range(1000)",
    "seeded under numba": NUMBA + "fn = lambda i: [seed(i % 2), draw()]",
    "seeded under numba in another thread": NUMBA
    + textwrap.dedent("""
        import concurrent.futures
        def fn(i):
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                return pool.submit(lambda: [seed(i), *(draw() for _ in range(700))]).result()
    """),
    "variable that is put back": """
        def fn(i):
            os.environ["SHOT"] = str(i)
            return int(os.environ.pop("SHOT"))
    """,
    "variable in scratch": "fn = lambda i: os.environ.update(SHOT=str(i)) or int(os.environ['SHOT'])\n"
    "options = {'scratch': [os.environ]}",
    "seeded in a parallel loop": NUMBA
    + textwrap.dedent("""
        @numba.njit(parallel=True)
        def walks(i):
            steps = np.empty(4)
            for k in numba.prange(4):
                random.seed(i + k)
                steps[k] = random.random()
            return steps
        fn = lambda i: [walks(i)]
    """),
    "state that is set": "one = random.Random(1).getstate()\nfn = lambda i: [random.setstate(one), random.random()]",
    "seeded and put back": """
        def fn(i):
            state, _, noise = random.getstate(), random.seed(i), random.random()
            return random.setstate(state) or [noise]
    """,
    "late global with a closure's name": """
        def make(gain):
            return lambda i: gain + globals()["GAIN".lower()]
        gain, fn = 5, make(1)
    """,
    "dispatch": """
        class Scale:
            @functools.singledispatchmethod
            def of(self, x):
                return 1
            of.register(int, lambda self, x: x)
        steps = [functools.singledispatch(lambda x: x)]
        fn = lambda i: Scale().of(steps[0](i))
    """,
    "vectorize": "square = np.vectorize(lambda t: t * t, otypes=[float])\nfn = lambda i: square([i])",
    "decimal context": "import decimal\ncontext = decimal.Context(prec=5)\nfn = lambda i: [context.divide(i, 7)]",
    "matcher": "import difflib\nmatcher = difflib.SequenceMatcher(None, 'ab', 'b')\nfn = lambda i: [matcher.ratio()]",
    "view of work space in a library's object": """
        import argparse
        work = np.zeros((3, 3))
        held, options = argparse.Namespace(column=work[:, 0]), dict(scratch=[work])
        fn = lambda i: work.fill(i) or held.column.sum()
    """,
    "library's fields in another order": """
        import argparse
        held = argparse.Namespace(first=1, second=2)
        fn = lambda i: setattr(held, "first", vars(held).pop("first")) or i
    """,
    "flags": "import enum\nMode = enum.Flag('Mode', 'A B C')\nfn = lambda i: (Mode.A | Mode(i % 8)).value",
    "paths": "paths = [pathlib.Path('a/b.sgy')]\nfn = lambda i: [paths[0].name, str(paths[0])]",
}


@table(NO_WRITES)
def test_these_are_no_writes(once, program):
    once.same(program)


READS = {
    "pandas": """
        import pandas as pd
        frame = pd.DataFrame({"shot": np.arange(240) % 24, "time": np.arange(240.0), "name": "a"})
        frame["late"], frame["kind"] = frame.time * 2, pd.Categorical(frame.shot % 2)
        indexed, multi, groups = frame.set_index("shot"), frame.set_index(["shot", "kind"]), frame.groupby("shot")
        dated = pd.Series(np.arange(9.0), pd.date_range("2020", periods=9))
        reads = [
            lambda i: indexed.loc[i, "time"].mean() + frame.values.size + frame.iloc[i].time + len(frame.describe()),
            lambda i: multi.loc[i].time.sum() + len(frame.query("shot == 1")) + len(frame.T),
            lambda i: groups.get_group(i).time.sum() + groups.time.mean()[i],
            lambda i: dated["2020-01-03"] + dated.resample("2D").sum().iloc[0] + dated.index.freq.n,
        ]
    """,
    "scipy": """
        import scipy.interpolate as si, scipy.sparse.linalg, scipy.spatial, scipy.stats, scipy.signal
        points = np.random.default_rng(0).random((40, 2))
        axis = np.linspace(0, 9, 10)
        matrix = scipy.sparse.random(9, 9, 0.5, "csr", random_state=0) + scipy.sparse.eye(9)
        grid, line = si.RegularGridInterpolator((axis, axis), np.eye(10)), si.interp1d(axis, axis)
        scattered, spline = si.LinearNDInterpolator(points, points[:, 0]), si.CubicSpline(axis, axis)
        tree, mesh, law = scipy.spatial.KDTree(points), scipy.spatial.Delaunay(points), scipy.stats.gamma(2)
        density, linear = scipy.stats.gaussian_kde(points.T), scipy.sparse.linalg.aslinearoperator(matrix)
        factors, coo = functools.cache(lambda: scipy.sparse.linalg.splu(matrix.tocsc())), matrix.tocoo()
        normal, stft = scipy.stats.multivariate_normal([0, 0]), scipy.signal.ShortTimeFFT(np.ones(4), 2, 1)
        reads = [
            lambda i: grid([[i, i]])[0] + line(i) + scattered(0.5, 0.5) + spline(i),
            lambda i: tree.query([0, i])[0] + mesh.find_simplex([0.5, 0.5]) + len(mesh.convex_hull),
            lambda i: law.ppf(0.3) + law.moment(2) + law.rvs(random_state=i) + density([0, i])[0] + normal.pdf([0, i]),
            lambda i: matrix.max() + matrix[i, i] + linear.rmatvec(np.ones(9))[i] + (coo @ np.ones(9))[i],
            lambda i: factors().solve(np.ones(9))[i] + abs(stft.istft(stft.stft(axis))).sum(),
        ]
    """,
    "xarray netCDF4": """
        import xarray as xr
        cube = xr.Dataset({"v": (("x", "z"), np.arange(60.0).reshape(6, 10))}, {"x": np.arange(6)})
        cube.to_netcdf("cube.nc")
        stored = xr.open_dataset("cube.nc")
        reads = [
            lambda i: cube.v.sel(x=i).sum() + cube.sizes["x"] + len(cube.attrs) + len(cube.v.encoding),
            lambda i: stored.v.sel(x=i).sum() + stored.v.values[i, 0],
        ]
    """,
    "astropy": """
        from astropy import coordinates, cosmology, table, time, units, wcs
        speed, stars = np.arange(9) * units.km / units.s, coordinates.SkyCoord(np.arange(9), np.arange(9), unit="deg")
        times, rows = time.Time(np.arange(9) + 59000.0, format="mjd"), table.Table({"a": np.arange(9)})
        universe, image = cosmology.FlatLambdaCDM(70, 0.3), wcs.WCS(naxis=2)
        reads = [
            lambda i: speed[i].si.value + speed.to("m/s").value[i] + stars.galactic.l.deg[i] + stars.ra.deg[i],
            lambda i: times.jd[i] + len(times.iso) + rows["a"][i] + rows[i]["a"] + rows["a"].info.name.count("a"),
            lambda i: universe.age(i).value + image.pixel_to_world_values(i, i)[0],
        ]
    """,
    "sklearn": """
        from sklearn import ensemble, neighbors, pipeline, preprocessing, svm
        x = np.random.default_rng(0).random((60, 3))
        kinds = ensemble.RandomForestClassifier(3, random_state=0), neighbors.KNeighborsClassifier(), svm.SVC()
        models = [pipeline.make_pipeline(preprocessing.StandardScaler(), each).fit(x, x[:, 0] > 0.5) for each in kinds]
        reads = [lambda i: sum(model.predict(x[i:]).sum() for model in models)]
    """,
    "torch": """
        import torch
        torch.manual_seed(0)
        net, x = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4)).eval(), torch.ones(3, 4)
        memory, law = torch.nn.LSTM(4, 2), torch.distributions.Categorical(torch.ones(9))
        def forked(i):
            with torch.random.fork_rng():
                torch.manual_seed(i)
                return torch.rand(1).item() + torch.initial_seed()
        reads = [lambda i: net(x).sum().item() + memory(x)[0].sum().item() + law.log_prob(torch.tensor(i)), forked]
        reads += [lambda i: torch.func.grad(lambda x: (x * x).sum())(x * i).sum()]  # It imports in its transform.
        try:
            treefold.map_reduce(lambda i: torch.initial_seed() + i, max, range(3))
            sys.exit("a worker's own seed was read")
        except treefold.ImpureFunction:
            pass
    """,
    "networkx sympy": """
        import networkx, sympy
        graph, x = networkx.path_graph(9), sympy.Symbol("x")
        formula = sympy.sin(x) + x**2
        reads = [
            lambda i: graph.degree[i] + len(graph.edges) + networkx.shortest_path_length(graph, 0, i),
            lambda i: formula.subs(x, i).evalf() + formula.diff(x).subs(x, i).evalf() + int(not formula.is_real),
        ]
    """,
    "h5py segyio": """
        import h5py, segyio
        segyio.tools.from_array2D("line.sgy", np.arange(90, dtype="f4").reshape(9, 10))
        with h5py.File("shots.h5", "w") as file:
            file["gathers"] = np.ones((8, 100))
        line, gathers = segyio.open("line.sgy", ignore_geometry=True), h5py.File("shots.h5")["gathers"]
        opened = functools.cache(lambda: (segyio.open("line.sgy"), h5py.File("shots.h5")))
        reads = [
            lambda i: line.trace[i].sum() + line.header[i][1] + line.trace.raw[:2].sum() + gathers[i].sum(),
            lambda i: opened()[0].iline[1].sum() + opened()[0].depth_slice[i].sum() + opened()[1]["gathers"][i, 0],
        ]
    """,
    "polars PIL matplotlib": """
        import matplotlib, polars, PIL.Image
        frame, colours = polars.DataFrame({"a": np.arange(9), "b": [*"abcdefghi"]}), matplotlib.colormaps["viridis"]
        PIL.Image.new("L", (9, 9), 7).save("map.png")
        picture = PIL.Image.open("map.png")
        reads = [
            lambda i: frame.filter(polars.col("a") > i).height + frame["a"].max() + frame.sort("b").height,
            lambda i: colours(i)[0] + picture.getpixel((i, i)),
        ]
    """,
    "pydantic matplotlib scipy": """
        import matplotlib.colors, matplotlib.transforms, pydantic, scipy.sparse
        class Survey(pydantic.BaseModel):
            shots: int
            @functools.cached_property
            def offsets(self):
                return list(range(self.shots))
        survey, norm, turn = Survey(shots=9), matplotlib.colors.Normalize(0, 9), matplotlib.transforms.Affine2D()
        diagonal = scipy.sparse.coo_matrix(([1.0, 2.0], ([0, 1], [0, 1])))
        reads = [lambda i: survey.offsets[i] + norm(i) + turn.inverted().transform([1, i])[1] + abs(diagonal).sum()]
    """,
    "matplotlib": """
        import matplotlib.colors, matplotlib.figure
        norm = matplotlib.colors.Normalize(0, 9)
        reads = [lambda i: matplotlib.figure.Figure().subplots().imshow([[i]], norm=norm).to_rgba(i)[0]]
    """,
    "scipy sklearn": """
        import scipy.optimize as so
        from sklearn import feature_extraction, preprocessing
        words = feature_extraction.text.TfidfVectorizer(stop_words=["cc"]).fit(["aa bb", "cc"])
        x = np.random.default_rng(0).random((30, 3))
        splines, bounds = preprocessing.SplineTransformer().fit(x), so.Bounds(0, 1)
        ring = so.NonlinearConstraint(lambda x: x @ x, 0, 1)
        reads = [
            lambda i: words.transform(["aa"]).sum() + splines.transform(x)[i, 1],
            lambda i: so.minimize(lambda x: ((x - i) ** 2).sum(), [0.5, 0.5], bounds=bounds).fun,
            lambda i: so.minimize(lambda x: ((x - i) ** 2).sum(), [0.5, 0.5], constraints=ring).fun,
        ]
    """,
    "obspy": """
        import obspy.taup
        model = obspy.taup.TauPyModel()
        reads = [lambda i: model.get_travel_times(10.5 + 7 * i, 30, ["P"])[0].time]
    """,
    "astropy tarfile": """
        import tarfile
        from astropy.io import fits
        fits.HDUList([fits.PrimaryHDU(), *(fits.ImageHDU(np.full(3, i)) for i in range(9))]).writeto("images.fits")
        with tarfile.open("shots.tar", "w") as made:
            for i in range(9):
                made.add("images.fits", str(i))
        opened = functools.cache(lambda: (fits.open("images.fits"), tarfile.open("shots.tar")))
        reads = [
            lambda i: opened()[0][i + 1].data.sum() + opened()[0][i].header["NAXIS"],
            lambda i: len(opened()[1].extractfile(str(i)).read()),
        ]
    """,
    "tifffile tables pint": """
        import pandas, pint, tifffile
        tifffile.imwrite("slices.tif", np.ones((9, 5, 5), "f4"))
        pandas.DataFrame({"a": range(9)}).to_hdf("wells.h5", key="wells")
        opened = functools.cache(lambda: (tifffile.TiffFile("slices.tif"), pandas.HDFStore("wells.h5", "r")))
        units = functools.cache(lambda: pint.UnitRegistry())
        reads = [lambda i: opened()[0].pages[i].asarray().sum() + opened()[1]["wells"].a[i]]
        reads += [lambda i: (i * units().km).to("mile").m]
    """,
    "zipfile tarfile wave": """
        import tarfile, wave, zipfile
        @functools.cache
        def opened():
            (sound := wave.open(f"{os.getpid()}.wav", "wb")).setparams((1, 1, 8000, 0, "NONE", ""))
            return zipfile.ZipFile(f"{os.getpid()}.zip", "w"), tarfile.open(f"{os.getpid()}.tar", "w"), sound
        def write(i):
            zipped, tarred, sound = opened()
            zipped.writestr(str(i), ""), tarred.addfile(tarfile.TarInfo(str(i))), sound.writeframes(b"a")
            return i
        reads = [write]
    """,
    "xarray cftime": """
        import xarray as xr
        days = xr.date_range("2020", periods=30, calendar="noleap", use_cftime=True)
        data = xr.DataArray(np.arange(30), coords={"t": days})
        both = xr.Dataset({"a": data})
        reads = [lambda i: data.t.dt.dayofyear[i], lambda i: len(both.attrs | both.encoding | data.attrs)]
    """,
    "jax": """
        reads = [lambda i: __import__("jax").numpy.ones(i).sum()]  # Its import draws a number.
    """,
    "devito": """
        from devito import Function, Grid, norm
        speed = Function(name="speed", grid=Grid(shape=(9, 9)))
        speed.data[:] = 2
        blank = Function(name="blank", grid=speed.grid)
        reads = [lambda i: speed.data[i].sum() + speed.grid.spacing[0] + norm(speed), lambda i: blank.data[i].sum()]
    """,
}
EACH_READ = "program = lambda run: [run(lambda i: [float(read(i))], operator.add, range(COUNT)) for read in reads]"


@pytest.mark.parametrize("libraries", READS)
def test_libraries_lazy_fields_are_no_writes(script, libraries):
    script(Program(f"\n        # needs: {libraries}{READS[libraries]}    {EACH_READ}"))


def test_scratch_covers_the_coordinates_of_a_devito_source(script):
    text = """
        # needs: devito
        from devito import Grid, Operator, SparseTimeFunction, TimeFunction
        grid = Grid(shape=(9, 9), extent=(8.0, 8.0))
        u, source = TimeFunction(name="u", grid=grid), SparseTimeFunction(name="source", grid=grid, npoint=1, nt=3)
        source.data[:] = 1
        inject = Operator(source.inject(u.forward, source))
        def shoot(x):
            u.data[:], source.coordinates.data[:] = 0, [x, 4]
            inject.apply(time_M=1)
            return np.array(u.data[0])
        program = lambda run: run(shoot, operator.add, range(2, 6), scratch=[u, source])
    """
    script(Program(text))


def test_a_field_is_derived_only_if_a_question_without_arguments_fills_it():
    class Regression:
        def __init__(self, data):
            self.data, self.inverse = data, None

        def solve(self, method="pinv"):
            self.inverse = self.weights = 1 / self.data
            return [self.inverse]

        def weigh(self, weights):
            self.weights = weights

        def run(self):
            self.result = self.data
            return self

        def step(self):
            self.last = self.data

    assert derived_fields(Regression) == {"inverse"}


def test_a_field_is_not_spared_for_the_name_of_a_methods_variable():
    layer = pytest.importorskip("torch").nn.Linear(2, 2)

    def count(item):
        layer.result = getattr(layer, "result", 0) + 1
        return layer.result

    with treefold.Cluster.local(workers=1) as cluster, pytest.raises(treefold.ImpureFunction):
        cluster.map_reduce(count, operator.add, range(8))
