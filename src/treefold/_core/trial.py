"""Switches for trials. They are numbers in a file, so that variants can alternate on one cluster."""

import mmap
import os
import time

NAMES = "lanes record unsent cubic chunk nohash hashers asked nolock nolimit stripe inline rcvbuf names idle a b c".split()
with open(os.environ["TREEFOLD_TRIALS"], "r+b") as _file:
    _values = memoryview(mmap.mmap(_file.fileno(), 0)).cast("q")
_AT = {name: at for at, name in enumerate(NAMES)}


def knob(name, usual=0):
    return _values[_AT[name]] or usual


def choose(way):
    given = dict(each.split("=") for each in way.split(",") if "=" in each)
    for name, at in _AT.items():
        _values[at] = int(given.pop(name, 0))
    assert not given


def mark(what):
    with open(os.environ["TREEFOLD_TRIALS"] + ".log", "a") as file:
        file.write(f"{os.getpid()} {what} {time.monotonic()}\n")
