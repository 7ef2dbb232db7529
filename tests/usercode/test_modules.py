"""The user's own modules. A test that deletes or rewrites their files shows that workers do not read them."""

import _bisect
import importlib
import importlib.metadata
import importlib.util
import itertools
import logging
import operator
import os
import shutil
import sys
import time

import numpy as np
import pandas as pd
import pytest

import treefold
from treefold._shipping.pack import modules
from treefold._shipping.pack.packages import is_user_spec
from treefold._system.machine import build_of


def each(cluster, fn):
    """The one value that `fn` has on every worker."""
    (value,) = cluster.map_reduce(lambda i: {fn()}, operator.or_, range(16))
    return value


def test_packages_and_lazy_imports_reach_nodes_without_the_files(cluster, write_module, tmp_path):
    write_module("survey/__init__.py", "from .geometry import spacing")
    write_module("survey/geometry.py", "from survey_units import METRE\nspacing = 20 * METRE")
    write_module("survey_units.py", "METRE = 1")
    write_module("survey/kernels/fast.py", "from ..geometry import spacing\nvalue = spacing + 1")
    write_module("survey/plugin_a.py", "value = 300")
    write_module("late_import.py", "value = 4000")
    write_module(
        "survey/main.py",
        """
        import importlib

        def compute(letter):
            from .kernels import fast
            return fast.value + importlib.import_module(f"survey.plugin_{letter}").value
        """,
    )
    from survey.main import compute

    def fn(i):
        import late_import

        return compute("a") + late_import.value

    def hide_the_files(i):
        shutil.rmtree(tmp_path, ignore_errors=True)
        return fn(i)

    assert cluster.map_reduce(hide_the_files, max, range(4)) == 4321
    assert "late_import" not in sys.modules


def test_workers_run_what_the_caller_has_loaded(cluster, write_module):
    write_module("edited.py", "OFFSET = 0\ndef version(): return 1 + OFFSET")
    import edited

    write_module("edited.py", "OFFSET = 50\ndef version(): return 2 + OFFSET")
    assert each(cluster, edited.version) == 1
    write_module("edited.py", "OFFSET = 0\ndef version(): return 3 + OFFSET")
    assert each(cluster, edited.version) == 1
    old = edited.version
    importlib.reload(edited)
    assert (each(cluster, edited.version), each(cluster, old)) == (3, 1)


def test_a_module_that_only_workers_import_is_read_again_when_edited(cluster, write_module):
    def fn():
        import only_there

        return only_there.VALUE

    def through_a_library():
        import pydoc

        return pydoc.locate("by name.VALUE".replace(" ", "_"))

    for value in (1, 22):
        write_module("only_there.py", f"VALUE = {value}")
        assert each(cluster, fn) == value
    for value in (1, 22):
        write_module("by_name.py", f"VALUE = {value}")
        assert each(cluster, through_a_library) == value


@pytest.mark.parametrize(
    ("first", "then"),
    [
        ("second/moving/data.txt", "second/moving.py"),
        ("second/moving/data.txt", "second/moving/__init__.py"),
        ("second/moving.py", "second/moving/__init__.py"),
        ("second/moving.py", "first/moving.py"),
    ],
)
def test_a_name_that_has_come_to_mean_another_file(cluster, write_module, monkeypatch, tmp_path, first, then):
    def fn():
        import moving

        return getattr(moving, "VALUE", 1)

    for folder in "second", "first":
        (tmp_path / folder).mkdir()
        monkeypatch.syspath_prepend(tmp_path / folder)
    for value, name in enumerate([first, then], 1):
        write_module(name, f"VALUE = {value}")
        assert each(cluster, fn) == value


def test_only_an_edit_or_a_thread_count_replaces_workers(packed, write_module):
    before = packed(int, max, range(2)).environment
    write_module("another.py", "def fn(i): return i")
    import another

    assert packed(another.fn, max, range(2)).environment == before
    assert packed(another.fn, max, range(2), threads_per_worker=2).environment != before
    write_module("another.py", "def fn(i): return -i")
    assert packed(importlib.reload(another).fn, max, range(2)).environment != before


SETTINGS = """
    import dataclasses, enum, functools
    import numpy as np

    SCALE, MODEL, OPTIONS, UNUSED = 1, None, {"gain": 1}, np.zeros(10**6)
    MISSING = object()

    class Mode(enum.Enum):
        FAST = 1

        def factor(self):
            return SCALE

    @dataclasses.dataclass
    class Base:
        shots: int = 1
        damping = 1

    class Solver(Base):
        @property
        def strength(self):
            return self.damping

        @classmethod
        def make(cls):
            return cls()

    def doubled(function):
        @functools.wraps(function)
        def wrapper():
            return 2 * function()
        return wrapper

    def taper(width=MISSING):
        return 1 if width is MISSING else width

    @doubled
    @np.errstate(all="ignore")
    def product():
        return Mode.FAST.factor() * OPTIONS["gain"] * Solver.make().strength * taper() * int(MODEL[-1])
"""


