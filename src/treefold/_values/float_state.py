"""The processor's floating-point state, which is pinned because it changes bits."""

import ctypes
from collections.abc import Iterator

from treefold._python.contexts import around_users_code
from treefold._system.platform import IS_SUPPORTED

# Each C library names the default state in its own way. Where no cluster's bits have to be matched, it is left alone.
_libm = ctypes.PyDLL("libm.so.6") if IS_SUPPORTED else None
_FE_DFL_ENV = ctypes.c_void_p(-1)
SMALLEST = 5e-324
"""`1.0 + SMALLEST != 1.0 - SMALLEST or not SMALLEST + SMALLEST` is true when the state needs a reset."""


def reset_float_state() -> None:
    """Round to nearest, and keep subnormals."""
    if _libm:
        _libm.fesetenv(_FE_DFL_ENV)


@around_users_code
def default_float_state() -> Iterator[None]:
    if not _libm:
        yield
        return
    saved = ctypes.create_string_buffer(512)
    _libm.fegetenv(saved)
    reset_float_state()
    try:
        yield
    finally:
        _libm.fesetenv(saved)
