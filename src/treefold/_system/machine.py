"""This process's software and limits. A driver compares the software with its nodes'."""

import contextlib
import functools
import hashlib
import importlib.metadata
import os
import platform
import re
import resource
import sys
from collections.abc import Iterable
from pathlib import Path

from treefold._system.cores import BINDING_VARIABLES

ALWAYS_COMPARED = ("python", "treefold", "numpy", "cloudpickle")
THREAD_VARIABLES = (
    *(f"{library}_NUM_THREADS" for library in ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMEXPR", "NUMBA")),
    "POLARS_MAX_THREADS",
    "PJRT_NPROC",  # JAX's
)
Installs = tuple[tuple[str, frozenset[tuple[str, int]]], ...]
_IMPORTABLE_FILE = re.compile(r"^[^.,\n][^,\n]*\.(?:py|so),\w+=[^,]+", re.MULTILINE)


def canonical(distribution: str) -> str:
    return re.sub(r"[-_.]+", "-", distribution).lower()


def python_version() -> str:
    """Bytecode is the same within a minor version."""
    return f"{platform.python_implementation()} {sys.version_info.major}.{sys.version_info.minor}"


_NODES_OWN_VARIABLES = re.compile(
    "|".join(THREAD_VARIABLES + BINDING_VARIABLES)
    + r"|TREEFOLD_.*|TMPDIR|PYTHONHASHSEED|HOSTNAME|SLURM_(PROCID|NODEID|LOCALID)|SLURMD_.*|.*_VISIBLE_DEVICES"
)


def is_the_nodes_own(variable: str) -> bool:
    return bool(_NODES_OWN_VARIABLES.fullmatch(variable))


def field_of(distribution: importlib.metadata.Distribution, name: str) -> str:
    """Or "". `metadata` would parse the whole README too, at each use."""
    text = next(filter(None, map(distribution.read_text, ("METADATA", "PKG-INFO", ""))), "")
    found = re.search(rf"(?im)^{name}:[ \t]*(.*)", text.partition("\n\n")[0])
    return found[1] if found else ""


def build_of(distribution: importlib.metadata.Distribution) -> str:
    """Its version and, if its installer recorded them, a digest of its modules' hashes."""
    files = sorted(_IMPORTABLE_FILE.findall(distribution.read_text("RECORD") or ""))
    # Each machine may have compiled our C module itself, and no two such files are the same.
    files = [each for each in files if not (each.startswith("treefold/") and ".so," in each)]
    digest = hashlib.sha256("\n".join(files).encode()).hexdigest()[:12]
    return field_of(distribution, "Version") + f" (build {digest})" * bool(files)


def build_in(folder: str, name: str) -> str:
    """It is empty if the folder has no such distribution."""
    return next(map(build_of, importlib.metadata.distributions(name=name, path=[folder])), "")


def is_same_build(ours: str, theirs: str) -> bool:
    return ours == theirs or ours == theirs.partition(" (")[0] or theirs == ours.partition(" (")[0]


def are_same_builds(ours: dict[str, str], theirs: dict[str, str]) -> bool:
    return all(is_same_build(build, theirs.get(name, "")) for name, build in ours.items())


@functools.cache
def core_versions() -> dict[str, str]:
    builds = {name: build_of(importlib.metadata.distribution(name)) for name in ALWAYS_COMPARED[1:]}
    return {"python": python_version()} | builds


def installs(folders: Iterable[str]) -> Installs:
    """It changes whenever a distribution is put into one of the folders, or taken out."""
    found = []
    for folder in folders:
        with contextlib.suppress(OSError, TypeError, ValueError):
            if in_it := _installs_in(folder, os.stat(folder).st_mtime_ns):
                found.append((folder, in_it))
    return tuple(found)


def versions_in(folders: Iterable[str]) -> dict[str, str]:
    """The first build of each distribution."""
    return _scan(installs(folders))


@functools.lru_cache(maxsize=256)
def _installs_in(folder: str, _changed_at: int) -> frozenset[tuple[str, int]]:
    """A working folder is on the path too, and a new file there is no reason for a scan."""
    found = set()
    for path in Path(folder).glob("*-info"):
        with contextlib.suppress(OSError):  # it is being uninstalled
            found.add((path.name, path.stat().st_mtime_ns))
    return frozenset(found)


@functools.lru_cache(maxsize=8)
def _scan(installed: Installs) -> dict[str, str]:
    folders = [folder for folder, _ in installed]
    builds: dict[str, str] = {}
    for each in importlib.metadata.distributions(path=folders):
        with contextlib.suppress(Exception):  # Its metadata is unreadable, which matters only to a job that uses it.
            if name := field_of(each, "Name"):
                builds.setdefault(canonical(name), build_of(each))
    return builds


def raise_descriptor_limit() -> None:
    """The usual 1,024 are too few for a connection to each of a thousand nodes."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def limit(kind: int) -> int:
    """One of `ulimit`'s, or `sys.maxsize` if there is none."""
    soft, _ = resource.getrlimit(kind)
    return sys.maxsize if soft == resource.RLIM_INFINITY else soft


def free_address_space() -> int:
    if (most := limit(resource.RLIMIT_AS)) < sys.maxsize:
        with contextlib.suppress(OSError):  # no descriptor is free
            return most - int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    return most
