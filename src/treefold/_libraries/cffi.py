"""What cffi's `dlopen` has loaded. A worker repeats the declarations, and checks the library as it does for ctypes."""

import ctypes
import functools
import importlib
import inspect
import os
import sys
from typing import Any

from treefold._libraries.c_libraries import open_library_of
from treefold._libraries.row import InstancesOf

API, BACKEND = "cffi.api", "_cffi_backend"
"""The names of its modules."""


def redeclare(ffi: Any, _: InstancesOf) -> Any:
    is_packed = any(getattr(kind, "packed", 0) for kind, _ in ffi._parser._declarations.values())
    if is_packed or ffi._included_ffis:
        raise TypeError("cffi keeps no record of how to repeat `include` or `packed`. Make it inside fn.")
    return _declared, (tuple(ffi._cdefsources),)


@functools.cache
def _declared(sources: tuple[str, ...]) -> Any:
    """A library takes only the structures of its own FFI, so all that name these declarations must get the same."""
    ffi = importlib.import_module("cffi").FFI()
    for source in sources:
        ffi.cdef(source, override=True)
    return ffi


def reopen_cffi_library(library: Any, instances_of: InstancesOf) -> Any:
    ffi = inspect.getclosurevars(type(library).__dir__).nonlocals["ffi"]
    opened = inspect.getclosurevars(type(library).__cffi_close__).nonlocals["backendlib"]
    name = repr(opened).removeprefix("<clibrary '").removesuffix("'>")
    try:
        same = ctypes.CDLL(None if name == "<None>" else name, os.RTLD_NOLOAD)
    except OSError:
        raise TypeError("it has been closed, or was not opened by its name. Open it inside fn.") from None
    return _opened, (*redeclare(ffi, instances_of)[1], open_library_of(same))


def _opened(sources: tuple[str, ...], loaded: Any) -> Any:
    ffi = _declared(sources)
    library = ffi.dlopen(ffi.cast("void *", loaded._handle))
    del ffi._libraries[-1], ffi._function_caches[-1]  # The FFI outlives the job.
    return library


def reopen_cffi_function(data: Any, instances_of: InstancesOf) -> Any:
    for ffi in instances_of(sys.modules["cffi"].FFI) if "cffi" in sys.modules and callable(data) else ():
        for library in ffi._libraries:
            for name in (name for name, each in vars(library).items() if each is data):
                return _function, (*reopen_cffi_library(library, instances_of)[1], name)
    raise TypeError("it is an address in this process. Make it inside fn.")


def _function(sources: tuple[str, ...], loaded: Any, name: str) -> Any:
    return getattr(_opened(sources, loaded), name)
