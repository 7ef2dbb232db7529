"""The few C library calls that Python lacks, or makes without releasing the GIL."""

import ctypes
import mmap
import os
import signal

import numpy as np

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_int64)
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_MFD_CLOEXEC = 1
_PUNCH_HOLE_KEEP_SIZE = 3
_MADV_POPULATE_WRITE = 23
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8


def adopt_orphans() -> None:
    """A descendant whose parent ends becomes this process's child, whatever its session."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def die_with_parent() -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def memfd_create(name: str) -> int:
    """Pythons built for an old C library, such as conda-forge's, have no `os.memfd_create`."""
    fd: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd


def punch_hole(fd: int, offset: int, nbytes: int) -> None:
    """Give back a range of a file, whoever has it mapped."""
    _libc.fallocate(fd, _PUNCH_HOLE_KEEP_SIZE, ctypes.c_int64(offset), ctypes.c_int64(nbytes))


def prefault(view: memoryview) -> None:
    """Ready a page-aligned mapping for writing in one call. It is only advice, so failure does no harm."""
    _libc.madvise(ctypes.c_void_p(np.asarray(view).ctypes.data), ctypes.c_size_t(len(view)), _MADV_POPULATE_WRITE)


def whole_pages(nbytes: int) -> int:
    return -(-nbytes // mmap.PAGESIZE) * mmap.PAGESIZE


def reserve(nbytes: int) -> tuple[mmap.mmap, int]:
    """Private zeros that cost nothing until they are written, and their address."""
    region = mmap.mmap(-1, nbytes, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    return region, ctypes.addressof(ctypes.c_char.from_buffer(region))


def map_over(address: int, fd: int, offset: int, nbytes: int, *, shared: bool) -> None:
    """Put a mapping of a file in the place of memory that is mapped already. If not shared, it is copy-on-write."""
    flags = (mmap.MAP_SHARED if shared else mmap.MAP_PRIVATE) | _MAP_FIXED | _MAP_NORESERVE
    if _libc.mmap(address, nbytes, mmap.PROT_READ | mmap.PROT_WRITE, flags, fd, offset) == -1:
        raise OSError(ctypes.get_errno(), f"cannot map shared memory: {os.strerror(ctypes.get_errno())}")


def map_file(fd: int, offset: int, nbytes: int, *, shared: bool) -> mmap.mmap:
    """Python's own would hold a descriptor for each mapping."""
    region, address = reserve(nbytes)
    map_over(address, fd, offset, nbytes, shared=shared)
    return region


def flush_c_streams() -> None:
    _libc.fflush(None)


def keep_freed_memory() -> None:
    """Have malloc reuse large blocks. Otherwise the kernel clears fresh pages for every array that `fn` makes."""
    _libc.mallopt(_M_MMAP_MAX, 0)
    _libc.mallopt(_M_TRIM_THRESHOLD, 2**31 - 1)


def share_one_heap() -> None:
    """Otherwise malloc keeps a heap, and what was freed in it, for each of dozens of threads."""
    _libc.mallopt(_M_ARENA_MAX, 1)


def return_freed_memory() -> None:
    _libc.malloc_trim(0)
