"""A cached function runs in each worker, and must give the value that the caller and the other workers have."""

import contextlib
import csv
import ctypes
import dataclasses
import datetime
import functools
import gzip
import importlib
import mimetypes
import operator
import os
import secrets
import sqlite3
import subprocess
import tempfile
import threading
import time
import types
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import treefold
from treefold._engine.node.fills import FillRelay

refused = functools.partial(pytest.raises, treefold.ImpureFunction)


@pytest.fixture(scope="module")
def two_nodes():
    with treefold.Cluster.local(nodes=2, workers=1) as cluster:
        yield cluster


@pytest.fixture
def on_both(two_nodes, tmp_path):
    """`on_both(fn)` gives `[fn(0), fn(1)]`, from two nodes."""

    def run(fn, **options):
        folder = tempfile.mkdtemp(dir=tmp_path)

        def meeting(item):
            Path(folder, str(os.getpid())).touch()
            while len(os.listdir(folder)) < 2:
                time.sleep(0.01)
            return [fn(item)]

        return two_nodes.map_reduce(meeting, operator.add, range(2), **options)

    return run


class Holder:
    def __init__(self, held):
        self.held = held


def in_a_closure(held):
    return lambda: held


# Between workers

OF_A_PROCESS = {
    "name": lambda: uuid.uuid4().hex,
    "folder": lambda: Path(tempfile.mkdtemp()),
    "array": lambda: np.random.default_rng().random(3),
    "deep": lambda: {"runs": [Holder((1, os.getpid()))]},
    "closure": lambda: in_a_closure(os.getpid()),
    "class": lambda: type("Run", (), {"name": os.getpid()}),
    "library's object": lambda: np.random.default_rng(),
    "beside a lock": lambda: (threading.Lock(), os.getpid()),
}


@pytest.mark.parametrize("make", OF_A_PROCESS.values(), ids=OF_A_PROCESS)
def test_workers_may_differ_only_under_scratch(on_both, make):
    @functools.cache
    def run():
        return make()

    with refused(match=r"(?s)`run\(\)` is cached.*`value = run\(\)`.*`scratch=\[run\]`"):
        on_both(lambda i: (run(), i)[1])
    assert on_both(lambda i: (run(), i)[1], scratch=[run]) == [0, 1]


def test_a_lone_worker_may_not_make_up_a_folder_either(one_worker, tmp_path):
    made_up = functools.cache(lambda: tempfile.mkdtemp(dir=tmp_path))
    with refused(match=r"(?s)gave '.*' and then '.*`value = .*scratch="):
        one_worker.map_reduce(lambda _: made_up(), max, [0])
    assert os.path.isdir(one_worker.map_reduce(lambda _: made_up(), max, [0], scratch=[made_up]))
    fixed = functools.cache(lambda may_exist: (path := tmp_path / f"{may_exist}").mkdir(exist_ok=may_exist) or path)
    assert one_worker.map_reduce(fixed, max, [True, False]) == tmp_path / "True"


DRAWN = {"name": lambda: uuid.uuid4().hex, "id": lambda: [uuid.uuid4()], "seed": lambda: secrets.randbits(64)}


@pytest.mark.parametrize("draw", [*DRAWN.values(), OF_A_PROCESS["array"]], ids=[*DRAWN, "array"])
def test_nor_a_value_from_the_systems_entropy(one_worker, draw):
    made_up, unused = functools.cache(lambda: draw()), functools.cache(lambda shot: (draw(), [shot])[1])
    with refused(match=r"(?s)is cached.*`value = .*scratch="):
        one_worker.map_reduce(lambda i: (made_up(), i)[1], max, [1])
    assert one_worker.map_reduce(lambda i: (made_up(), i)[1], max, [1], scratch=[made_up]) == 1
    assert one_worker.map_reduce(unused, operator.add, range(3)) == [0, 1, 2]


STAMPED = {
    "process": lambda: f"run-{os.getpid()}",
    "date": lambda: Path(f"runs/{datetime.datetime.now():%Y-%m-%dT%H:%M:%S}"),
    "seconds": lambda: f"run-{time.time():.3f}",
}


