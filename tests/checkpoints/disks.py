"""A real file system whose power can be cut. Only the processes that are started through it see it."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from tests.memory.gauge import wait_until

_SHUT_DOWN, _WITHOUT_A_FLUSH = 0x8004587D, 2


class LoopDisk:
    def __init__(self, path, holder):
        self.path, self.view = path, Path(f"/proc/{holder}/root{path}")
        self.enter = ["nsenter", f"--mount=/proc/{holder}/ns/mnt", "env", f"--chdir={path}"]

    def mount(self):
        return not subprocess.run([*self.enter[:2], "mount", "-o", "loop", f"{self.path}.img", self.path]).returncode

    def cut_the_power(self):
        """From now on nothing reaches the device: neither cached data nor the journal's open transaction."""
        descriptor = os.open(self.view, os.O_RDONLY)
        try:
            assert os.fstat(descriptor).st_dev != self.path.stat().st_dev  # It is not the machine's own disk.
            fcntl.ioctl(descriptor, _SHUT_DOWN, struct.pack("I", _WITHOUT_A_FLUSH))
        finally:
            os.close(descriptor)

    def reboot(self, meanwhile=lambda: None):
        wait_until(lambda: not subprocess.run([*self.enter[:2], "umount", self.path], capture_output=True).returncode)
        meanwhile()
        assert self.mount()


@contextlib.contextmanager
def loop_disk(path):
    path.mkdir()
    if os.geteuid() or not all(map(shutil.which, ("mkfs.ext4", "unshare", "nsenter", "mount"))):
        pytest.skip("needs a loop device")
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", f"{path}.img", "64M"], check=True, capture_output=True)
    command, pipe = ["unshare", "--mount", "sh", "-c", "echo; exec cat"], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as holder:
        if not (holder.stdout.readline() and (disk := LoopDisk(path, holder.pid)).mount()):
            pytest.skip("needs a loop device")
        yield disk
