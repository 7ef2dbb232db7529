"""A cache or a compiled kernel is state: a job starts from the caller's, and leaves nothing that could be wrong."""

import contextlib
import contextvars
import dataclasses
import functools
import importlib
import operator
import secrets
import shutil
import subprocess
import sys
import sysconfig
import time

import numpy as np
import pytest

import treefold
from treefold._shipping.pack.cache_entries import entries_of

CACHES = {
    "unbounded": functools.cache,
    "bounded": functools.lru_cache(8),
    "typed": functools.lru_cache(8, typed=True),
    "unbounded and typed": functools.lru_cache(None, typed=True),
}
CALLS = [((), {}), ((1,), {}), (("a",), {}), (((1, 2),), {}), ((1, 2), {"x": 3}), ((), {"x": 1.0, "y": None})]


@pytest.mark.parametrize("cache", CACHES.values(), ids=CACHES)
@pytest.mark.parametrize("is_data", [True, False])
def test_each_of_the_callers_entries_is_found_by_its_call(one_worker, cache, is_data):
    token = cache(lambda *_, **__: (secrets.token_hex(8), is_data and np.ones(1)))
    expected = [token(*arguments, **keywords)[0] for arguments, keywords in CALLS]
    assert [each[:2] for each in entries_of(token)] == CALLS
    for call, text in zip(CALLS, expected, strict=True):
        with contextlib.nullcontext() if is_data else pytest.raises(treefold.ImpureFunction, match=text):
            assert one_worker.map_reduce(lambda call: token(*call[0], **call[1])[0], max, [call]) == text


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_cached_model_that_the_caller_updates(cluster, tmp_path, has_checkpoint):
    velocity = functools.cache(lambda: np.zeros(100_000))
    options = {"checkpoint": tmp_path} if has_checkpoint else {}
    for step in range(3):
        assert cluster.map_reduce(lambda i: velocity()[i], operator.add, range(4), **options) == 4 * step
        velocity()[:] += 1


def test_a_late_cache_is_as_it_was_at_submit(cluster, write_module, tmp_path):
    write_module("late.py", "import functools, numpy\nsettings = functools.cache(lambda: {'vp': numpy.ones(1)})")
    importlib.import_module("late").settings()["gain"] = 2

    def fn(names):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return getattr(importlib.import_module(names[0]), names[1])()["gain"]

    job = cluster.submit(fn, max, [("late", "settings")])
    importlib.import_module("late").settings()["gain"] = 3
    (tmp_path / "go").touch()
    assert job.result() == 2


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_cached_set_up_of_the_users_compiled_module_runs_in_workers(one_worker, write_module, tmp_path):
    text = """
        #include <Python.h>
        static long level;
        static PyObject *step(PyObject *module, PyObject *by) { return PyLong_FromLong(level += PyLong_AsLong(by)); }
        static PyMethodDef methods[] = {{"step", step, METH_O}, {0}};
        static PyModuleDef module = {PyModuleDef_HEAD_INIT, "levels", 0, -1, methods};
        PyMODINIT_FUNC PyInit_levels(void) { return PyModule_Create(&module); }
    """
    write_module("levels.c", text)
    command = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "levels.c", "-o", "levels.so"]
    subprocess.run(command, cwd=next(tmp_path.rglob("levels.c")).parent, check=True)
    importlib.invalidate_caches()
    levels = importlib.import_module("levels")
    (ready := functools.cache(lambda: levels.step(5)))()
    assert one_worker.map_reduce(lambda _: [ready(), levels.step(0)], max, range(1)) == [5, 5]


def test_a_cached_function_keeps_its_attributes(one_worker):
    wavelet = functools.cache(lambda: 1)
    wavelet.scale = 10
    assert one_worker.map_reduce(lambda _: wavelet() * getattr(wavelet, "scale", 1), max, range(1)) == 10


def test_what_a_worker_has_cached_lasts_one_job(one_worker, tmp_path):
    load = functools.lru_cache(8)(lambda: (tmp_path / "model").read_text())
    for text in "12":
        (tmp_path / "model").write_text(text)
        assert one_worker.map_reduce(lambda _: load(), max, range(2)) == text


def test_so_does_what_it_has_cached_in_a_module_that_only_fn_imports(one_worker, write_module, tmp_path):
    write_module("loader.py", "import functools\n@functools.lru_cache(8)\ndef load(path): return path.read_text()")
    for text in "12":
        (path := tmp_path / "model").write_text(text)
        assert one_worker.map_reduce(lambda path: importlib.import_module("loader").load(path), max, [path]) == text


