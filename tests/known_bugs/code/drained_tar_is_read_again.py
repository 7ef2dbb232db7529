"""Items drain a cached TarFile with `next()`, and each worker gets every member. `--control` looks them up by name."""

import functools
import operator
import sys
import tarfile
import tempfile
import time

import treefold

folder = tempfile.TemporaryDirectory()
path, is_control = f"{folder.name}/shots.tar", "--control" in sys.argv
with tarfile.open(path, "w") as made:
    for number in range(8):
        made.addfile(tarfile.TarInfo(str(number)))
shots = functools.cache(lambda: tarfile.open(path))  # noqa: SIM115


def count(item):
    time.sleep(0.3)
    return int(shots().getmember(str(item)).isfile()) if is_control else len([*iter(shots().next, None)])


with treefold.Cluster.local(workers=2) as cluster:
    try:
        assert cluster.map_reduce(count, operator.add, range(8)) == 8
    except treefold.ImpureFunction:
        assert not is_control
