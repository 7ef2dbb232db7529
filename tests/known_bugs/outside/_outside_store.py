"""A Zarr array with an earlier image, behind a FUSE mount that passes every call to a folder, but for one fault."""

import errno
import os
import subprocess
import sys
import time

import _outside_rig as rig
import fuse

BACK, FRONT, SHAPE = os.path.abspath("back"), os.path.abspath("front"), (16, 100)


class Store(fuse.Operations):
    def __init__(self, bad_look, bad_rename):
        self.bad_look, self.bad_rename = bad_look, bad_rename

    def getattr(self, path, fh=None):
        if path == self.bad_look:
            self.bad_look = ""
            raise fuse.FuseOSError(errno.EIO)
        status = os.lstat(BACK + path)
        return {
            f"st_{it}": getattr(status, f"st_{it}") for it in ["mode", "nlink", "size", "uid", "gid", "mtime", "ctime"]
        }

    def readdir(self, path, fh):
        return [".", "..", *os.listdir(BACK + path)]

    def create(self, path, mode, fi=None):
        return os.open(BACK + path, os.O_RDWR | os.O_CREAT, mode)

    def open(self, path, flags):
        return os.open(BACK + path, flags)

    def read(self, path, size, offset, fh):
        return os.pread(fh, size, offset)

    def write(self, path, data, offset, fh):
        return os.pwrite(fh, data, offset)

    def truncate(self, path, length, fh=None):
        os.truncate(BACK + path, length)

    def release(self, path, fh):
        os.close(fh)

    def rename(self, old, new):
        if new == self.bad_rename:
            self.bad_rename, self.bad_look = "", old
            raise fuse.FuseOSError(errno.EIO)
        os.rename(BACK + old, BACK + new)

    def mkdir(self, path, mode):
        os.mkdir(BACK + path, mode)

    def rmdir(self, path):
        os.rmdir(BACK + path)

    def unlink(self, path):
        os.unlink(BACK + path)


def problem_with(bad_look="", bad_rename=""):
    """The first look-up of the one chunk fails. So does the first rename to the other, and then a look at its source."""  # noqa: E501
    import numpy as np
    import zarr

    import treefold

    def shot(line, shape=SHAPE):
        return treefold.Window(np.ones((2, 100), "f4"), (line, 0), shape)

    os.mkdir(FRONT)
    zarr.create_array(f"{BACK}/image.zarr", shape=SHAPE, chunks=(4, 100), dtype="f4")[...] = 7
    faults = [f"/image.zarr/{each}" if each and not rig.CONTROL else "" for each in (bad_look, bad_rename)]
    server = subprocess.Popen([sys.executable, __file__, *faults])
    try:
        while not os.path.ismount(FRONT):
            assert server.poll() is None, "the mount has failed"
            time.sleep(0.1)
        image = zarr.open_array(f"{FRONT}/image.zarr", mode="r+")
        try:
            treefold.map_reduce(shot, treefold.add, range(6), out=image, timeout=150)
        except (OSError, treefold.JobError) as error:
            return repr(error) if rig.CONTROL or getattr(error, "errno", None) != errno.EIO else ""
    finally:
        subprocess.run(["umount", "--lazy", FRONT])
        server.kill()
        server.wait()
    stored = zarr.open_array(f"{BACK}/image.zarr", mode="r")
    wanted = treefold.serial_map_reduce(shot, treefold.add, range(6))
    if old := np.count_nonzero(stored[...] != wanted):
        return (
            f"the call succeeded, but {old} cells are the earlier image's, and the attributes are {dict(stored.attrs)}"
        )
    return ""


if __name__ == "__main__":
    fuse.FUSE(Store(*sys.argv[1:]), FRONT, foreground=True, attr_timeout=0, entry_timeout=0)