def test_such_a_module_is_not_imported_twice_in_one_process(one_worker, write_module):
    text = "import functools, math\nmath.n = getattr(math, 'n', 0) + 1\ncount = functools.cache(lambda: math.n)"
    write_module("registers.py", text)
    for _ in range(3):
        assert one_worker.map_reduce(lambda name: importlib.import_module(name).count(), max, ["registers"]) == 1


def test_a_cached_set_up_runs_for_each_job(one_worker):
    once = functools.cache(lambda: np.set_printoptions(precision=1))
    assert [one_worker.map_reduce(lambda _: once() or str(np.ones(1) / 3), max, range(1)) for _ in "12"] == [
        "[0.3]"
    ] * 2


def test_a_jax_function_that_reads_a_global_through_its_argument(one_worker, write_module):
    jax = pytest.importorskip("jax")
    write_module("sources.py", "DT = 1.0\ndef amplitude(source): return DT")
    sources = importlib.import_module("sources")
    source = dataclasses.make_dataclass("Source", [], frozen=True, namespace={"amplitude": sources.amplitude})()
    propagate = jax.jit(lambda source, x: source.amplitude() * x, static_argnums=0)
    for sources.DT in 1.0, 3.0:
        assert one_worker.map_reduce(lambda x: float(propagate(source, x)), max, [2.0]) == 2 * sources.DT


@pytest.mark.parametrize(
    "held", [float, np.ones(2).__mul__, lambda gain: {"gain": gain}], ids=["float", "array", "dict"]
)
def test_a_jax_function_that_the_caller_traced_with_other_values_is_refused(one_worker, held):
    jax = pytest.importorskip("jax")
    gain, traces = held(1.0), []

    def scale(x, n):
        traces.append(n)
        return jax.nn.relu(jax.lax.fori_loop(0, n, lambda _, y: y * jax.tree.leaves(gain)[0], x)).sum()

    scaled = jax.jit(scale, static_argnames="n")
    job = functools.partial(
        one_worker.map_reduce, lambda x: float(scaled(np.full(2, x), n=2)), max, [1.0], scratch=True
    )
    assert float(scaled(np.ones(2), n=2)) == job() == 2
    gain = held(3.0)
    with pytest.raises(treefold.NotSerializable, match=r"`scale` was traced when.*clear_caches"):
        job()
    assert traces == [2]
    jax.clear_caches()
    assert job() == 18


def test_a_stale_trace_for_another_default_device_counts_only_under_that(one_worker):
    jax = pytest.importorskip("jax")
    gain = [1.0]
    scaled = jax.jit(lambda x: x * gain[0])

    def on_the_cpu(call, *arguments):
        with jax.default_device(jax.devices("cpu")[0]):
            return call(*arguments)

    on_the_cpu(scaled, 1.0)
    gain[0] = 2.0
    job = functools.partial(one_worker.map_reduce, lambda x: float(scaled(x)), max, [1.0])
    assert job() == 2
    with pytest.raises(treefold.NotSerializable, match="was traced when"):
        on_the_cpu(job)
    with pytest.raises(treefold.NotSerializable, match="was traced when"):
        one_worker.map_reduce(lambda x: float(on_the_cpu(scaled, x)), max, [1.0])


@pytest.mark.parametrize("is_held", [True, False], ids=["held", "jitted_in_fn"])
@pytest.mark.parametrize("is_in_place", [True, False], ids=["in_place", "rebound"])
def test_only_a_stale_trace_that_an_item_would_use_is_refused(one_worker, is_held, is_in_place):
    jax, gain = pytest.importorskip("jax"), np.ones(1, "f4")

    def scale(x):
        return (x * gain).sum()

    held = jax.jit(scale) if is_held else None

    def fn(size):
        return float((held or jax.jit(scale))(np.ones(size, "f4")))

    assert fn(2) == 2
    gain = np.multiply(gain, 5, out=gain if is_in_place else None)
    assert fn(3) == one_worker.map_reduce(fn, max, [3]) == 15
    assert one_worker.map_reduce(lambda size: scale(np.ones(size)), max, [2]) == 10
    with pytest.raises(treefold.NotSerializable, match="`scale` was traced when"):
        one_worker.map_reduce(fn, max, [2])


