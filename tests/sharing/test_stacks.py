"""`treefold status --job --stacks`."""

import ctypes
import json
import operator
import os
import re
import shutil
import sysconfig
from pathlib import Path

import pytest
from gates import Gates
from test_job_status import ESCAPES, site  # noqa: F401
from test_steering import shared, wait_until  # noqa: F401

from treefold._engine.node import stacks
from treefold._report.stacks import format_stacks

FRAME, LATE = {"filename": "a.py", "line": 1, "name": ESCAPES}, {"stacks": None}
needs_py_spy = pytest.mark.skipif(
    not shutil.which("py-spy", path=sysconfig.get_path("scripts")), reason="py-spy is not installed"
)


@needs_py_spy
@pytest.mark.parametrize("is_traced", [False, True])
def test_an_item_that_waits_in_c_with_the_gil_is_shown_and_not_woken(site, tmp_path, is_traced):  # noqa: F811
    def wait_in_c(item):
        """A signal would end `poll` with -1, whatever its handler's flags."""
        pipe = os.open(tmp_path / "pipe", os.O_RDONLY | os.O_NONBLOCK)
        (tmp_path / f"pid {os.getpid()}").touch()
        ready = ctypes.PyDLL(None).poll((ctypes.c_int * 2)(pipe, 1), 1, -1)
        os.close(pipe)
        return ready

    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "pipe", "r+b", buffering=0) as pipe:
        folder = tmp_path / "saved" if is_traced else None
        job = site.connect().submit(wait_in_c, operator.add, [0], checkpoint=folder)
        stack = r"\nitem 0 on (\S+), process (\d+), for .*:\n +File \".*test_stacks.py\", line \d+, in \S*wait_in_c\n$"
        wait_until(lambda: [*tmp_path.glob("pid *")])
        pid = re.search(stack, site.shows(stack, "--job", job.id, "--stacks"))[2]
        assert (tmp_path / f"pid {pid}").exists()
        assert not is_traced or "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()
        shown = site.shows('wait_in_c"', "--job", job.id, "--stacks", "--json")
        assert [task["items"] for task in json.loads(shown)[0]["jobs"][0]["stacks"]] == [[0, 1]]
        pipe.write(b"x")
        assert job.result() == 1
    site.shows("succeeded\n\nNo item is running", "--job", job.id, "--stacks")


@needs_py_spy
def test_each_rank_has_its_own_stack(site, tmp_path):  # noqa: F811
    pytest.importorskip("mpi4py")
    gates = Gates(tmp_path)

    def straggle(item):
        return gates.enter(item)

    def shot(item):
        from mpi4py import MPI

        if MPI.COMM_WORLD.rank:
            straggle(item)
        MPI.COMM_WORLD.Barrier()
        return None if MPI.COMM_WORLD.rank else item

    job = site.connect().submit(shot, operator.add, [5], ranks_per_worker=2)
    wait_until(lambda: gates.arrived() or job.done())
    site.shows(
        r"rank 0, process .*\n.*[ .]shot\n\n.*rank 1, process .*\n.*[ .]shot\n.*[ .]straggle\n",
        "--job",
        job.id,
        "--stacks",
    )
    gates.open_all()
    assert job.result() == 5


def test_a_node_without_py_spy_says_so_and_names_stay_text(monkeypatch):
    monkeypatch.setattr(shutil, "which", lambda *_, **__: None)
    reader, task = stacks.Stacks(), {"kind": "map", "items": [3, 4], "seconds": 2.0, "pid": os.getpid()}
    wait_until(lambda: reader.of("look", "job", [task]))
    (found,) = reader.of("look", "job", [])
    found["processes"].append({"pid": 1, "rank": 0, "threads": [{"name": None, "frames": [FRAME]}]})
    shown = format_stacks([{"address": "a:1", "jobs": [{"stacks": [found]}]}, {"address": "b:1", "jobs": [LATE]}])
    assert "pip install py-spy" in shown and "No stacks have come from b:1" in shown
    assert ascii(ESCAPES)[1:-1] in shown and shown.replace("\n", "").isprintable()


def test_stacks_need_a_job(site):  # noqa: F811
    assert "--stacks needs --job" in site.command("status", "--stacks").stderr
