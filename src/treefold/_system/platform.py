"""Where nodes and callers can run. Elsewhere treefold is built without C, and has `serial_map_reduce` and its values.

`setup.py` reads this file too, so it imports nothing of treefold's.
"""

import contextlib
import os
import platform
import sys
from typing import Any, NoReturn

_OLDEST_GLIBC = (2, 27)  # for memfd_create


def _unmet_need() -> str:
    if sys.platform != "linux":
        return f"Linux, and this is {platform.system().replace('Darwin', 'macOS') or sys.platform}"
    if sys.maxsize < 2**32 or sys.byteorder != "little":
        ours = f"{sys.maxsize.bit_length() + 1}-bit {sys.byteorder}-endian {platform.machine()}"
        return f"Linux on a 64-bit little-endian processor, and this Python is for {ours}"
    glibc = ""
    with contextlib.suppress(OSError, ValueError):  # other C libraries do not know the name
        glibc = os.confstr("CS_GNU_LIBC_VERSION") or ""
    if not glibc or tuple(map(int, glibc.split()[1].split(".")[:2])) < _OLDEST_GLIBC:
        return f"Linux with glibc 2.27 or later, and this has {glibc or 'another C library, such as musl'}"
    return ""


_NEED = _unmet_need()
IS_SUPPORTED = not _NEED
REFUSAL = f"treefold needs {_NEED}, so only serial_map_reduce works here"
NO_GUARD = "TREEFOLD_NO_GUARD"
"""By setting it to 1, an owner vouches for the code that has to run again where there can be no tracer."""


def refuse(*args: object, **kwargs: object) -> NoReturn:
    raise OSError(REFUSAL)


class Unsupported(type):
    """Its classes stand for public names. One can be imported and written in annotations, and refuses any call."""

    __call__ = refuse

    def __getitem__(cls, _: object) -> "Unsupported":
        return cls

    def __getattr__(cls, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return refuse
