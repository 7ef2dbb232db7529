"""One call of each kind that may ask its caller something. Workers import this, so it imports little."""

import ctypes
import functools
import operator
import os
import subprocess
import time


def after(step):
    def fn(item):
        step(item)
        time.sleep(0.02)  # so that all workers get items
        return item

    return fn


def nothing(_):
    return abs


def reading(folder):
    (folder / "table").write_text("1")
    os.utime(folder / "table", (0, 0))
    return lambda _: (folder / "table").read_text()


def calling(library):
    return lambda item: ctypes.CDLL(library).same(item)


def cached(folder):
    @functools.cache
    def wavelet(folder, kind):
        return kind

    return lambda item: wavelet(folder, item % 50)


def slow_to_fill(_):
    @functools.cache
    def table():
        time.sleep(0.02)  # The report is told of that.

    return lambda _: table()


def meeting(folder, workers):
    """No run of its cached function ends before all have begun."""

    @functools.cache
    def load():
        (folder / str(os.getpid())).mkdir()
        while len(os.listdir(folder)) < workers:
            time.sleep(0.01)

    return lambda _: load()


def summing(make_step):
    return lambda cluster, items, folder: cluster.map_reduce(after(make_step(folder)), operator.add, items)


def with_a_checkpoint(cluster, items, folder):
    return cluster.map_reduce(after(abs), operator.add, items, checkpoint=folder / "saves")


def kept(make_step, **options):
    def call(cluster, items, folder):
        with cluster.persist(after(make_step(folder)), items, **options) as values:
            return cluster.map_reduce(abs, operator.add, values)

    return call


CALLS = {
    "plain": summing(nothing),
    "reads": summing(reading),
    "writes": summing(lambda folder: lambda item: (folder / str(item)).write_text("1")),
    "program": summing(lambda _: lambda _: subprocess.run(["true"], check=True)),
    "cached": summing(cached),
    "checkpoint": with_a_checkpoint,
    "imap": lambda cluster, items, _: sum(cluster.imap(after(abs), items)),
    "persist": kept(nothing),
    "live": kept(nothing, live=True),
    "live values of a file": kept(reading, live=True),
    "live values of a cached function": kept(slow_to_fill, live=True),
}
