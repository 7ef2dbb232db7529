"""What the items of `test_attempts` use. Each of their many fresh workers would otherwise import pytest."""

import contextlib
import os
from pathlib import Path

import treefold


def fail(how):
    if how is treefold.WorkerCrashed:
        os._exit(3)
    raise how("no luck")


class Log:
    """A line for each call of fn, from any process."""

    def __init__(self, path):
        self.path = path
        path.touch()

    def note(self, item):
        with self.path.open("a") as file:
            file.write(f"{item} {os.getppid()} {os.getpid()}\n")

    def calls(self, item=None):
        rows = [tuple(map(int, line.split())) for line in self.path.read_text().splitlines()]
        return [row for row in rows if item in (None, row[0])]


def start_of(pid):
    """It tells a process, even a zombie, from a later one with its id."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
