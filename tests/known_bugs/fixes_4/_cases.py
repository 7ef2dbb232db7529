"""Runs calls, and compares each with the plain loop."""

import functools
import operator
import os
import sys

import numpy as np

import treefold

CONTROL = "--control" in sys.argv
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])  # two workers
failed = []


def check(name, fn, op, items, key=lambda value: value, **options):
    try:
        got = key(treefold.map_reduce(fn, op, items, timeout=50, **options))
    except Exception as error:
        got = f"{type(error).__name__}: {str(error)[:150]}"
    start = [options["initial"]] if "initial" in options else []
    want = key(functools.reduce(op, map(fn, items), *start))
    is_right = not isinstance(got, str) and np.allclose(got, want, rtol=1e-4, atol=1e-5)
    print("ok  " if is_right else "FAIL", name, "" if is_right else f"got {got}, expected {want}")
    failed.extend([] if is_right else [name])


def right_or_refused(name, fn, want):
    """For a sum over 400 items."""
    try:
        got = treefold.map_reduce(fn, operator.add, range(400), timeout=50)
    except (treefold.ImpureFunction, treefold.NotSerializable):
        got = want
    print("ok  " if got == want else "FAIL", name, "" if got == want else f"got {got}, expected {want} or a refusal")
    failed.extend([] if got == want else [name])


def finish():
    sys.exit(bool(failed))
