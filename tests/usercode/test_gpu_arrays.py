"""Arrays on a GPU as inputs and values, against the serial loop. Most of these need a real device."""

import functools
import importlib
import operator
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import treefold
from treefold._libraries import gpu_arrays
from treefold._libraries.torch import words_of
from treefold._system.gpus import visible_gpus
from treefold._values.compare import digest

needs_a_gpu = pytest.mark.skipif(not os.path.exists("/dev/nvidiactl") or not visible_gpus(), reason="there is no GPU")
ITEMS = range(1, 20)


def upload(library, array):
    if library == "torch":
        return importlib.import_module("torch").asarray(array, device="cuda")
    return importlib.import_module("jax.numpy" if library == "jax" else library).asarray(array)


def numbers(item, count=100_000):
    """Some are subnormal, which CuPy's sums flush to zero and numpy's do not."""
    return (np.random.default_rng(item).normal(size=count) * np.logspace(-44, 3, count)).astype("f4")


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(workers=2) as cluster:
        yield cluster


@pytest.fixture(params=["torch", "cupy", "jax"], scope="module")
def library(request):
    os.environ["XLA_PYTHON_CLIENT_PREALLOCATE"] = "false"
    return pytest.importorskip(request.param).__name__


@pytest.mark.parametrize("name", ["numpy", "torch"])
def test_a_checksum_sees_what_a_plain_sum_would_not(name, monkeypatch):
    xp = pytest.importorskip(name)
    monkeypatch.setattr(gpu_arrays, "_CHECKSUM_WORDS", 64)
    values = np.arange(256.0)
    one_bit = values.copy()
    one_bit.view("u8")[-1] ^= 1
    variants = [values, -values, values[::-1], np.roll(values, 64), one_bit, values[:0], values]
    with np.errstate(all="raise"):
        sums = [gpu_arrays.checksum(xp.asarray(each.copy().view("i4")), xp.arange) for each in variants]
    assert len(set(sums)) == len(variants) - 1


@pytest.mark.parametrize("index", [np.s_[:], np.s_[1:2, 1], np.s_[:0, 0], np.s_[2, 1], np.s_[:, ::2]])
@pytest.mark.parametrize("dtype", ["?", "f2", "f4", "c16"])
def test_any_view_of_a_tensor_has_words_for_a_checksum(index, dtype):
    array = np.arange(12).reshape(4, 3).astype(dtype)
    assert words_of(pytest.importorskip("torch").from_numpy(array)[index]).numpy().tobytes() == array[index].tobytes()


CALLS = {
    "sum": (lambda up, item: up(numbers(item)), operator.add, None),
    "in place": (lambda up, item: up(numbers(item)), operator.iadd, None),
    "large": (lambda up, item: up(numbers(item, 3_000_000)), lambda a, b: a + b, None),
    "own op": (lambda up, item: up(numbers(item)), lambda a, b: (a + b + abs(a - b)) / 2, None),
    "pair": (lambda up, item: (up(numbers(item)).sum(), {"image": up(numbers(item))}), treefold.add, None),
    "transposed": (lambda up, item: up(numbers(item)).reshape(100, -1).T, operator.add, None),
    "infinities": (lambda up, item: up(np.array([(-1) ** item * np.inf, 1], "f4")), operator.add, None),
    "list": (lambda up, item: [up(np.arange(item % 3))], operator.add, None),
    "initial": (lambda up, item: up(numbers(item)), operator.add, lambda up: up(numbers(0))),
}


@needs_a_gpu
@pytest.mark.parametrize("name", CALLS)
def test_values_have_the_serial_loops_bits_and_stay_on_the_gpu(cluster, library, name):
    (fn, op, initial), up = CALLS[name], functools.partial(upload, library)
    fn, options = functools.partial(fn, up), {"initial": initial(up)} if initial else {}
    expected = treefold.serial_map_reduce(fn, op, ITEMS, **options)
    result = cluster.map_reduce(fn, op, ITEMS, gpus_per_worker=0.5, verify=2 * (name == "sum"), **options)
    assert digest(result) == digest(expected)
    first = [each[0] if isinstance(each, tuple | list) else each for each in (result, expected)]
    assert len({(type(each), str(each.device)) for each in first}) == 1


@needs_a_gpu
@pytest.mark.parametrize("is_cached", [False, True])
def test_a_worker_has_one_model_at_a_time_and_maps_no_item_twice(cluster, library, is_cached, tmp_path):
    def used_bytes():
        module = sys.modules[library]
        if library == "jax":
            return module.devices()[0].memory_stats()["bytes_in_use"]
        return module.cuda.memory_allocated() if library == "torch" else module.get_default_memory_pool().used_bytes()

    def fn(item):
        with open(tmp_path / "starts", "a") as file:
            file.write(f"{item} ")
        time.sleep(0.06)
        return [(float((on_gpu() if is_cached else model)[item]), used_bytes())]

    on_gpu = functools.cache(lambda: upload(library, model))
    for call in range(4):
        (tmp_path / "starts").write_text("")
        model = np.full(1 << 26, call, "f4")
        model = model if is_cached else upload(library, model)
        values, used = zip(*cluster.map_reduce(fn, operator.add, ITEMS, gpus_per_worker=0.5), strict=True)
        assert set(values) == {call}
        assert 1 << 28 <= min(used) <= max(used) < 1 << 29
        assert len((tmp_path / "starts").read_text().split()) == len(ITEMS)


