"""Libraries that `ctypes` has loaded. A worker loads its own, which must have the same bytes and the same state."""

import ctypes
import functools
import operator
import os
import re
import struct
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3

from treefold._libraries.row import InstancesOf, Recipe
from treefold._system.accounts import callers_accounts
from treefold._system.file_stamps import times_at
from treefold._system.memory_maps import memory_maps

_RTLD_DI_LINKMAP, _PT_LOAD, _PT_GNU_RELRO, _PF_W = 2, 1, 0x6474E552, 2
_PYTHONS_OWN = re.compile(r"(.*/lib[cm][.-][^/]*)?")
"""Python itself uses these, so their state is never a new process's."""
_STEP_BYTES = 1 << 20
_first_states: dict[str, bytes] = {}


class _LinkMap(ctypes.Structure):
    _fields_ = (("address", ctypes.c_size_t), ("name", ctypes.c_char_p), ("inside", ctypes.c_size_t))


class OpenLibrary(NamedTuple):
    """In a job's pickle, it loads as the library."""

    path: str
    state: bytes
    arguments: tuple[Any, ...]


def open_library_of(library: Any) -> OpenLibrary:
    path, address = _place_of(library)
    if not (content := _content_of(path)):
        raise TypeError("its file has been removed or built again since it was loaded. Restart this process.")
    uses_errno = bool(library._FuncPtr._flags_ & vars(ctypes)["_FUNCFLAG_USE_ERRNO"])
    return OpenLibrary(path, _state_of(path, address), (type(library), library._name, uses_errno, content))


def reopen_library(library: Any, _: InstancesOf) -> Any:
    held = {name: each for name, each in vars(library).items() if name not in ("_handle", "_FuncPtr")}
    return operator.getitem, ((open_library_of(library),), 0), held, None, None, _set_attributes


def reopen_function(function: Any, _: InstancesOf) -> Any:
    library, name = (function._objects or {}).get("0"), getattr(function, "__name__", "")
    if not isinstance(library, ctypes.CDLL) or bytes(library[name]) != bytes(function):
        raise TypeError("it is the address of a function in this process. Look it up inside fn.")
    held = {each: getattr(function, each) for each in ("argtypes", "restype", "errcheck")}
    held = {each: value for each, value in held.items() if value is not None or each == "restype"}
    return type(library).__getitem__, (library, name), held | vars(function), None, None, _set_attributes


def recipe_of_c_type(kind: Any) -> Recipe | None:
    """For the types that ctypes and numpy make on demand. They give the same one again."""
    base, name = kind.__base__, kind.__name__
    if base is ctypes._Pointer and name.startswith("LP_"):
        return ctypes.POINTER, (kind._type_,)
    if base is ctypes.Array and "_Array_" in name:
        return operator.mul, (kind._type_, kind._length_)
    if name.startswith("ndpointer_") and issubclass(kind, ctypes.c_void_p):
        return np.ctypeslib.ndpointer, tuple(getattr(kind, f"_{each}_") for each in ("dtype", "ndim", "shape", "flags"))
    if name == "CFunctionType" and ctypes.CFUNCTYPE(kind._restype_, *kind._argtypes_) is kind:
        return ctypes.CFUNCTYPE, (kind._restype_, *kind._argtypes_)
    return None


def _set_attributes(obj: Any, held: dict[str, Any]) -> None:
    for name, value in held.items():
        setattr(obj, name, value)


def load(path: str, kind: Any, name: str | None, uses_errno: bool, content: bytes) -> tuple[Any, bytes]:
    """In a worker. It also gives the state that the library had when it was first loaded."""
    name = path if os.path.exists(path) and not callers_accounts.stranger_at(path) else name
    if name and "/" in str(name) and (stranger := callers_accounts.stranger_at(str(name))):
        raise OSError(f"{name} belongs to another account on this node, {stranger}")
    library = kind(name, use_errno=uses_errno)
    here, address = _place_of(library)
    if _content_of(here) != content:
        raise OSError(f"{here} is another build than the caller's {path}. To use each node's own, load it inside fn.")
    if here not in _first_states:
        _first_states[here] = _state_of(here, address)
    return library, _first_states[here]


def _place_of(library: Any) -> tuple[str, int]:
    """Its file as it is named now, which is empty for the program itself, and where that is loaded."""
    link, loader = ctypes.POINTER(_LinkMap)(), ctypes.CDLL("libdl.so.2")
    loader.dlinfo(ctypes.c_void_p(library._handle), _RTLD_DI_LINKMAP, ctypes.byref(link))
    path = next(each.path for each in memory_maps() if link.contents.inside in each.addresses)
    return path if link.contents.name else "", link.contents.address


def _content_of(path: str) -> bytes:
    """Empty if the file that was loaded has gone."""
    return (_digest(path, times) if (times := times_at(path)) else b"") if path else b"the program"


@functools.lru_cache(maxsize=64)
def _digest(path: str, times: str) -> bytes:
    return blake3(Path(path).read_bytes()).digest()


def _state_of(path: str, address: int) -> bytes:
    """A digest of its variables. Addresses differ between processes, so they all count as one value."""
    if _PYTHONS_OWN.fullmatch(path):
        return b""
    with open(path, "rb") as file:
        offset, size, count = struct.unpack("=32xQ14xHH", file.read(58))
        segments = [*struct.iter_unpack("=II8xQ16xQ8x", os.pread(file.fileno(), size * count, offset))]
    fixed_until = max((start + nbytes for kind, _, start, nbytes in segments if kind == _PT_GNU_RELRO), default=0)
    ends = [(each.addresses.start, each.addresses.stop) for each in memory_maps()]
    edges, hasher = np.array(ends, np.uint64).ravel(), blake3()
    for kind, flags, start, nbytes in segments:
        stop = -(-(start + nbytes) // 8) * 8 if kind == _PT_LOAD and flags & _PF_W else 0
        for at in range(max(start, fixed_until) // 8 * 8, stop, _STEP_BYTES):
            words = np.frombuffer(ctypes.string_at(address + at, min(_STEP_BYTES, stop - at)), np.uint64)
            hasher.update(np.where(edges.searchsorted(words, "right") % 2, edges.dtype.type(1), words).tobytes())
    return hasher.digest()
