"""Only compiled code opens a work file with a cached unique name, so workers share it. `--control` has no name yet."""

import ctypes
import functools
import os
import tempfile
import time
import uuid

from _compare import CONTROL, compare

folder = tempfile.TemporaryDirectory()
path, label = folder.name, functools.cache(lambda: uuid.uuid4().hex)


def solve(shot):
    work = ctypes.CDLL(None).open(f"{path}/{label()}".encode(), os.O_RDWR | os.O_CREAT, 0o600)
    os.pwrite(work, b"%d" % shot, 0)
    time.sleep(0.3)
    value = int(os.pread(work, 1, 0))
    os.close(work)
    return [value]


CONTROL or label()
compare(solve)
