"""Modules that are saved again under a running script, and libraries whose objects do not travel by themselves."""

import subprocess
import sys

import pytest
from program_tables import table
from whole_programs import run

PICKS = """
    # file: picks.py
    import csv
    csv.field_size_limit(4000)
    @dataclasses.dataclass
    class Config:
        gain: int = 2
    def limit(shot):
        return Config().gain * csv.field_size_limit()
    # main
    import picks
    edit("picks.py", {!r}, {!r})
    assert cluster.map_reduce(picks.limit, max, range(2)) == 8000
"""
EVENTS = """
    # needs: obspy
    import obspy
    from obspy.core.event import Catalog, Event, Origin
    def event(depth):
        origins = [Origin(time=obspy.UTCDateTime(0), latitude=6, longitude=2, depth=each) for each in (9000, depth)]
        return Event(origins=origins, preferred_origin_id=origins[1].resource_id.id)
    if not os.path.exists("events.xml"):
        Catalog([*map(event, (10, 20))]).write("events.xml", format="QUAKEML")
    events = obspy.read_events("events.xml")
    depth = lambda event: (event.preferred_origin() or event.origins[0]).depth
"""
PROGRAMS = {
    "an edit of what the import sets": PICKS.format("4000", "1000"),
    "a new field": PICKS.format("    gain: int = 2", "    gain: int = 2\n    aperture: int = 9"),
    "a new import": PICKS.format("import csv", "import csv, to_be_written"),
    "a reload that fails": PICKS.format("gain: int", "gain:: int")
    + """
    with raises(SyntaxError, ""):
        importlib.reload(picks)
    assert cluster.map_reduce(picks.limit, max, range(2)) == 8000
    """,
    "a package of the user's that is installed again": """
    # file: site-packages/picks.py
    import csv
    csv.field_size_limit(4000)
    limit = lambda shot: csv.field_size_limit()
    # file: site-packages/picks-1.dist-info/direct_url.json
    {"dir_info": {}}
    # main
    pathlib.Path("site-packages/picks-1.dist-info/RECORD").write_text("picks.py,,")
    pathlib.Path("site-packages/picks-1.dist-info/METADATA").write_text("Name: picks\\nVersion: 1")
    sys.path.append(os.path.abspath("site-packages"))
    import picks
    imported_at = os.stat(picks.__file__).st_mtime_ns
    edit(picks.__file__, "4000", "1000")
    while os.stat(picks.__file__).st_mtime_ns == imported_at:
        os.utime(picks.__file__)
    with raises(treefold.InputChanged, "Reload the module"):
        cluster.map_reduce(picks.limit, max, range(2))
    importlib.reload(picks), os.link(picks.__file__, "in another environment")
    assert cluster.map_reduce(picks.limit, max, range(2)) == 1000
    """,
    "a module with a loader of its own": """
    # file: picks.py
    import csv
    csv.field_size_limit(4000)
    limit = lambda shot: csv.field_size_limit()
    # main
    class Loader(importlib.machinery.SourceFileLoader):
        get_code = lambda self, name: self.source_to_code(self.get_data(self.path), self.path)
    spec = importlib.util.spec_from_loader("picks", Loader("picks", os.path.abspath("picks.py")))
    spec.loader.exec_module(picks := sys.modules.setdefault("picks", importlib.util.module_from_spec(spec)))
    edit("picks.py", "4000)\\nlimit = lambda shot:", "1000)\\nlimit = lambda shot: 0 +")
    with raises(treefold.InputChanged, "Reload the module"):
        cluster.map_reduce(picks.limit, max, range(2))
    """,
    "an edited reference file system": """
    # needs: fsspec
    import fsspec
    pathlib.Path("references.json").write_text('{"gain": "1", "old": "0"}')
    system = fsspec.filesystem("reference", fo="references.json")
    system.pipe("gain", b"20"), system.rm("old")
    assert cluster.map_reduce(lambda _: (system.cat("gain"), system.find("")), max, [0]) == (b"20", ["gain"])
    """,
    "a live value's iterator that hides its place": """
    for make in (np.nditer, lambda array: array.flat):
        with raises(treefold.ImpureFunction, "nothing would show that a call has advanced it"):
            cluster.persist(lambda shot: {"samples": make(np.ones(3))}, [0], live=True)
    held = cluster.persist(lambda shot: (open(__file__), iter([1]), itertools.count()), [0], live=True)
    assert cluster.map_reduce(len, max, held) == 3
    """,
    "preferred origins": EVENTS
    + """
    assert cluster.map_reduce(depth, operator.add, events) == 30
    assert cluster.map_reduce(lambda at: depth(events[at]), operator.add, range(2)) == 30
    for live in (False, True):
        read = cluster.persist(lambda at: obspy.read_events("events.xml")[at], range(2), live=live)
        assert cluster.map_reduce(depth, operator.add, read) == 30
    assert [*map(depth, cluster.imap(lambda event: event.copy(), events))] == [10, 20] == [*map(depth, events)]
    """,
    "an arrival's pick": """
    # needs: obspy
    from obspy import UTCDateTime
    from obspy.core.event import Arrival, Event, Origin, Pick
    picks = [Pick(time=UTCDateTime(time)) for time in (1, 2)]
    events = [Event(picks=[each], origins=[Origin(arrivals=[Arrival(pick_id=each.resource_id.id)])]) for each in picks]
    time_of = lambda origin: origin.arrivals[0].pick_id.get_referred_object().time.timestamp
    assert cluster.map_reduce(time_of, operator.add, [each.origins[0] for each in events]) == 3
    """,
    "a Devito function that an item returns": """
    # needs: devito
    from devito import Function, Grid
    grid = Grid((100, 100))
    log = functools.cache(lambda: open("shots.log", "a"))  # To close it, the worker collects garbage.
    def gradient(shot):
        function = Function(name="gradient", grid=grid)
        function.data[:] = shot + 1
        print(shot, file=log())
        return [function]
    for _ in range(2):
        with treefold.Cluster.local(1, 1) as new:
            assert [each.data.sum() for each in new.map_reduce(gradient, operator.add, range(2))] == [10_000, 20_000]
    """,
    "a virtual dataset whose sources are a pattern": """
    # needs: h5py
    import h5py
    def write(path, value):
        with h5py.File("new", "w") as file:
            file["gain"] = [value]
        os.replace("new", path)
    write("block0.h5", 1), write("block1.h5", 1)
    with h5py.File("all.h5", "w", libver="latest") as file:
        space, plan = h5py.h5s.create_simple((2,), (h5py.h5s.UNLIMITED,)), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        space.select_hyperslab((0,), (h5py.h5s.UNLIMITED,), (1,), (1,))
        plan.set_virtual(space, b"block%b.h5", b"gain", h5py.h5s.create_simple((1,)))
        h5py.h5d.create(file.id, b"gain", h5py.h5t.NATIVE_INT64, space, plan)
    file = h5py.File("all.h5")
    def read(_):
        while not os.path.exists("replaced"):
            time.sleep(0.01)
        return int(file["gain"][1])
    job = cluster.submit(read, max, [0])
    write("block1.h5", 2), pathlib.Path("replaced").touch()
    with raises(Exception, "block1.h5"):
        job.result()
    """,
    "JAX's arrays that the caller has traced and then changed": """
    # needs: jax
    import jax
    scalar, row, inner = np.array(1.0), np.ones(1), np.ones(4)
    broadcast, nested = np.broadcast_to(row, 4), jax.jit(lambda x: (x * inner).sum())
    for body in (lambda x: x * scalar, lambda x: (x * broadcast).sum(), lambda x: nested(x) + 1):
        (traced := jax.jit(body))(1.0)
        scalar += 1; row += 1; inner += 1
        with raises(treefold.NotSerializable, "was traced when"):
            cluster.map_reduce(lambda _: float(traced(1.0)), max, [0])
    """,
    "SEG-Y headers": """
    # needs: obspy segyio
    import obspy, segyio
    segyio.tools.from_array2D("line.sgy", np.ones((4, 50), np.float32))
    with segyio.open("line.sgy", "r+", ignore_geometry=True) as file:
        file.header = [{segyio.su.gx: 25 * index} for index in range(4)]
    read = lambda _=0: obspy.read("line.sgy", format="SEGY")
    total = lambda stream: sum(trace.stats.segy.trace_header.group_coordinate_x for trace in stream)
    line, cached = read(), functools.cache(read)
    for fn in (lambda _: total(line), lambda _: total(cached())):
        assert cluster.map_reduce(fn, max, range(2)) == 150
    for live in (False, True):
        assert cluster.map_reduce(total, max, cluster.persist(read, [0], live=live)) == 150
    with raises(treefold.ImpureFunction, "`line`"):
        cluster.map_reduce(lambda _: setattr(line[0].stats.segy.trace_header, "group_coordinate_x", 7) or 0, max, [0])
    """,
    "a bar": """
    # needs: tqdm
    from tqdm import tqdm
    class Inversion:
        def __init__(self):
            self.bar = tqdm(total=9, initial=2)
        def shot(self, index):
            return self.bar.write("a shot") or self.bar.n * index
    bar = tqdm(total=4)
    assert cluster.map_reduce(Inversion().shot, operator.add, range(4)) == 12
    count = lambda shot: (bar.update(), shot)[1]
    with raises(treefold.ImpureFunction, "`bar`"):
        cluster.map_reduce(count, operator.add, range(4))
    assert cluster.map_reduce(count, operator.add, range(4), scratch=[bar]) == 6
    """,
    "the script's figure": """
    # needs: matplotlib pandas
    os.environ["MPLBACKEND"] = "Agg"
    import matplotlib.pyplot as plt, pandas
    def width(begin):
        return cluster.map_reduce(lambda _: (begin(), plt.plot([0, 1]), plt.gcf().get_figwidth())[2], max, range(2))
    assert width(lambda: plt.figure(figsize=(5, 3))) == 5 and width(int) == 6.4
    plt.figure("section", figsize=(12, 3))
    for begin in (plt.clf, lambda: plt.figure(1), lambda: plt.figure("section"), lambda: pandas.Series([1]).plot()):
        with raises(treefold.ImpureFunction, "open in your own process"):
            width(begin)
    assert width(lambda: plt.subplots(figsize=(5, 3))) == 5 and width(lambda: plt.close("all")) == 6.4
    """,
    "an error in unpickling": """
    class Proxy:
        def __init__(self):
            self.wrapped = 1
        def __setstate__(self, state):
            self.wrapped = state["gone"]
    settings = {"gain": Proxy()}
    with raises(KeyError, "the Proxy in `settings"):
        cluster.map_reduce(lambda _: len(settings), max, [0])
    """,
}


