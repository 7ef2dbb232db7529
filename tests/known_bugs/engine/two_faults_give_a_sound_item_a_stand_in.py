"""A passing fault strikes one item at both its tries, with a success in between. --control: only at the first."""

import sys
from pathlib import Path

import treefold

marks = [Path(name).absolute() for name in ("a" if "--control" in sys.argv else "ab")]


def fn(item):
    for mark in marks if item == 3 else ():
        if not mark.exists():
            mark.touch()
            raise RuntimeError("no licence")
    return 1


assert treefold.map_reduce(fn, treefold.add, range(20), on_error=lambda *_: 0) == 20
