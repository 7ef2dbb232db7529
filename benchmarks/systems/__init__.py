"""How each system starts on a test bed, and how it runs the job.

Each `on_NAME` module has `VARIANTS` (the first is its fastest) and `start(setup)`, which returns a
Driver in whose process `set_runner` has been called.
"""

from __future__ import annotations

import contextlib
import importlib.util
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.job import Job
from testbed import Testbed
from testbed.driver import Driver, kept, start_logged

Runner = Callable[[Job, np.ndarray], np.ndarray]
MODULES = {"mpi": "mpi4py", "dask": "distributed", "ray": "ray", "spark": "pyspark", "joblib": "joblib"}


def require_installed(systems: Iterable[str]) -> None:
    modules = {module for system in systems for name, module in MODULES.items() if system.startswith(name)}
    if missing := sorted(module for module in modules if not importlib.util.find_spec(module)):
        raise SystemExit(f"not installed: {', '.join(missing)}. See benchmarks/README.md.")


def set_runner(run: Runner) -> None:
    kept()["run"] = run


@dataclass
class Site:
    """A test bed, a folder for logs and temporary files, and the environment of what starts there."""

    bed: Testbed
    scratch: Path
    env: dict[str, str]

    def spawn(self, host: int, argv: list[Any], **env: str) -> subprocess.Popen[Any]:
        return start_logged(self.bed, host, argv, self.scratch / f"host{host}.log", {**self.env, **env})

    def driver(self, **options: Any) -> Driver:
        return Driver(self.bed, self.scratch / "driver0.log", self.env, **options)


@contextlib.contextmanager
def fresh_site(hosts: int, mbit: int | None = None, rack_size: int = 0) -> Iterator[Site]:
    """Racks have uplinks 4 to 1."""
    uplink_mbit = mbit * rack_size // 4 if mbit else None
    with tempfile.TemporaryDirectory() as scratch, Testbed(hosts, mbit, rack_size, uplink_mbit) as bed:
        try:
            yield Site(bed, Path(scratch), {"TMPDIR": scratch, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"})
        except Exception as error:
            logs = [log for log in sorted(Path(scratch).glob("*.log")) if log.stat().st_size]
            for log in logs[:4]:
                error.add_note(f"--- {log.name}\n{log.read_text(errors='replace')[-2000:]}")
            raise


@dataclass(frozen=True)
class Setup:
    site: Site
    variant: str
    nodes: int
    workers: int  # on each node
    job: Job
    began: float = field(default_factory=time.monotonic)  # before any of the system's processes


def sum_in_pairs(futures: list[Any], merge: Callable[[int, Any, Any], Any]) -> Any:
    """The root of a binary tree of `merge(position of left, left, right)` tasks. Empties `futures`,
    so that a system can free each operand once it has been used."""
    step = 1
    while len(futures) > 1:
        pairs = range(0, len(futures) - 1, 2)
        futures[:] = [merge(k * step, *futures[k : k + 2]) for k in pairs] + futures[2 * len(pairs) :]
        step *= 2
    return futures.pop()
