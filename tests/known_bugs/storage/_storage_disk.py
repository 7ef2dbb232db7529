"""A FUSE mount that passes every call to the folder `back`, and fails one write with EIO when it is told to."""

import contextlib
import errno
import os
import subprocess
import sys
import time

import fuse

BACK, FRONT = os.path.abspath("back"), os.path.abspath("front")


class Disk(fuse.Operations):
    def __init__(self, failing_write):
        self.left = failing_write

    def getattr(self, path, fh=None):
        status = os.lstat(BACK + path)
        return {
            f"st_{it}": getattr(status, f"st_{it}") for it in ["mode", "nlink", "size", "uid", "gid", "mtime", "ctime"]
        }

    def open(self, path, flags):
        return os.open(BACK + path, flags)

    def read(self, path, size, offset, fh):
        return os.pread(fh, size, offset)

    def write(self, path, data, offset, fh):
        self.left -= 1
        if self.left == 0:
            raise fuse.FuseOSError(errno.EIO)
        return os.pwrite(fh, data, offset)

    def truncate(self, path, length, fh=None):
        os.truncate(BACK + path, length)

    def release(self, path, fh):
        os.close(fh)


@contextlib.contextmanager
def mounted(failing_write):
    """The writes are counted from 1. With 0 none fails."""
    os.makedirs(FRONT, exist_ok=True)
    server = subprocess.Popen([sys.executable, __file__, str(failing_write)])
    try:
        while not os.path.ismount(FRONT):
            assert server.poll() is None, "the mount has failed"
            time.sleep(0.1)
        yield FRONT
    finally:
        subprocess.run(["umount", "--lazy", FRONT])
        server.kill()
        server.wait()


if __name__ == "__main__":
    fuse.FUSE(Disk(int(sys.argv[1])), FRONT, foreground=True, nothreads=True, big_writes=True, direct_io=True)
