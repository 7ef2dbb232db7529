"""Programs that change a velocity between calls. Each item follows it, whatever a worker has cached or compiled."""

import textwrap

import pytest
from program_tables import Program
from whole_programs import run

START = """
# file: earth.py
VELOCITY = 1000.0
# main
import earth
items, options, change = range(4), {}, lambda: None

def slowly(value):
    sum(range(1_500_000))
    return value
"""
CALLS = """
    for earth.VELOCITY, right in (1000.0, 6), (2000.0, 3), (3000.0, 2):
        change()
        got = cluster.map_reduce(fn, operator.add, items, **options) / 4
        assert abs(got - right) < 1e-3, f"{got} for {right}"
"""
IN_HDF5 = """
    # needs: h5py
    import h5py
    def change():
        with h5py.File("model.h5", "w") as file:
            file["velocity"] = [earth.VELOCITY]
    def read():
        with h5py.File("model.h5") as file:
            return float(file["velocity"][0])"""
RAYS = """
    # needs: jax
    # file: rays.py
    import earth, jax.numpy as jnp
    from jax.experimental.ode import odeint
    @dataclasses.dataclass(frozen=True)
    class Ray:
        offset: float
        def __call__(self, time, step):
            return jnp.full_like(time, self.offset / earth.VELOCITY)
    def shoot(ray):
        return float(odeint(ray, jnp.zeros(1), jnp.arange(2.0))[1, 0])
    # main"""
KERNELS = """
    # needs: numba
    import kernels
    fn = lambda shot: kernels.arrival(6000.0)
    # file: kernels.py
    import earth, numba
    from numba.extending import overload, overload_method, register_jitable"""