@table(PROGRAMS)
def test_it_gives_the_loops_answer_or_a_refusal_that_names_the_cause(tmp_path, program):
    run(program, tmp_path)


@table({"events": EVENTS + "\n    cluster.map_reduce(depth, max, events, checkpoint='saved')"})
def test_a_catalogue_is_the_same_in_another_run(tmp_path, program):
    counts = [run(program, tmp_path, "print(cluster.last_report.items_resumed)").stdout for _ in range(2)]
    assert counts == ["0\n", "2\n"]


BEFORE_TREEFOLD = """
import pathlib, sys
sys.dont_write_bytecode = {}
text = "import csv\\ncsv.field_size_limit(4000)\\nlimit = lambda _: csv.field_size_limit()"
pathlib.Path("picks.py").write_text(text)
import picks
pathlib.Path("picks.py").write_text(text.replace("4000", "10") + " + 1")
import treefold
try:
    print(treefold.Cluster.local(1, 1).map_reduce(picks.limit, max, [0]))
except treefold.InputChanged as error:
    print("picks.py was saved again" in str(error))
"""


@pytest.mark.parametrize(("has_no_bytecode", "printed"), [(False, "4000\n"), (True, "True\n")])
def test_a_module_that_was_saved_again_before_treefold_came(tmp_path, has_no_bytecode, printed):
    (tmp_path / "main.py").write_text(BEFORE_TREEFOLD.format(has_no_bytecode))
    done = subprocess.run([sys.executable, "main.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout == printed, done.stderr