@pytest.mark.parametrize("make", STAMPED.values(), ids=STAMPED)
def test_nor_a_name_from_the_process_or_the_clock(one_worker, make):
    made_up, timed = functools.cache(make), functools.cache(lambda: f"20240101120000{int(time.time() < 0)}.sgy")
    with refused(match=r"(?s)which holds the (time|process's id).*`value = .*scratch="):
        one_worker.map_reduce(lambda _: made_up(), max, [0])
    assert one_worker.map_reduce(lambda _: made_up(), max, [0], scratch=[made_up])
    assert one_worker.map_reduce(lambda _: timed(), max, [0]) == "202401011200000.sgy"


def test_the_message_has_the_call_and_both_values(on_both):
    @functools.cache
    def label(line, *, gain):
        return f"run-{os.readlink('/proc/self')}"

    with refused(match=r"`label\('north', gain=2(\.0)?\)`.* gave 'run-\d+' in one worker and 'run-\d+' in another"):
        on_both(lambda i: label("north", gain=[2, 2.0][i]))


@pytest.mark.parametrize("allowance", [256, 65_536])
def test_a_late_entry_is_compared_too(on_both, monkeypatch, allowance):
    monkeypatch.setattr("treefold._shipping.call.inputs.most_told_by_each", lambda workers: allowance)
    gain = functools.cache(lambda station: station == 3000 and os.getpid())
    with refused(match="different values"):
        on_both(lambda i: sum(map(gain, range(i, 3001))))


@pytest.mark.parametrize("place", ["setup", "made by setup", "module", "property", "cachetools", "method of a value"])
def test_so_is_a_cache_anywhere(on_both, write_module, place):
    class Solver:
        pid = functools.cached_property(lambda self: os.getpid())
        method = functools.cache(lambda self: os.getpid())

    write_module("runs.py", "import functools, os\npid = functools.cache(lambda: os.getpid())")
    solver, cached_solver, pid = Solver(), functools.cache(lambda: Solver()), functools.cache(lambda: os.getpid())
    if place == "cachetools":
        pid = pytest.importorskip("cachetools").cached({})(lambda: os.getpid())
    fn, setup = {
        "setup": (lambda _: pid(), pid),
        "made by setup": (lambda _: solver.own(), lambda: setattr(solver, "own", functools.cache(lambda: os.getpid()))),
        "module": (lambda _: importlib.import_module("runs").pid(), None),
        "property": (lambda _: solver.pid, None),
        "cachetools": (lambda _: pid(), None),
        "method of a value": (lambda _: cached_solver().method(), None),
    }[place]
    with refused(match="in one worker and"):
        on_both(fn, setup=setup)


def test_a_difference_voids_the_checkpoint_and_is_no_bad_item(on_both, tmp_path):
    pid = functools.cache(lambda: os.getpid())
    with refused(match="in one worker and"):
        on_both(lambda _: pid(), checkpoint=tmp_path / "saves", on_error=lambda *_: [0])


def test_a_draw_from_the_items_seed_in_another_thread_is_refused(on_both):
    projection = functools.cache(lambda: np.random.rand())

    def fn(shot):
        np.random.seed(shot)
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(projection).result()

    with refused(match="in one worker and"):
        on_both(fn)


def test_what_a_worker_did_earlier_makes_no_difference(on_both):
    @dataclasses.dataclass(frozen=True)
    class Grid:
        size: int
        area = functools.cached_property(lambda self: self.size**2)

    class Reader:
        header = functools.cache(lambda self: self.file.read())

    grid, work, path = Grid(3), np.zeros(4), functools.cache(lambda name: Path(name))
    parts = functools.cache(lambda: (grid, work[1:], path("a"), path.cache_clear(), path("a"), threading.Lock()))

    def fn(item):
        work[:] = item and grid.area
        with tempfile.TemporaryFile("w+") as (reader := Reader()).file:
            reader.file.write(str(item)), reader.file.seek(0)
            return parts()[1].sum(), reader.header()

    assert on_both(fn, scratch=[work]) == [(0, "0"), (27, "1")]