JAX_CALLS = {
    "vmap": lambda jax, function: jax.vmap(function),
    "named_axis": lambda jax, function: jax.vmap(function, axis_name="shots"),
    "precision": lambda jax, function: jax.default_matmul_precision("highest")(function),
    "nested": lambda jax, function: jax.jit(jax.vmap(function)),
}


@pytest.mark.parametrize("call", JAX_CALLS.values(), ids=JAX_CALLS)
def test_a_stale_trace_is_found_however_it_was_called(one_worker, call):
    jax, gain = pytest.importorskip("jax"), np.ones(1, "f4")
    scale = call(jax, jax.jit(lambda x: x * gain))
    job = functools.partial(one_worker.map_reduce, lambda size: float(scale(np.ones(size, "f4")).sum()), max, [2])
    scale(np.ones(2, "f4"))
    gain[:] = 5
    with pytest.raises(treefold.NotSerializable, match="was traced when"):
        job()
    jax.clear_caches()
    assert scale(np.ones(2, "f4")).sum() == job() == 10


def test_a_stale_trace_for_another_object_is_no_obstacle(one_worker):
    jax, spacing = pytest.importorskip("jax"), 0.5

    class Grid:
        slope = jax.jit(lambda self, u: u / spacing, static_argnums=0)

    old, new = Grid(), Grid()
    assert old.slope(1.0) == 2
    spacing = 0.25
    assert one_worker.map_reduce(lambda u: float(new.slope(u)), max, [1.0]) == 4
    for fn, items in (lambda u: old.slope(u), [1.0]), (lambda grid: grid.slope(1.0), (each for each in [old])):
        with pytest.raises(treefold.NotSerializable, match="was traced when"):
            one_worker.submit(fn, max, items).result()


def test_a_ufunc_does_not_keep_an_earlier_jobs_types(one_worker):
    delay = pytest.importorskip("numba").vectorize(lambda nanoseconds: nanoseconds + 1)
    for start in 1.0, 2**60 + 1:
        assert one_worker.map_reduce(lambda x: delay(np.array([x])).item(), max, [start]) == start + 1


def test_a_kernel_that_was_compiled_under_an_assigned_global_is_not_kept(one_worker, write_module):
    pytest.importorskip("numba")
    write_module("bands.py", "import numba\nBAND = 1\nscaled = numba.njit(lambda x: x * BAND)")
    bands = importlib.import_module("bands")

    def high_band(x):
        bands.BAND = 5
        return bands.scaled(x)

    assert one_worker.map_reduce(high_band, max, [2], scratch=True) == 10
    assert one_worker.map_reduce(bands.scaled, max, [2]) == 2


STORED = "@numba.njit('i8(i8)', cache=True)\ndef scaled(x): return x * ORDER"
KERNELS = """
    import numba, numpy as np, constants
    ORDER, WEIGHTS = 1, np.ones(3)

    plain = numba.njit("f8(f8)")(lambda x: x * ORDER)
    ufunc = numba.vectorize(["f8(f8)"])(lambda x: x * ORDER)
    callback = numba.cfunc("f8(f8)")(lambda x: x * ORDER)
    weighted = numba.njit("f8(f8)")(lambda x: x * WEIGHTS[0])
    of_a_module = numba.njit("f8(f8)")(lambda x: x * constants.ORDER)

    weighted_ufunc = numba.vectorize(["f8(f8)"])(lambda x: x * WEIGHTS[0])
    weighted_callback = numba.cfunc("f8(f8)")(lambda x: x * WEIGHTS[0])

    @numba.experimental.jitclass([("x", numba.float64)])
    class Source:
        def __init__(self, x):
            self.x = x * WEIGHTS[0]

    def of_a_class(x):
        return Source(x).x

    @numba.njit("f8(f8)")
    def descending(x):
        return 2 * WEIGHTS[0] if x < 1 else descending(x - 1)

    @numba.njit("f8(f8)")
    def with_objects(x):
        with numba.objmode(y="f8"):
            y = float(x)
        return y * WEIGHTS[0]

    @numba.njit("f8(f8)")
    def recursive(x):
        return WEIGHTS[1] if x < 1 else recursive(x - 1) + 1

    @numba.njit("f8(f8)", parallel=True)
    def parallel(x):
        total = 0.0
        for k in numba.prange(1):
            total += x * ORDER
        return total
"""


