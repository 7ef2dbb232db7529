"""A value that is built, loaded or fetched again is the first one's equal, or the call raises `InputChanged`."""

import subprocess
import sys

import pytest
from program_tables import table
from whole_programs import run

PARAMETERS = """
    import importlib.util, py_compile, runpy
    pathlib.Path("parameters.py").write_text("velocity = 1000")
    py_compile.compile("parameters.py")
    def by_exec(_):
        exec(pathlib.Path("parameters.py").read_text(), found := {{}})
        return found["velocity"]
    def by_runpy(_):
        return runpy.run_path("parameters.py")["velocity"]
    def by_a_loader(_):
        spec = importlib.util.spec_from_file_location("other", "parameters.py")
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
        return module.velocity
    values = cluster.persist({}, range(2), live=True)
    edit("parameters.py", "1000", "1000  # m/s")
    kill_the_worker()
    assert cluster.map_reduce(int, max, values) == 1000
    edit("parameters.py", "1000", "30")
    kill_the_worker()
    with raises(treefold.InputChanged, "parameters.py"):
        cluster.map_reduce(int, max, values)
"""
ACCESSOR = """
    # needs: xarray
    # file: geo.py
    import xarray
    VELOCITY = 1000
    @xarray.register_dataset_accessor("geo")
    class Geo:
        def __init__(self, dataset):
            self.arrival = float(dataset["station0"][0]) / VELOCITY
    # main
    import geo, xarray
    load = lambda stations: xarray.Dataset({f"station{at}": ("time", [6000]) for at in range(stations)})
    arrival = lambda: cluster.map_reduce(lambda record: record.geo.arrival, max, records)
"""
SURVEY = """
    # file: survey.py
    import typing
    @dataclasses.dataclass
    class Record:
        shot: int
        dt: float = 0.004
        def metres(self):
            return self.shot * 500
    class Source(typing.NamedTuple):
        shot: int
    def gain(x):
        return 2 * x
    def other():
        return 1
    # main
    import survey
    def reload(old, new):
        edit("survey.py", old, new)
        importlib.reload(survey)
"""
UNSEEN = """
    import fcntl, logging, socket, subprocess, tempfile
    pathlib.Path("model").write_text("1"), pathlib.Path("log").write_text("old")
    (server := socket.socket(socket.AF_UNIX)).bind("model.socket")
    server.listen()
    def through_a_link(_):
        with tempfile.TemporaryDirectory() as folder:
            os.symlink(os.path.abspath("model"), f"{{folder}}/fort.10")
            return int(subprocess.check_output(["cat", "fort.10"], cwd=folder))
    def under_a_lock(_):
        with open("model", "a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            return int(pathlib.Path("model").read_text())
    def from_a_socket(_):
        with socket.socket(socket.AF_UNIX) as client:
            return client.connect("model.socket") or 1
    def with_a_log(_):
        socket.getaddrinfo(None, 80)
        with open("log", "a") as log:
            return print("built", pathlib.Path.home().owner(), file=log) or 1
    values, sound = (cluster.persist(each, range(2), live=True) for each in ({}, with_a_log))
    edit("model", "1", "100")
    kill_the_worker()
    assert cluster.map_reduce(int, max, sound) == 1
    with raises(treefold.InputChanged, "model"):
        cluster.map_reduce(int, max, values)
"""
PROGRAMS = {
    **{f"an input {way}": UNSEEN.format(way) for way in ("through_a_link", "under_a_lock", "from_a_socket")},
    **{f"a source {way}": PARAMETERS.format(way) for way in ("by_exec", "by_runpy", "by_a_loader")},
    "a cached property in a slot": """
    # needs: attrs
    import attrs
    @attrs.define
    class Shot:
        number: int
        @functools.cached_property
        def velocity(self):
            return int(os.pread(os.open("model", os.O_RDONLY), 9, 0))
    pathlib.Path("model").write_text("1000")
    shots = cluster.persist(Shot, range(2), live=True)
    velocity = lambda: cluster.map_reduce(lambda shot: shot.velocity, max, shots)
    assert velocity() == 1000
    edit("model", "1000", "3000")
    kill_the_worker()
    with raises(treefold.InputChanged, "model on first use"):
        velocity()
    """,
    "an accessor in a live value": ACCESSOR
    + """
    records = cluster.persist(load, [1, 1], live=True)
    assert arrival() == arrival() == 6
    geo.VELOCITY = 3000
    with raises(treefold.InputChanged, "`geo.VELOCITY`"):
        arrival()
    """,
    "an accessor in a loaded value": ACCESSOR
    + """
    records = cluster.persist(load, [3000])
    assert [arrival() for geo.VELOCITY in (1000, 2000, 3000)] == [6, 3, 2]
    """,
    "a variable of the function around the build": """
    def main():
        velocity = 1000
        delays = cluster.persist(lambda shot: lambda: 6000 * shot / velocity, [1], live=True)
        assert cluster.map_reduce(operator.call, max, delays) == 6
        velocity = 3000
        with raises(treefold.InputChanged, "changed after"):
            cluster.map_reduce(operator.call, max, delays)
    main()
    """,
    "a variable that an import sets": """
    class Shot(int):
        def apply(self):
            return int(os.environ.get("GAIN", "2")) * self
    class Computed(int):
        def apply(self):
            return os.environ.get("GAIN" + str(self))
    shots, others = (cluster.persist(each, range(3), live=True) for each in (Shot, Computed))
    os.environ.setdefault("KMP_INIT_AT_FORK", "FALSE")
    assert cluster.map_reduce(Shot.apply, max, shots) == 4
    os.environ["GAIN1"] = "3"
    with raises(treefold.InputChanged, "$GAIN1"):
        list(cluster.imap(Computed.apply, others))
    """,
    "a module that was missing": """
    def build(_):
        with contextlib.suppress(ImportError):
            return importlib.import_module("local_settings").GAIN
        return 1
    values = cluster.persist(build, [0], live=True)
    pathlib.Path("local_settings.py").write_text("GAIN = 100")
    kill_the_worker()
    with contextlib.suppress(treefold.InputChanged):
        assert cluster.map_reduce(int, max, values) == 1
    """,
    "a server": """
    import socket
    server = socket.create_server(("127.0.0.1", 0))
    address = server.getsockname()
    ask = lambda _: socket.create_connection(address).close() or 1
    values, vouched = (cluster.persist(ask, [0], live=True, ignore_files=each) for each in ([], ["/dev/tcp"]))
    assert cluster.map_reduce(int, max, values) == 1
    kill_the_worker()
    assert cluster.map_reduce(int, max, vouched) == 1
    with raises(treefold.InputChanged, f"/dev/tcp/{address[1]}"):
        cluster.map_reduce(int, max, values)
    """,
    "a file that comes beside the script while the build looks for a module": """
    def build(_):
        pathlib.Path(f"result{os.getpid()}").touch()
        os.utime(".", (0, os.getpid()))  # Python lists a folder again if its time has changed.
        with contextlib.suppress(ImportError):
            importlib.import_module("a_faster_solver")
        return 1
    values = cluster.persist(build, [0], live=True)
    kill_the_worker()
    assert cluster.map_reduce(int, max, values) == 1
    """,
    "many files": """
    for number in range(10_100):
        pathlib.Path(f"chunk{number}").touch()
    def build(_):
        return sum(open(f"chunk{number}", "rb", 0).close() is None for number in range(10_100)), os.getpid()
    values = cluster.persist(build, [0], live=True)
    assert len({*cluster.imap(tuple, values), *cluster.imap(tuple, values)}) == 1
    """,
    "plain values after a reload": SURVEY
    + """
    make = lambda shot: (survey.Record(shot), survey.Source(shot), survey.gain)
    use = lambda row: row[0].metres() + row[1].shot + row[2](1)
    old, listed = cluster.persist(make, range(3)), [*map(make, range(3))]
    reload("2 * x", "20 * x"), reload("* 500", "* 5"), reload("shot: int\\ndef", "shot: int\\n    depth: int\\ndef")
    new = cluster.persist(survey.Record, range(3))
    assert cluster.map_reduce(use, operator.add, old) == sum(map(use, listed)) and list(old) == listed
    assert cluster.map_reduce(lambda row: use(row[0]) + row[1].metres(), max, old.zip(new)) == use(listed[2]) + 10
    assert list(cluster.persist(lambda row: row[0], old)) == [row[0] for row in listed]
    """,
    "live values after a reload": SURVEY
    + """
    records = cluster.persist(survey.Record, range(3), live=True)
    metres = lambda: cluster.map_reduce(lambda record: record.metres(), max, records)
    for old, new in ("import typing", "# A comment.\\nimport typing"), ("return 1", "return 2"):
        reload(old, new)
        assert metres() == 1000
    edit("survey.py", "* 500", "* 5")
    kill_the_worker()
    assert metres() == 1000
    importlib.reload(survey)
    with raises(treefold.InputChanged, "Record"):
        metres()
    """,
    "the same setup": """
    class Inversion:
        def setup(self):
            pass
    inversion = Inversion()
    values = cluster.persist(float, range(3), live=True, setup=inversion.setup)
    for inversion.model in (1, 2):
        largest = cluster.map_reduce(lambda it: it * inversion.model, max, values, setup=inversion.setup)
        assert largest == 2 * inversion.model
    assert "`setup` lasts in workers" in str(cluster.last_report)
    with raises(ValueError, "setup=Inversion.setup"):
        cluster.map_reduce(float, max, values, setup=functools.partial(print))
    """,
    "a compiler that no worker has": """
    # needs: torch
    import torch
    class Misfit:
        def of(self, value):
            return model, value
    values = cluster.persist(lambda _: os.getpid(), [0], live=True)
    assert len({next(cluster.imap(Misfit().of, values))[1] for globals()["model"] in range(3)}) == 1
    """,
}


@table(PROGRAMS)
def test_it_is_as_it_was_or_the_call_raises(tmp_path, program):
    run(program, tmp_path)


UNDER_USR = """
import subprocess
import sys
import os, pathlib, sys, treefold
(gain := pathlib.Path("/usr/src/gain")).write_text("1")
with treefold.Cluster.local(1, 1) as cluster:
    gains = cluster.persist(lambda shot: int(gain.read_text()), [0], live=True)
    gain.write_text("20")
    try:
        os.kill(cluster.map_reduce(lambda _: os.getpid(), max, gains), 9)
        print(cluster.map_reduce(abs, max, gains))
    except treefold.InputChanged as error:
        print(error)
"""


def test_a_live_value_follows_a_projects_file_under_usr(tmp_path):
    own_disk = ["unshare", "-r", "--mount", "sh", "-c", 'mount -t tmpfs none /usr/src && exec "$@"', "sh"]
    if subprocess.call([*own_disk, "true"]):
        pytest.skip("it needs mount namespaces")
    printed = subprocess.check_output([*own_disk, sys.executable, "-c", UNDER_USR], cwd=tmp_path, text=True)
    assert "/usr/src/gain is not as it was" in printed
