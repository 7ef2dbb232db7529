"""Writes a small program with a checkpoint into a folder, and runs it as a process of its own, again and again."""

import contextlib
import json
import os
import pathlib
import secrets
import socket
import subprocess
import sys
import tempfile
import textwrap
import time
import types

CONTROL = "--control" in sys.argv

PROGRAM = """\
import functools, json, operator, os, signal, sys, time, warnings
import numpy as np
import treefold

op, items, options = operator.add, range(64), {}
BODY

def watch(progress):
    print(json.dumps({"saved": progress.items_saved}), flush=True)
    if sys.argv[1] == "killed" and progress.items_saved >= progress.items // 4:
        os.kill(os.getpid(), signal.SIGKILL)

def slowly(item):
    time.sleep(0.06)
    return fn(item)

if sys.argv[1] == "plain":  # the same call with no checkpoint
    mapper, extra = fn, {}
else:
    mapper, extra = slowly, {"checkpoint": "saved", "progress": watch}
address = sys.argv[2:]
with treefold.Cluster(address) if address else treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    if "before" in dir():
        before(cluster)
    try:
        value = cluster.map_reduce(mapper, op, items, **options, **extra)
        print(json.dumps({"value": repr(value), "resumed": cluster.last_report.items_resumed}))
    except Exception as error:
        print(json.dumps({"error": f"{type(error).__name__}: {error}"}))
"""


@contextlib.contextmanager
def folder():
    with tempfile.TemporaryDirectory(dir=".") as name:
        yield pathlib.Path(name).resolve()


def program(place, body):
    """`body` defines `fn`, and may define `op`, `items`, `options` and `before(cluster)`."""
    (place / "job.py").write_text(PROGRAM.replace("BODY", textwrap.dedent(body)))


def environment(**more):
    kept = {name: value for name, value in os.environ.items() if not name.startswith("TREEFOLD_")}
    return {**kept, "PYTHONDONTWRITEBYTECODE": "1", **{name: str(value) for name, value in more.items()}}


def gather(printed, said="", status=0):
    fields = {"saved": 0, "value": None, "resumed": None, "error": None, "log": said, "status": status}
    for line in printed.splitlines():
        with contextlib.suppress(ValueError, TypeError):
            fields.update(json.loads(line))
    return types.SimpleNamespace(**fields)


def run(place, *arguments, script="job.py", python=sys.executable, **variables):
    """The first argument is "killed" (SIGKILL once a quarter is reported saved), "whole" or "plain"."""
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:
        argv = [python, script, *map(str, arguments)]
        status = subprocess.run(argv, cwd=place, env=environment(**variables), stdout=out, stderr=err, timeout=100)
        out.seek(0), err.seek(0)
        return gather(out.read(), err.read(), status.returncode)


def is_stale(name, place, change, first=None, second=None, **both):
    """Kills a run, makes a change and runs again. It gives a complaint if the answer is not that of a plain call."""
    killed = run(place, "killed", **both, **(first or {}))
    assert killed.saved and killed.status == -9, f"{name}: the first run did not get as far as a save: {killed}"
    change()
    again, plain = (run(place, how, **both, **(second or {})) for how in ("whole", "plain"))
    assert plain.value, f"{name}: the plain call failed: {plain}"
    got = again.value or again.error
    print(f"{name}: resumed {again.resumed} items and got {got}; a plain call gives {plain.value}")
    if again.value == plain.value:
        # A job that never resumes would pass otherwise. Updating a file changes it.
        resumes = "updating" in name or run(place, "whole", **both, **(second or {})).resumed
        return [] if resumes else [f"{name}: with nothing changed, the next run resumed nothing"]
    return [f"{name}: got {again.value or again.error}, expected {plain.value}"]


@contextlib.contextmanager
def node(key, *options, prefix=(), **variables):
    """A node on loopback, started by the public command. It gives the process, with an `address`."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    argv = [*prefix, sys.executable, "-m", "treefold", "node", "--listen", f"127.0.0.1:{port}", "--workers", "2"]
    process = subprocess.Popen(
        [*argv, "--memory", "1GB", *options],
        env=environment(TREEFOLD_KEY=key, **variables),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    process.address = f"127.0.0.1:{port}"
    try:
        for _ in range(600):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
                break
            time.sleep(0.1)
        yield process
    finally:
        process.kill()
        process.wait()


def new_key():
    return secrets.token_hex(32)


def verdict(complaints, text):
    print("FAILED: " + "; ".join(complaints) if complaints else f"ok: {text}")
    sys.exit(1 if complaints else 0)