def test_a_kernel_that_the_caller_compiled_with_other_globals_is_refused(one_worker, write_module):
    pytest.importorskip("numba")
    write_module("constants.py", "ORDER = 1")
    write_module("compiled.py", KERNELS)
    compiled = importlib.import_module("compiled")
    seen_before = [compiled.callback, compiled.weighted, compiled.of_a_module]
    for kernel in seen_before:
        assert one_worker.map_reduce(kernel, max, [2.0]) == 2
    compiled.ORDER = compiled.WEIGHTS[0] = compiled.constants.ORDER = 3
    for kernel in (compiled.plain, compiled.ufunc, compiled.parallel, *seen_before):
        with pytest.raises(treefold.NotSerializable, match=r"compiled when `(constants.)?(ORDER|WEIGHTS)` had"):
            one_worker.map_reduce(lambda x, kernel=kernel: kernel(x), max, [2.0])
    compiled.plain.recompile()
    assert one_worker.map_reduce(compiled.plain, max, [2.0]) == 6


def test_so_is_one_whose_array_or_modules_attribute_changed_before_any_job(one_worker, write_module):
    pytest.importorskip("numba")
    write_module("constants.py", "ORDER = 1")
    write_module("compiled.py", KERNELS)
    compiled = importlib.import_module("compiled")
    assert one_worker.map_reduce(compiled.recursive, max, [2.0]) == 3
    compiled.WEIGHTS[0] = compiled.constants.ORDER = 3
    for kernel in compiled.weighted, compiled.of_a_module:
        with pytest.raises(treefold.NotSerializable, match=r"compiled when `(constants.ORDER|WEIGHTS)` had"):
            one_worker.map_reduce(kernel, max, [2.0])
        kernel.recompile()
        assert one_worker.map_reduce(kernel, max, [2.0]) == 6


@pytest.mark.parametrize("name", ["weighted_ufunc", "weighted_callback", "descending", "with_objects", "of_a_class"])
def test_so_is_a_kernel_of_any_other_kind(one_worker, write_module, name):
    pytest.importorskip("numba")
    write_module("constants.py", "ORDER = 1")
    write_module("compiled.py", KERNELS)
    compiled = importlib.import_module("compiled")
    kernel = getattr(compiled, name)
    kernel(2.0)
    compiled.WEIGHTS[0] = 3
    with pytest.raises(treefold.NotSerializable, match="compiled when `WEIGHTS` had"):
        one_worker.map_reduce(lambda x: kernel(x), max, [2.0])
    compiled.WEIGHTS[0] = 1
    assert one_worker.map_reduce(lambda x: kernel(x), max, [2.0]) == 2


CYCLE = """
    import numba, numpy as np
    WEIGHTS = np.ones(3)

    @numba.njit
    def down(level):
        return 1.0 if level < 1 else up(level - 1)

    @numba.njit
    def up(level):
        return WEIGHTS[1] if level < 1 else down(level - 1)

    @numba.njit(fastmath=True)
    def outer(level):
        return down(level)
"""


@pytest.mark.parametrize(
    ("first", "levels"), [("down", [2]), ("up", [2]), ("outer", [2]), ("down", [2, 2.0]), ("up", [np.int32(2)])]
)
def test_so_are_kernels_that_call_each_other(one_worker, write_module, first, levels):
    pytest.importorskip("numba")
    write_module("cycle.py", CYCLE)
    cycle = importlib.import_module("cycle")
    for level in levels:
        getattr(cycle, first)(level)
    cycle.WEIGHTS[1] = 3
    with pytest.raises(treefold.NotSerializable, match="compiled when `WEIGHTS` had"):
        one_worker.map_reduce(cycle.up, max, [2])
    cycle.WEIGHTS[1] = 1
    assert one_worker.map_reduce(cycle.up, max, [2]) == 1


def test_so_is_one_that_the_disk_has_from_another_run(one_worker, write_module, monkeypatch):
    pytest.importorskip("numba")
    monkeypatch.setenv("ORDER", "1")
    write_module("stored.py", "import numba, os\nORDER = int(os.environ['ORDER'])\n" + STORED)
    stored = importlib.import_module("stored")
    assert stored.scaled(2) == 2
    assert one_worker.map_reduce(importlib.reload(stored).scaled, max, [2]) == 2
    monkeypatch.setenv("ORDER", "3")
    with pytest.raises(treefold.NotSerializable, match="compiled when `ORDER` had"):
        one_worker.map_reduce(importlib.reload(stored).scaled, max, [2])