def test_values_assigned_at_run_time_travel(packed, cluster, write_module):
    write_module("settings.py", SETTINGS)
    import settings

    settings.MODEL = np.ones(100_000)
    assert each(cluster, settings.product) == 2
    settings.SCALE, settings.OPTIONS["gain"], settings.Base.damping, settings.MODEL[-1] = 3, 5, 7, 11
    settings.taper = lambda: 13
    assert each(cluster, settings.product) == settings.product() == 30030
    assert each(cluster, lambda: getattr(settings, "scale".upper())) == 3
    assert [len(buffer) // 64 for buffer in packed(settings.product, max, range(1)).inputs.buffers[1:]] == [
        800_000 // 64
    ]


def test_two_jobs_alternate_in_one_worker_each_with_its_own_state(one_worker, write_module, tmp_path):
    write_module("shared_by_jobs.py", "SCALE = 0\ndef fn(i): return SCALE")
    import shared_by_jobs

    class Local:
        offset = 0

    submitted, log = tmp_path / "submitted", tmp_path / "log"

    def fn(i):
        while not submitted.exists():
            time.sleep(0.01)
        time.sleep(0.02)  # so that a job is many tasks
        value = shared_by_jobs.fn(i) + Local.offset + np.getbufsize()
        with log.open("a") as file:
            print(value, file=file)
        return {value}

    jobs = []
    for scale in (1, 2):
        shared_by_jobs.SCALE, Local.offset, usual = scale, 10 * scale, np.setbufsize(1600 * scale)
        jobs.append(one_worker.submit(fn, operator.or_, range(40)))
        np.setbufsize(usual)
    shared_by_jobs.SCALE = 0
    submitted.touch()
    assert [job.result() for job in jobs] == [{1611}, {3222}]
    assert len(list(itertools.groupby(log.read_text().split()))) >= 4
    assert (shared_by_jobs.SCALE, np.getbufsize()) == (0, usual)


RESOURCES = """
    import contextvars, ctypes, threading

    LOCK, FILES, HANDLE = threading.Lock(), {}, None
    LIBC = ctypes.CDLL("libc.so.6")
    UNITS = contextvars.ContextVar("units", default="m")

    class Reader:
        def __init__(self):
            self.lock, self.gain, self.file = threading.Lock(), 1, None

    READER = Reader()

    def first_letter():
        global HANDLE
        with LOCK:
            if "data" not in FILES:
                HANDLE = READER.file = FILES["data"] = open("/dev/zero", "rb")
            return LIBC.abs(-len(HANDLE.read(1))) * READER.gain * UNITS.get()
"""


def test_a_modules_locks_and_libraries_work_and_a_file_that_the_caller_opened_is_refused(cluster, write_module):
    write_module("resources.py", RESOURCES)
    import resources

    def on_workers():
        return cluster.map_reduce(lambda _: resources.first_letter(), max, range(4), scratch=True)

    assert on_workers() == "m"
    resources.READER.gain = 2
    resources.UNITS.set("ft")
    assert on_workers() == resources.first_letter() == "ftft"
    with resources.HANDLE, pytest.raises(treefold.NotSerializable, match="open it inside fn"):
        on_workers()


CACHED = """
    import functools, os, pathlib
    SCALE, MODEL = 1, (1,)

    @functools.cache
    def load(path):
        with open(path + ".log", "a") as log:
            print(os.getpid(), file=log)
        return int(pathlib.Path(path).read_text()) * SCALE * MODEL[0]
"""


@pytest.mark.parametrize("place", ["module", "script"])
def test_a_functools_cache_is_filled_once_in_each_worker_and_job(cluster, write_module, tmp_path, place):
    source = write_module("cached.py", CACHED)
    if place == "module":
        namespace = vars(importlib.import_module("cached"))
    else:
        exec(source.read_text(), namespace := {"__name__": "__main__"})
    load, path = namespace["load"], tmp_path / "value"

    def loaded():
        return each(cluster, lambda name=str(path): load(name))

    path.write_text("1")
    assert loaded() == 1
    pids = path.with_suffix(".log").read_text().split()
    assert len(pids) == len(set(pids))
    namespace["SCALE"] = 2
    assert loaded() == 2
    path.write_text("3")
    load.cache_clear()
    assert loaded() == 6
    namespace["MODEL"] = np.ones(100_000, int)
    for value in (5, 7):
        namespace["MODEL"][0] = value
        assert loaded() == 6 * value


