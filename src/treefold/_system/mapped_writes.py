"""The system calls that make writes to a memory map safe. Python has them only for whole objects, or not at all."""

import ctypes
import errno
import mmap
import os

_libc = ctypes.CDLL(None, use_errno=True)
_MS_SYNC, _FALLOC_FL_KEEP_SIZE, _MADV_POPULATE_WRITE, _WAIT_WRITE_AND_WAIT = 4, 1, 23, 7


def reserve(descriptor: int | None, offset: int, address: int, length: int) -> None:
    """A full disk is then an error, and not a SIGBUS.

    `os.posix_fallocate` will not do: where a file system lacks the call, it writes zeros over what others write.
    """
    place = ctypes.c_int64(offset), ctypes.c_int64(length)
    if descriptor is not None:
        if not _libc.fallocate(descriptor, _FALLOC_FL_KEEP_SIZE, *place):
            return
        if ctypes.get_errno() not in (errno.EOPNOTSUPP, errno.ENOSYS, errno.ENODEV, errno.EINVAL, errno.EBADF):
            raise _error(ctypes.get_errno())
    if _libc.madvise(*_pages(address, length), _MADV_POPULATE_WRITE) and ctypes.get_errno() == errno.EFAULT:
        raise _error(errno.ENOSPC)


def sync(address: int, length: int) -> None:
    if _libc.msync(*_pages(address, length), _MS_SYNC):
        raise _error(ctypes.get_errno())


def write_back(descriptor: int) -> None:
    """A file's times move only at the first write to a clean page. Unlike `fsync`, it costs nothing if all are."""
    _libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), _WAIT_WRITE_AND_WAIT)


def _pages(address: int, length: int) -> tuple[ctypes.c_void_p, ctypes.c_size_t]:
    return ctypes.c_void_p(address - address % mmap.PAGESIZE), ctypes.c_size_t(length + address % mmap.PAGESIZE)


def _error(number: int) -> OSError:
    return OSError(number, os.strerror(number))
