"""All that a job reads is as it was at the call, however late it reads it."""

import contextlib
import decimal
import importlib
import multiprocessing
import operator
import os
import pickle
import shelve
import shutil
import subprocess
import sys
import time

import numpy as np
import pytest

import treefold
from tests.deadlines import PUT_OFF_S, restore_deadlines
from treefold._ops import thread_pools
from treefold._shipping.pack import questions

NAME = "SURVEY_" + "GAIN"


@pytest.fixture
def gate(tmp_path):
    """`gate.wait()` holds an item until `gate.open()`."""

    class Gate:
        path = str(tmp_path / "open")

        def wait(self):
            while not os.path.exists(self.path):
                time.sleep(0.01)

        def open(self):
            open(self.path, "w").close()

    yield (gate := Gate())
    gate.open()


@pytest.fixture
def module(write_module):
    def make(name, text):
        write_module(f"{name}.py", text)
        return importlib.import_module(name)

    return make


def by_name(path, *arguments):
    home, name = path.split(":")
    return getattr(importlib.import_module(home), name)(*arguments)


# Environment variables

READS = {
    "get": lambda name: os.environ.get(name),
    "getenv": lambda name: os.getenv(name),
    "in": lambda name: name in os.environ,
    "bytes": lambda name: os.environb.get(name.encode()),
    "expandvars": lambda name: os.path.expandvars(f"${name}"),
    "after a listing": lambda name: (dict(os.environ), os.environ.get(name))[1],
}


@pytest.fixture(scope="module")
def other_shell():
    """Its nodes lack `$SHELL_ONLY`, and have `$NODE_ONLY`."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("NODE_ONLY", "the node's")
        patch.setattr("treefold._driver.cluster.noting_inheritance", contextlib.nullcontext)
        cluster = treefold.Cluster.local(1, 1)
    with cluster:
        yield cluster


@pytest.fixture
def from_the_shell(monkeypatch):
    monkeypatch.setenv("SHELL_ONLY", "the caller's")
    monkeypatch.setitem(treefold._system.environment.VARIABLES_AT_START, b"SHELL_ONLY", b"the caller's")


@pytest.mark.parametrize("read", READS.values(), ids=READS)
def test_a_variable_that_is_read_by_a_computed_name_is_the_callers(other_shell, from_the_shell, read):
    names = ["SHELL_ONLY", "NODE_ONLY"]
    assert other_shell.map_reduce(lambda name: [read(name)], operator.add, names) == [*map(read, names)]


def test_listing_fetches_nothing_and_the_nodes_own_stay(other_shell, from_the_shell, monkeypatch):
    monkeypatch.setenv("TREEFOLD_KEY", "secret")

    def fn(name):
        return {**os.environ}, os.environ.copy(), dict(os.environ.items()), os.environ.get(name)

    *listings, key = other_shell.map_reduce(fn, max, ["TREEFOLD_KEY"])
    assert [(each.get("SHELL_ONLY"), each["NODE_ONLY"]) for each in listings] == [(None, "the node's")] * 3
    assert key is None


def test_what_fn_sets_it_reads(other_shell, from_the_shell):
    def fn(name):
        os.environ[name] = "its own"
        try:
            return os.environ[name]
        finally:
            del os.environ[name]

    assert other_shell.map_reduce(fn, max, ["SHELL_ONLY"], scratch=[os.environ]) == "its own"


def test_a_forked_child_is_told_of_a_variable_that_it_lacks(other_shell, from_the_shell):
    def fn(name):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply(read_variable, [name])

    assert other_shell.map_reduce(fn, max, ["NOWHERE"]) is None
    with pytest.raises(treefold.NotSerializable, match="SHELL_ONLY"):
        other_shell.map_reduce(fn, max, ["SHELL_ONLY"])


def read_variable(name):
    return os.environ.get(name)


def test_a_variable_that_local_nodes_inherited_can_be_removed(monkeypatch):
    monkeypatch.setenv(NAME, "10")
    with treefold.Cluster.local(1, 1) as cluster:
        monkeypatch.delenv(NAME)
        assert cluster.map_reduce(lambda _: os.popen("echo $SURVEY_GAIN").read(), max, range(1)) == "\n"


def test_once_those_have_ended_it_no_longer_travels_to_other_nodes(monkeypatch, packed):
    with monkeypatch.context() as patch:
        patch.setenv(name := "OF_ONE_" + os.urandom(4).hex(), "10")
        cluster = treefold.Cluster.local(1, 1)
    with cluster:
        assert name in packed(abs, max, [1]).inputs.variables
    assert name not in packed(abs, max, [1]).inputs.variables


def test_a_jobs_variables_are_undone_when_it_ends(one_worker, monkeypatch, gate):
    def watch(name, path=gate.path):
        import os  # The module's globals go with the job.
        import time

        while name in os.environ.copy():
            time.sleep(0.01)
        open(path, "w").close()

    def fn(name):
        import threading

        threading.Thread(target=watch, args=[name], daemon=True).start()
        return os.environ[name]

    monkeypatch.setenv(NAME, "secret")
    assert one_worker.map_reduce(fn, max, [NAME]) == "secret"
    gate.wait()


def test_a_submitted_job_sees_no_later_variable(cluster, module, gate, monkeypatch):
    module("plugin", "import os\ndef gain(): return os.environ.get('SURVEY_GAIN'), os.environ.get('SURVEY_' * 2)")
    job = cluster.submit(lambda path: gate.wait() or by_name(path), max, ["plugin:gain"])
    monkeypatch.setenv(NAME, "100")
    monkeypatch.setenv("SURVEY_" * 2, "100")
    gate.open()
    assert job.result() == (None, None)


# Late globals


@pytest.mark.parametrize("is_submitted", [False, True])
def test_a_late_global_has_the_calling_threads_value(cluster, module, is_submitted):
    text = """
        import contextvars, threading
        gain, local = contextvars.ContextVar("gain", default=1), threading.local()
        def read(): return gain.get(), getattr(local, "gain", 1)
    """
    plugin = module("plugin", text)
    plugin.gain.set(10)
    plugin.local.gain = 20
    arguments = by_name, max, ["plugin:read"]
    assert (cluster.submit(*arguments).result() if is_submitted else cluster.map_reduce(*arguments)) == (10, 20)


class Third:
    def __reduce__(self):
        return str, (decimal.Decimal(1) / 3,)


def test_late_pages_are_pickled_under_the_callers_context(cluster):
    with decimal.localcontext(prec=3):
        assert cluster.map_reduce(lambda text: {text}, operator.or_, [Third() for _ in range(9000)]) == {"0.333"}


SURVEY = """
    import functools, logging
    SETTINGS, log = {"gain": 1}, logging.getLogger("survey")

    class Scale:
        def __init__(self): self.gain = 1
        def __call__(self): return self.gain

    scale = Scale()

    class Shot:
        options = {"gain": 1}
        def first(self): return self.options["gain"]
        def gains(self):
            log.debug("a shot")
            return SETTINGS["gain"], self.first(), scale()
