"""What the scripts beside it share: a scratch folder, a small cluster, and the verdict."""

import atexit
import functools
import importlib
import operator
import os
import pathlib
import sys
import tempfile
import textwrap

import treefold

CONTROL = "--control" in sys.argv


def enter_scratch_folder():
    folder = tempfile.TemporaryDirectory(dir=".")
    path = os.path.abspath(folder.name)
    atexit.register(lambda before=os.getcwd(): (os.chdir(before), folder.cleanup()))  # noqa: B008
    os.chdir(path)
    sys.path.insert(0, path)
    sys.dont_write_bytecode = True


def module(name, text):
    pathlib.Path(f"{name}.py").write_text(textwrap.dedent(text))
    importlib.invalidate_caches()
    return importlib.import_module(name)


def cluster(nodes=1, workers=2):
    return treefold.Cluster.local(nodes=nodes, workers=workers, memory="2GB")


def attempt(fn, items=range(12), op=operator.add, on=None, **options):
    """The cluster's answer, or its exception."""
    if on is None:
        with cluster() as on:
            return attempt(fn, items, op, on, **options)
    try:
        return on.map_reduce(fn, op, items, timeout=50, **options)
    except Exception as error:
        return error


def loop(fn, items=range(12), op=operator.add):
    return functools.reduce(op, map(fn, items))


def finish(got, expected, *, may_refuse=True):
    """If it `may_refuse`, an error of treefold's that names the trouble counts as right."""
    print("got", repr(got)[:400], "expected", repr(expected)[:400])
    refusals = treefold.NotSerializable, treefold.ImpureFunction, treefold.InputChanged, treefold.NotAssociative
    if isinstance(got, Exception):
        sys.exit(0 if may_refuse and isinstance(got, (*refusals, treefold.EnvironmentMismatch)) else 1)
    sys.exit(0 if got == expected else 1)