@pytest.mark.parametrize("captured", ["global", "closure"])
def test_a_library_that_keeps_an_import_error_does_not_cost_a_warm_worker(one_worker, write_module, captured):
    write_module("optional.py", "try:\n    import not_installed\nexcept ImportError as error:\n    REASON = error")
    importlib.import_module("optional")
    script = {"__name__": "__main__", "model": np.ones(100_000)}
    exec("def fn(i):\n    import optional\n    return model[i]", script)
    model = script["model"]

    def fn(i):
        import optional

        return optional and model[i]

    pids = set()
    for _ in range(4):
        assert one_worker.map_reduce(fn if captured == "closure" else script["fn"], max, range(2)) == 1
        pids.add(each(one_worker, os.getpid))
    assert len(pids) == 1


def test_a_failing_import_names_the_module_and_the_node(cluster, write_module):
    write_module("needs_the_driver.py", f"import os\nassert os.getpid() == {os.getpid()}, 'no licence'\ndef fn(i): ...")
    import needs_the_driver

    with pytest.raises(AssertionError, match=r"no licence\nRaised by loading .* on node") as caught:
        cluster.map_reduce(needs_the_driver.fn, max, range(4))
    assert "needs_the_driver.py" in str(caught.traceback[-1].path)
    assert cluster.map_reduce(int, max, range(4)) == 3


@pytest.mark.skipif(not hasattr(_bisect, "__file__"), reason="needs an extension module to copy")
def test_a_compiled_module_travels(cluster, write_module, tmp_path):
    folder = write_module("native/__init__.py").parent
    shutil.copy(_bisect.__file__, folder)

    def fn(i):
        shutil.rmtree(folder, ignore_errors=True)
        from native import _bisect

        return _bisect.bisect_left([1, 2, 3], 3)

    assert cluster.map_reduce(fn, max, range(4)) == 2


def test_requirements_name_the_libraries_that_functions_and_items_use(packed):
    def fn(item):
        import scipy.linalg
        from dateutil import parser

        return scipy.linalg, parser

    requirements = packed(fn, max, [pd.Series([1])]).requirements
    assert requirements.keys() - {"numpy"} == {"pandas", "scipy", "python-dateutil"}
    assert requirements["pandas"] == build_of(importlib.metadata.distribution("pandas"))
    assert requirements["pandas"].startswith(pd.__version__)


def test_a_librarys_module_may_have_its_packages_name(tmp_path):
    (info := tmp_path / "tiles-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: tiles\nVersion: 1.0\n")
    (info / "RECORD").write_text("tiles/__init__.py,,\ntiles/tiles.py,,\n")
    assert not is_user_spec(importlib.util.spec_from_file_location("tiles.tiles", tmp_path / "tiles/tiles.py"))


@pytest.mark.parametrize(
    ("outer", "inner", "statement"),
    [
        ("shots", "waves", "from waves import Wave"),
        ("field.shots", "field.waves", "from .waves import Wave"),
        ("field.shots", "field", "from . import Wave"),
    ],
)
def test_each_call_has_one_copy_of_modules_that_only_workers_import(write_module, outer, inner, statement):
    def fn(_):
        held = importlib.import_module(outer).Wave
        return held is importlib.import_module(inner).Wave, held.speed

    write_module("field/__init__.py")
    write_module("speeds.py", "P = 0")
    file = "field/__init__" if inner == "field" else inner.replace(".", "/")
    write_module(f"{file}.py", "import speeds\nclass Wave: speed = speeds.P")
    write_module(f"{outer.replace('.', '/')}.py", statement)
    speeds = importlib.import_module("speeds")
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        speeds.P = 1
        for _ in range(3):
            assert cluster.map_reduce(fn, max, range(2)) == (True, speeds.P)


def test_a_job_keeps_its_log_levels_and_is_not_blamed_for_anothers_import(write_module, tmp_path, caplog):
    def fn(_):
        (tmp_path / "begun").touch()
        time.sleep(0 if (tmp_path / "ended").exists() else 0.1)
        return {logging.getLogger("survey").level}

    def other(_):
        import constants

        return constants.G

    write_module("constants.py", "G = 1")
    with treefold.Cluster.local(nodes=1, workers=1) as cluster:
        caplog.set_level(logging.INFO, "survey")
        job = cluster.submit(fn, operator.or_, range(1000))
        while not ((tmp_path / "begun").exists() or job.done()):
            time.sleep(0.01)
        with caplog.at_level(logging.ERROR, "survey"):
            assert cluster.map_reduce(other, max, range(1)) == 1
        (tmp_path / "ended").touch()
        assert job.result() == {logging.INFO}


def test_a_fork_does_not_make_the_caller_look_up_each_data_folder(tmp_path, monkeypatch):
    (tmp_path / "shot_1").mkdir(), (tmp_path / "statics.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    asked, find = [], modules._find_spec
    monkeypatch.setattr(modules, "_find_spec", lambda name: asked.append(name) or find(name))
    assert modules.importable([("", str(tmp_path))], []).own_modules == {"shot_1", "statics"}
    assert asked == ["statics"]