"""


def test_a_sweep_gives_each_job_its_own_late_globals(cluster, module, gate):
    survey, jobs = module("survey", SURVEY), []
    saved = pickle.dumps(survey.Shot())
    for gain in 1, 2, 3:
        survey.SETTINGS["gain"] = survey.Shot.options["gain"] = survey.scale.gain = gain
        jobs.append(cluster.submit(lambda data: gate.wait() or pickle.loads(data).gains(), max, [saved]))
    gate.open()
    assert [job.result() for job in jobs] == [(gain,) * 3 for gain in (1, 2, 3)]


def test_submitting_a_method_copies_nothing_of_a_module_that_it_cannot_meet(cluster, module):
    """Or each `submit` would take as long as pickling the whole program."""
    text = """
        class Watched:
            copies = 0
            def __reduce__(self):
                Watched.copies += 1
                return Watched, ()
        WATCHED = Watched()
        def read(): return WATCHED
    """
    bystander = module("bystander", text)
    scales = module("scales", "class Scale:\n    def double(self, item): return 2 * item")
    assert cluster.submit(scales.Scale().double, operator.add, range(4)).result() == 12
    assert bystander.Watched.copies == 0


def test_a_late_global_that_can_be_called_is_as_at_submit(cluster, module, gate):
    text = """
        import numpy as np
        from numpy import sin, sum
        vp = np.poly1d([1, 1])
        def vs(depth): return vs.scale * depth
        vs.scale = 3
    """
    earth, names = module("earth", text), ["vp", "vs", "sin", "sum"]
    job = cluster.submit(lambda name: gate.wait() or [by_name(f"earth:{name}", 1)], operator.add, names)
    earth.vp[1] = earth.vs.scale = 100
    gate.open()
    assert job.result() == [2, 3, np.sin(1), 1]


def test_an_object_from_a_shelf_reads_its_globals_as_at_submit(cluster, module, gate, tmp_path):
    survey, path = module("survey", SURVEY), str(tmp_path / "shots")
    with shelve.open(path) as shelf:
        shelf["first"] = survey.Shot()

    def fn(key):
        gate.wait()
        with shelve.open(path, "r") as shelf:
            return shelf[key].gains()

    job = cluster.submit(fn, max, ["first"])
    survey.SETTINGS["gain"] = 2
    gate.open()
    assert job.result() == (1, 1, 1)


def test_a_module_that_only_workers_import_reads_a_global_as_at_submit(cluster, module, write_module, gate):
    options = module("options", "SETTINGS = {'gain': 1}")
    write_module("solver.py", "import options\ndef solve(): return options.SETTINGS['gain']")

    def fn(_):
        gate.wait()
        import solver

        return solver.solve()

    job = cluster.submit(fn, max, range(1))
    options.SETTINGS["gain"] = 2
    gate.open()
    assert job.result() == 1


def test_a_late_global_that_changes_after_another_was_fetched(cluster, module, gate, tmp_path):
    plugin = module("plugin", "first, second = [1], [1]")

    def fn(names):
        values = [getattr(importlib.import_module(names[0]), names[1])]
        (tmp_path / "fetched").touch()
        gate.wait()
        return [*values, getattr(importlib.import_module(names[0]), names[2])]

    job = cluster.submit(fn, max, [("plugin", "first", "second")])
    while not (tmp_path / "fetched").exists() and not job.done():
        time.sleep(0.01)
    plugin.second[0] = 2
    gate.open()
    assert job.result() == [[1], [1]]


def test_every_node_gets_one_text_of_a_module_that_is_edited(packed, write_module):
    write_module("kernel.py", "GAIN = 1")
    write_module("solver.py", "import kernel")
    job = packed(abs, max, range(2))

    def ask(question):
        return question.read(memoryview(b"".join(job.answer(question))))

    def text(module):
        bundles = [pickle.loads(ask(questions.Bundle(number))) for number in ask(questions.BundlesFor(module))]
        (file,) = [each["kernel"] for each in bundles if "kernel" in each]
        return file.content

    assert text("kernel") == b"GAIN = 1"
    write_module("kernel.py", "GAIN = 1000")
    assert text("kernel") == text("solver") == b"GAIN = 1"


# The last step of a submitted job


@pytest.mark.parametrize("timeout", [None, PUT_OFF_S + 5], ids=["None", "5"])
def test_the_nodes_are_free_during_the_last_step(cluster, gate, tmp_path, timeout):
    def slow_on_initial(a, b):
        if a is None:
            (tmp_path / "begun").touch()
            gate.wait()
        return b + (a or 0)

    job = cluster.submit(abs, slow_on_initial, range(4), initial=None, check_op=False, timeout=timeout)
    while not job.done() and (not (tmp_path / "begun").exists() or cluster.status()[0]["jobs"]):
        time.sleep(0.01)
    if timeout:
        restore_deadlines()
        assert isinstance(job.exception(), treefold.JobTimeout)
    else:
        gate.open()
        assert job.result() == 6


RANKING = """
    import os, ranking
    KEEP, OPTIONS, UNUSED = 3, {"keep": 3}, 0

    def best(a, b): return sorted(a + b)[:KEEP]
    def by_options(a, b): return sorted(a + b)[:OPTIONS["keep"]]
    def by_module(a, b): return sorted(a + b)[:ranking.KEEP]
    def by_variable(a, b): return sorted(a + b)[:int(os.environ.get("SURVEY_GAIN", 3))]

    class Best(list):
        def __add__(self, other): return Best(sorted([*self, *other])[:KEEP])
        def other(self): return UNUSED

    class Loaded:
        def __init__(self, values): self.values = values
        def __add__(self, other): return Loaded(self.values + other.values)
        def __setstate__(self, state): self.values = state["values"][:OPTIONS["keep"]]