WITHOUT_A_RECORD = {
    "closure in a cycle": """
        down = (lambda weights: numba.njit(lambda level: weights[0] if level < 1 else up(level - 1)))(WEIGHTS)
        up = numba.njit(lambda level: WEIGHTS[0] if level < 1 else down(level - 1))
        fn = lambda _: down(2)
    """,
    "stencil": """
        smooth = numba.stencil(lambda a: a[0] * WEIGHTS[0], neighborhood=((0, 0),))
        fn = numba.njit(lambda _: smooth(np.ones(1))[0])
    """,
    "jitable": """
        @numba.extending.register_jitable
        def weight():
            return WEIGHTS[0]
        fn = numba.njit(lambda _: weight())
    """,
    "inlined": """
        weight = numba.njit(inline="always")(lambda: WEIGHTS[0])
        fn = numba.njit(lambda _: weight())
    """,
    "stored with its caller's fastmath": """
        def weight(x):
            return WEIGHTS[0] * x
        first = numba.njit(cache=True)(weight)
        numba.njit(fastmath=True)(lambda: first(1.0))()
        fn = numba.njit(cache=True)(weight)
    """,
}


@pytest.mark.parametrize("text", WITHOUT_A_RECORD.values(), ids=WITHOUT_A_RECORD)
def test_so_is_one_that_takes_more_to_compile_again(one_worker, write_module, text):
    pytest.importorskip("numba")
    write_module("compiled.py", "        import numba.extending, numpy as np; WEIGHTS = np.ones(3)" + text)
    compiled = importlib.import_module("compiled")
    compiled.fn(1.0)
    compiled.WEIGHTS[0] = 3
    assert compiled.fn(1.0) == 1
    with pytest.raises(treefold.NotSerializable, match=r"(?i)compiled when `.*WEIGHTS` had"):
        one_worker.map_reduce(compiled.fn, max, [1.0])
    compiled.WEIGHTS[0] = 1
    assert one_worker.map_reduce(compiled.fn, max, [1.0]) == 1


def test_so_is_a_stencil_that_was_defined_with_another_value(one_worker):
    gain = 1.0
    scale = pytest.importorskip("numba").stencil(lambda a: a[0] * gain)
    job = functools.partial(one_worker.map_reduce, lambda x: scale(np.full(1, x))[0], max, [2.0])
    gain = 3.0
    with pytest.raises(treefold.NotSerializable, match="compiled when `gain` had"):
        job()
    gain = 1.0
    assert job() == 2


@pytest.mark.parametrize("has_a_compiled_loop", [False, True])
def test_a_kernel_that_cannot_be_checked_is_refused(one_worker, has_a_compiled_loop):
    weights = np.ones(3)

    @pytest.importorskip("numba").jit(forceobj=True, looplift=has_a_compiled_loop)
    def total(count):
        value = 0.0
        for k in range(count):
            value += weights[k]
        return value

    assert one_worker.map_reduce(total, max, [2]) == total(2) == 2
    weights[0] = 3
    if has_a_compiled_loop:
        with pytest.raises(treefold.NotSerializable, match="nothing shows that this is today's"):
            one_worker.map_reduce(lambda count: total(count), max, [2])
    else:
        assert one_worker.map_reduce(total, max, [2]) == total(2) == 4


def test_a_parallel_ufunc_that_no_module_has_is_refused_with_a_remedy(one_worker, monkeypatch):
    def successor(x):
        return x + 1

    ufunc = pytest.importorskip("numba").vectorize(["f8(f8)"], target="parallel")(successor)
    monkeypatch.setattr(sys.modules["__main__"], "successor", ufunc, raising=False)
    with pytest.raises(treefold.NotSerializable, match=r'target="parallel". Define it in a module'):
        one_worker.map_reduce(lambda x: ufunc(x), max, [2.0])


def test_a_context_variable_has_the_callers_value_and_its_own_default(one_worker):
    gain, unset = contextvars.ContextVar("gain", default=1), contextvars.ContextVar("unset")
    gain.set(10)

    def fn(_):
        return gain.get(), gain.get(2), contextvars.Context().run(gain.get), unset.get(3)

    assert one_worker.map_reduce(fn, max, range(1)) == fn(0) == (10, 10, 1, 3)
