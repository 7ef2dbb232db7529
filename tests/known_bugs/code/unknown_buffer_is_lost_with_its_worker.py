"""A killed worker takes along what a C library buffers for finished items, and the job succeeds. --control: no kill."""

import ctypes
import functools
import gzip
import os
import signal
import sys
from pathlib import Path

import treefold

IS_KILLED = "--control" not in sys.argv


@functools.cache
def writer():
    zlib = ctypes.CDLL("libz.so.1")
    zlib.gzopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(zlib.gzopen(b"%d.gz" % os.getpid(), b"w"))
    ctypes.CDLL(None).__cxa_atexit(zlib.gzclose, file, None)
    return functools.partial(zlib.gzputs, file)


def fn(item):
    if IS_KILLED and item == 5 and not Path("killed").exists():
        Path("killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    return writer()(b"%d " % item)


with treefold.Cluster.local(workers=1) as cluster:
    try:
        cluster.map_reduce(fn, max, range(6), scratch=[writer])
    except treefold.JobError:
        sys.exit(0)
assert len({word for path in Path().glob("*.gz") for word in gzip.decompress(path.read_bytes()).split()}) == 6