"""


@pytest.mark.parametrize("op", ["best", "by_options"])
def test_op_on_initial_has_its_modules_globals_as_at_submit(cluster, module, gate, op):
    ranking = module("ranking", RANKING)
    job = cluster.submit(lambda i: gate.wait() or [i], getattr(ranking, op), range(8), initial=[])
    ranking.KEEP = ranking.OPTIONS["keep"] = 1
    gate.open()
    assert job.result() == [0, 1, 2]


@pytest.mark.parametrize("way", ["attribute", "variable", "method", "unpickling"])
@pytest.mark.parametrize("is_changed", [False, True])
def test_the_last_step_fails_only_if_what_it_reads_has_changed(cluster, module, gate, monkeypatch, way, is_changed):
    ranking = module("ranking", RANKING)
    kind, op, options, name = {
        "attribute": (list, ranking.by_module, {"initial": []}, "KEEP"),
        "variable": (list, ranking.by_variable, {"initial": []}, NAME),
        "method": (ranking.Best, operator.add, {"initial": ranking.Best()}, "KEEP"),
        "unpickling": (ranking.Loaded, operator.add, {"check_op": False}, "OPTIONS"),
    }[way]
    job = cluster.submit(lambda i: gate.wait() or kind([i]), op, range(8), **options)
    ranking.UNUSED = 1
    monkeypatch.setenv("UNUSED", "1")
    if is_changed:
        ranking.KEEP = ranking.OPTIONS["keep"] = 1
        monkeypatch.setenv(NAME, "1")
    gate.open()
    if is_changed:
        with pytest.raises(treefold.InputChanged, match=name):
            job.result()
    else:
        assert getattr(job.result(), "values", job.result()) == [0, 1, 2]


@pytest.mark.parametrize("uses_a_file", [False, True])
def test_the_last_step_needs_the_folder_only_for_its_own_files(
    cluster, module, gate, tmp_path, monkeypatch, uses_a_file
):
    def op(a, b):
        return b if uses_a_file and os.path.exists("missing") else a + b

    kind = module("ranking", RANKING).Loaded
    job = cluster.submit(lambda i: gate.wait() or kind([i]), op, range(2), initial=kind([]), check_op=False)
    (tmp_path / "next").mkdir()
    monkeypatch.chdir(tmp_path / "next")
    thread_pools._find_pools.cache_clear()  # as in a process's first call
    gate.open()
    with pytest.raises(treefold.InputChanged, match="working folder") if uses_a_file else contextlib.nullcontext():
        assert job.result().values == [0, 1]


def test_the_last_step_may_fill_a_lazy_global(cluster, module):
    text = """
        TABLE = None
        def table():
            global TABLE
            if TABLE is None:
                TABLE = [1]
            return TABLE
        class Count(int):
            def __add__(self, other): return Count(int(self) + int(other))
            def __radd__(self, start): return start * table()[0] + int(self) * table()[0]
    """
    counts = module("counts", text)
    assert cluster.submit(counts.Count, operator.add, range(4), initial=0, check_op=False).result() == 6


def test_the_last_step_does_not_use_a_later_precision(cluster, gate):
    mpmath = pytest.importorskip("mpmath")
    with mpmath.workdps(50):
        third = mpmath.mpf(1) / 3
        jobs = [
            cluster.submit(lambda _: gate.wait() or mpmath.mpf(1) / 3, operator.add, range(1), **options)
            for options in ({}, {"initial": 0})
        ]
        unrelated = cluster.submit(lambda i: gate.wait() or i, operator.add, range(4), initial=0)
    gate.open()
    assert (jobs[0].result(), unrelated.result()) == (third, 6)
    with pytest.raises(treefold.InputChanged, match="mpmath"):
        jobs[1].result()


@pytest.mark.parametrize("library", ["torch", "jax"])
def test_the_last_step_has_the_settings_of_the_calling_thread(cluster, gate, library):
    module = pytest.importorskip(library)
    with module.no_grad() if library == "torch" else module.enable_x64(True):
        start = module.ones(1, requires_grad=True) if library == "torch" else module.numpy.asarray([2.0**40])
        value = start.detach() if library == "torch" else start + 1
        expected = start + value
        job = cluster.submit(lambda _: gate.wait() or value, operator.add, range(1), initial=start)
    gate.open()
    assert repr(job.result()) == repr(expected)


def test_a_submitted_job_leaves_the_callers_settings_alone(cluster, gate, monkeypatch):
    with np.printoptions(threshold=5):
        job = cluster.submit(lambda i: gate.wait() or i, operator.add, range(4), initial=0)
    monkeypatch.setattr(np, "set_printoptions", None)  # Before numpy 2.1 it is for the whole process.
    gate.open()
    assert job.result() == 6


# Builds


@pytest.fixture
def install(tmp_path, monkeypatch):
    """As `pip install --target` does."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def put(version):
        for old in tmp_path.glob("gains-*"):
            shutil.rmtree(old)
        (tmp_path / "gains.py").write_text(f"__version__ = '{version}'\ndef gain(): return {version * 10**version}")
        (info := tmp_path / f"gains-{version}.dist-info").mkdir()
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: gains\nVersion: {version}\n")
        (info / "RECORD").write_text("gains.py,,\n")
        importlib.invalidate_caches()

    yield put
    sys.modules.pop("gains", None)