PROGRAMS = {
    "a cached property's file": IN_HDF5
    + """
    class Survey:
        velocity = functools.cached_property(lambda self: read())
    survey = functools.cache(lambda: Survey())
    fn = functools.cache(lambda shot: slowly(6000 / survey().velocity))
    """,
    "a solver in scratch": """
    solver = functools.cache(lambda: np.zeros(4))
    direct_wave = functools.cache(lambda: slowly(6000 / solver()))
    def fn(shot):
        solver()[:] = earth.VELOCITY
        return direct_wave()[shot]
    options = {"scratch": [solver]}
    """,
    "a table that items complete": """
    times = functools.cache(lambda: slowly(np.full(4, np.nan)))
    def fn(shot):
        if np.isnan(times()[shot]):
            times()[shot] = 6000 / earth.VELOCITY
        return times()[shot]
    options = {"scratch": [times]}
    """,
    "an unpickled object's global": """
    # file: layers.py
    import earth
    class Layer:
        def delay(self):
            return 6000 / earth.VELOCITY
    # main
    import layers, pickle
    saved = pickle.dumps(layers.Layer())
    arrival = functools.cache(lambda: slowly(pickle.loads(saved).delay()))
    fn = lambda shot: layers.Layer and arrival()
    """,
    "an accessor's global": """
    # needs: pandas
    # file: geo.py
    import earth, pandas
    @pandas.api.extensions.register_series_accessor("geo")
    class Geo:
        def __init__(self, offsets):
            self.arrival = float(offsets[0]) / earth.VELOCITY
    # main
    import geo, pandas
    fn = functools.cache(lambda shot: slowly(pandas.Series([6000]).geo.arrival))
    """,
    "a frozen object's identity": """
    @dataclasses.dataclass(frozen=True)
    class Station:
        x: int
    stations = [Station(0), Station(1)]
    nearest = functools.cache(lambda: slowly(stations[0]))
    fn = lambda shot: (nearest() is stations[0]) * 6000 / earth.VELOCITY
    """,
    "the context that fn gives": """
    # needs: sympy
    import sympy
    x = sympy.Symbol("x")
    sign = functools.cache(lambda: slowly(float(sympy.refine(sympy.Abs(x)).subs(x, 1))))
    def fn(shot):
        with sympy.assuming((sympy.Q.positive if earth.VELOCITY < 3000 else sympy.Q.negative)(x)):
            return sign() * (1 if earth.VELOCITY < 3000 else -1) * 6000 / earth.VELOCITY
    """,
    "a logger's level": """
    import logging
    change = lambda: logging.getLogger("survey").setLevel(int(earth.VELOCITY))
    fn = functools.cache(lambda shot: slowly(6000 / logging.getLogger("survey").level))
    """,
    "a folder's time": """
    os.mkdir("shots")
    change = lambda: os.utime("shots", (0, earth.VELOCITY))
    fn = functools.cache(lambda shot: slowly(6000 / os.path.getmtime("shots")))
    """,
    "another setup without a name": """
    import csv
    change = lambda: options.update(setup=functools.partial(lambda it: os.getpid() and choose(it), earth.VELOCITY))
    def choose(velocity):
        if "survey" not in csv.list_dialects():
            csv.register_dialect("survey", lineterminator=str(velocity))
    fn = lambda shot: 6000 / float(csv.get_dialect("survey").lineterminator)
    """,
    "a jitable function": KERNELS
    + """
    @register_jitable
    def delay(offset):
        return offset / earth.VELOCITY
    arrival = numba.njit(lambda offset: delay(offset))
    """,
    "an overloaded method": KERNELS
    + """
    @overload_method(numba.types.Array, "delay")
    def _delay(offsets):
        return lambda offsets: offsets[0] / earth.VELOCITY
    of_all = numba.njit(lambda offsets: offsets.delay())
    arrival = lambda offset: of_all(np.full(1, offset)) + 0 * earth.VELOCITY
    """,
    "a module's jitclass": KERNELS
    + """
    @numba.experimental.jitclass([])
    class Ray:
        def __init__(self):
            pass
        def delay(self, offset):
            return offset / earth.VELOCITY
    arrival = lambda offset: Ray().delay(offset)
    """,
    "numba's cache on disk": KERNELS
    + """
    @numba.njit(cache=True)
    def arrival(offset):
        return offset / earth.VELOCITY
    """,
    "a gufunc's cache on disk": KERNELS
    + """
    @numba.guvectorize(["void(float64[:], float64[:])"], "(n)->(n)", cache=True)
    def divide(both, out):
        out[0] = both[0] / both[1]
    arrival = lambda offset: divide(np.array([offset, earth.VELOCITY]))[0]
    """,
    "a kernel's table in scratch": KERNELS
    + """
    slowness = np.zeros(4)
    kernel = numba.njit(lambda offset: offset * slowness[0])
    def arrival(offset):
        slowness[:] = 1 / earth.VELOCITY
        return kernel(offset)
    # main
    options = {"scratch": [kernels.slowness]}
    """,
    "a kernel's table under scratch=True": KERNELS
    + """
    slowness = np.zeros(4)
    kernel = numba.njit(lambda offset: offset * slowness[0])
    def arrival(offset):
        slowness[:] = 1 / earth.VELOCITY
        return kernel(offset)
    # main
    options = {"scratch": True}
    """,
    "a kernel's table in a tensor in scratch": KERNELS
    + """
    # needs: torch
    import torch
    slowness = (work := torch.zeros(4, dtype=torch.float64)).numpy()
    kernel = numba.njit(lambda offset: offset * slowness[0])
    def arrival(offset):
        work[:] = 1 / earth.VELOCITY
        return kernel(offset)
    # main
    options = {"scratch": [kernels.work]}
    """,
    "an overload's variable": KERNELS
    + """
    def delay(offset): ...
    @overload(delay)
    def _delay(offset):
        velocity = float(os.environ["VELOCITY"])
        return lambda offset: offset / velocity
    arrival = numba.njit(lambda offset: delay(offset))
    # main
    change = lambda: os.environ.update(VELOCITY=str(earth.VELOCITY))
    """,
    "a kernel's table that setup fills": IN_HDF5
    + KERNELS
    + """
    slowness = np.zeros(4)
    arrival = numba.njit(lambda offset: offset * slowness[0])
    # main
    options = {"setup": lambda: kernels.slowness.fill(1 / read())}
    """,
    "a trace of a class in the items": RAYS
    + """
    import rays
    fn, items = rays.shoot, [rays.Ray(6000.0)] * 4
    """,
    "a trace of a class that an item names": RAYS
    + """
    import rays
    fn, items = lambda name: rays.shoot(getattr(rays, name)(6000.0)), ["Ray"] * 4
    """,
    "a trace of a class that only the first call names": RAYS
    + """
    import rays
    def change():
        global fn
        by_name = lambda name: rays.shoot(getattr(rays, name)(6000.0))
        fn = by_name if earth.VELOCITY > 1000 else lambda _: rays.shoot(rays.Ray(6000.0))
    items = ["Ray"] * 4
    """,
    "a trace in a module that only fn imports": RAYS
    + """
    def fn(shot):
        import rays
        return rays.shoot(rays.Ray(6000.0))
    """,
    "TorchScript": """
    # needs: torch
    # file: nets.py
    import earth, torch
    class Delay(torch.nn.Module):
        def forward(self, offset):
            return offset / earth.VELOCITY
    # main
    import nets, torch
    compiled = functools.cache(lambda: torch.jit.script(nets.Delay()))
    fn = lambda shot: compiled()(torch.tensor(6000.0)).item()
    """,
}


