"""Python seldom collects old objects, so each job would leave a model with cycles behind in the worker."""

import ctypes
import gc
import sys

_HEAP_GROWTH, _OBJECT_BYTES = 1.25, 64
_libc = ctypes.CDLL(None)
_IS_WIDE = hasattr(_libc, "mallinfo2")  # before glibc 2.33 the counts wrap round at 4 GiB


class _MallocCounts(ctypes.Structure):
    _fields_ = (("counts", (ctypes.c_size_t if _IS_WIDE else ctypes.c_uint) * 10),)


_mallinfo = _libc.mallinfo2 if _IS_WIDE else _libc.mallinfo
_mallinfo.restype = _MallocCounts


def _heap_bytes() -> int:
    counts = _mallinfo().counts
    in_mappings, in_the_heap = counts[4], counts[7]
    return int(in_mappings + in_the_heap) + _OBJECT_BYTES * sys.getallocatedblocks()


class _Garbage:
    _due_at_bytes = 0

    def collect(self) -> None:
        gc.collect()
        self._due_at_bytes = int(_HEAP_GROWTH * _heap_bytes())

    def collect_if_due(self) -> None:
        if _heap_bytes() > self._due_at_bytes:
            self.collect()


garbage = _Garbage()
