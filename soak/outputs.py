"""Files and rows that a job's items write, and that have to be there when its result comes."""

import functools
import os
import re
import socket
from pathlib import Path

from soak.work import REFUSED_HABITS, is_bad

MOST_ITEMS = 200


def folder_for(top, spec):
    """A new one for two small jobs in three, or "". A call that is repeated gets the same."""
    if not (top and spec["seed"] % 3 and spec["count"] <= MOST_ITEMS) or spec["habit"] in REFUSED_HABITS:
        return ""
    (folder := Path(top, str(spec["seed"]))).mkdir(parents=True, exist_ok=True)
    return str(folder)


@functools.cache
def _kept_open(folder):
    return open(f"{folder}/{socket.gethostname()} {os.getpid()}", "a")


def writing(folder, spec, fn, item):
    """To a file of the item's own, or to one that its worker never closes."""
    value, index = fn(item), item[0] if isinstance(item, tuple) else item
    if spec["seed"] % 3 == 1:
        Path(folder, str(index)).write_text(f"{index}\n")
    else:
        _kept_open(folder).write(f"{index}\n")
    return value


def printing(seed, fn, item):
    value = fn(item)
    print(seed, item[0] if isinstance(item, tuple) else item)
    return value


def count_rows(file, spec):
    rows = re.findall(rb"^%d (\d+)$" % spec["seed"], file.read_bytes(), re.MULTILINE)
    return {"missing": _lacking(map(int, rows), spec), "repeated": len(rows) - len({*rows})}


def missing(folder, spec):
    return _lacking((int(word) for path in Path(folder).iterdir() for word in path.read_text().split()), spec)


def _lacking(written, spec):
    return sorted(index for index in {*range(spec["count"])} - {*written} if not is_bad(spec, index))