@needs_a_gpu
def test_a_change_to_a_captured_array_is_refused(cluster, library):
    state = [upload(library, np.zeros(10, "f4"))]

    def fn(item):
        state[0] += 1
        return float(state[0][0])

    with pytest.raises(treefold.ImpureFunction, match="state"):
        cluster.map_reduce(fn, operator.add, ITEMS, gpus_per_worker=0.5)


@needs_a_gpu
def test_an_unseeded_draw_on_the_gpu_is_refused(cluster):
    torch = pytest.importorskip("torch")
    with pytest.raises(treefold.ImpureFunction, match="torch"):
        cluster.map_reduce(lambda item: torch.rand(3, device="cuda"), operator.add, ITEMS, gpus_per_worker=0.5)


LIKE_CUPY = {
    "cupy/__init__.py": "from cupy import random",
    "cupy/random/__init__.py": """
from cupy.random._generator import RandomState, seed, set_random_state
def rand(): return _generator.get_random_state().rand()
""",
    "cupy/random/_generator.py": """
from numpy.random import RandomState
_random_states = {}
def get_random_state(): return _random_states.setdefault(0, RandomState())
def set_random_state(rs): _random_states[0] = rs
def seed(seed=None): get_random_state().seed(seed)
""",
    "cupy-1.dist-info/METADATA": "Metadata-Version: 2.1\nName: cupy\nVersion: 1\n",
    "cupy-1.dist-info/RECORD": "cupy/__init__.py,,\n",
}
DRAWS_FROM_CUPY = """
import operator, cupy, pytest, treefold
def seeded(i):
    cupy.random.seed(i) if i % 2 else cupy.random.set_random_state(cupy.random.RandomState(i))
    return [float(cupy.random.rand())]
with treefold.Cluster.local(workers=1) as cluster:
    assert cluster.map_reduce(seeded, operator.add, range(6)) == [seeded(i)[0] for i in range(6)]
    with pytest.raises(treefold.ImpureFunction, match="cupy.random"):
        cluster.map_reduce(lambda i: [float(cupy.random.rand())] if i else seeded(i), operator.add, range(6))
"""


@pytest.mark.parametrize("is_real", [False, pytest.param(True, marks=needs_a_gpu)])
def test_so_is_one_from_cupy(tmp_path, is_real):
    if is_real:
        pytest.importorskip("cupy")
    for name, text in () if is_real else LIKE_CUPY.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    subprocess.run([sys.executable, "-c", DRAWS_FROM_CUPY], env=os.environ | {"PYTHONPATH": path}, check=True)


@needs_a_gpu
def test_a_caller_with_no_gpu_gets_the_value_in_main_memory(cluster, library):
    program = f"""
import operator, os, treefold, numpy as np
from {__name__} import upload
with treefold.Cluster.local(workers=2) as cluster:
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    total = cluster.map_reduce(lambda i: upload("{library}", np.full(3, i)), operator.add, range(5), gpus_per_worker=1)
print(np.asarray(total).tolist())
"""
    done = subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parent, text=True, capture_output=True)
    assert done.stdout == "[10, 10, 10]\n", done.stderr


@needs_a_gpu
def test_only_workers_load_cuda(cluster, library):
    def fn(item):
        upload(library, np.zeros(1))
        family = [psutil.Process(), *psutil.Process().parents()[:2]]
        return ["libcuda.so" in Path(f"/proc/{each.pid}/maps").read_text() for each in family]

    assert cluster.map_reduce(fn, operator.add, [0], gpus_per_worker=0.5) == [True, False, False]


@needs_a_gpu
@pytest.mark.parametrize("name", ["torch", "cupy"])
def test_captured_views_share_their_memory_and_keep_their_strides(cluster, name):
    field = upload(pytest.importorskip(name).__name__, np.zeros((40, 50), "f4"))
    interior = field[3:-2, 1::2].T

    def fn(item):
        interior[:] = item / 7
        return [(float(field.sum()), float(interior.sum()), interior.stride() if name == "torch" else interior.strides)]

    result = cluster.map_reduce(fn, operator.add, ITEMS, gpus_per_worker=0.5, scratch=[field, interior])
    assert result == treefold.serial_map_reduce(fn, operator.add, ITEMS)


@needs_a_gpu
@pytest.mark.parametrize("gpus", [0, 1])
def test_a_kernel_that_fails_costs_only_its_item(cluster, gpus):
    torch = pytest.importorskip("torch")

    def fn(item):
        return torch.ones(2, device="cuda")[torch.tensor([9 * (item == 5)], device="cuda")].item()

    with pytest.warns(UserWarning, match=r"failed: 5\."):
        total = cluster.map_reduce(fn, operator.add, ITEMS, gpus_per_worker=gpus, on_error=lambda *_: 0, retries=1)
    assert total == len(ITEMS) - 1