def gain(_):
    import gains

    return gains.gain()


def test_a_package_that_is_installed_and_upgraded_under_a_caller(one_worker, install):
    one_worker.map_reduce(abs, max, range(1))
    for version in 1, 2:
        install(version)
        assert one_worker.map_reduce(gain, max, range(1)) == version * 10**version


def test_a_copy_that_another_package_keeps_is_not_compared(one_worker, tmp_path, monkeypatch):
    (info := tmp_path / "site-packages/host/thirdparty/vendored-1.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: vendored\nVersion: 1\n")
    (info.parent / "vendored.py").write_text("def one(_): return 1")
    monkeypatch.syspath_prepend(info.parent)
    monkeypatch.setattr("treefold._driver.cluster.added_folders", list)  # as for a folder in the environment
    assert one_worker.map_reduce(importlib.import_module("vendored").one, max, range(2)) == 1
    del sys.modules["vendored"]


@pytest.mark.parametrize("was_used", [False, True])
def test_a_caller_that_has_loaded_the_old_build_is_refused(one_worker, install, was_used):
    install(3)
    assert gain(0) == 3000
    if was_used:
        assert one_worker.map_reduce(gain, max, range(1)) == 3000
    install(4)
    with pytest.raises(treefold.EnvironmentMismatch, match="gains is 4 there and 3 here"):
        one_worker.map_reduce(gain, max, range(1))


