"""CuPy's arrays."""

import functools
import importlib
import sys
from typing import Any

import numpy as np

from treefold._libraries import gpu_arrays
from treefold._libraries.row import GlobalGenerator, WorkerFacts

_draws = 0


def is_cupy_array(value: Any) -> bool:
    return type(value) is getattr(sys.modules.get("cupy"), "ndarray", None)


def reduce_cupy_array(array: Any) -> Any:
    gpu_arrays.wait_for_devices()
    return _cupy_array, (array.get(order="A"),)


def view_of_cupy_array(array: Any) -> gpu_arrays.View | None:
    """None if it lies in memory that another library has allocated, and whose size CuPy was not told."""
    if not (is_cupy_array(array) and array.data.mem.size):
        return None
    cupy, whole = sys.modules["cupy"], array.data.mem
    memory = cupy.ndarray(whole.size, "u1", cupy.cuda.MemoryPointer(whole, 0))
    place = array.data.ptr - whole.ptr, array.shape, array.dtype, array.strides
    return gpu_arrays.View(whole.ptr, memory, _view, place) if _lies_within(array, place[0], whole.size) else None


def _lies_within(array: Any, offset: int, nbytes: int) -> bool:
    steps = [(count - 1) * stride for count, stride in zip(array.shape, array.strides, strict=True)]
    low, high = (offset + sum(end(step, 0) for step in steps) for end in (min, max))
    return bool(low >= 0 and high + array.itemsize <= nbytes)


def _view(memory: Any, offset: int, shape: tuple[int, ...], dtype: Any, strides: tuple[int, ...]) -> Any:
    return sys.modules["cupy"].ndarray(shape, dtype, memory.data + offset, strides)


def try_cupys_device() -> None:
    """It raises `RuntimeError` if CuPy has a device and cannot use it."""
    if "cupy" in sys.modules:
        try:
            sys.modules["cupy"].cuda.runtime.getDeviceCount()
        except RuntimeError:
            return
        sys.modules["cupy"].zeros(1).get()


def _cupy_array(values: np.ndarray) -> Any:
    try:
        cupy = importlib.import_module("cupy")
        cupy.cuda.runtime.getDeviceCount()
    except (ImportError, RuntimeError):
        if gpu_arrays.is_gpu_required:
            raise
        return values
    array = cupy.array(values)
    gpu_arrays.wait_for_devices()
    return array


def mark_of_cupy_array(array: Any) -> Any:
    if not is_cupy_array(array):
        return None
    with array.device:
        words = array.ravel("A").view("i1" if array.itemsize % 4 else "i4")
        return array.shape, array.dtype, gpu_arrays.checksum(words, sys.modules["cupy"].arange)


def count_cupys_draws(cupy: Any, _: WorkerFacts) -> None:
    """cuRAND does not tell its state. But each function of `cupy.random` first asks for the device's generator."""
    home = cupy.random._generator

    @functools.wraps(get := home.get_random_state)
    def get_and_count() -> Any:
        global _draws
        _draws += 1
        return get()

    home.get_random_state = get_and_count


def cupys_generator(cupy: Any) -> dict[str, GlobalGenerator]:
    def state() -> object:
        return _draws, dict(cupy.random._generator._random_states)

    return {"cupy.random": GlobalGenerator([cupy.random], "seed", state, "set_random_state", lambda: None)}
