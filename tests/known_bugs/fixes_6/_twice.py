"""Runs a small checkpointed program as a process of its own, in a new folder."""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import textwrap

CONTROL = "--control" in sys.argv
PROGRAM = """\
import glob, json, operator, os, signal, subprocess, sys, tempfile, time
import treefold
options = {}
BODY
def slowly(item):
    time.sleep(0.05)
    return fn(item)

def watch(progress):
    if sys.argv[1] == "killed" and progress.items_saved:
        os.kill(os.getpid(), signal.SIGKILL)

if sys.argv[1] != "plain":
    options.update(checkpoint="saved", progress=watch)
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    value = cluster.map_reduce(slowly, operator.add, range(96), **options)
    report = cluster.last_report
    print(json.dumps({"value": value, "resumed": report.items_resumed, "notes": report.checkpoint_notes}))
"""


def project(body):
    place = pathlib.Path(tempfile.mkdtemp(dir=".")).resolve()
    (place / "job.py").write_text(PROGRAM.replace("BODY", textwrap.dedent(body)))
    return place


def run(place, how, python=sys.executable, **variables):
    """`how` is "killed" (SIGKILL after the first save), "whole" or "plain" (no checkpoint)."""
    env = {name: value for name, value in os.environ.items() if name != "PYTHONDONTWRITEBYTECODE"} | variables
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        done = subprocess.run([python, "job.py", how], cwd=place, env=env, stdout=out, stderr=err, timeout=100)
        out.seek(0), err.seek(0)
        assert done.returncode == (-9 if how == "killed" else 0), err.read()
        return how == "killed" or json.loads(out.read())


def finish(is_right, got, expected):
    print(f"{'ok' if is_right else 'FAILED'}: got {got}; expected {expected}")
    sys.exit(0 if is_right else 1)


def expect_a_resume(place, between=lambda: None):
    run(place, "killed")
    between()
    again = run(place, "whole")
    finish(again["resumed"] > 0, again, "a resume")