def test_a_node_passes_on_equal_news_once_for_each_connection():
    first, second = (types.SimpleNamespace(sent=(sent := []), send=sent.append) for _ in "12")
    relay = FillRelay("job")
    for news in (b"a",), (b"a",), (b"a", b"b"):
        relay.add(news)
        relay.send(first)
    relay.send(second)
    assert [each.fills for each in first.sent] == [[b"a"], [b"b"]]
    assert [sorted(each.fills) for each in second.sent] == [[b"a", b"b"]]


# The caller's entries

HOLDERS = {"bare": lambda x: x, "dict": lambda x: {"vp": [x]}, "object": Holder, "closure": in_a_closure}


@pytest.mark.parametrize("hold", HOLDERS.values(), ids=HOLDERS)
def test_an_entry_with_an_array_travels_once_a_node_and_is_not_computed_again(cluster, tmp_path, hold):
    np.save(path := tmp_path / "vp.npy", np.random.default_rng().random(1_000_000))
    (load_model := functools.cache(lambda: hold(np.load(path))))()
    path.unlink()
    job = cluster.submit(lambda _: int(load_model() is not None), operator.add, range(8))
    assert job.result() == 8
    assert 8e6 <= job.report.model_bytes < 9e6


def test_any_other_is_computed_again_for_what_it_does_to_a_library(one_worker):
    @functools.cache
    def suffixes():
        mimetypes.add_type("application/x-shot", ".shot")
        return [".shot"]

    suffixes()
    assert one_worker.map_reduce(lambda _: mimetypes.guess_type("1" + suffixes()[0])[0], max, [0]).endswith("x-shot")


def test_a_value_that_the_caller_has_changed_is_refused_until_it_is_captured(one_worker):
    @functools.cache
    def settings(line):
        return {"bands": [Holder(1), Holder(1)]}

    (value := settings("north"))["bands"][1].held = 2

    def fn(_):
        with contextlib.suppress(Exception):
            return settings("north")["bands"][1].held

    for options in {}, {"scratch": [settings]}, {"scratch": True}, {"on_error": lambda *_: 0}:
        with refused(match=r"`settings\('north'\)\['bands'\]\[1\].held` is 1 there, and 2 in your process"):
            one_worker.map_reduce(fn, max, [0], **options)
    assert one_worker.map_reduce(lambda _: value["bands"][1].held, max, [0]) == 2