def test_a_worker_refuses_a_build_that_is_installed_during_the_job(one_worker, install, gate, tmp_path):
    install(5)
    job = one_worker.submit(lambda i: (tmp_path / "begun").touch() or gate.wait() or gain(i), max, range(1))
    while not (tmp_path / "begun").exists() and not job.done():
        time.sleep(0.01)
    install(6)
    gate.open()
    with pytest.raises(treefold.EnvironmentMismatch, match="gains is 6 there and 5 here"):
        job.result()


@pytest.mark.parametrize("is_the_callers", [True, False])
def test_builds_of_a_package_that_no_code_names_are_compared(install, tmp_path, monkeypatch, is_the_callers):
    """One node has its own build first on its path, and only the items name the package."""

    def fn(name):
        (tmp_path / f"{os.getpid()}.here").touch()
        while len([*tmp_path.glob("*.here")]) < 2:
            time.sleep(0.01)
        return importlib.__dict__["import" + name[0]](name[1]).gain()

    monkeypatch.setenv("TREEFOLD_KEY", "k" * 64)
    with contextlib.ExitStack() as stack:
        addresses = []
        for version in 7, 8:
            install(version)
            site = shutil.copytree(tmp_path, tmp_path.with_name(f"{tmp_path.name}-{version}"))
            command = [sys.executable, "-m", "treefold", "node", "--listen=127.0.0.1:0", "--workers=1"]
            path = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))
            node = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": path}, stdout=subprocess.PIPE, text=True)
            stack.callback(stack.enter_context(node).terminate)
            addresses.append(node.stdout.readline().split()[-1])
        if not is_the_callers:
            sys.path.remove(str(tmp_path))
        cluster = stack.enter_context(treefold.Cluster(addresses, min_nodes=2))
        with pytest.warns(UserWarning, match=r"sat the job out.*gains is [78] there and [78]"):
            total = cluster.map_reduce(fn, operator.add, [("_module", "gains")] * 8)
        assert total == 64 * 10**8 or (total == 56 * 10**7 and not is_the_callers)
        if is_the_callers:
            with pytest.warns(UserWarning, match="sit the job out"):
                assert cluster.map_reduce(fn, operator.add, [("_module", "gains")] * 8) == 64 * 10**8
