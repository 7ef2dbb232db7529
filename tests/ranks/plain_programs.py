"""What the ranks of `test_like_mpiexec` run."""

import functools
import os
import signal
import tempfile
from pathlib import Path

import numpy as np

from tests.ranks.items import world


def listeners(shot):
    import psutil

    world().Barrier()
    family = psutil.Process().parent().children(recursive=True)
    addresses = {it.laddr.ip for each in family for it in each.net_connections("inet")}
    return world().reduce([*addresses])


def append_a_record(folder, mode, how, shot):
    """Rank 1 fails once, when rank 0 has flushed `mode`'s first part."""
    if world().rank:
        world().recv()
        if not (marker := Path(folder, "failed")).exists():
            marker.touch()
            if how == "dies":
                os.kill(os.getpid(), signal.SIGKILL)
            raise ConnectionError("the share is away")
        return world().send(None, 0)
    first, second = {"binary": (b"1", b"2"), "text": ("1,", "2\n"), "lines": ("1\n", "2\n")}[mode]
    with open(Path(folder, "records"), "ab" if mode == "binary" else "a") as file:
        file.write(first)
        file.flush()
        world().send(None, 1)
        world().recv()
        file.write(second)
    return 1


def add_the_slabs_in_tmpdir(shot):
    Path(os.environ["TMPDIR"], f"slab-{shot}-{world().rank}").write_text(str(1 + world().rank))
    world().Barrier()
    slabs = Path(tempfile.gettempdir()).glob(f"slab-{shot}-*")
    return None if world().rank else sum(int(each.read_text()) for each in slabs)


@functools.cache
def wavelet():
    """Rank 0 draws, as a library does to name things."""
    values = np.full(3, 100.0 * bool(os.urandom(16))) if world().rank == 0 else np.empty(3)
    world().Bcast(values)
    return values


def correlate(shot):
    source, trace = wavelet(), np.full(3, float(shot))
    world().Bcast(trace)
    return world().reduce(float(source @ trace))


@functools.cache
def grid():
    return world().Create_cart([world().size])


def sum_over_a_grid(shot):
    return grid().reduce(shot)


def die_once_with_mpi_loaded(folder, shot):
    Path(folder, str(os.getpid())).mkdir(exist_ok=True)
    size = world().size
    if shot == 3 and not (marker := Path(folder, "failed")).exists():
        marker.mkdir()
        os.kill(os.getpid(), signal.SIGKILL)
    return shot * size


def size_of_the_world(shot):
    return world().size