WITHOUT_A_PICKLE = {
    "beside an array": lambda: {"lock": threading.Lock(), "vp": np.ones(3)},
    "sqlite": lambda: sqlite3.connect(":memory:"),
    "CDLL": lambda: ctypes.CDLL("libm.so.6"),
    "splu": lambda: importlib.import_module("scipy.sparse.linalg").splu(np.eye(2)),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("make", WITHOUT_A_PICKLE.values(), ids=WITHOUT_A_PICKLE)
def test_so_is_any_that_has_no_pickle_until_it_is_cleared(one_worker, make):
    @functools.cache
    def made(line):
        return make()

    made(0)
    job = functools.partial(one_worker.map_reduce, lambda line: (made(line), line)[1], max)
    assert job([1]) == 1
    with refused(match=r"(?s)`made\(0\)` again.*has no pickle.*`made.cache_clear\(\)`.*`setup=`"):
        job([0])
    made.cache_clear()
    assert job([0]) == 0


def test_a_pointer_needs_an_empty_cache_and_scratch(on_both):
    values = np.arange(4.0)
    (address := functools.cache(lambda: values.ctypes.data))()
    job = functools.partial(on_both, lambda _: address() == values.ctypes.data, scratch=[address])
    with refused(match=r"cache_clear\(\)"):
        job()
    address.cache_clear()
    assert job() == [True, True]


WRITES = {
    "overwrites": lambda path: path.write_text("header"),
    "appends": lambda path: np.savetxt(path.open("a"), [1]),
    "removes": lambda path: path.unlink(missing_ok=True),
    "by a program": lambda path: subprocess.call(f"echo header > {path}", shell=True),
    "makes a folder": lambda path: tempfile.mkdtemp(dir=path.parent),
}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("write", WRITES.values(), ids=WRITES)
def test_a_repeated_call_changes_no_file(one_worker, tmp_path, write):
    @functools.cache
    def table():
        write(tmp_path / "table")
        return tmp_path / "table"

    (path := table()).write_text("results")
    before = {*tmp_path.iterdir()}
    with refused(match=rf"(?s)`table\(\)` again, and that would write to {tmp_path}.*`value = table\(\)`"):
        one_worker.map_reduce(lambda _: table().read_text(), max, [0])
    assert one_worker.map_reduce(lambda _: path.read_text(), max, [0]) == "results"
    assert {*tmp_path.iterdir()} == before


def test_it_may_use_a_temporary_folder(one_worker):
    @functools.cache
    def built():
        with tempfile.TemporaryDirectory() as folder:
            return Path(folder, "kernel.c").write_text("text")

    assert built() == one_worker.map_reduce(lambda _: built(), max, [0])


def test_a_repeated_call_that_fails_is_no_fault_of_an_item(one_worker, tmp_path):
    (path := tmp_path / "gain").write_text("2")
    (gain := functools.cache(lambda: int(path.read_text())))()
    path.unlink()
    with pytest.raises(FileNotFoundError, match="each worker runs the cached call"):
        one_worker.map_reduce(lambda _: gain(), max, [0])
    with refused(match="there it raised FileNotFoundError"):
        one_worker.map_reduce(lambda _: gain(), max, [0], on_error=lambda *_: 0)


def test_it_undoes_nothing_that_the_caller_has_set_since(one_worker, monkeypatch):
    @functools.cache
    def defaults():
        os.environ["SURVEY"] = "north"
        np.set_printoptions(precision=1)
        np.random.seed(7)
        return np.random.rand()

    def fn(shot):
        np.random.seed(shot)
        return [defaults(), np.random.rand(), os.environ["SURVEY"], str(np.ones(1) / 3)]

    monkeypatch.setenv("SURVEY", "")
    with np.printoptions():
        defaults()
        os.environ["SURVEY"] = "south"
        np.set_printoptions(precision=2)
        assert one_worker.map_reduce(fn, operator.add, [1, 2]) == fn(1) + fn(2)


def test_nor_does_it_move_a_kernels_draws(one_worker):
    numba = pytest.importorskip("numba")
    seed, draw = numba.njit(lambda i: np.random.seed(i)), numba.njit(lambda: np.random.rand())
    (made := functools.cache(lambda: (seed(7), draw())))()

    def fn(shot):
        return [seed(shot), made(), draw()]

    assert one_worker.map_reduce(fn, operator.add, [1, 2]) == fn(1) + fn(2)


def test_the_callers_objects_keep_their_identity(one_worker):
    stations = functools.cache(lambda: [Holder(uuid.UUID(int=k)) for k in range(4)])
    assert one_worker.map_reduce(lambda each: int(each in stations()), operator.add, [*stations()]) == 4


def test_a_librarys_object_is_the_workers_own_unless_the_job_holds_it_too(one_worker):
    pd = pytest.importorskip("pandas")

    @functools.cache
    def survey():
        (table := pd.DataFrame({"samples": range(8)})).dt = 0.25  # Its pickle loses this.
        return {"geometry": table}

    table = survey()["geometry"]
    assert one_worker.map_reduce(lambda _: survey()["geometry"].dt, max, [0]) == 0.25
    assert one_worker.map_reduce(lambda _: survey()["geometry"] is table, max, [0])


def test_neither_a_filled_property_nor_a_pickle_makes_a_difference(one_worker):
    class Survey:
        lines = functools.cached_property(lambda self: [1])

    spatial = pytest.importorskip("scipy.spatial")
    survey = functools.cache(lambda: (Survey(), spatial.KDTree(np.arange(200.0).reshape(-1, 2))))
    survey()[0].lines.append(2)
    assert one_worker.map_reduce(lambda _: survey()[0].lines[:], max, [0]) == [1, 2]


def test_the_recipe_for_gpus_never_uses_an_old_model(on_both):
    torch, velocity = pytest.importorskip("torch"), np.ones(10, "f4")

    @functools.cache
    def on_gpu():
        return torch.tensor(velocity)

    job = functools.partial(on_both, lambda _: on_gpu()[0].item())
    assert job() == [on_gpu()[0].item()] * 2 == job()
    velocity[:] = 2
    with refused(match=r"out of date.*: call `on_gpu.cache_clear\(\)`"):
        job()
    on_gpu.cache_clear()
    assert job() == [2, 2]


@pytest.mark.parametrize("library", ["numba", "jax"])
def test_a_cached_kernel_is_the_same_everywhere(on_both, library):
    jit = pytest.importorskip(library).jit
    kernel = functools.cache(lambda order: jit(lambda x: x * order))
    job = functools.partial(on_both, lambda i: float(kernel(3)(i + 1.0)))
    assert job() == [kernel(3)(1.0), 6] == job()


# Generators

WITH_A_GENERATOR = {
    **HOLDERS,
    "map": lambda x: map(str, x),
    "begun": lambda x: (next(x), x),
    "far": lambda x: [*[[0]] * 999, x],
}


@pytest.mark.parametrize("hold", WITH_A_GENERATOR.values(), ids=WITH_A_GENERATOR)
@pytest.mark.parametrize("is_filled", [False, True])
def test_a_value_that_holds_a_generator_is_refused(one_worker, hold, is_filled):
    shots = functools.cache(lambda: hold(shot for shot in range(8)))
    if is_filled:
        shots()
        with refused(match="has no pickle"):
            one_worker.map_reduce(lambda i: shots() and i, max, [1])
        shots.cache_clear()
    with refused(match=r"(?s)has cached a generator.*Cache a list"):
        one_worker.map_reduce(lambda i: shots() and i, max, [1])
    assert one_worker.map_reduce(lambda i: shots() and i, max, [1], scratch=[shots]) == 1


# Files that are read

READERS = {
    "bytes": (lambda path: path.open("rb"), lambda file: file.read(1)),
    "lines": (open, next),
    "numpy": (lambda path: {"file": path.open("rb")}, lambda held: np.fromfile(held["file"], "u1", 1)),
    "csv": (lambda path: csv.reader(path.open()), next),
    "map": (lambda path: Holder(map(int, path.open())), lambda holder: next(holder.held)),
    "gzip": (lambda path: gzip.open(f"{path}.gz"), lambda file: file.read(1)),  # noqa: SIM115
}


@pytest.mark.parametrize(("start", "read"), READERS.values(), ids=READERS)
def test_an_item_may_not_move_a_cached_file(one_worker, tmp_path, start, read):
    (path := tmp_path / "records").write_text("1\n2\n3\n")
    (tmp_path / "records.gz").write_bytes(gzip.compress(b"123"))
    records = functools.cache(lambda: start(path))
    with refused(match="changes what .* has cached.*seek first and list it in scratch="):
        one_worker.map_reduce(lambda i: (read(records()), i)[1], max, [0])


def test_nor_one_that_setup_has_opened(one_worker):
    holder = Holder(None)

    def setup():
        holder.held = Path(__file__).open("rb")  # noqa: SIM115

    with refused(match="changes `holder.held`.*moves its position"):
        one_worker.map_reduce(lambda _: holder.held.read(1), max, [0], setup=setup)


def test_items_that_seek_list_it_and_a_librarys_reader_seeks_for_itself(on_both, tmp_path):
    np.savez(path := tmp_path / "gains.npz", first=1, second=2)
    records, gains = functools.cache(lambda: path.open("rb")), functools.cache(lambda: np.load(path))
    assert on_both(lambda i: (records().seek(i), records().read(1))[1], scratch=[records]) == [b"P", b"K"]
    assert on_both(lambda i: gains()[["first", "second"][i]]) == [1, 2]
