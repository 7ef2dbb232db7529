"""Turns tables of programs into tests, and a program into files."""

import contextlib
import importlib.util
import os
import re
import subprocess
import sys
import textwrap
import types
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import pytest
from serial_loop import answer, loop

SIZES = {"small": 6, "large": 600_000}
PRELUDE = """\
import collections, dataclasses, functools, importlib, itertools, math, operator, os, pathlib, random, sys, threading
import numpy as np
import treefold
COUNT, SIZE = {count}, {size}
"""


class Layout(NamedTuple):
    nodes: int
    workers: int
    items: int

    def __str__(self):
        return f"{self.nodes}x{self.workers}"


LAYOUTS = [Layout(1, 1, items=12), Layout(1, 3, items=12), Layout(2, 3, items=5)]


class Program(NamedTuple):
    """A line `# file: name.py` starts another file, and `# main` returns to the program's own."""

    text: str
    size: int = SIZES["small"]

    def skip_without_libraries(self):
        for line in re.findall(r"# needs: (.*)", self.text):
            for library in line.split():
                if not importlib.util.find_spec(library):  # importing it here would only cost time
                    pytest.importorskip(library)

    def write(self, folder, count, last_line=""):
        prelude = PRELUDE.format(count=count, size=self.size)
        files = {"main": prelude}
        _, *parts = re.split(r"^# (?:file: )?(main|\S+\.\w+)$", "# main\n" + textwrap.dedent(self.text), flags=re.M)
        for name, text in zip(parts[::2], parts[1::2], strict=True):
            files[name] = files.get(name, prelude if name.endswith(".py") else "") + text
        files["analysis.py"] = f"{files.pop('main')}\n{last_line}\n"
        for name, text in files.items():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_text(text)
        return folder / "analysis.py"


def table(programs, names="program"):
    """Parametrizes by `{id: text}` or `{id: (text, *more)}`. A text that mentions SIZE runs at each size."""
    rows = []
    for name, row in programs.items():
        text, *more = [row] if isinstance(row, str) else row
        sizes = {f"{name}-{word}": size for word, size in SIZES.items()} if "SIZE" in text else {name: SIZES["small"]}
        rows += (pytest.param(Program(text, size), *more, id=key.replace(" ", "_")) for key, size in sizes.items())
    return pytest.mark.parametrize(names, rows)


@contextlib.contextmanager
def loaded(program, folder, home, count):
    """The globals of a new copy of the program, run in this process as its script or as a module."""
    program.skip_without_libraries()
    path, script = program.write(folder, count), types.ModuleType("__main__")
    with pytest.MonkeyPatch.context() as patch, mock.patch.dict(os.environ):
        patch.syspath_prepend(folder)
        patch.chdir(folder)
        patch.setattr(sys, "dont_write_bytecode", True)
        patch.setattr(sys, "argv", [str(path)])
        patch.setitem(sys.modules, "__main__", script)
        before = set(sys.modules)
        try:
            if home == "script":
                script.__file__ = str(path)
                exec(compile(path.read_text(), path, "exec"), vars(script))
            yield vars(script if home == "script" else importlib.import_module(path.stem))
        finally:
            for name in sorted(sys.modules.keys() - before, reverse=True):
                if str(folder) in repr(getattr(sys.modules[name], "__spec__", None) or [*folder.glob(f"{name}.py")]):
                    del sys.modules[name]


class Check(NamedTuple):
    """Runs programs in this process. Each run has its own copy of the program and of its folder."""

    cluster: object
    count: int
    home: str
    folder: Path

    def by_loop(self, program):
        with loaded(program, self.folder / "loop", self.home, self.count) as names:
            return answer(names, loop)

    def by_cluster(self, program):
        with loaded(program, self.folder / "cluster", self.home, self.count) as names:
            return answer(names, self.cluster.map_reduce)

    def same(self, program, unless=()):
        """The cluster gives the loop's answer, or raises an error among `unless`."""
        expected = self.by_loop(program)
        with contextlib.suppress(unless):
            got = self.by_cluster(program)
            assert got == expected, f"got {got}\nexpected {expected}"

    def refused(self, program, error, match=None):
        self.by_loop(program)  # so that a mistake in the program cannot pass for a refusal
        with pytest.raises(error, match=match):
            self.by_cluster(program)


@contextlib.contextmanager
def standing_node(variables, workers, python=sys.executable):
    """Gives the address of a node that was started apart from its callers."""
    command = [python, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", str(workers)]
    with subprocess.Popen(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True) as node:
        try:
            yield re.search(r"listening on (\S+)", node.stdout.readline())[1]
        finally:
            node.terminate()


def run_script(program, folder, variables, python=sys.executable):
    """Compare the program with the loop in a process of its own, whose default cluster `variables` may name."""
    program.skip_without_libraries()
    (folder / "serial_loop.py").write_text(Path(__file__).with_name("serial_loop.py").read_text())
    path = program.write(folder, 6, "import serial_loop\nserial_loop.compare_here(globals())")
    command = [python, "-B", path]
    done = subprocess.run(command, cwd=folder, env=os.environ | variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
