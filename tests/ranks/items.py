"""What the tests' ranks run. A function in a test module would make each rank import pytest."""

import contextlib
import functools
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

MODEL = np.arange(100_000.0)
WEIGHT = 3


def world():
    from mpi4py import MPI

    return MPI.COMM_WORLD


def on_rank_0(value):
    return None if world().rank else value


def image(shot):
    """Each rank makes a slab of it."""
    slabs = world().gather(np.array_split(MODEL, world().size)[world().rank] * shot)
    return slabs and np.concatenate(slabs)


def sum_of_slabs(values):
    return world().reduce(np.array_split(values, world().size)[world().rank].sum())


def processes(shot):
    pids = world().gather(os.getpid())
    return pids and {(os.getppid(), *pids)}


def surroundings(shot):
    print("rank", world().rank, "has", "item", shot)
    seen = globals()["WEI" + "GHT"], os.environ["SURVEY"], os.getcwd(), os.environ["OMP_NUM_THREADS"]
    return world().gather(seen)


def rounded_sums(shot):
    part = np.random.default_rng(world().rank).standard_normal(64) * 10.0 ** np.arange(-32, 32)
    world().Allreduce(part, everywhere := np.empty(64))
    world().Reduce(part, here := np.empty(64))
    return on_rank_0({everywhere.tobytes() + here.tobytes()})


def birth_of(pid):
    """Its id and the time of its start, or nothing once it has ended. An id may soon be another's."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return f"{pid}:{fields[19]}" * (fields[0] != "Z")
    return ""


def await_the_end_of(births):
    while any(each and birth_of(each.partition(":")[0]) == each for each in births):
        time.sleep(0.01)


def fail_once(how, folder, shot):
    """Rank 1 does, while rank 0 waits for it."""
    if shot == 1 and world().rank == 1 and not (marker := Path(folder, "failed")).exists():
        import psutil

        family = psutil.Process().parent().children(recursive=True)
        marker.write_text(" ".join(birth_of(each.pid) for each in family))
        fail(how, shot)
    return world().reduce(shot)


def fail(how, shot):
    if world().rank == 1:
        if how == "raises":
            raise ConnectionError("the share is away")
        if how == "aborts":
            world().Abort(3)
        os.kill(os.getpid(), signal.SIGKILL)
    world().Barrier()


def break_a_rule(rule, shot):
    if rule == "raises" and world().rank == 1:
        raise KeyError(shot)
    if rule == "writes" and world().rank == 1:
        MODEL[0] += 1
    if rule == "sends" and world().rank == 1:
        world().send("late", 0)
    if rule == "sends" and world().rank == 0:
        world().Probe()
    return shot if rule == "returns" else world().reduce(shot)


def hoard(nbytes):
    held = np.ones(nbytes * world().rank, np.uint8)
    world().Barrier()
    signal.pause()
    return held


def start_a_program(shot):
    code = "from mpi4py import MPI; print(MPI.COMM_WORLD.size)"
    return world().gather(int(subprocess.check_output([sys.executable, "-c", code])))


def write_and_sum(folder, victim, shot):
    """Rank 1 writes the shot's file. On the victim it first waits to be told, and the other nodes wait for that."""
    is_the_victim = socket.gethostname() == victim
    if world().rank == 1:
        if is_the_victim:
            Path(folder, "begun").mkdir(exist_ok=True)
        while not Path(folder, "go on" if is_the_victim else "begun").exists():
            time.sleep(0.01)
        Path(folder, f"{shot}.out").write_text(socket.gethostname())
    return world().reduce(np.random.default_rng([shot, world().rank]).standard_normal(1000))


def run_programs(shot):
    """After an item that has started none, since a worker then knows that it has no children."""
    if shot:
        subprocess.run(["true"], check=True)
    return world().reduce(shot)


def split_a_grid(is_gathered, shot):
    from devito import Function, Grid

    field = Function(name="field", grid=Grid((8, 8)))
    field.data[:] = shot
    if is_gathered:
        whole = field.data_gather(rank=0)
        return on_rank_0([(field.shape, np.shape(whole), np.sum(whole))])
    return on_rank_0([np.asarray(field.data)])


@functools.cache
def built_together(folder):
    """Only rank 1 reads the file."""
    print("built on rank", world().rank)
    return world().allreduce(int(Path(folder, "weight").read_text()) if world().rank else 0)


def use_what_was_built(folder, first, shot):
    """The `first` rank misses before the other does."""
    if world().rank != first:
        world().recv()
        time.sleep(0.2)
    else:
        world().send(None, 1 - first)
    return world().reduce(built_together(folder))
