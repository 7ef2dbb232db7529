"""A FUSE mirror of a folder. Pausing its process makes it hang, as NFS does when its server is away."""

import contextlib
import os
import subprocess
import sys
import time


def own_mounts():
    if not os.environ.get("IN_OWN_MOUNTS"):
        os.execvpe(
            "unshare",
            ["unshare", "-m", "env", "--default-signal", sys.executable, *sys.argv],
            {**os.environ, "IN_OWN_MOUNTS": "1"},
        )


@contextlib.contextmanager
def mounted(folder):
    os.mkdir(back := f"{folder}/back"), os.mkdir(at := f"{folder}/nfs")
    server = subprocess.Popen([sys.executable, __file__, back, at])
    try:
        for _ in range(200):
            if os.path.ismount(at):
                break
            time.sleep(0.05)
        assert os.path.ismount(at), "FUSE did not mount"
        yield server
    finally:
        server.kill(), server.wait()
        subprocess.run(["umount", "-l", at])


if __name__ == "__main__":
    import fuse

    R = sys.argv[1]

    class Mirror(fuse.Operations):
        def getattr(s, p, fh=None):
            st = os.lstat(R + p)
            return {
                k: getattr(st, k)
                for k in ["st_atime", "st_ctime", "st_gid", "st_mode", "st_mtime", "st_nlink", "st_size", "st_uid"]
            }

        def readdir(s, p, fh):
            return [".", "..", *os.listdir(R + p)]

        def mkdir(s, p, m):
            os.mkdir(R + p, m)

        def rmdir(s, p):
            os.rmdir(R + p)

        def unlink(s, p):
            os.unlink(R + p)

        def rename(s, a, b):
            os.rename(R + a, R + b)

        def open(s, p, f):
            return os.open(R + p, f)

        def create(s, p, m, fi=None):
            return os.open(R + p, os.O_RDWR | os.O_CREAT, m)

        def read(s, p, n, o, fh):
            return os.pread(fh, n, o)

        def write(s, p, d, o, fh):
            return os.pwrite(fh, d, o)

        def truncate(s, p, n, fh=None):
            os.truncate(R + p, n)

        def release(s, p, fh):
            os.close(fh)

    fuse.FUSE(Mirror(), sys.argv[2], foreground=True)