@pytest.mark.parametrize("text", PROGRAMS.values(), ids=[name.replace(" ", "_") for name in PROGRAMS])
def test_each_call_has_its_own_velocity(tmp_path, text):
    run(Program(START + textwrap.dedent(text) + "\n# main\n"), tmp_path, CALLS)


WARM = """
    # needs: numba torch
    # file: nets.py
    import numba, torch
    from numba.extending import register_jitable
    @register_jitable
    def half(x):
        return x / 2
    forward = numba.njit(lambda x: half(x))
    class Net(torch.nn.Linear):
        def forward(self, x):
            return super().forward(x) * SCALE
    SCALE = 2.0
    # main
    import nets, torch
    net, pids = nets.Net(2, 1).requires_grad_(False), set()
    def call(fn):
        setup = functools.partial(operator.add, 1, 2)
        return cluster.map_reduce(lambda _: {(fn(), os.getpid())[1]}, operator.or_, range(2), setup=setup)
    for step in range(3):
        net.weight += 1
        pids |= call(lambda: nets.forward(step)) | call(lambda: net(torch.ones(2)))
    assert len(pids) == 1 and not cluster.last_report.rebuilt
    nets.SCALE = 3.0
    assert call(lambda: net(torch.ones(2))) != pids and "`nets.SCALE`" in str(cluster.last_report)
"""


def test_workers_stay_while_only_the_model_changes_and_the_report_names_what_costs_them(tmp_path):
    run(Program(WARM), tmp_path)


LARGE_MAP = """
    import resource
    with open("survey", "wb") as file:
        file.truncate(64 << 30)
    survey = np.memmap("survey", "u1", "r")
    cluster.map_reduce(int, max, [0])
    resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, resource.RLIM_INFINITY))
    assert cluster.map_reduce(int, max, [1], setup=lambda: survey[0]) == 1
"""


def test_a_map_that_setup_reaches_is_not_copied(tmp_path):
    run(Program(LARGE_MAP), tmp_path)


MAP_OF_A_METHOD = """
    # needs: torch
    import psutil, torch
    writer, got = np.memmap("survey", "u1", "w+", shape=1 << 30), []
    survey = np.memmap("survey", "u1", "r")
    class Shots:
        def read(self, shot):
            return torch.tensor(survey[shot]).item(), os.getpid()
    for writer[0] in 1, 2:
        got += [cluster.map_reduce(Shots().read, max, [0]) for _ in range(2)]
    assert [value for value, _ in got] == [1, 1, 2, 2] and got[0] == got[1] and got[1][1] != got[2][1], got
    assert sum(each.rss for each in psutil.Process().memory_maps() if each.path.endswith("/survey")) < 1 << 28
"""


def test_a_map_that_a_method_names_is_not_read_and_a_write_to_it_gets_new_workers(tmp_path):
    run(Program(MAP_OF_A_METHOD), tmp_path)


SWEEP = """
    # needs: torch
    # file: survey.py
    GAIN = 0
    class Shot:
        def gain(self):
            return GAIN
    # main
    import pickle, survey
    cluster.map_reduce(lambda _: importlib.import_module("torch") and 0, max, [0])
    def gain(saved):
        while not os.path.exists("submitted"):
            time.sleep(0.01)
        return pickle.loads(saved).gain()
    jobs = [cluster.submit(gain, max, [pickle.dumps(survey.Shot())]) for survey.GAIN in (1, 2)]
    pathlib.Path("submitted").touch()
    assert [job.result() for job in jobs] == [1, 2]
"""


def test_a_class_may_come_late_to_jobs_that_use_no_compiler(tmp_path):
    run(Program(SWEEP), tmp_path)
