"""Ctrl-C leaves the caller's thread pools as they were, wherever it comes."""

import os
import subprocess
import sys

PROGRAM = """
import contextlib, itertools, sys
import numpy, threadpoolctl, treefold

pools = threadpoolctl.ThreadpoolController()
pools.limit(limits=2)
before, finders = pools.info(), list(sys.meta_path)

def call():
    return treefold.serial_map_reduce(abs, max, [1])

def interrupt(frame, event, _):
    if event == "call" and "thread_pools" in frame.f_code.co_filename + frame.f_back.f_code.co_filename:
        if next(calls) == moment:
            raise KeyboardInterrupt

call()
for moment in itertools.count():
    calls = itertools.count()
    with contextlib.suppress(KeyboardInterrupt):
        sys.setprofile(interrupt)
        call()
    sys.setprofile(None)
    assert (pools.info(), sys.meta_path) == (before, finders), moment
    if next(calls) <= moment:
        break
assert moment > 5
"""


def test_an_interrupt_at_any_call_leaves_no_limit():
    subprocess.run([sys.executable, "-c", PROGRAM], env=os.environ | {"OPENBLAS_NUM_THREADS": "2"}, check=True)
