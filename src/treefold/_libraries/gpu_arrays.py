"""What the libraries' arrays on a GPU have in common. They travel through main memory."""

import ctypes
import os
from collections.abc import Callable
from typing import Any, NamedTuple

_CHECKSUM_WORDS = 1 << 22  # The device needs 100 MB to work on so many.

is_gpu_required = False
"""True in a worker, whose bits would otherwise follow its node. A caller with no GPU gets values in main memory."""
has_own_gpus = False
"""Whether this is a worker that was given some."""


class View(NamedTuple):
    """An array is `make(memory, *arguments)`."""

    address: int
    memory: Any
    """The whole allocation at that address, as an array of bytes."""
    make: Callable[..., Any]
    arguments: tuple[Any, ...]
    state: tuple[Any, ...] = ()
    """The rest of what a reducer gives."""


def wait_for_devices() -> None:
    """For all the work that any library has queued on any stream. It raises `RuntimeError` if some has failed.

    Libraries share each device's primary context. This starts neither one of those nor CUDA.
    """
    try:
        cuda = ctypes.CDLL("libcuda.so.1", os.RTLD_NOLOAD)
    except OSError:
        return
    count, device, flags, is_active = (ctypes.c_int() for _ in range(4))
    context, text, to = ctypes.c_void_p(), ctypes.c_char_p(), ctypes.byref

    def check(code: int) -> None:
        if code:
            cuda.cuGetErrorString(code, to(text))
            raise RuntimeError(f"CUDA error {code}: {(text.value or b'').decode()}")

    cuda.cuDeviceGetCount(to(count))  # It stays 0 until CUDA has started.
    for number in range(count.value):
        check(cuda.cuDeviceGet(to(device), number))
        check(cuda.cuDevicePrimaryCtxGetState(device, to(flags), to(is_active)))
        if is_active.value:
            check(cuda.cuDevicePrimaryCtxRetain(to(context), device))
            check(cuda.cuCtxPushCurrent_v2(context))
            code = cuda.cuCtxSynchronize()
            cuda.cuCtxPopCurrent_v2(to(context))
            cuda.cuDevicePrimaryCtxRelease_v2(device)
            check(code)


def checksum(words: Any, arange: Any) -> int:
    """Of a flat array of integers, computed where it is. `arange(n)` gives 64-bit integers on that device.

    Each place has an odd weight of its own, so a change to one word always shows, and others all but always.
    """
    weights = (arange(min(len(words), _CHECKSUM_WORDS)) + 1) * 0x2545F4914F6CDD1D
    weights = (weights ^ (weights >> 31)) * 0x5851F42D4C957F2D
    weights = (weights ^ (weights >> 29)) | 1
    total = weights[:0].sum(0, keepdims=True)
    for start in range(0, len(words), _CHECKSUM_WORDS):
        part = words[start : start + _CHECKSUM_WORDS]
        total = total * 0x14057B7EF767814F + (part * weights[: len(part)]).sum(0, keepdims=True)
    return int(total[0])
